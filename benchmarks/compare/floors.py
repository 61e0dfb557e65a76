"""The least time that a job could take, however well it was scheduled.

Only a job's own functions and its pace count. Disks and links may set a higher floor.
"""

from __future__ import annotations

import ctypes
import multiprocessing
import time
from abc import abstractmethod
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from threading import Barrier

from slackwater.bench.workload import Workload
from slackwater.config.limits import GIB
from slackwater.deploy import machine

SAMPLE_SECONDS = 2.0
M_TRIM_THRESHOLD, M_MMAP_MAX = -1, -4  # glibc's


class Bounded(Workload):
    """A workload that knows its floor."""

    @abstractmethod
    def floor(self, cores: int) -> float:
        """In seconds, if the nodes have this many cores in all, each like this machine's."""


class Divisible(Bounded):
    """A workload whose functions are run on each of many like parts."""

    @property
    @abstractmethod
    def parts(self) -> int: ...

    @abstractmethod
    def one_part(self) -> Callable[[int], object]:
        """Makes what all parts share, and returns all the work on a part, with no data moved."""

    def floor(self, cores: int) -> float:
        """Times a sample of parts on all of this machine's cores at once, as they share caches."""
        cores = min(cores, self.size.nodes * self.slots)
        processes = min(cores, machine.cores())
        context = multiprocessing.get_context("spawn")
        with context.Manager() as manager, ProcessPoolExecutor(processes, context) as pool:
            sample = partial(_parts_a_second, self, manager.Barrier(processes))
            rates = list(pool.map(sample, range(processes)))
        return self.parts / (cores * sum(rates) / processes)


def keep_freed_memory() -> None:
    """For the next part, or most of the time would go on page faults."""
    ctypes.CDLL(None).mallopt(M_TRIM_THRESHOLD, GIB)
    ctypes.CDLL(None).mallopt(M_MMAP_MAX, 0)


def _parts_a_second(job: Divisible, ready: Barrier, first: int) -> float:
    keep_freed_memory()
    work = job.one_part()
    work(first % job.parts)
    ready.wait()
    started, done = time.perf_counter(), 0
    while (seconds := time.perf_counter() - started) < SAMPLE_SECONDS:
        done += 1
        work((first + done) % job.parts)
    return done / seconds
