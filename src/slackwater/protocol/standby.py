"""The link on which a leading scheduler ships its state folder to a standby, one message a frame.

The leader sends a snapshot's Rows, then the literals that the standby lacks, then a Commit that
replaces all. After that it sends each literal and each write as they happen, in order.
"""

from __future__ import annotations

from slackwater.protocol.base import Message, Ping
from slackwater.protocol.transfers import Put


class Has(Message):
    """A page of the literals that the standby has already."""

    keys: list[int]


class Follow(Message):
    """Comes after the last Has."""

    address: str


class Stored(Message):
    """The latest write on the standby's disk. Repeated for as long as it is keeping up."""

    number: int


class Rows(Message):
    """A page of the next Commit."""

    rows: list[tuple[int, int, bytes | None]]


class Commit(Message):
    number: int
    replaces_all: bool = False


class Delete(Message):
    literals: list[int]


FromStandby = Has | Follow | Stored
ToStandby = Rows | Commit | Put | Delete | Ping
