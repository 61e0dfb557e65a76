"""The steps from which clients build locks, semaphores, events, variables and queues.

A name has leases, or else a list of items. A step that changes either leaves a receipt, so that
it takes effect once however often it is sent, until its client settles it. A lease is a receipt.
"""

from __future__ import annotations

from typing import Annotated

from msgspec import Meta, Struct

from slackwater.protocol.base import COUNTER_BITS, Message, Record

Positive = Annotated[int, Meta(ge=1, le=1 << 62)]
Natural = Annotated[int, Meta(ge=0, le=1 << 62)]


def receipt_number(session: int, request: int) -> int:
    return session << COUNTER_BITS | request


class Process(Struct, array_like=True, frozen=True):
    """Names a process so that any other in the same `place` can tell whether it has ended."""

    place: str
    pid: int
    started: int
    host: str = ""  # where workers in that place are likely to be
    worker: str = ""  # the name of the one whose task process it is


class Item(Record):
    data: bytes  # opened only by clients
    keys: list[int] = []  # of the futures in it, which it keeps alive


class Acquire(Message):
    """Waits for a lease on `needed` of these names, each of which has at most `limit`."""

    names: Annotated[list[str], Meta(min_length=1)]
    needed: Positive
    limit: Positive
    process: Process


class HeldLease(Record):
    """What a client knows of a lease, so that it can put it back into a folder that lacks it."""

    names: list[str]
    limit: Positive
    process: Process
    instance: int  # of the scheduler that gave it
    stamp: int  # that scheduler's newest, then


class Holding(Record):
    user: str
    names: list[str]
    limit: int
    process: Process | None


class HeldLocks(Message):
    """The leases that a scheduler has on disk, as a worker remembers them, or a change to those."""

    instance: int = 0  # of that scheduler; 0 if the worker has been told nothing
    stamp: int = 0  # its newest, then
    changes: int = 0  # to its leases so far
    leases: dict[int, Holding | None] = {}  # by receipt; None for one that has ended
    is_whole: bool = False

    def merge(self, news: HeldLocks) -> None:
        self.instance, self.stamp, self.changes = news.instance, news.stamp, news.changes
        if news.is_whole:
            self.leases.clear()
        for number, lease in news.leases.items():
            if lease is None:
                self.leases.pop(number, None)
            else:
                self.leases[number] = lease


class Set(Message):
    """Makes this the name's only item."""

    name: str
    item: Item
    owned: bool = False  # then only this user, or an operator, may replace or clear it


class Append(Message):
    """Waits until the name has fewer than `limit` items, unless that is 0."""

    name: str
    item: Item
    limit: Natural


class Read(Message):
    """Waits for the name's first item."""

    name: str
    allow_older: bool = False  # even if the state folder is known to lack a later change


class Scan(Message):
    """Gives the number of the name's items, and a page of them from a position on."""

    name: str
    start: Natural


class Take(Message):
    """Waits for this many items, or with 0 takes whatever there is, and sets them aside.

    They go back to the list if the link breaks before a `Keep`.
    """

    name: str
    count: Natural


class Keep(Message):
    """Makes a tentative `Take` or lease final, unless it has gone back. Only then may it be used.

    It can be asked again in a later session, so the client can always learn which it was.
    """

    receipt: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
    outlasts_task: bool = False  # so its worker's lease no longer fences it


class Count(Message):
    name: str


class Clear(Message):
    """Removes the name's items, or ends its leases."""

    name: str


class List(Message):
    pass


Step = Acquire | Set | Append | Read | Scan | Take | Keep | Count | Clear | List


class Coordinate(Message):
    """Is answered with an Outcome, once that is durable."""

    request: Annotated[int, Meta(ge=0, lt=1 << COUNTER_BITS)]
    step: Step
    seconds: float | None = None  # to wait at most


class InUse(Record):
    name: str
    items: int
    holders: list[str]


class Outcome(Record):
    done: bool = True  # or else the time ran out, or the holder is silent
    count: int = 0
    items: list[Item] = []
    has_receipt: bool = False
    silent_holder: str = ""  # describes it
    listed: list[InUse] = []
    tentative: bool = False  # until a `Keep`
    leased: list[str] = []
    stamp: int = 0  # for a HeldLease
