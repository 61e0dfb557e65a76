"""An operator's slips, and passing faults, cost no worker, client or saved result."""

import os
import shutil
import signal
import socket

import pytest

from slackwater import Client, LocalCluster, Lock, Variable, wait
from slackwater.deploy.outcome import RESULTS_LEFT
from slackwater.serialization import bytecode
from tests.cluster.fleet import TOKEN, worker_names
from tests.deploy.operating import SLACKWATER, make_counted, run, runs
from tests.deploy.processes import descendants, eventually, free_port


def with_site(fleet, text):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(text)
    return {"PYTHONPATH": str(site)}


def make_parts(fleet, client, **where):
    parts = client.map(make_counted(fleet.folder), range(4), **where)
    wait(parts, timeout=60)
    return parts


def check_parts(fleet, client, parts):
    assert client.submit(len, parts, pure=False).result(60) == 4
    assert runs(fleet.folder) == 4


@pytest.mark.parametrize("slip", ["refused start", "kill", "ctrl-c"])
def test_nodes_never_empties_the_folder_that_it_was_given(fleet, slip):
    flags = "--name=n", "--memory-limit=256MiB", "--spill-dir=spill"
    command = "nodes", fleet.address, *flags
    client = fleet.start(workers=0)
    fleet.spawn("nodes", *command, "--nodes=1")
    parts = make_parts(fleet, client)
    assert fleet.stop("nodes") == 0
    if slip == "refused start":
        port = free_port()
        with socket.socket() as taken:
            taken.bind(("127.0.0.1", port)), taken.listen()
            refused = fleet.spawn("nodes", *command, "--nodes=2", f"--port={port - 1}")
            assert refused.wait(60) == 2
    else:
        nodes = fleet.restart("nodes")
        check_parts(fleet, client, parts)
        children = descendants(nodes.pid)
        nodes.send_signal(signal.SIGKILL if slip == "kill" else signal.SIGINT)
        nodes.wait(60)
        eventually(lambda: not any(map(is_running, children)))
    fleet.spawn("nodes", *command, "--nodes=1")
    client.wait_for_workers(1, timeout=60)
    check_parts(fleet, client, parts)


def is_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_a_worker_finds_its_own_file_in_a_shared_folder(fleet):
    client = fleet.start(workers=0)
    for count, name in enumerate(["w0", "w1"], 1):
        fleet.worker(name, flags=["--spill-dir=shared", "--drain-timeout=4"])
        client.wait_for_workers(count, timeout=60)
    others = client.submit(os.urandom, 1 << 20, workers=["w0"])
    parts = make_parts(fleet, client, workers=["w1"], allow_other_workers=True)
    wait(others, timeout=60)
    fleet.freeze("scheduler")  # so that neither hands over to the other
    for name in ("w0", "w1"):
        fleet.processes[name].terminate()
    assert [fleet.processes[name].wait(60) for name in ("w0", "w1")] == [RESULTS_LEFT] * 2
    fleet.thaw("scheduler")
    eventually(lambda: not worker_names(client))
    fleet.restart("w1")
    check_parts(fleet, client, parts)


def test_workers_and_clients_wait_out_a_scheduler_with_another_token(fleet):
    client = fleet.start(workers=1)
    parts = make_parts(fleet, client)
    fleet.kill("scheduler")
    flags = f"--port={fleet.port}", "--state-dir=elsewhere"
    run(fleet, "wrong", *SLACKWATER, "scheduler", *flags, SLACKWATER_TOKEN=f"not {TOKEN}")
    eventually(lambda: "token" in fleet.log("w0"))
    fleet.kill("wrong")
    fleet.restart("scheduler")
    check_parts(fleet, client, parts)
    assert fleet.processes["w0"].poll() is None


def test_an_empty_folder_closes_no_users_client_and_frees_no_lock(fleet):
    holder = fleet.start(workers=1)
    ann = fleet.client(token=fleet.command("user", "add", "ann").stdout.split()[-1])
    assert ann.submit(abs, -1).result(60) == 1
    with Lock("table", holder):
        fleet.kill("scheduler")
        fleet.scheduler(state=fleet.folder / "empty")
        other = fleet.client()
        eventually(Lock("table", other).locked)
        other.wait_for_workers(1, timeout=60)
        assert not Lock("table", other).acquire(timeout=1)
    assert Lock("table", other).acquire(timeout=60)
    fleet.kill("scheduler")
    fleet.scheduler()
    assert ann.submit(abs, -2).result(60) == 2


REFUSES_WORKERS = """
from slackwater.core.scheduler.links import Links, Rejected
def refuse(self, link, newcomer):
    if newcomer.hello:
        self._reject(link, Rejected("another worker is named 'w0'"))
Links._consider = refuse
"""


def test_a_worker_that_is_turned_away_for_good_first_writes_its_results_out(fleet):
    client = fleet.start(workers=1)
    client.publish_dataset(parts=make_parts(fleet, client))  # its session may not outlast this
    fleet.kill("scheduler")
    site = with_site(fleet, REFUSES_WORKERS)
    flags = f"--port={fleet.port}", "--state-dir=elsewhere"
    run(fleet, "wrong", *SLACKWATER, "scheduler", *flags, **site)
    assert fleet.processes["w0"].wait(60) == 2 and "refused this worker" in fleet.log("w0")
    fleet.kill("wrong")
    fleet.restart("w0"), fleet.restart("scheduler")
    with fleet.client() as later:
        eventually(lambda: any(each["on_disk"] >= 4 << 20 for each in later.ask("workers")))
        check_parts(fleet, later, later.get_dataset("parts"))


FLAKY_NAMES = """
import os, socket
real = socket.getaddrinfo
def look_up(host, *more, **options):
    if host == "localhost" and os.path.exists("no-names"):
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
    return real(host, *more, **options)
socket.getaddrinfo = look_up
"""


def test_a_worker_reconnects_while_its_own_name_does_not_resolve(fleet):
    client = fleet.start(workers=0)
    flags = "--host=localhost", "--contact-address=127.0.0.1", "--memory-limit=256MiB"
    words = *SLACKWATER, "worker", fleet.address, *flags, "--spill-dir=spill"
    worker = run(fleet, "w0", *words, **with_site(fleet, FLAKY_NAMES))
    parts = make_parts(fleet, client)
    (fleet.folder / "no-names").touch()
    fleet.restart("scheduler")
    check_parts(fleet, client, parts)
    assert worker.poll() is None


def rate_plugin(rate):
    class Rate:
        def setup(self, worker):
            os.environ["RATE"] = rate

    return Rate()


def test_an_old_folder_names_a_plugin_that_has_changed(fleet):
    client = fleet.start(workers=1)
    client.register_plugin(rate_plugin("old"), name="rate")
    fleet.freeze("scheduler")
    shutil.copytree(fleet.state, backup := fleet.folder / "backup")
    fleet.thaw("scheduler")
    client.register_plugin(rate_plugin("new"), name="rate")
    client.close(), fleet.kill("scheduler"), fleet.scheduler(state=backup)
    client = fleet.client()
    with pytest.raises(Exception, match=r"plugin rate failed.*register it again"):
        client.submit(os.getenv, "RATE", pure=False).result(60)
    client.register_plugin(rate_plugin("newer"), name="rate")
    assert client.submit(os.getenv, "RATE", pure=False).result(60) == "newer"


def test_code_from_another_python_is_refused_by_name_and_can_be_removed(fleet, monkeypatch):
    client, ours = fleet.start(workers=0), bytecode.PYTHON
    with monkeypatch.context() as earlier:
        earlier.setattr(bytecode, "PYTHON", "3.1")
        unfinished = client.submit(lambda: 1)
        Variable("rule", client).set(lambda: 1)
        client.register_plugin(rate_plugin("old"), name="rate")
    fleet.worker("w0")
    refusal = f"pickled by Python 3.1, and Python {ours} can't"
    with pytest.raises(Exception, match=f"plugin rate failed.*{refusal}"):
        client.submit(sum, [1, 2, 3], pure=False).result(60)
    client.unregister_worker_plugin("rate")
    assert client.submit(sum, [1, 2, 3], pure=False).result(60) == 6
    unfinished.exception(60), unfinished.retry()
    for use in (unfinished.result, Variable("rule", client).get):
        with pytest.raises(RuntimeError, match=refusal):
            use(60)


@pytest.mark.parametrize("source", ["file", "environment"])
def test_a_local_cluster_takes_its_state_folder_from_any_source(source, tmp_path, monkeypatch):
    (file := tmp_path / "settings.toml").write_text(f'[scheduler]\nstate_dir = "{tmp_path}/s"\n')
    if source == "environment":
        monkeypatch.setenv("SLACKWATER_STATE_DIR", str(tmp_path / "s"))
    for names in ([], ["prices"]):
        with (
            LocalCluster(n_workers=0, config=str(file) if source == "file" else None) as cluster,
            Client(cluster, set_as_default=False) as client,
        ):
            assert list(client.list_datasets()) == names
            client.publish_dataset(prices=42, override=True)
