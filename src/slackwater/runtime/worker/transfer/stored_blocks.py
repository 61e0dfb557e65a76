"""The blocks in the store whose sections this worker serves, by reading ranges of their objects.

Each is given a place far past the end of any spill file, so `Sections` treats it as a spilled one.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from itertools import count

from slackwater.core.worker.effects import Copy
from slackwater.protocol.store import Object, Proxy, Range, Unserved
from slackwater.runtime.porter import Porter, reason
from slackwater.runtime.porter_process import PART_BYTES
from slackwater.runtime.serving import Errands
from slackwater.system.pages import address_of

FIRST_PLACE, PLACE_BYTES = 1 << 62, 1 << 44


@dataclass(slots=True)
class _Read:
    ranges: list[Range]
    views: list[memoryview]
    done: Future[None] = field(default_factory=Future)


def split(ranges: list[int]) -> tuple[list[int], list[int]]:
    """Those of the spill file, and those of the store."""
    kinds: tuple[list[int], list[int]] = [], []
    for at in range(0, len(ranges), 3):
        kinds[ranges[at + 2] >= FIRST_PLACE].extend(ranges[at : at + 3])
    return kinds


class StoredBlocks:
    """Reads that wait for one of the porter's lanes go together, up to one part's bytes."""

    def __init__(self, porter: Callable[[], Porter], answer: Callable[[Unserved], None]) -> None:
        """`porter` raises OSError if the store can't be used."""
        self.checking = asyncio.Lock()  # of a whole block, which its other readers wait for
        self._porter = porter
        self._answer = answer
        self._copies: dict[int, dict[tuple[int, int], Copy]] = {}  # by exchange, then as named
        self._objects: dict[int, Object] = {}  # by place
        self._places = count(FIRST_PLACE, PLACE_BYTES)
        self._waiting: deque[_Read] = deque()
        self._lanes = 0
        self._errands = Errands()

    def told(self, order: Proxy) -> None:
        copies = self._copies.setdefault(order.exchange, {})
        for each in order.objects:
            copy = Copy(each.key, each.size, each.checksum, disk=next(self._places))
            copy = copies.setdefault((each.key, each.checksum), copy)
            self._objects[copy.disk] = each
        if not order.objects:
            for copy in self._copies.pop(order.exchange).values():
                del self._objects[copy.disk]

    def forget_all(self) -> None:
        self._copies, self._objects = {}, {}

    def find(self, key: int, checksum: int) -> Copy | None:
        return next(filter(None, (e.get((key, checksum)) for e in self._copies.values())), None)

    def failed(self, keys: list[int], error: str) -> None:
        self._answer(Unserved(keys, error))

    async def stream(self, copy: Copy) -> AsyncGenerator[memoryview, None]:
        """Raises OSError before the last piece, unless all are right."""
        stored = self._object(copy.disk)
        try:
            async with contextlib.aclosing(self._porter().stream(stored)) as pieces:
                async for piece in pieces:
                    yield piece
        except OSError as error:
            self.failed([copy.key], reason(error))
            raise

    def read(self, buffer: memoryview, ranges: list[int]) -> Future[None]:
        """As `system.ranges.read_ranges`, within a buffer. It may be cancelled until it begins."""
        read, base = _Read([], []), address_of(buffer)
        for address, size, place in zip(ranges[::3], ranges[1::3], ranges[2::3], strict=True):
            stored, start = self._object(place - place % PLACE_BYTES), place % PLACE_BYTES
            read.ranges.append(Range(stored, start, size := min(size, stored.size - start)))
            read.views.append(buffer[address - base :][:size])
        lanes = self._porter().lanes
        self._waiting.append(read)
        if self._lanes < lanes:
            self._lanes += 1
            self._errands.start(self._read_all())
        return read.done

    def _object(self, place: int) -> Object:
        if place not in self._objects:
            raise OSError("a block was let go while it was being read")
        return self._objects[place]

    async def _read_all(self) -> None:
        while reads := self._next_reads():
            ranges = [each for read in reads for each in read.ranges]
            try:
                await self._porter().read_ranges(ranges, [v for e in reads for v in e.views])
            except OSError as error:
                self.failed(sorted({each.object.key for each in ranges}), reason(error))
                for read in reads:
                    read.done.set_exception(error)
            else:
                for read in reads:
                    read.done.set_result(None)
        self._lanes -= 1

    def _next_reads(self) -> list[_Read]:
        reads, room = list[_Read](), PART_BYTES
        while self._waiting and (room := room - sum(map(len, self._waiting[0].views))) >= 0:
            if (read := self._waiting.popleft()).done.set_running_or_notify_cancel():
                reads.append(read)
            elif not reads:
                room = PART_BYTES
        return reads
