"""How near its cap a full node comes while many threads fill memory that no call announces.

    python benchmarks/overshoot.py [CAP_IN_MIB] [RUNS]

Each task's threads start together, and fill an allocator's reserve with 60% of the cap. The node
is read from outside as fast as one core can, which is about every 0.1 ms.
"""

from __future__ import annotations

import ctypes
import itertools
import mmap
import os
import signal
import sys
import threading
import time

from slackwater import Client, LocalCluster, wait
from slackwater.config.limits import MIB
from slackwater.runtime.measures import ARENA_NAME, anonymous_memory, process_tree

HOW = list(itertools.product((1, 8, 32), (False, True), (True, False)))  # as `fill` takes them


def fill(size: int, threads: int, huge: bool, ticks: bool) -> None:
    reserve = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE)
    reserve.madvise(mmap.MADV_HUGEPAGE if huge else mmap.MADV_NOHUGEPAGE)
    start, ready = ctypes.addressof(ctypes.c_char.from_buffer(reserve)), threading.Barrier(threads)

    def work(index: int) -> None:
        if not ticks:
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        time.sleep(1.5)  # in which unused grants are taken back
        ready.wait()
        ctypes.memset(start + index * (size // threads), 1, size // threads)

    workers = [threading.Thread(target=work, args=[index]) for index in range(threads)]
    for each in workers:
        each.start()
    for each in workers:
        each.join()


def peak(client: Client, worker: int, cap: int, *how: int) -> int:
    results = client.map(os.urandom, [cap // 32] * 32, pure=False)
    wait(results)
    files = (f"/proc/{worker}/fd/{each}" for each in os.listdir(f"/proc/{worker}/fd"))
    arena = next(path for path in files if ARENA_NAME in os.path.realpath(path))
    task, pids, most = client.submit(fill, cap * 3 // 5, *how, pure=False), [], 0
    while not task.done():
        pids = pids or list(process_tree(worker))
        # Results only leave meanwhile, so reading them last can't count a page twice.
        most = max(most, sum(map(anonymous_memory, pids)) + 512 * os.stat(arena).st_blocks)
    task.result()
    return most


def main(cap_mib: int = 512, runs: int = 3) -> None:
    cap = cap_mib * MIB
    with (
        LocalCluster(n_workers=1, threads_per_worker=1, memory_limit=cap) as cluster,
        Client(cluster) as it,
    ):
        (worker,) = cluster.workers.values()
        for how in HOW:
            peaks = sorted(peak(it, worker.pid, cap, *how) // MIB for _ in range(runs))
            print("{} threads, huge pages {}, ticks {}:".format(*how), *peaks, "MiB", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
