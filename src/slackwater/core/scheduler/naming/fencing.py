"""Tells when a task that took a lock can no longer be running, though no one has seen it end."""

from __future__ import annotations

from collections.abc import Iterable

from slackwater.core.scheduler.tasks.strays import Strays
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.coordination import Process


def is_beside(worker: Worker, process: Process) -> bool:
    return worker.identity is not None and worker.identity.place == process.place


class Fencing:
    """That is when the task itself may start again elsewhere: once its worker's lease has run out.

    It takes a worker that this scheduler has known. An old state folder may not know of its lease.
    """

    def __init__(self, cluster: Cluster, strays: Strays) -> None:
        self._cluster = cluster
        self._strays = strays
        # Their workers speak for them, or will be fenced, so their own silence fails no one.
        self.followed: set[Process] = set()

    def fenced(self, holders: Iterable[Process | None]) -> set[Process]:
        """Takes all present holders, once a cycle."""
        cluster, strays = self._cluster, self._strays
        tasks = {each for each in holders if each and each.worker}
        strays.leases.with_locks = {each.worker for each in tasks}
        lost = strays.may_be_running() if tasks else ()
        may_run = {each for each in tasks if each.worker in lost or self._is_here(each)}
        self.followed = (self.followed & tasks) | may_run
        return set() if cluster.recovering else self.followed - may_run

    def _is_here(self, process: Process) -> bool:
        worker = self._cluster.workers.get(process.worker)
        return worker is not None and is_beside(worker, process)

    def took(self, process: Process) -> None:
        """Its worker may be lost before the next cycle."""
        if self._is_here(process):
            self.followed.add(process)
