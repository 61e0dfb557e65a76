"""Calls other than `submit` and `map`, each with nothing else to do."""

from __future__ import annotations

import importlib
import time
from types import ModuleType
from typing import TYPE_CHECKING

import numpy as np

from slackwater.bench import kernels
from slackwater.bench.workload import Client, Figures, Size, Workload, digest

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage

SMALL_CLUSTER = Size(nodes=2, slots=2, cap_mib=1024)


class Scatter(Workload):
    """1,000 values of 200 KB are scattered. Only that call is in the headline."""

    default_size = SMALL_CLUSTER
    headline = "scatter seconds"

    def values(self) -> list[kernels.Words]:
        return [kernels.noise(200_000, self.size.seed, n) for n in range(self.scaled(1_000))]

    def run(self, client: Client) -> str:
        values, started = self.values(), time.perf_counter()
        futures = client.scatter(values)
        self.seconds = time.perf_counter() - started
        return digest(np.array(client.gather(client.map(kernels.summary, futures))).tobytes())

    def reference(self) -> str:
        return digest(np.array([*map(kernels.summary, self.values())]).tobytes())

    def finish(self, usage: Usage) -> Figures:
        return {self.headline: self.seconds}


class Queueing(Workload):
    """The client takes a lock, puts a number on a queue, gets it back and releases the lock."""

    default_size = SMALL_CLUSTER
    headline = "ms a round"

    @property
    def numbers(self) -> range:
        return range(self.size.seed, self.size.seed + self.scaled(500))

    def run(self, client: Client) -> str:
        package = _package_of(client)
        lock, queue, found = package.Lock("bench"), package.Queue("bench"), []
        started = time.perf_counter()
        for number in self.numbers:
            with lock:
                queue.put(number)
                found.append(queue.get())
        self.seconds = time.perf_counter() - started
        return digest(repr(found).encode())

    def reference(self) -> str:
        return digest(repr(list(self.numbers)).encode())

    def finish(self, usage: Usage) -> Figures:
        return {self.headline: 1000 * self.seconds / len(self.numbers)}


class Nested(Workload):
    """A cluster's first tasks that start tasks: the fifth Fibonacci number, by recursion."""

    default_size = SMALL_CLUSTER
    imports = (__name__,)

    def run(self, client: Client) -> str:
        return str(client.submit(fibonacci, 5, _package_of(client).__name__).result())

    def reference(self) -> str:
        return "5"


def fibonacci(number: int, package: str) -> int:
    if number < 2:
        return number
    with importlib.import_module(package).worker_client() as client:
        halves = [client.submit(fibonacci, number - back, package) for back in (1, 2)]
        return sum(client.gather(halves))


def _package_of(client: Client) -> ModuleType:
    return importlib.import_module(type(client).__module__.partition(".")[0])
