"""A run that the scheduler has given up does nothing more, and a healthy one is never repeated."""

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from slackwater import get_worker
from tests.cluster.fleet import given_up, worker_names
from tests.deploy.processes import descendants, eventually, proc, signal_all

APPENDING = "import os, sys\nfile = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)\n"
APPENDING += "while True: os.write(file, b'.'); os.sched_yield(); __import__('time').sleep(0.001)"


def append_for_ever(path):
    file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    try:
        while True:
            os.write(file, b".")
            time.sleep(0.001)
    finally:
        os.write(file, b"unwound")


def write(path, where):
    """On w0 it never ends. Elsewhere it writes the file afresh."""
    if get_worker().name != "w0":
        return Path(path).write_text("whole")
    if where == "task":
        append_for_ever(path)
    elif where == "thread":
        (thread := threading.Thread(target=append_for_ever, args=[path])).start()
        thread.join()
    else:
        subprocess.run([sys.executable, "-c", APPENDING, path], check=True)


def start_writer(fleet, where="task"):
    client = fleet.start(1, "--worker-timeout=2", wired=True)
    path = fleet.folder / "output"
    future = client.submit(write, str(path), where)
    eventually(path.exists)
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    return client, future, path


def await_free_slot(client):
    eventually(lambda: "w0" in worker_names(client))
    assert client.submit(abs, -1, workers=["w0"], pure=False).result(60) == 1


@pytest.mark.parametrize("where", ["task", "thread", "child"])
def test_a_thawed_run_leaves_its_successors_file_alone(fleet, where):
    client, future, path = start_writer(fleet, where)
    fleet.freeze("w0")
    future.result(60)
    assert path.read_text() == "whole"
    # The task thaws first, so neither its worker nor the guard can be what holds it.
    tree = descendants(fleet.processes["w0"].pid)
    signal_all([pid for pid in tree if proc(pid, "comm") != "slackwater-guar\n"], signal.SIGCONT)
    assert client.submit(time.sleep, 0.5).result(60) is None
    fleet.thaw("w0")
    await_free_slot(client)
    assert path.read_text() == "whole"


@pytest.mark.parametrize("where", ["task", "child"])
def test_a_cut_off_run_is_still_before_its_task_starts_elsewhere(fleet, where):
    client, future, path = start_writer(fleet, where)
    fleet.cut("w0")
    future.result(60)
    given_up(client, "w0")
    assert client.submit(time.sleep, 0.5).result(60) is None
    assert path.read_text() == "whole"
    fleet.mend("w0")
    await_free_slot(client)
    assert path.read_text() == "whole"


def test_a_held_child_does_not_go_on_when_its_worker_is_killed(fleet):
    _, future, path = start_writer(fleet, "child")
    fleet.cut("w0")
    future.result(60)
    tree = descendants(fleet.processes["w0"].pid)
    children = [pid for pid in tree if str(path) in proc(pid, "cmdline")]
    fleet.processes["w0"].kill()
    try:
        eventually(lambda: path.read_text() != "whole" or not any(map(is_alive, children)))
        assert path.read_text() == "whole"
    finally:
        signal_all(filter(is_alive, children), signal.SIGKILL)


def is_alive(pid):
    return bool(proc(pid, "cmdline"))


def test_renewals_do_not_cut_a_healthy_tasks_sleep_short(fleet):
    def sleep_in_c():
        """Says whether a signal ended it. Python's own sleep would hide that."""
        return ctypes.CDLL(None).usleep(5_000_000)

    client = fleet.start(1)
    assert client.submit(sleep_in_c).result(60) == 0
