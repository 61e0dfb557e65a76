"""What the nights share. `keep_mib` is what each node keeps until the model has been fitted.

All arithmetic is on integers, and every input follows from its position. So a reference can make
any part of the data in the order that suits it, and needs no shuffle.
"""

from __future__ import annotations

import math
import multiprocessing
from abc import abstractmethod
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import cloudpickle
import dask
import numpy as np
from numpy.typing import NDArray

from benchmarks.compare.floors import Divisible, keep_freed_memory
from slackwater.bench import kernels
from slackwater.bench.kernels import Words, scramble
from slackwater.bench.workload import Client, digest
from slackwater.bench.workloads.graphs import MODEL_BYTES
from slackwater.deploy import machine

Integers = NDArray[np.int64]

LEAST_A_PROCESS = 32  # of the sums in a reference, as starting one takes seconds


class Night(Divisible):
    @abstractmethod
    def compute(self) -> NDArray[Any]:
        """The user's program. Building its graph is timed too."""

    @property
    def kept_mib(self) -> int:
        return self.scaled(self.size.nodes * self.size.keep_mib)

    def run(self, client: Client) -> str:
        with dask.config.set(scheduler=client.get):
            return digest(self.compute().tobytes())


def drawn_at(positions: NDArray[Any], seed: int) -> Integers:
    """40 random bits for each position."""
    words = scramble(scramble(positions.astype(np.uint64) + np.uint64((seed << 40) % 2**64 + 1)))
    return (words >> np.uint64(24)).astype(np.int64)


def pooled_total(count: int, summarise: Callable[[int], NDArray[Any]]) -> NDArray[Any]:
    """Adds up `summarise(i)` for each i below `count`. Threads would queue for the GIL."""
    processes = min(math.ceil(count / LEAST_A_PROCESS), machine.cores())
    stripes = [range(first, count, processes) for first in range(processes)]
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        pickled = [cloudpickle.dumps(summarise)] * processes
        return kernels.total(*pool.map(_stripe_total, pickled, stripes))


def _stripe_total(pickled: bytes, stripe: range) -> NDArray[Any]:
    keep_freed_memory()
    return kernels.total(*map(cloudpickle.loads(pickled), stripe))


def fit(statistics: NDArray[Any]) -> Words:
    return kernels.fit(MODEL_BYTES, statistics)
