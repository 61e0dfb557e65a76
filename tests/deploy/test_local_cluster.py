import os
import signal
import socket
import subprocess
import sys
from contextlib import nullcontext

import pytest

from slackwater import Client, LocalCluster
from slackwater.client import local_cluster
from slackwater.deploy import machine
from slackwater.net.links import parse_address
from slackwater.net.tokens import token_path
from slackwater.runtime import StartError
from tests.deploy.processes import descendants, eventually, free_port, is_running

OWNER = """
import os, sys, time
from slackwater import LocalCluster
cluster = LocalCluster(n_workers=2, memory_limit="256MiB", local_directory=sys.argv[1])
client = cluster.get_client()
future = client.submit(time.sleep, 600)
client.submit(abs, 1).result()
fork = os.fork()  # as multiprocessing does; it inherits the owner's pipes
if not fork:
    time.sleep(600)
print(cluster.scheduler_address, fork, flush=True)
for _ in range(6000):  # a signal that comes just before a sleep is acted on after it
    time.sleep(0.1)
"""


def names(client):
    return sorted(worker["name"] for worker in client.ask("workers"))


def test_a_cluster_scales_heals_and_leaves_nothing(tmp_path, capfd):
    with LocalCluster(n_workers=1, memory_limit="256 MiB", local_directory=tmp_path) as cluster:
        port = parse_address(cluster.scheduler_address)[1]
        with Client(cluster.scheduler_address, set_as_default=False) as client:
            assert client.submit(free_port).result() > 0  # importable only through our sys.path
            cluster.scale(2)
            assert names(client) == sorted(cluster.workers) == ["0", "1"]
            kept = client.submit(bytes, 1 << 20, workers=["1"], allow_other_workers=True)
            kept.result()
            cluster.scale(1)
            assert names(client) == ["0"]
            assert kept.result() == bytes(1 << 20)
            assert capfd.readouterr() == ("", "")

            for victim in (cluster.workers["0"], cluster.scheduler_process):
                victim.kill()
                victim.wait()
                assert client.submit(abs, -victim.pid).result() == victim.pid
        started = [cluster.scheduler_process.pid, cluster.workers["0"].pid]
        started += descendants(started[1])
        os.killpg(started[1], signal.SIGSTOP)
    eventually(lambda: not any(map(is_running, started)))
    assert not list(tmp_path.iterdir())
    assert not token_path(port).exists()
    cluster.close()


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT], ids=["kill", "ctrl-c"])
def test_nothing_outlives_the_owner(tmp_path, ending):
    script = f"import signal; signal.signal(2, signal.default_int_handler){OWNER}"
    command = [sys.executable, "-W", "ignore", "-c", script, str(tmp_path)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as owner:
        try:
            address, fork = owner.stdout.readline().split()
            started = set(descendants(owner.pid)) - {int(fork)}
        finally:
            owner.send_signal(ending)
    try:
        assert len(started) >= 4
        eventually(lambda: not any(map(is_running, started)))
    finally:
        os.kill(int(fork), signal.SIGKILL)
    assert not list(tmp_path.iterdir())
    assert not token_path(parse_address(address)[1]).exists()


def test_a_failed_start_says_why_and_leaves_nothing(tmp_path):
    before = set(descendants(os.getpid()))
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(StartError, match="in use"):
        LocalCluster(n_workers=1, scheduler_port=taken.getsockname()[1], local_directory=tmp_path)
    assert not list(tmp_path.iterdir())
    assert set(descendants(os.getpid())) <= before


def test_a_worker_that_cannot_start_is_reported(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\n'worker' in sys.argv and os._exit(9)"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(StartError, match="worker 0 died as it started"):
        LocalCluster(n_workers=1, restart=False)


@pytest.mark.parametrize(
    "arguments",
    [
        {"processes": False},
        {"security": True},
        {"n_wokers": 2},
        {"memory_limit": "a lot"},
        {"dashboard_address": "elsewhere:8787"},
    ],
    ids=str,
)
def test_unsupported_arguments_are_refused_by_name(arguments):
    with pytest.raises((TypeError, ValueError), match=next(iter(arguments))):
        LocalCluster(**arguments)


def test_more_workers_than_memory_allows_are_refused(monkeypatch):
    monkeypatch.setattr(machine, "memory_limit", lambda: 1 << 30)
    with pytest.raises(ValueError, match="64 workers would get 12 MiB each"):
        LocalCluster(n_workers=64)


def test_workers_start_while_the_scheduler_does(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        f"import os, sys, time\nsign = {str(tmp_path / 'a worker has started')!r}\n"
        "if 'worker' in sys.argv: open(sign, 'w').close()\n"
        "while 'scheduler' in sys.argv and not os.path.exists(sign): time.sleep(0.01)"
    )
    monkeypatch.syspath_prepend(tmp_path)
    with LocalCluster(n_workers=1, memory_limit="256MiB") as cluster, Client(cluster) as client:
        assert client.submit(abs, -1).result() == 1


def test_it_leaves_alone_the_cluster_that_the_variables_name(tmp_path, monkeypatch):
    (theirs := tmp_path / "scheduler.json").write_text("another cluster's")
    monkeypatch.setenv("SLACKWATER_SCHEDULER_FILE", str(theirs))
    with LocalCluster(n_workers=1, memory_limit="256MiB") as cluster, Client(cluster) as client:
        assert client.submit(abs, -1).result() == 1
    assert theirs.read_text() == "another cluster's"


def test_a_refused_twin_leaves_the_token_file_alone(tmp_path, monkeypatch):
    with LocalCluster(n_workers=0, state_dir=str(tmp_path)) as first:
        port = parse_address(first.scheduler_address)[1]
        # Two that start together can both reserve the port.
        monkeypatch.setattr(local_cluster, "reserved_port", lambda *_: nullcontext(port))
        with pytest.raises(StartError):
            LocalCluster(n_workers=0, state_dir=str(tmp_path), scheduler_port=port)
        assert token_path(port).read_text() == first.token


def test_no_other_socket_gets_the_port_of_a_scheduler_that_is_down():
    with LocalCluster(n_workers=0) as cluster, socket.socket() as other:
        (process := cluster.scheduler_process).kill()
        process.wait()
        with pytest.raises(OSError, match="in use"):
            other.bind(parse_address(cluster.scheduler_address))


def test_the_dashboard_leaves_its_last_port_to_the_scheduler(tmp_path):
    (tmp_path / "dashboard-port").write_text(str(port := free_port()))
    with LocalCluster(n_workers=0, state_dir=str(tmp_path), scheduler_port=port) as cluster:
        assert f":{port}" not in cluster.dashboard_link


def test_a_failing_preload_is_raised_by_the_start(tmp_path):
    script, begun = tmp_path / "late.py", tmp_path / "begun"
    script.write_text(f"open({str(begun)!r}, 'w').close()")
    with LocalCluster(n_workers=1, memory_limit="256MiB", preload=str(script)):
        assert begun.exists()
    script.write_text("import time\ntime.sleep(1)\nraise ValueError('no licence')")
    with pytest.raises(StartError, match="no licence"):
        LocalCluster(n_workers=1, memory_limit="256MiB", preload=str(script)).close()
