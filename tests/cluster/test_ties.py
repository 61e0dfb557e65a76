"""Tasks' programs end with their worker, even if nothing of it is left to end them."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from slackwater.runtime.ties import tied
from tests.deploy.processes import descendants, eventually, is_running, signal_all


def count_ties(pid):
    ends = 0
    for each in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(OSError):
            ends += bool(int(each.read_text().split()[3], 8) & os.O_ASYNC)
    return ends // 2


@pytest.mark.parametrize("is_detached", [False, True])
def test_a_tasks_program_dies_with_the_worker_and_its_guard(fleet, is_detached):
    client, note = fleet.start(1, cap="512MiB"), fleet.folder / "pid"
    words = ["sh", "-c", f"echo $$ > {note}.new; mv {note}.new {note}; exec sleep 1000"]
    future = client.submit(subprocess.run, words, env={}, start_new_session=is_detached)
    worker = fleet.processes["w0"].pid
    eventually(lambda: note.exists() and count_ties(worker) == 2)
    program = int(note.read_text())
    ours = [pid for pid in (worker, *descendants(worker)) if pid != program]
    signal_all(ours, signal.SIGSTOP), signal_all(ours, signal.SIGKILL)
    try:
        eventually(lambda: not is_running(program))
    finally:
        signal_all([program], signal.SIGKILL)
        future.release()


def test_a_process_that_is_untied_lives_on():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as cat, tied(cat.pid):
        pass
    assert cat.returncode == 0


@pytest.mark.xfail(strict=True, reason="journal/bugs/young-program-outlives-its-worker.md")
def test_a_program_that_the_worker_has_not_seen_dies_with_it_and_its_guard(fleet):
    client, folder = fleet.start(1, cap="512MiB"), fleet.folder
    os.mkfifo(folder / "go")
    line = (
        "echo $$ > a; mv a shell; read x < go; setsid sh -c 'echo $$ > b; mv b pid; exec sleep 99'"
    )
    future = client.submit(subprocess.run, ["sh", "-c", f"{line}; :"], env={}, cwd=folder)
    eventually((folder / "shell").exists)
    shell, worker = int((folder / "shell").read_text()), fleet.processes["w0"].pid
    ours = [pid for pid in (worker, *descendants(worker)) if pid != shell]
    with open(folder / "go", "w"):
        signal_all([worker], signal.SIGSTOP)  # so that it takes no further look
    try:
        eventually((folder / "pid").exists)
    finally:
        signal_all(ours, signal.SIGSTOP), signal_all([*ours, shell], signal.SIGKILL)
    program = int((folder / "pid").read_text())
    try:
        eventually(lambda: not is_running(program), 2)
    finally:
        signal_all([program], signal.SIGKILL)
        future.release()
