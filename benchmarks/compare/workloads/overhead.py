"""Workloads whose tasks do nothing, so that only the cluster's own cost is left."""

from __future__ import annotations

import time
from collections.abc import Iterable
from typing import TYPE_CHECKING

import numpy as np

from slackwater.bench.kernels import increment
from slackwater.bench.workload import Client, Figures, Workload, digest

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage


class Increments(Workload):
    TASKS: int

    @property
    def numbers(self) -> range:
        return range(self.size.seed, self.size.seed + self.scaled(self.TASKS))

    def reference(self) -> str:
        return _digest_of(map(increment, self.numbers))


class Latency(Increments):
    """One task at a time, from `submit` to its result."""

    headline = "median ms"
    TASKS = 1_000

    def run(self, client: Client) -> str:
        self.waits, results = [], []
        for number in self.numbers:
            started = time.perf_counter()
            results.append(client.submit(increment, number).result())
            self.waits.append(time.perf_counter() - started)
        return _digest_of(results)

    def finish(self, usage: Usage) -> Figures:
        median, p99 = np.percentile(self.waits, [50, 99]).tolist()
        return {self.headline: 1000 * median, "p99 ms": 1000 * p99}


class TinyTasks(Increments):
    """A `map` of 100,000 tasks, gathered."""

    TASKS = 100_000

    def run(self, client: Client) -> str:
        return _digest_of(client.gather(client.map(increment, self.numbers)))

    def finish(self, usage: Usage) -> Figures:
        return {"tasks": len(self.numbers)}


def _digest_of(numbers: Iterable[int]) -> str:
    return digest(repr(list(numbers)).encode())
