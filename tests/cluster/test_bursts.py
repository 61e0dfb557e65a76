"""Memory that many threads fill at once, which no call announces."""

import ctypes
import mmap
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.rig import MIB, Rig


def test_a_burst_of_threads_never_passes_a_small_cap():
    def burst(each):
        reserve, ready = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE), threading.Barrier(32)
        start = ctypes.addressof(ctypes.c_char.from_buffer(reserve))

        def fill(index):
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            ready.wait()
            ctypes.memset(start + index * each, 1, each)

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(fill, range(32)))

    with Rig(1) as rig:
        (worker,) = rig.pids
        for _ in range(3):
            blocks = rig.fill(worker, 256)
            rig.on(worker, burst, 4 * MIB).result(120)
            rig.check_intact(blocks)
