"""The last leases of a scheduler that stops, under which stopping workers finish their tasks."""

from __future__ import annotations

from slackwater.core.scheduler.strays import Strays
from slackwater.core.scheduler.tuning import LEASE_SHARE, LONGEST_PARTING_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.core.state.stored import Shelf, StoredLease
from slackwater.protocol.tasks import Lease
from slackwater.protocol.workers import Health


class Parting:
    """They are journalled before they are sent. The next scheduler counts each from its own start,
    and takes the runs under it for strays of a lost worker.

    A worker gives its last lease up when it reaches any scheduler.
    """

    def __init__(self, cluster: Cluster, strays: Strays) -> None:
        self.stored: list[StoredLease] = []
        self._cluster = cluster
        self._strays = strays
        self._away: dict[int, Worker] = {}  # by process

    def grant(self) -> list[tuple[Worker, Lease]]:
        """No task may be sent after this."""
        cluster, leases = self._cluster, []
        stored = [_stored(each, each.lease_ends - cluster.now) for each in self._away.values()]
        for worker in cluster.workers.values():
            if (renew := worker.renewal) is not None and worker.has_tasks:
                seconds = min(renew.drain_timeout, LONGEST_PARTING_SECONDS)
                seconds += cluster.settings.worker_timeout
                leases.append((worker, Lease(renew.asked, seconds, is_last=True)))
                stored.append(_stored(worker, seconds / LEASE_SHARE))
        if leases:
            self._store(stored)
        return leases

    def lead(self) -> None:
        cluster = self._cluster
        for each in self.stored:
            host = each.address.rpartition(":")[0].strip("[]")
            worker = self._away[each.process] = Worker(
                *(each.name, each.address, host, each.process, 0, 0, {}, Health()),
                identity=each.identity,
                alive=False,
                open=False,
                lease_ends=cluster.now + each.seconds,
            )
            for key in each.keys:
                self._strays.add(worker, key, cluster.tasks.get(key), takes_slot=False)

    def joining(self, process: int) -> None:
        """Another process with its name proves nothing, as the first may only be cut off."""
        if (worker := self._away.get(process)) is not None:
            # Its tasks need a moment to notice that the lease is shorter.
            soon = self._cluster.now + self._cluster.settings.worker_timeout
            worker.lease_ends = min(worker.lease_ends, soon)

    def tick(self) -> None:
        if self._away:
            self._away = {key: each for key, each in self._away.items() if each.strays}
            if not self._away:
                self._store([])

    def _store(self, stored: list[StoredLease]) -> None:
        self.stored = stored
        self._cluster.history.replace(Shelf.LAST_LEASES, 0, stored or None)
        self._cluster.history.urgent = True


def _stored(worker: Worker, seconds: float) -> StoredLease:
    keys = [*worker.runs, *worker.strays]
    return StoredLease(worker.name, worker.address, worker.process, worker.identity, keys, seconds)
