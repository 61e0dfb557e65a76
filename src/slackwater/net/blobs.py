"""Both ends of a Get: asking for results, and answering with them."""

from __future__ import annotations

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable

import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, STALL_SECONDS
from slackwater.net.channel import Channel
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import ABSENT, BUSY, Blob

REQUEST_BYTES = 64 * KIB
_HELD_BACK = 256  # bytes of each piece, trickled out one a second while the next is awaited
_BLOB = Decoder(Blob)


async def announced_size(channel: Channel) -> int:
    """Reads the answer to a request: ABSENT, or how many bytes follow."""
    return (await _answer(channel)).size


async def is_coming(channel: Channel, size: int) -> bool:
    """Reads the answer for one result. If it is True, the result's bytes follow."""
    return (await _answer(channel, size)).size != ABSENT


async def _answer(channel: Channel, size: int | None = None) -> Blob:
    answer = Blob(BUSY)
    while answer.size == BUSY:
        async with asyncio.timeout(STALL_SECONDS):
            answer = await channel.receive(_BLOB, KIB)
    if size is not None and answer.size not in (size, ABSENT):
        raise ConnectionError(f"{channel.peer_host} sent {answer.size} bytes, not {size}")
    return answer


async def receive_result(
    channel: Channel,
    view: memoryview,
    checksum: int,
    timed: Callable[[int, float], None] | None = None,
) -> bool:
    """Fills `view` with the next result. False if it is absent or fails its checksum.

    `timed` is given its bytes and seconds, if only the link held it up.
    """
    began, answer = time.monotonic(), await _answer(channel, len(view))
    if answer.size == ABSENT:
        return False
    digest, hashed = xxhash.xxh3_64(), 0

    def seen(end: int) -> None:
        nonlocal hashed
        digest.update(view[hashed : (hashed := end)])

    await channel.receive_into(view, seen)
    intact = as_checksum(digest.intdigest()) == checksum
    if intact and timed and not answer.waits:
        timed(len(view), time.monotonic() - began)
    return intact


async def send_slowly(
    channel: Channel,
    size: int | Callable[[], int],
    pieces: AsyncIterator[memoryview | list[memoryview]],
    encode: Callable[[list[memoryview]], Awaitable[list[memoryview]]] | None = None,
) -> None:
    """Sends a result from a source that may be slow, without ever looking dead.

    A source that yields nothing at all is reported as absent. If `size` is a function, it is
    called once the first piece has come. A source that fails must do so before its last piece.
    `encode` gives the frames that are sent in each piece's place, and BUSY may come between those.
    """
    loop, held, left = asyncio.get_running_loop(), bytearray(), None
    timer: asyncio.TimerHandle

    def show_life() -> None:
        nonlocal timer
        if left is None or (left and encode):
            channel.send(Blob(BUSY))
        elif held:
            channel.write(bytes([held.pop(0)]))
        timer = loop.call_later(1, show_life)

    timer = loop.call_later(1, show_life)
    try:
        async for piece in pieces:
            parts = piece if isinstance(piece, list) else [piece]
            *others, last = await encode(parts) if encode else parts
            timer.cancel()
            with channel.corked():
                if left is None:
                    channel.send(Blob(left := size() if callable(size) else size, waits=True))
                elif held:
                    channel.write(bytes(held))
                left -= sum(map(len, parts))
                held[:] = last[-_HELD_BACK:] if left and not encode else b""
                await channel.send_bytes(*others, last[: len(last) - len(held)])
            timer = loop.call_later(1, show_life)
    finally:
        timer.cancel()
    if left is None:
        channel.send(Blob(ABSENT))
