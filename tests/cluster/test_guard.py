"""Memory that the gate can't hold up is kept under the cap by the guard."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from slackwater.bench.audit import process_tree
from slackwater.client.errors import TaskMemoryError
from slackwater.system import folders
from slackwater.system.linux import memfd_create
from tests.cluster.rig import MIB, Rig, eventually


def guards(rig):
    found = []
    for pid in process_tree(rig.pids["0"]):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes() == b"slackwater-guard\0":
                found.append(pid)
    return found


def reader(tmp_path):
    def read_at_once(mib):
        import ctypes
        import mmap

        with open(tmp_path / "holes", "w+b") as file:
            file.truncate(mib * MIB)
            block = ctypes.c_char.from_buffer(mmap.mmap(-1, mib * MIB, mmap.MAP_PRIVATE))
            libcs_own = ctypes.CDLL("libc.so.6").read  # which the gate does not cut into pieces
            return libcs_own(file.fileno(), ctypes.byref(block), ctypes.c_size_t(mib * MIB))

    return read_at_once


def test_one_long_system_call_cannot_pass_the_cap_even_after_the_guard_was_killed(tmp_path):
    read_at_once = reader(tmp_path)
    with Rig(1) as rig:
        (first,) = guards(rig)
        os.kill(first, signal.SIGKILL)
        eventually(lambda: set(guards(rig)) - {first}, 10)
        assert rig.on("0", read_at_once, 150).result() == 150 * MIB
        with pytest.raises(TaskMemoryError):
            rig.on("0", read_at_once, 600).result()


def test_one_long_system_call_cannot_pass_the_cap_on_a_crowded_core(tmp_path):
    core = {max(os.sched_getaffinity(0))}
    with Rig(1) as rig, contextlib.ExitStack() as stack:
        for pid in process_tree(rig.pids["0"]):
            os.sched_setaffinity(pid, core)
        for _ in range(4):
            spinner = stack.enter_context(subprocess.Popen(["yes"], stdout=subprocess.DEVNULL))
            stack.callback(spinner.kill)
            os.sched_setaffinity(spinner.pid, core)
        with pytest.raises(TaskMemoryError):
            rig.on("0", reader(tmp_path), 600).result()


def test_shared_memory_from_set_up_is_charged_once_and_what_tasks_add_is_charged_too():
    def set_up():
        os.kept = memfd_create("kept")
        fcntl.fcntl(os.kept, fcntl.F_SETFL, os.O_APPEND)  # or tasks may not write to it
        os.write(os.kept, bytes(120 * MIB))

    def append(mib):
        for _ in range(mib):
            os.write(os.kept, bytes(MIB))
        time.sleep(0.3)
        return os.getpid()

    with Rig(1, slots=3, cap=320 * MIB) as rig:
        rig.client.run(set_up)
        assert len(set(rig.client.gather([rig.on("0", append, 0) for _ in range(3)]))) > 1
        assert rig.workers()["0"]["task_memory"] < 240 * MIB
        with pytest.raises(TaskMemoryError):
            rig.on("0", append, 400).result()


def test_an_overlay_is_in_memory_if_its_pages_cannot_be_dropped(monkeypatch):
    overlays = {os.stat(each).st_dev for each in ("/dev/shm", "/var/tmp")}
    monkeypatch.setattr(folders, "_devices", lambda *kinds: overlays if "overlay" in kinds else ())
    assert folders.is_in_memory("/dev/shm")
    assert not folders.is_in_memory("/var/tmp")
