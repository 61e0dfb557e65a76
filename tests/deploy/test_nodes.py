"""`slackwater nodes` and `up` keep their workers' spill folders, and end in good order."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from slackwater import wait
from slackwater.runtime.worker.spill.catalogue import is_leaving
from tests.deploy.operating import SLACKWATER, make_counted, run, runs
from tests.deploy.processes import descendants, eventually, is_running


@pytest.mark.parametrize("is_early", [False, True])
def test_its_worker_opens_the_file_that_the_last_one_wrote(fleet, is_early):
    """`nodes` with no name is started again while its last start's worker waits for a
    scheduler."""
    fleet.scheduler()
    words = "nodes", fleet.address, "--nodes=1", "--spill-dir=spill", "--memory-limit=256MiB"
    old = fleet.spawn("old", *words, "--drain-timeout=5")
    with fleet.client() as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    assert fleet.stop("scheduler") == 0
    old.terminate()
    if is_early:
        (catalogue,) = fleet.folder.glob("spill/*/catalogue-of-spill-0")
        eventually(lambda: any(catalogue.read_bytes()[72:144]))  # it has begun to leave
        fleet.freeze("old")  # stands for the 60 s in which it would wait for a scheduler
        fleet.spawn("new", *words)
        eventually(lambda: fleet.log("new") or list(fleet.folder.glob("spill/*/spill-1")))
        fleet.thaw("old")
    old.wait(120)
    if not is_early:
        fleet.spawn("new", *words)
    fleet.restart("scheduler")
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    assert len(list(fleet.folder.glob("spill/*/spill-?"))) == 1
    assert client.get_dataset("part").result(120) == value


# A script restarts a worker with its name and folder, and does not wait for the old one's exit.


def has_looked(fleet, process):
    """Whether it has a spill file open, or has said something of it."""
    with contextlib.suppress(OSError):
        files = map(os.readlink, Path(f"/proc/{process.pid}/fd").iterdir())
        if any("spill-w0/" in each for each in files):
            return True
    return bool(fleet.log("successor"))


@pytest.mark.parametrize("is_early", [False, True])
def test_the_successor_offers_what_its_predecessor_wrote(fleet, is_early):
    with fleet.start(1, flags=["--drain-timeout=1"]) as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    assert fleet.stop("scheduler") == 0
    words = fleet.processes["w0"].args[3:]
    if is_early:
        fleet.freeze("w0")  # stands for the 60 s in which it would wait for a scheduler
        successor = fleet.spawn("successor", *words)
        eventually(lambda: has_looked(fleet, successor))
        fleet.thaw("w0")
    assert fleet.stop("w0") == 0
    if not is_early or successor.poll() is not None:
        fleet.spawn("successor", *words)
    fleet.restart("scheduler")
    assert fleet.client().get_dataset("part").result(120) == value


def test_a_successor_without_a_name_waits_too(fleet):
    fleet.scheduler()
    words = "worker", fleet.address, "--spill-dir=spill-w0", "--memory-limit=256MiB"
    fleet.spawn("w0", *words, "--drain-timeout=600")
    with fleet.client() as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    fleet.kill("scheduler")
    fleet.processes["w0"].terminate()
    eventually(lambda: is_leaving(fleet.folder / "spill-w0" / "catalogue-of-spill-0"))
    successor = fleet.spawn("successor", *words)
    eventually(lambda: has_looked(fleet, successor))
    fleet.restart("scheduler")
    assert fleet.processes["w0"].wait(120) == 0
    assert fleet.client().get_dataset("part").result(120) == value


@pytest.mark.parametrize("has_notes", [True, False])
def test_the_surplus_folder_is_taken_over(fleet, has_notes):
    """Version 0.3 left no note of a spill file's owner, and `nodes` is started with fewer
    workers."""
    fleet.scheduler()
    words = "nodes", fleet.address, "--name=n", "--spill-dir=spill", "--memory-limit=256MiB"
    fleet.spawn("nodes", *words, "--nodes=2", "--drain-timeout=0")
    (client := fleet.client()).wait_for_workers(2, timeout=60)
    make = make_counted(fleet.folder)
    parts = [client.submit(make, n, workers=[f"n-{n}"], allow_other_workers=True) for n in (0, 1)]
    values = client.gather(parts)
    assert fleet.stop("nodes") == 0
    for note in [] if has_notes else list(fleet.folder.glob("spill/*/*-of-*")):
        if not note.name.startswith("catalogue-"):
            note.unlink()
    fleet.spawn("nodes", *words, "--nodes=1")
    client.wait_for_workers(1, timeout=60)
    assert client.submit(abs, -1).result(60) == 1
    assert not list(fleet.folder.glob("spill/*-1/spill-0"))
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
    assert runs(fleet.folder) == 2


@pytest.mark.parametrize("count", [2, 1])
def test_results_are_found_by_a_start_with_fewer_workers(fleet, count):
    """`nodes --spill-dir D` keeps its workers' results for its next start."""
    fleet.scheduler()
    words = "nodes", fleet.address, "--name=n", "--spill-dir=spill", "--memory-limit=256MiB"
    fleet.spawn("nodes", *words, "--nodes=2", "--drain-timeout=0")
    (client := fleet.client()).wait_for_workers(2, timeout=60)
    make = make_counted(fleet.folder)
    parts = [client.submit(make, n, workers=[f"n-{n}"], allow_other_workers=True) for n in (0, 1)]
    values = client.gather(parts)
    assert fleet.stop("nodes") == 0
    fleet.spawn("nodes", *words, f"--nodes={count}")
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
    assert runs(fleet.folder) == 2


ADOPTING = """
import ctypes, os, sys
ctypes.CDLL(None).prctl(36, 1)  # PR_SET_CHILD_SUBREAPER, which outlasts exec
os.execv(sys.argv[1], sys.argv[1:])
"""


def test_nodes_reaps_the_orphans_that_it_is_given(fleet):
    """As a container's first process, `nodes` is given every orphan."""

    def crash():
        import os
        import subprocess

        subprocess.Popen(["sleep", "0.1"])
        os._exit(1)

    client = fleet.start(workers=0)
    command = *SLACKWATER, "nodes", fleet.address, "--nodes=1", "--memory-limit=256MiB"
    nodes = run(fleet, "nodes", SLACKWATER[0], "-c", ADOPTING, *command, "--spill-dir=spill")
    wait(client.submit(crash), timeout=60)
    eventually(lambda: all(map(is_running, descendants(nodes.pid))), seconds=15)


def test_nodes_waits_for_a_worker_that_is_still_writing(fleet):
    """After SIGTERM a worker writes its results for as long as its disk makes progress."""
    fleet.scheduler()
    words = *SLACKWATER, "nodes", fleet.address, "--nodes=1", "--name=n", "--spill-dir=spill"
    words += "--memory-limit=512MiB", "--drain-timeout=0"
    run(fleet, "nodes", *words, PYTHONPATH=str(Path(__file__).with_name("slow_disk")))
    client = fleet.client()
    parts = client.map(make_counted(fleet.folder), range(80))  # 20 s of writing
    wait(parts, timeout=60)
    fleet.stop("nodes")
    run(fleet, "nodes", *words)
    assert client.submit(len, parts).result(60) == 80
    assert runs(fleet.folder) == 80


RENAMED = """
import os
real = os.uname()
os.uname = lambda: os.uname_result((real[0], os.environ["CONTAINER"], *real[2:]))
"""


def test_nodes_finds_its_results_by_its_name(fleet):
    """A new container has a new host name, but the same `--name` and `--spill-dir`."""
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(RENAMED)
    flags = "--nodes=1", "--name=rack", "--memory-limit=256MiB", "--spill-dir=spill"
    command = *SLACKWATER, "nodes", fleet.address, *flags
    client = fleet.start(workers=0)
    run(fleet, "nodes", *command, PYTHONPATH=str(site), CONTAINER="first")
    parts = client.map(make_counted(fleet.folder), range(4))
    wait(parts, timeout=60)
    assert fleet.stop("nodes") == 0
    run(fleet, "nodes", *command, PYTHONPATH=str(site), CONTAINER="second")
    assert client.submit(len, parts).result(60) == 4
    assert runs(fleet.folder) == 4


FULL_DISK = """
import errno, os

def refuse(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

def mkdir(path, *more, real=os.mkdir, **options):
    if "/full/" in os.path.abspath(path) and not os.path.exists(path):
        refuse()
    return real(path, *more, **options)

os.copy_file_range, os.mkdir = refuse, mkdir
"""


@pytest.mark.parametrize("count", [1, 3])
def test_results_are_found_with_fewer_or_more_workers(fleet, count):
    """`nodes --spill-dir D` finds all of its results, though D has no room for anything more."""
    fleet.scheduler()
    words = "nodes", fleet.address, "--name=n", "--spill-dir=full", "--memory-limit=256MiB"
    fleet.spawn("nodes", *words, "--nodes=2", "--drain-timeout=0")
    (client := fleet.client()).wait_for_workers(2, timeout=60)
    make = make_counted(fleet.folder)
    parts = [client.submit(make, n, workers=[f"n-{n}"], allow_other_workers=True) for n in (0, 1)]
    values = client.gather(parts)
    assert fleet.stop("nodes") == 0
    (fault := fleet.folder / "fault").mkdir()
    (fault / "sitecustomize.py").write_text(FULL_DISK)
    fleet.environment["PYTHONPATH"] += f":{fault}"
    fleet.spawn("nodes", *words, f"--nodes={count}")
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
    assert runs(fleet.folder) == 2


@pytest.mark.parametrize("is_frozen", [False, True])
def test_nodes_exits_after_sigterm(fleet, is_frozen):
    """`nodes` ends after SIGTERM, even if one of its workers can't."""
    fleet.scheduler()
    flags = "--nodes=1", "--memory-limit=256MiB", "--drain-timeout=0"
    nodes = fleet.spawn("nodes", "nodes", fleet.address, *flags)
    fleet.client().wait_for_workers(1, timeout=60)
    if is_frozen:
        fleet.freeze("nodes")
        os.kill(nodes.pid, signal.SIGCONT)
    nodes.terminate()
    nodes.wait(120)


def test_a_worker_runs_tasks_after_a_restart_with_a_much_smaller_cap(fleet):
    """A worker must list no more of what it finds on disk than leaves it room to work."""
    client = fleet.start(1, cap="512MiB", flags=["--drain-timeout=2"])
    parts = client.map(lambda _: os.urandom(200), range(90_000))
    wait(parts, timeout=300)
    fleet.stop("w0")
    fleet.worker("w0", cap="96MiB")
    client.wait_for_workers(1, timeout=120)
    assert client.submit(len, parts[0]).result(20) == 200
    assert client.submit(abs, -1).result(20) == 1


def test_a_lower_spill_limit_deletes_no_saved_result(fleet):
    """A worker starts again with a `spill_limit` that is below what its folder holds."""
    client = fleet.start(workers=1)
    parts = client.map(make_counted(fleet.folder), range(8))
    wait(parts, timeout=60)
    fleet.stop("w0")
    worker = fleet.worker("w0", flags=["--spill-limit=3MB"])
    eventually(lambda: worker.poll() is not None or client.ask("workers"))
    if worker.poll() is not None:  # a refusal loses nothing either
        fleet.worker("w0")
    assert client.submit(len, parts).result(60) == 8
    assert runs(fleet.folder) == 8


def test_up_gives_its_workers_the_cap_in_a_piped_file(fleet):
    """A settings file may be a pipe, as in `--config <(envsubst < settings.toml)`."""
    (fleet.folder / "settings").write_text('[worker]\nmemory_limit = "256MiB"\n')
    words = *SLACKWATER, "up", "--nodes=1", f"--port={fleet.port}", f"--spill-dir={fleet.folder}"
    run(fleet, "up", "bash", "-c", 'exec "$@" --config <(cat settings)', "bash", *words)
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    assert [worker["memory_limit"] for worker in client.ask("workers")] == [256 << 20]
