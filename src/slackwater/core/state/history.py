"""What the scheduler writes down so that it can restart: format version 1.

A row is (shelf, name, blob); a blob of None deletes the rows of that shelf and name. Each
`take` is written whole or not at all, and in order. Where results are is never written.
"""

from __future__ import annotations

from collections import deque
from enum import IntEnum

import msgspec

from slackwater.core.state.facts import Fact as Fact
from slackwater.core.state.records import Batch, Session, Task
from slackwater.protocol.base import Failure
from slackwater.protocol.clients import Ack, Submit, ToClient
from slackwater.protocol.workers import Made

Row = tuple[int, int, bytes | None]
encode = msgspec.msgpack.Encoder().encode


class Shelf(IntEnum):
    SESSION = 1  # name: its number; (user, seq)
    BATCH = 2  # name: its first key; the Submit
    FACTS = 3  # name: as its batch; a list of (Fact, key, value)
    DATASET = 4  # name: a number of its own; the Publish
    FILE = 5  # name: a number of its own; the UploadFile
    WORKERS = 6  # the names to wait for after a restart


class History:
    def __init__(self) -> None:
        self.awaited = False  # a client is waiting for these rows to be on disk
        self.recent: deque[Made] = deque(maxlen=1 << 15)  # the driver notes these before any mail
        self.dead_literals: list[int] = []
        self._rows: list[Row] = []
        self._submits: dict[int, bytes] = {}
        self._changed: list[Batch] = []
        self._sessions: dict[Session, None] = {}
        self._withheld: list[tuple[Session, ToClient]] = []

    @property
    def urgent(self) -> bool:
        """A result is being withheld until these rows are on disk."""
        return bool(self._withheld)

    def submitted(self, batch: Batch, submit: Submit) -> None:
        self._submits[batch.key] = encode(submit)

    def fact(self, task: Task, fact: int, value: int | Failure) -> None:
        facts = task.batch.facts
        if not facts:
            self._changed.append(task.batch)
        facts.append((fact, task.key, value))

    def emptied(self, batch: Batch) -> None:
        if self._submits.pop(batch.key, None) is None:
            self._rows += [(Shelf.BATCH, batch.key, None), (Shelf.FACTS, batch.key, None)]

    def advanced(self, session: Session) -> None:
        self._sessions[session] = None
        self.awaited = True

    def reply_when_durable(self, session: Session, message: ToClient) -> None:
        self._withheld.append((session, message))
        self.advanced(session)

    def left(self, session: Session) -> None:
        self._sessions.pop(session, None)
        self.replace(Shelf.SESSION, session.number, None)

    def replace(self, shelf: Shelf, name: int, value: object) -> None:
        self._rows.append((shelf, name, None))
        if value is not None:
            self._rows.append((shelf, name, encode(value)))

    def take(self) -> tuple[list[Row], list[tuple[Session, ToClient]]]:
        """The rows to write, and the replies to send once they are on disk."""
        acks, self._withheld = self._withheld, []
        for session in self._sessions:
            acks.append((session, Ack(session.seq)))
            self.replace(Shelf.SESSION, session.number, (session.user, session.seq))
        rows, self._rows = self._rows, []
        rows += [(Shelf.BATCH, key, blob) for key, blob in self._submits.items()]
        for batch in self._changed:
            if batch.live:
                rows.append((Shelf.FACTS, batch.key, encode(batch.facts)))
            batch.facts = []
        self._submits, self._changed, self._sessions, self.awaited = {}, [], {}, False
        return rows, acks
