"""What the realistic jobs share: the same code runs on a cluster and on `scheduler="sync"`."""

from __future__ import annotations

import time
from abc import abstractmethod

import dask

from benchmarks.compare.floors import Bounded, keep_freed_memory
from slackwater.bench import kernels
from slackwater.bench.workload import Client, Connect, digest


class CollectionJob(Bounded):
    caps_dask = False

    @abstractmethod
    def compute(self) -> bytes:
        """The user's program, on Dask's default scheduler. Returns every byte of its result."""

    def answer(self) -> str:
        return digest(self.compute())

    def for_each_node(self, count: int) -> int:
        return max(2, self.scaled(count * self.size.nodes))

    def prepare(self, connect: Connect) -> None:
        kernels.import_all(self.imports)

    def run(self, client: Client) -> str:
        with dask.config.set(scheduler=client.get):
            return self.answer()

    def reference(self) -> str:
        # The local default shuffles through files, which is no part of the tasks' own work.
        with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
            return self.answer()

    def floor(self, cores: int) -> float:
        """The whole program's time on one core, shared evenly."""
        kernels.import_all(self.imports)
        keep_freed_memory()
        started = time.perf_counter()
        self.reference()
        return (time.perf_counter() - started) / min(cores, self.size.nodes * self.slots)
