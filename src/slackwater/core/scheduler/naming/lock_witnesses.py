"""Has a few workers remember which leases are held, for a state folder that lacks them."""

from __future__ import annotations

from collections import Counter
from collections.abc import Container
from functools import partial

from slackwater.core.scheduler.durable import REMEMBERED_SESSIONS, Durable
from slackwater.core.scheduler.naming.names import Names
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.domains import zone_by_zone
from slackwater.core.state.records import Worker
from slackwater.core.state.stored import StoredReceipt
from slackwater.protocol.base import session_of
from slackwater.protocol.coordination import HeldLocks, Holding

MACHINES, ON_A_MACHINE = 4, 3  # each of these hears of every change, so it can't be all


class LockWitnesses:
    """They hear of a change once it is on disk, in the same turn as its client."""

    def __init__(self, cluster: Cluster, durable: Durable, names: Names) -> None:
        self._cluster = cluster
        self._shared = durable.shared
        self._names = names
        self._on_disk = HeldLocks()
        self._witnesses: list[Worker] = []
        self._outdated: list[Worker] = []  # these remember something else
        self._kept_until = 0  # the write that stores what they remember
        self._heard: dict[int, int] = {}  # of each earlier scheduler, its latest change
        self._restored: dict[int, int] = {}  # leases that were put back, each with its scheduler
        self._spoken: dict[int, None] = {}  # sessions whose clients have said what they hold

    def lead(self, instance: int) -> None:
        leases = {
            number: holding
            for each in self._shared.leases.values()
            for number, receipt in each.items()
            if (holding := _holding(receipt))
        }
        self._on_disk.merge(HeldLocks(instance, self._names.newest_stamp, 0, {**leases}))

    def changed(self, number: int, receipt: StoredReceipt | None) -> None:
        stored = partial(self._stored, number, _holding(receipt), self._names.newest_stamp)
        self._cluster.history.after_disk(stored)

    def joined(self, worker: Worker, held: HeldLocks) -> dict[int, StoredReceipt | None]:
        """Returns the receipts that this worker shows the folder to lack, or to have wrongly."""
        self._outdated.append(worker)
        latest = self._heard.get(held.instance, -1)
        if held.changes <= latest or not self._names.lacks(held.instance, held.stamp):
            return {}
        self._heard[held.instance] = held.changes
        ended = [n for n, by in self._restored.items() if by == held.instance]
        changes = dict[int, StoredReceipt | None].fromkeys(n for n in ended if n not in held.leases)
        for number, lease in held.leases.items():
            known = self._shared.receipt(number)
            is_lacked = known is None or known.tentative
            is_new = number not in self._restored and session_of(number) not in self._spoken
            if lease and is_lacked and is_new:
                self._restored[number] = held.instance
                changes[number] = StoredReceipt(lease.user, lease.names, lease.limit, lease.process)
        if changes:
            self._kept_until = self._cluster.history.taken + 1
        return changes

    def client_joined(self, sessions: list[int], held: Container[int]) -> list[int]:
        """Its word beats a worker's. Returns the leases that were put back, and that it lacks."""
        for session in sessions:
            self._spoken[session] = None
        while len(self._spoken) > REMEMBERED_SESSIONS:
            del self._spoken[next(iter(self._spoken))]
        own = [number for number in self._restored if session_of(number) in sessions]
        for number in own:
            del self._restored[number]
        return [number for number in own if number not in held]

    def appoint(self) -> None:
        cluster, held = self._cluster, self._on_disk
        if not (held.leases or held.changes or self._outdated):
            return
        if cluster.history.written < self._kept_until:
            return
        chosen, counts = [], Counter[str]()
        for worker in zone_by_zone(cluster.workers.values()):
            if worker.host in counts or len(counts) < MACHINES:
                counts[worker.host] += 1
                if counts[worker.host] <= ON_A_MACHINE:
                    chosen.append(worker)
        for worker in (*self._outdated, *self._witnesses):
            if worker not in chosen:
                cluster.tell(worker, HeldLocks(is_whole=True))
        for worker in chosen:
            if worker not in self._witnesses:
                whole = HeldLocks(held.instance, held.stamp, held.changes, {**held.leases}, True)
                cluster.tell(worker, whole)
        self._witnesses, self._outdated = chosen, []

    def _stored(self, number: int, holding: Holding | None, stamp: int) -> None:
        held = self._on_disk
        held.merge(news := HeldLocks(held.instance, stamp, held.changes + 1, {number: holding}))
        for worker in self._witnesses:
            self._cluster.tell(worker, news)
        if not (self._witnesses and all(each.alive for each in self._witnesses)):
            self.appoint()


def _holding(receipt: StoredReceipt | None) -> Holding | None:
    if receipt is None or receipt.tentative:
        return None
    return Holding(receipt.user, receipt.leased, receipt.limit, receipt.process)
