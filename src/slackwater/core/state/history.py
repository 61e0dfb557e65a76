"""Rows on their way to the state folder, and whatever must wait until they are there."""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from slackwater.core.state.records import Batch, Result, Session
from slackwater.core.state.stored import Row as Row
from slackwater.core.state.stored import Shelf as Shelf
from slackwater.core.state.stored import facts_row
from slackwater.protocol.base import Failure
from slackwater.protocol.clients import Ack, Answer, ToClient

# Tasks whose rows may await deletion, beyond twice those that are being stored. The disk takes
# up to 20 µs for each, and every later write waits. See journal/scheduler-goals.md.
DELETED_AT_ONCE = 2_000

encode = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Waiting:
    """What follows from one write."""

    size: int = 0
    deleted: int = 0  # as DELETED_AT_ONCE counts them
    to_shelve: Sequence[tuple[Result, bytes]] = ()
    callbacks: list[Callable[[], object]] = field(default_factory=list)
    replies: list[tuple[Session, ToClient]] = field(default_factory=list)


class History:
    """Gathers changes into numbered writes. Each is stored whole or not at all, and in order."""

    def __init__(self) -> None:
        self.awaited = False  # a client's change is to be acknowledged
        self.urgent = False  # and it can't go on until then
        self.has_effects = False  # the next write has one, so a folder without it is an old one
        self.error = ""  # why no write is confirmed, while none is. No task is sent meanwhile
        self.only_disk_fails = False  # so it still leads, and may keep its workers' runs alive
        self._unwritten_failures: dict[int, Failure] = {}  # by `id`
        self.taken = self.written = 0  # the numbers of the latest write, and the latest on disk
        self.unwritten_bytes = 0
        self.recent = bytearray()  # see Ready.recent
        self.to_shelve: list[tuple[Result, bytes]] = []  # kept, and released since the last write
        self.dead_literals: list[int] = []
        self.dead_batches: list[Batch] = []
        self._deleted = 0  # by all the writes that are not yet on disk
        self._batches: dict[int, bytes] = {}
        self._facts = defaultdict[Batch, list[tuple[int, int, int | Failure | bytes]]](list)
        self._values: dict[tuple[int, int], object] = {}
        self._sessions: dict[Session, None] = {}
        self._next = _Waiting()
        self._in_flight: deque[_Waiting] = deque()

    @property
    def pending(self) -> bool:
        rows = self._batches or self._facts or self._values or self.dead_batches or self.to_shelve
        return bool(rows or self.dead_literals or self._next.callbacks or self.awaited)

    @property
    def takes_deletions(self) -> bool:
        """A disk that is failing may need them all, for their room."""
        return self._deleted < DELETED_AT_ONCE or bool(self.error)

    def _count_deleted(self, tasks: int) -> None:
        self._next.deleted += tasks
        self._deleted += tasks

    def submitted(self, key: int, blob: bytes, tasks: int) -> None:
        self._count_deleted(-2 * tasks)
        self._batches[key] = blob
        self.reserve(len(blob))

    def reserve(self, size: int) -> None:
        """Counts bytes that the disk is about to lose."""
        self._next.size += size
        self.unwritten_bytes += size

    def fact(self, result: Result, fact: int, value: int | Failure | bytes) -> None:
        self._facts[result.task.batch].append((fact, result.key, value))

    def failure(self, failure: Failure) -> None:
        """It is among the next write's facts."""
        if not self.lacks(failure):
            self._unwritten_failures[id(failure)] = failure
            self.after_disk(partial(self._unwritten_failures.pop, id(failure)))

    def lacks(self, failure: Failure) -> bool:
        return id(failure) in self._unwritten_failures

    def emptied(self, batch: Batch) -> None:
        self.dead_batches.append(batch)
        self._count_deleted(len(batch.keys))
        self.urgent |= not self.takes_deletions

    def replace(self, shelf: int, name: int, value: object) -> None:
        """None deletes."""
        self._values[shelf, name] = value

    def acknowledge(self, session: Session) -> None:
        self._sessions[session] = None
        self.awaited = True

    def reply_when_durable(self, session: Session, message: ToClient) -> None:
        self._next.replies.append((session, message))
        self.awaited = self.urgent = True

    def after_disk(self, callback: Callable[[], object]) -> None:
        self._next.callbacks.append(callback)

    def after_write(self, number: int, callback: Callable[[], object]) -> None:
        """That write is not on disk yet. If it has not begun, it does so now."""
        self.urgent |= number > self.taken
        [*self._in_flight, self._next][number - self.written - 1].callbacks.append(callback)

    def drop_answers(self, session: Session) -> None:
        for waiting in (*self._in_flight, self._next):
            waiting.replies = [
                (to, message)
                for to, message in waiting.replies
                if to is not session or not isinstance(message, Answer)
            ]

    def withheld(self) -> Iterator[tuple[Session, ToClient]]:
        for waiting in (*self._in_flight, self._next):
            yield from waiting.replies

    def take(self) -> list[Row]:
        """The rows of write number `taken`, ordered so that none refers to a later one."""
        dead = {batch.key for batch in self.dead_batches}
        rows: list[Row] = [
            (Shelf.BATCH, key, blob) for key, blob in self._batches.items() if key not in dead
        ]
        rows += [(Shelf.FACTS, batch.key, facts_row(f)) for batch, f in self._facts.items()]
        for (shelf, name), value in self._values.items():
            rows.append((shelf, name, None))
            if value is not None:
                rows.append((shelf, name, encode(value)))
        for batch in self.dead_batches:
            rows += [(Shelf.BATCH, batch.key, None), (Shelf.FACTS, batch.key, None)]
        self._next.replies += [(session, Ack(session.seq)) for session in self._sessions]
        self._next.to_shelve, self.to_shelve = self.to_shelve, []
        self._in_flight.append(self._next)
        self.taken += 1
        self._batches, self._values, self._sessions = {}, {}, {}
        self._facts.clear()
        self._next, self.dead_batches, self.dead_literals = _Waiting(), [], []
        self.awaited = self.urgent = self.has_effects = False
        return rows

    def confirm(self, number: int) -> list[tuple[Session, ToClient]]:
        """That write is on disk, and all before it. Returns the replies that may now be sent."""
        replies = []
        while self.written < number:
            self.written += 1
            waiting = self._in_flight.popleft()
            self.unwritten_bytes -= waiting.size
            self._deleted -= waiting.deleted
            for result, data in waiting.to_shelve:
                if result.data is data and result.kept and not result.ready:
                    result.data = None
            for callback in waiting.callbacks:
                callback()
            replies += waiting.replies
        return replies
