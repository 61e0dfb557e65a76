"""What the realistic jobs share: the same code runs on a cluster and on `scheduler="sync"`."""

from __future__ import annotations

import time
from abc import abstractmethod

import dask

from slackwater.bench import kernels
from slackwater.bench.workload import Client, Connect, Figures, Workload, digest
from slackwater.deploy import machine


class CollectionJob(Workload):
    caps_dask = False

    @abstractmethod
    def compute(self) -> bytes:
        """The user's program, on Dask's default scheduler. Returns every byte of its result."""

    def for_each_node(self, count: int) -> int:
        return max(2, self.scaled(count * self.size.nodes))

    def prepare(self, connect: Connect) -> None:
        kernels.import_all(self.imports)

    def run(self, client: Client) -> str:
        with dask.config.set(scheduler=client.get):
            return digest(self.compute())

    def reference(self) -> str:
        kernels.import_all(self.imports)
        started = time.perf_counter()
        # The local default shuffles through files, which is no part of the tasks' own work.
        with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
            answer = digest(self.compute())
        self.sync_seconds = time.perf_counter() - started
        return answer

    def reference_figures(self) -> Figures:
        usable_slots = min(self.size.nodes * self.slots, machine.cores())
        return {"compute seconds": self.sync_seconds / usable_slots}
