"""Memory that many threads fill at once, which no call announces."""

import ctypes
import mmap
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater.runtime.measures import anonymous_memory, process_tree
from tests.cluster.rig import MIB, Rig

POPULATE_WRITE = 23


def make_burst():
    def burst(each):
        reserve, ready = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE), threading.Barrier(32)
        start = ctypes.addressof(ctypes.c_char.from_buffer(reserve))

        def fill(index):
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            ready.wait()
            ctypes.memset(start + index * each, 1, each)

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(fill, range(32)))

    return burst


def test_a_burst_of_threads_never_passes_a_small_cap():
    with Rig(1) as rig:
        (worker,) = rig.pids
        for _ in range(3):
            blocks = rig.fill(worker, 256)
            rig.on(worker, make_burst(), 4 * MIB).result(120)
            rig.check_intact(blocks)


def test_nor_does_one_that_takes_more_than_there_is():
    with Rig(1) as rig:
        for _ in range(10):
            rig.on("0", abs, 0).result(120)
            pids = list(process_tree(rig.pids["0"]))
            task, deadline = rig.on("0", make_burst(), 20 * MIB), time.monotonic() + 120
            while not task.done():  # the rig's own looks are too far apart
                assert sum(map(anonymous_memory, pids)) <= rig.cap and time.monotonic() < deadline
            assert task.result() is None


def make_large_task():
    def hold(mib, suddenly):
        """Fills its last part in one call, as many threads may between two of the gate's ticks."""
        held = [b"x" * MIB for _ in range(mib - suddenly)]
        reserve = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE)
        reserve.madvise(POPULATE_WRITE, 0, suddenly * MIB)
        return len([*held, b"x" * MIB])

    return hold


@pytest.mark.parametrize(("suddenly", "cap"), [(0, 256), (20, 256 + 32)])
def test_a_task_that_grew_suddenly_needs_at_most_an_eighth_more(suddenly, cap):
    with Rig(1, cap=cap * MIB) as rig:
        assert rig.on("0", make_large_task(), 184, suddenly).result(120)
