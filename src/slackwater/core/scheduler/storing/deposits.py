"""Has workers put results in the store, and drops their copies once the store stands in for them.

The rule for last copies is the arbiter's: the other copy is read whole after the drop was proposed.
The journal must also have that, since no inventory would tell a later scheduler of it.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import count, cycle

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.exposure import exchange_of
from slackwater.core.scheduler.storing.rows import Rows
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker
from slackwater.protocol.store import COPY_GONE, Deposit, Deposited

AT_ONCE = 32  # for one worker
RETRY_SECONDS = 1.0
PATIENCE_SECONDS = 10.0  # of failures, after which no worker or job waits for the store


@dataclass(slots=True)
class _Deposit:
    number: int
    row: int
    size: int
    reason: str
    drops: int | None  # the number of the worker's copy
    is_new: bool


@dataclass(slots=True)
class _Depositor:
    under_way: dict[int, _Deposit] = field(default_factory=dict)  # by number
    error: str = ""
    failing_since: float = 0.0
    failed_at: float = 0.0


def can_be_stored(result: Result) -> bool:
    """Not what the state folder has."""
    is_elsewhere = result.literal or result.kept or result.stays
    return result.ready and result.refs > 0 and not is_elsewhere


class Deposits:
    def __init__(self, cluster: Cluster, rows: Rows, arbiter: Arbiter) -> None:
        self.writing: set[int] = set()  # rows
        self.unrecorded: set[int] = set()  # rows that are whole, though not yet on disk as such
        self.proven: set[Worker] = set()  # their latest deposits succeeded
        self._cluster = cluster
        self._objects = cluster.objects
        self._rows = rows
        self._arbiter = arbiter
        self._by_worker: dict[Worker, _Depositor] = {}
        self._numbers = count(1)

    def has_turn(self, worker: Worker) -> bool:
        """After a failure it tries one at a time."""
        if (own := self._by_worker.get(worker)) is None:
            return worker.alive
        if own.error:
            return not own.under_way and self._cluster.now >= own.failed_at + RETRY_SECONDS
        return len(own.under_way) < AT_ONCE

    def is_working(self, worker: Worker) -> bool:
        """Only a failure ends that, since a large result's next try may take long to succeed."""
        own = self._by_worker.get(worker)
        return not (own and own.error and own.failed_at > own.failing_since + PATIENCE_SECONDS)

    def writers(self) -> Iterator[Worker]:
        """The workers that are likeliest to be able to write, in turn and without end."""
        failing = self.errors()
        able = [w for w in self._cluster.workers.values() if w.open and w.name not in failing]
        yield from cycle([each for each in able if each in self.proven] or able)

    def leaving(self, worker: Worker) -> int:
        """Bytes that it is about to be rid of."""
        own = self._by_worker.get(worker)
        return sum(each.size for each in own.under_way.values() if each.drops) if own else 0

    def makes_room(self, worker: Worker) -> bool:
        """Dropping what was fetched from the store does not count: that may go on for ever."""
        own = self._by_worker.get(worker)
        is_moving = own and any(each.is_new for each in own.under_way.values())
        return bool(is_moving) and self.is_working(worker)

    def errors(self) -> dict[str, str]:
        return {worker.name: own.error for worker, own in self._by_worker.items() if own.error}

    def begin(self, result: Result, worker: Worker, reason: str, drops: bool) -> bool:
        if not (self.has_turn(worker) and can_be_stored(result)):
            return False
        if (row := self._rows.of(result)) in self.writing:
            return False
        stored, history = self._objects.rows[row], self._cluster.history
        copy = (result.holders or {})[worker] if drops else None
        deposit = _Deposit(next(self._numbers), row, result.size, reason, copy, not stored.is_whole)
        self._by_worker.setdefault(worker, _Depositor()).under_way[deposit.number] = deposit
        self.writing.add(row)
        self._rows.change(row, writers=stored.writers + 1)
        order = Deposit(deposit.number, stored.object, stored.is_whole)
        history.after_disk(partial(self._send, worker, order))
        history.awaited = True
        return True

    def answered(self, worker: Worker, answer: Deposited) -> None:
        own, cluster = self._by_worker.get(worker), self._cluster
        if own is None or (deposit := own.under_way.get(answer.number)) is None:
            return
        if (stored := self._objects.rows[deposit.row]).object.name != answer.name:
            return  # an earlier scheduler asked
        if answer.error == COPY_GONE:
            self._rows.change(deposit.row, writers=stored.writers - 1)
            return self._end(own, deposit)
        if answer.error:  # a request that was given up may yet arrive, so it stays a writer
            if not own.error:
                own.failing_since = cluster.now
                cluster.note("error", None, worker, f"can't write to the store: {answer.error}")
            own.error, own.failed_at = answer.error, cluster.now
            self.proven.discard(worker)
            return self._end(own, deposit)
        self.proven.add(worker)
        own.error, result = "", self._rows.result_of(deposit.row)
        self._rows.change(deposit.row, writers=stored.writers - 1, is_whole=result is not None)
        if result is not None and not stored.is_whole:
            cluster.note("store", result, worker, deposit.reason)
            self.unrecorded.add(deposit.row)
        cluster.history.after_disk(partial(self._recorded, worker, deposit))
        cluster.history.awaited = True

    def left(self, worker: Worker) -> None:
        self.proven.discard(worker)
        if own := self._by_worker.pop(worker, None):
            self.writing -= {each.row for each in own.under_way.values()}

    def cycle(self) -> None:
        lately = self._cluster.now - PATIENCE_SECONDS
        self._by_worker = {
            worker: own
            for worker, own in self._by_worker.items()
            if own.under_way or (own.error and own.failed_at > lately)
        }

    def _send(self, worker: Worker, order: Deposit) -> None:
        if worker.alive:
            self._cluster.tell(worker, order)

    def _recorded(self, worker: Worker, deposit: _Deposit) -> None:
        self.unrecorded.discard(deposit.row)
        if (own := self._by_worker.get(worker)) is None:
            return
        self._end(own, deposit)
        if deposit.drops is None or (result := self._rows.result_of(deposit.row)) is None:
            return
        is_same = (result.holders or {}).get(worker) == deposit.drops
        is_asked_for = result.key in self._cluster.requested_copies and not worker.retiring
        if is_same and result.ready and self._objects.of(result) and not is_asked_for:
            self._arbiter.commit(
                result, worker, f"{deposit.reason}; the store's copy was read whole"
            )
            if exchange_of(result):
                self._objects.dropped_at = self._cluster.now

    def _end(self, own: _Depositor, deposit: _Deposit) -> None:
        del own.under_way[deposit.number]
        self.writing.remove(deposit.row)
