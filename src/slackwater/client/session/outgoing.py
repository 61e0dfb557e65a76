"""A message that a session has yet to send, or to have answered, and the limits on its size."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec

from slackwater.client.errors import LimitExceeded
from slackwater.client.replies import Reply
from slackwater.config.limits import MAX_FRAME_BYTES, MIB
from slackwater.protocol.base import Message
from slackwater.protocol.clients import (
    Ask,
    Change,
    CloseJob,
    Collect,
    Confirmed,
    Delivered,
    SeenFinished,
    Unseen,
    Value,
)
from slackwater.protocol.coordination import Coordinate
from slackwater.protocol.parts import Part
from slackwater.serialization import Serialized

MAX_MESSAGE_BYTES = MAX_FRAME_BYTES - 8 * MIB
KEYS_PER_MESSAGE = 20_000
UNNUMBERED = 0

T = TypeVar("T")
Uploads = Sequence[tuple[int, Serialized]]


@dataclass(slots=True)
class Outgoing:
    message: (Change | Collect | Delivered | SeenFinished | Unseen | Ask | Coordinate) | (
        Confirmed | CloseJob | Part
    )
    size: int
    reply: Reply[Any] | None = None
    uploads: Uploads = ()
    uploaded: bool = False  # on the present connection
    values: list[Value] = field(default_factory=list)
    seen: list[tuple[int, int]] = field(default_factory=list)  # delivered, and being released
    finished: list[int] = field(default_factory=list)  # and being released
    deadline: float | None = None  # of a Coordinate, however often it is sent

    @property
    def is_sendable(self) -> bool:
        return self.uploaded or not self.uploads


def pieces(keys: list[T]) -> Iterator[list[T]]:
    return (keys[at : at + KEYS_PER_MESSAGE] for at in range(0, len(keys), KEYS_PER_MESSAGE))


def size_of(message: Message) -> int:
    """Encoding here also raises any encoding error in the thread that caused it."""
    size = len(msgspec.msgpack.encode(message))
    if size > MAX_MESSAGE_BYTES and isinstance(message, Change):  # the others go in parts
        raise LimitExceeded(
            f"this {type(message).__name__} message takes {size:,} bytes, "
            f"and the limit is {MAX_MESSAGE_BYTES:,}"
        )
    return size
