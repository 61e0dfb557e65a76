"""An operator's slips, and passing faults, cost no worker, client or saved result."""

import os
import signal
import socket

import pytest

from slackwater import Lock, wait
from tests.cluster.fleet import TOKEN, worker_names
from tests.deploy.processes import descendants, eventually, free_port
from tests.found.operating import SLACKWATER, make_counted, run, runs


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
    assert [fleet.processes[name].wait(60) for name in ("w0", "w1")] == [0, 0]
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


def test_a_worker_that_is_turned_away_for_good_first_writes_its_results_out(fleet):
    client = fleet.start(workers=1)
    parts = make_parts(fleet, client)
    fleet.kill("scheduler")
    site = with_site(fleet, "import platform\nplatform.python_version = lambda: '3.99.0'\n")
    flags = f"--port={fleet.port}", "--state-dir=elsewhere"
    run(fleet, "wrong", *SLACKWATER, "scheduler", *flags, **site)
    assert fleet.processes["w0"].wait(60) == 2
    fleet.kill("wrong")
    fleet.restart("w0"), fleet.restart("scheduler")
    with fleet.client() as later:
        eventually(lambda: any(each["on_disk"] >= 4 << 20 for each in later.ask("workers")))
    del parts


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
