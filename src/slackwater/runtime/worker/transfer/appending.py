"""Writes a result to the spill file as it arrives or is gathered, if memory could not hold it."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from concurrent.futures import Future

from xxhash import xxh3_64

from slackwater.config.limits import PAGE
from slackwater.core.worker.effects import GATHER_WINDOW, Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.exchange.blocks import FRAME
from slackwater.net.blobs import is_coming
from slackwater.net.channel import Channel
from slackwater.protocol.base import as_checksum
from slackwater.runtime.worker.spill.file import SpillFile, new_buffer

Mark = tuple[int, bytes]  # where a buffer goes in the copy, and what it has so far


class Appending:
    """One buffer is filled while the other is written. The first error ends all writing."""

    def __init__(self, spill: SpillFile, copy: Copy) -> None:
        self.error = ""
        self._spill, self._copy = spill, copy
        self._buffer, self._other = (new_buffer(GATHER_WINDOW // 4 & -PAGE) for _ in range(2))
        self._start = self._used = 0  # of the buffer
        self._writing: Future[str] | None = None

    def mark(self) -> Mark:
        return self._start, bytes(self._buffer[: self._used])

    def rewind(self, mark: Mark) -> None:
        """Forgets what has come since. Writes are made in order, so later ones replace it."""
        self._start, held = mark
        self._buffer[: len(held)], self._used = held, len(held)

    async def space(self, most: int) -> memoryview:
        """For the next bytes. They count from now on, so a caller that fails must `rewind`."""
        if self._used == len(self._buffer):
            await self._write()
        start, self._used = self._used, min(self._used + most, len(self._buffer))
        return self._buffer[start : self._used]

    async def add(self, data: memoryview) -> None:
        while data:
            space = await self.space(len(data))
            space[:], data = data[: len(space)], data[len(space) :]

    async def receive(self, channel: Channel) -> bool:
        """The whole copy, as the answer to a Get. False unless it is written and intact."""
        left, digest = self._copy.size, xxh3_64()
        if not await is_coming(channel, left):
            return False
        try:
            while left:
                await channel.receive_into(space := await self.space(left))
                digest.update(space)
                left -= len(space)
            await self._write()
        finally:
            await self.settle()
        return not self.error and as_checksum(digest.intdigest()) == self._copy.checksum

    async def finish(self) -> None:
        await self._write()
        await self.settle()

    async def settle(self) -> None:
        """Until nothing is being written. That goes on even if this is cancelled."""
        if self._writing is not None:
            error = await asyncio.shield(asyncio.wrap_future(self._writing))
            self.error, self._writing = self.error or error, None

    async def _write(self) -> None:
        await self.settle()
        if not self.error:
            pages = self._buffer[: whole_pages(self._used)]
            self._writing = self._spill.write_pages(pages, self._copy.disk + self._start)
        self._buffer, self._other = self._other, self._buffer
        self._start, self._used = self._start + self._used, 0


def checker() -> Callable[[memoryview], bool]:
    """Takes some sections a stretch at a time, and says whether all so far are whole and intact."""
    head, digest, left, checksum, is_damaged = bytearray(), xxh3_64(), 0, 0, False

    def check(data: memoryview) -> bool:
        nonlocal left, checksum, is_damaged
        while data:
            if left:
                digest.update(part := data[:left])
                left -= len(part)
                is_damaged |= not left and digest.intdigest() != checksum
            else:
                head.extend(part := data[: FRAME.size - len(head)])
                if len(head) == FRAME.size:
                    left, checksum = FRAME.unpack(head)
                    head.clear()
                    digest.reset()
            data = data[len(part) :]
        return not (left or head or is_damaged)

    return check
