"""Both ends of a GetSections that has a worth. See journal/packed-sections.md."""

from __future__ import annotations

import asyncio

from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, STALL_SECONDS
from slackwater.net.bulk import Seen
from slackwater.net.channel import BUFFER_BYTES, Channel, framed
from slackwater.protocol.exchanges import Stretch
from slackwater.protocol.transfers import Blob
from slackwater.runtime.worker.thrift import LinkThrift
from slackwater.system.packing import PIECE_BYTES, Garbled, Series, length_of, unpack

LEAST_PACKED = 128 * KIB  # fewer bytes are not worth waking a thread for
_NEXT: Decoder[Stretch | Blob] = Decoder(Stretch | Blob)


async def as_stretch(
    channel: Channel, series: Series, worth: float, parts: list[memoryview]
) -> list[memoryview]:
    """What to send for these bytes, which it may overwrite."""
    size, pieces = sum(map(len, parts)), list[tuple[int, int]]()
    if size >= LEAST_PACKED and channel.threads and any(ways := series.choose(size, worth)):
        pieces, parts = await channel.threads.sending.run(series.pack, parts, *ways)
    return [framed(Stretch(size, pieces)), *parts] if size else parts


async def receive_stretches(
    channel: Channel, view: memoryview, seen: Seen, thrift: LinkThrift
) -> None:
    """Fills `view` with plain bytes. A stretch is whole before it is sent, so it times the link."""
    filled = 0
    while filled < len(view):
        async with asyncio.timeout(STALL_SECONDS):
            stretch = await channel.receive(_NEXT, BUFFER_BYTES)
        if isinstance(stretch, Blob):  # a sign of life
            continue
        if not _fits(stretch, len(view) - filled):
            raise Garbled(f"{channel.peer_host} sent a stretch that was not asked for")
        # They arrive at the end of their place, so no piece is unpacked over a later one.
        end = filled + stretch.size
        at = end - sum(length_of(tag) for _, tag in stretch.pieces) if stretch.pieces else filled
        with thrift.arriving:
            await channel.receive_into(view[at:end])
        thrift.note(end - at)
        for size, tag in stretch.pieces:
            piece = bytes(view[at : (at := at + length_of(tag))])
            unpack(tag, memoryview(piece), view[filled : (filled := filled + size)])
        seen(filled := end)


def _fits(stretch: Stretch, room: int) -> bool:
    pieces = stretch.pieces
    return (
        0 < stretch.size <= room
        and all(0 < length_of(tag) <= size <= PIECE_BYTES for size, tag in pieces)
        and sum(size for size, _ in pieces) in (0, stretch.size)
    )
