"""Checks every suggested copy and drop against the promises, and carries out those that pass.

A count of holders is never trusted. A drop commits only when another holder has checked its
own copy's bytes, after the drop was proposed, and is still live and on record.
"""

from __future__ import annotations

import operator
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import count, islice

from slackwater.core.replicas.transfers import Transfers
from slackwater.core.replicas.tuning import (
    DECLINE_SECONDS,
    FAILED_DISK_SECONDS,
    MOST_ASKED,
    REMEMBERED_DROPS,
    SLOWEST_CHECK,
    VOUCH_SECONDS,
    VOUCHERS_COMPARED,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.domains import Domains
from slackwater.core.state.records import Result, Worker
from slackwater.protocol.workers import Acquire, Keep, Vouch, Vouched


@dataclass(slots=True)
class _Drop:
    result: Result
    worker: Worker
    copy: int
    size: int
    reason: str


@dataclass(slots=True)
class _Round:
    """One Vouch, and the drops that still wait for its answers, by key."""

    voucher: Worker
    deadline: float
    drops: dict[int, list[_Drop]]


def _is_alone_in_second_domain(domains: Domains, result: Result, worker: Worker) -> bool:
    others = {domains.widest(each) for each in result.holders or () if each is not worker}
    return len(others) == 1 and domains.widest(worker) not in others


class Arbiter:
    """The only way for a needed result to gain a copy unasked by a task, or to give one up."""

    store: Callable[[Result, str], None]  # see Storing

    def __init__(self, cluster: Cluster, transfers: Transfers) -> None:
        self.cluster = cluster
        self._transfers = transfers
        self.coming: dict[int, dict[Worker, Worker | None]] = {}  # targets, and whom they relieve
        self.dropping: dict[int, set[Worker]] = {}
        self._gathering: Counter[int] = Counter()
        self._unasked: dict[Worker, dict[int, list[_Drop]]] = {}
        self._rounds: dict[int, _Round] = {}
        self._unchecked: Counter[Worker] = Counter()  # bytes that each voucher has yet to read
        self._round_numbers = count(1)

    def add(
        self,
        result: Result,
        target: Worker,
        reason: str,
        *,
        instead_of: Worker | None = None,
        to_disk: bool = False,
        paced: bool = False,
    ) -> bool:
        """Asks a worker for a copy. Once it has one, the copy on `instead_of` is dropped."""
        cluster, key = self.cluster, result.key
        coming = self.coming.get(key, {})
        if (
            not (result.ready or result.holders)
            or result.stays
            or not target.open
            or key in target.held
            or key in target.asked
            or key in target.incoming
            or len(target.asked) >= MOST_ASKED
            or cluster.now - target.declined_at < DECLINE_SECONDS
            or (instead_of is not None and instead_of in coming.values())
            or (instead_of is not None and not self.keeps_apart(result, instead_of, target))
            or (not to_disk and target.load + result.size / max(target.health.room, 1) > 1)
        ):
            return False
        self.coming.setdefault(key, coming)[target] = instead_of
        target.asked[key] = result.size
        target.asked_bytes += result.size
        order = Acquire(key, result.size, result.checksum, result.hot, to_disk, paced=paced)
        cluster.tell(target, order)
        cluster.note("add", result, target, reason)
        return True

    def keeps_apart(self, result: Result, source: Worker, target: Worker) -> bool:
        """Whether a move leaves copies that were in several zones or machines in several still."""
        leaving = self.dropping.get(result.key, ())
        holders = [each for each in result.holders or () if each not in leaving]
        if len(holders) < 2:
            return True
        spread = self.cluster.domains.spread
        before = spread(each for each in holders if each is not target)
        after = spread([target, *(each for each in holders if each is not source)])
        return all(map(operator.le, before, after))

    def cannot_spill(self, worker: Worker) -> bool:
        """A worker itself forgets its disk's failure as soon as it has nothing to write."""
        lately = self.cluster.now - worker.disk_failed_at < FAILED_DISK_SECONDS
        return lately or worker.health.out_of_room or not worker.health.disk_room

    def answered(self, worker: Worker, key: int) -> None:
        """A worker has fetched a key or declined to."""
        if key not in worker.asked:
            return
        worker.asked_bytes -= worker.asked.pop(key)
        relieved = self.coming[key].pop(worker)
        if not self.coming[key]:
            del self.coming[key]
        if (result := worker.held.get(key)) is None:
            worker.declined_at = self.cluster.now
        elif relieved is not None and self.keeps_apart(result, relieved, worker):
            self.drop(result, relieved, f"it moved to {worker.name}")

    def drop(self, result: Result, worker: Worker, reason: str) -> bool:
        holders, dropping = result.holders, self.dropping.get(result.key, set())
        if not holders or worker not in holders or worker in dropping:
            return False
        if self._spare_copies(result, worker) < len(dropping):
            return False
        staying = (w for w in holders if not (w.retiring or w.shunned or w.unreachable or w.silent))
        others = (w for w in staying if w is not worker and w not in dropping)
        voucher = max(
            islice(others, VOUCHERS_COMPARED),
            key=lambda other: (result.key not in other.on_disk, other.heard),
            default=None,
        )
        if voucher is None:
            return False
        self.dropping.setdefault(result.key, dropping).add(worker)
        drop = _Drop(result, worker, holders[worker], result.size, reason)
        self._unasked.setdefault(voucher, {}).setdefault(result.key, []).append(drop)
        return True

    @contextmanager
    def gathering(self, results: list[Result]) -> Iterator[None]:
        """Drops no copy of these meanwhile, or an order's new copies could go as they come."""
        keys = Counter(result.key for result in results)
        self._gathering += keys
        try:
            yield
        finally:
            self._gathering -= keys

    def keep(self, result: Result, worker: Worker, reason: str) -> None:
        self.cluster.tell(worker, Keep(result.key))
        self.cluster.note("keep", result, worker, reason)

    def advance(self) -> None:
        """Asks each voucher once, about all its keys."""
        for voucher, drops in self._unasked.items():
            number = next(self._round_numbers)
            self._unchecked[voucher] += sum(each[0].size for each in drops.values())
            allowed = VOUCH_SECONDS + voucher.alive * self._unchecked[voucher] / SLOWEST_CHECK
            self._rounds[number] = _Round(voucher, self.cluster.now + allowed, drops)
            self.cluster.tell(voucher, Vouch(number, list(drops)))
        self._unasked.clear()

    def vouched(self, voucher: Worker, answer: Vouched) -> None:
        asked = self._rounds.get(answer.round)
        if asked is None or asked.voucher is not voucher:
            return
        for key, copy in [*answer.copies, *((key, None) for key in answer.refused)]:
            for drop in self._take(answer.round, key):
                self._settle(drop, voucher, copy)
        if not asked.drops:
            del self._rounds[answer.round]

    def commit(self, result: Result, worker: Worker, reason: str) -> None:
        self.cluster.strike(result, worker)
        self._transfers.lost(result, worker)
        self.cluster.totals.bytes_dropped += result.size
        self.cluster.note("drop", result, worker, reason)
        if worker.retiring or self.cannot_spill(worker):  # so even a safeguard may have gone
            self.cluster.weakened[result.key] = result
        worker.dropped[result.key] = None
        if len(worker.dropped) > REMEMBERED_DROPS:
            del worker.dropped[next(iter(worker.dropped))]

    def tick(self) -> None:
        now = self.cluster.now
        for number in [number for number, each in self._rounds.items() if each.deadline <= now]:
            self._give_up(number, f"{self._rounds[number].voucher.name} did not answer in time")

    def left(self, worker: Worker) -> None:
        for key in list(worker.asked):
            self.answered(worker, key)
        for number in [number for number, each in self._rounds.items() if each.voucher is worker]:
            self._give_up(number, f"{worker.name} left before it could confirm its copy")

    def _settle(self, drop: _Drop, voucher: Worker, confirmed: int | None) -> None:
        """`confirmed` is the number of the copy that the voucher found whole, if it found one."""
        result, worker = drop.result, drop.worker
        holders = result.holders or {}
        self._close(drop)
        if holders.get(worker) != drop.copy:
            return
        vouches = voucher in holders and holders[voucher] == confirmed
        if vouches and self._spare_copies(result, worker) >= 0:
            self.commit(result, worker, f"{drop.reason}; {voucher.name} confirmed its copy")
        elif voucher in holders or not self.drop(result, worker, drop.reason):
            # A voucher that has lost its own copy meanwhile is replaced by another.
            self.keep(result, worker, f"{voucher.name} could not confirm its copy")

    def _take(self, number: int, key: int) -> list[_Drop]:
        asked = self._rounds[number]
        drops = asked.drops.pop(key, [])
        if drops:
            self._unchecked[asked.voucher] -= drops[0].size
            if self._unchecked[asked.voucher] <= 0:
                del self._unchecked[asked.voucher]
        return drops

    def _give_up(self, number: int, reason: str) -> None:
        for key in list(self._rounds[number].drops):
            for drop in self._take(number, key):
                self._close(drop)
                self.cluster.totals.drops_unconfirmed += 1
                self.keep(drop.result, drop.worker, reason)
        del self._rounds[number]

    def _spare_copies(self, result: Result, leaving: Worker) -> int:
        """How many copies beyond those required would be left without this one."""
        if result.key in self._gathering and not leaving.retiring:
            return -1
        required = self.cluster.requested_copies.get(result.key, 1)
        if leaving.retiring:
            required = min(required, max(self.cluster.staying, 1))
        elif required > 1 and _is_alone_in_second_domain(self.cluster.domains, result, leaving):
            return -1
        elif required > 1:
            required += sum(result.key in each.held for each in self.cluster.retiring)
        return len(result.holders or ()) - 1 - required

    def _close(self, drop: _Drop) -> None:
        dropping = self.dropping[drop.result.key]
        dropping.remove(drop.worker)
        if not dropping:
            del self.dropping[drop.result.key]
