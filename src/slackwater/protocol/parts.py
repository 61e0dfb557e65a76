"""Sends a message of any size between a client and the scheduler, in frames of bounded size."""

from __future__ import annotations

from collections.abc import Iterator
from typing import TypeVar

import msgspec

from slackwater.config.limits import MIB
from slackwater.protocol.base import Message

PART_BYTES = MIB
M = TypeVar("M", bound=Message)


class Part(Message):
    """A slice of an encoded frame. No other frame's slices come between its first and last."""

    data: bytes
    last: bool


def in_parts(message: M) -> Iterator[M | Part]:
    """The message itself if it is small, or else its parts."""
    frame = msgspec.msgpack.encode([message])
    if len(frame) <= PART_BYTES:
        yield message
        return
    for start in range(0, len(frame), PART_BYTES):
        yield Part(frame[start : start + PART_BYTES], start + PART_BYTES >= len(frame))


class Joiner:
    """Puts one connection's parts together."""

    def __init__(self) -> None:
        self._frame = bytearray()

    def add(self, part: Part) -> bytearray | None:
        """The encoded frame, once it is whole."""
        self._frame += part.data
        if not part.last:
            return None
        frame, self._frame = self._frame, bytearray()
        return frame
