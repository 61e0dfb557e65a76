"""Data connections, on which results move: one message a frame, with raw bytes between."""

from __future__ import annotations

from typing import Annotated

from msgspec import Meta

from slackwater.config.limits import KIB
from slackwater.protocol.base import Message

Natural = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]


class Get(Message):
    """Answered, for each (key, checksum) in turn, by a Blob and then its bytes."""

    wanted: list[tuple[int, int]]
    worth: float = 0.0  # as in a Follow; with any, a worker answers each with Pieces


class Blob(Message):
    size: int  # ABSENT if that generation of the key is not here
    waits: bool = False  # its bytes wait for a disk, so their time says nothing of the link


class Follow(Message):
    """Asks for a result that may still be arriving. Answered by Pieces, up to its end."""

    key: int
    checksum: int
    start: int  # the bytes that the asker has already
    worth: float = 0.0  # the seconds that a byte less is worth: pieces are packed if that pays


class Piece(Message):
    """Followed by its bytes. An empty one is a sign of life while there is nothing to send."""

    start: int  # 0 again if the sender found its bytes bad, and ABSENT if it has given up
    size: int
    arrived: int  # the bytes that the sender has
    tag: int = 0  # of the bytes that follow, if they are packed: see `system.packing`
    waits: bool = False  # as a Blob's


class Put(Message):
    """A literal for the scheduler, followed by its bytes. Answered once it is on disk."""

    key: Natural
    size: Natural
    checksum: Natural
    seq: Natural = 0  # of the client's Submit that waits for it


class PutDone(Message):
    error: str = ""
    full: bool = False  # the state folder is full or failing, so a later try may work


class Vouch(Message):
    """Asks the scheduler whether a user's token still holds. Answered by a bool."""

    ticket: int


PIECE_BYTES = 256 * KIB  # between machines; every hop of a broadcast is late by one piece's time
ABSENT = -1
BUSY = -2  # sent each second while a slow disk is read; the real Blob follows
