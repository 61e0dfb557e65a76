"""Tasks' programs end with their worker, even if nothing of it is left to end them."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from slackwater.runtime.worker.ties import tied
from tests.deploy.processes import descendants, eventually, is_running, signal_all


def count_ties(pid):
    ends = 0
    for each in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(OSError):
            ends += bool(int(each.read_text().split()[3], 8) & os.O_ASYNC)
    return ends // 2


def outlives_its_worker(fleet, line, is_seen=False, **options):
    """A task's shell runs this line while its worker is stopped, or else until that has looked."""
    client, folder = fleet.start(1, cap="512MiB"), fleet.folder
    os.mkfifo(folder / "go")

    def run():
        (folder / "go").read_text()
        subprocess.run(["sh", "-c", line], cwd=folder, **options)

    future, worker = client.submit(run), fleet.processes["w0"].pid
    with open(folder / "go", "w"):
        ours, ties = [worker, *descendants(worker)], count_ties(worker)
        signal_all([] if is_seen else [worker], signal.SIGSTOP)
    eventually((folder / "pid").exists)
    eventually(lambda: count_ties(worker) == ties + is_seen)
    program = int((folder / "pid").read_text())
    signal_all(ours, signal.SIGSTOP)
    signal_all(ours[::-1], signal.SIGKILL)  # the worker last, as its death would wake its guard
    try:
        eventually(lambda: not is_running(program), 5)
    except AssertionError:
        signal_all([program], signal.SIGKILL)
        return True
    finally:
        future.release()
    return False


SLEEP = "echo $$ > new; mv new pid; exec sleep 99"
DETACH = f"setsid sh -c '{SLEEP}'; :"


@pytest.mark.parametrize(
    ("line", "options"),
    [(SLEEP, {"env": {}}), (SLEEP, {"env": {}, "start_new_session": True}), (DETACH, {})],
    ids=["plain", "detached", "detached by its shell"],
)
def test_a_program_that_the_worker_has_not_seen_dies_with_it_and_its_guard(fleet, line, options):
    assert not outlives_its_worker(fleet, line, **options)


NAP = "open('new', 'w').write(str(os.getpid())); os.rename('new', 'pid'); time.sleep(99)"
WAYS = {
    "a fork that starts a session": f"os.fork() and os.wait(); os.setsid(); {NAP}",
    "a fork that starts a group": f"os.fork() and os.wait(); os.setpgrp(); {NAP}",
    "a daemon": f"ctypes.CDLL(None).daemon(1, 1); {NAP}",
    "posix_spawn": f"os.posix_spawnp('sh', ['sh', '-c', {SLEEP!r}], os.environ, setsid=True)",
}


@pytest.mark.parametrize("way", WAYS)
def test_so_does_one_that_is_detached_with_no_exec_of_the_gates(fleet, way):
    line = shlex.join([sys.executable, "-c", f"import ctypes, os, time; {WAYS[way]}"])
    assert not outlives_its_worker(fleet, line)


@pytest.mark.parametrize(
    "is_seen",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, reason="journal/bugs/young-program-outlives-its-worker.md"
            ),
        ),
    ],
)
def test_so_does_one_that_is_detached_by_a_shell_with_no_gate(fleet, is_seen):
    assert not outlives_its_worker(fleet, DETACH, is_seen, env={})


def test_a_process_that_is_untied_lives_on():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as cat, tied(cat.pid):
        pass
    assert cat.returncode == 0
