"""Data connections, on which results move: one message a frame, with raw bytes between."""

from __future__ import annotations

from slackwater.protocol.base import Message


class Get(Message):
    """Answered, for each (key, checksum) in turn, by a Blob and then its bytes."""

    wanted: list[tuple[int, int]]


class Blob(Message):
    size: int  # ABSENT if that generation of the key is not here


class Put(Message):
    """A literal for the scheduler, followed by its bytes. Answered once it is on disk."""

    key: int
    size: int
    checksum: int


class PutDone(Message):
    error: str = ""
    full: bool = False  # the state folder is full or failing, so a later try may work


ABSENT = -1
BUSY = -2  # sent each second while a slow disk is read; the real Blob follows
