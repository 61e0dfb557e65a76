"""Cuts the scheduler's mail for one peer into frames."""

from __future__ import annotations

from msgspec import Raw
from msgspec.msgpack import Decoder, Encoder

from slackwater.config.limits import KIB

# Of a frame with several messages. A frame has a limit, and a worker holds it outside its ledger.
MOST_BYTES = 64 * KIB

encode = Encoder().encode
_MESSAGES = Decoder(list[Raw])


def frames_of(mail: bytes) -> list[bytes]:
    """Takes an encoded list of messages."""
    if len(mail) <= MOST_BYTES:
        return [mail]
    frames: list[list[Raw]] = []
    room = 0
    for message in _MESSAGES.decode(mail):
        if len(message) > room:
            frames.append([])
            room = MOST_BYTES
        frames[-1].append(message)
        room -= len(message)
    return list(map(encode, frames))
