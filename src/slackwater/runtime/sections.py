"""Reads sections of a worker's blocks, from memory or disk, without bringing a block back.

Nothing is pinned, or the blocks that every output needs could never be evicted. Bytes in memory
are copied at once, and whatever is read is checked against the block's index.
"""

from __future__ import annotations

import asyncio
import contextlib
import mmap
from collections import OrderedDict
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import cycle

from xxhash import xxh3_64, xxh3_64_intdigest

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.events import Doubted, Event, ReadBack
from slackwater.core.worker.extents import whole_pages
from slackwater.exchange import blocks
from slackwater.exchange.blocks import FRAME, Bytes
from slackwater.net.blobs import send_slowly
from slackwater.net.channel import Channel
from slackwater.protocol.exchanges import Blocks, GetSections, MeasureSections, SectionSizes
from slackwater.runtime.arena import Arena
from slackwater.runtime.hangs import give_back
from slackwater.runtime.rates import Stopwatch
from slackwater.runtime.serving import Errands
from slackwater.runtime.spill import Damaged, SpillFile, Unreadable
from slackwater.system.pages import address_of
from slackwater.system.ranges import read_ranges

# Buffers and cached indexes each take up to this share of the cap, out of the worker's slack.
CAP_SHARE = 256
BUFFERS = range(4, 17)  # so many reads of the disk can be under way
BUFFER_BYTES = range(256 * KIB, MIB + 1)
ADMITTED_ONE_IN = 16  # of the indexes that come to a full cache

Section = tuple[Copy, int, int, int]  # a block, where the contents start and end, their checksum
Visit = Callable[[Copy, Bytes], None]  # takes a block and its index
Span = tuple[Section, int, int, int]  # a part of a piece: its start and end, and its buffer offset


class Gone(OSError):
    """A block is not here, or no longer."""


def _within(bounds: range, value: int) -> int:
    return min(max(value, bounds[0]), bounds[-1])


class Sections:
    """Measures and serves sections. A block in doubt is reported, and raises OSError."""

    def __init__(
        self,
        cap: int,
        arena: Arena,
        spill: SpillFile,
        find: Callable[[int, int], Copy | None],
        report: Callable[[Event], None],
        step: Callable[[], None],
    ) -> None:
        """`report` tells the machine of an event, and `step` has it act on those so far."""
        self._arena = arena
        self._spill = spill
        self._find = find
        self._report = report
        self._step = step
        self._measuring = Errands()
        self.reading = Stopwatch()
        self._budget = cap // CAP_SHARE
        self._buffer_bytes = _within(BUFFER_BYTES, self._budget // BUFFERS[-1]) & -PAGE
        count = _within(BUFFERS, self._budget // self._buffer_bytes)
        self._readers = ThreadPoolExecutor(count, "section-reader")
        self._buffers: asyncio.LifoQueue[memoryview] = asyncio.LifoQueue()
        for _ in range(count):
            self._buffers.put_nowait(
                memoryview(mmap.mmap(-1, self._buffer_bytes, mmap.MAP_PRIVATE))
            )
        self._filling: dict[int, Future[None]] = {}  # the latest read into each buffer, by its id
        self._indexes: OrderedDict[int, bytes] = OrderedDict()  # of spilled blocks, by digest
        self._index_bytes = self._latest_index_bytes = 0
        self._admissions = cycle([True] + [False] * (ADMITTED_ONE_IN - 1))

    def before_write(self, copy: Copy) -> None:
        """Notes a block's index, so that it can be trusted later without reading the rest."""
        view = self._arena.view(copy.offset, copy.size)
        if size := blocks.index_size(view):
            self._remember(copy, bytes(view[:size]))

    def measure(self, question: MeasureSections) -> None:
        self._measuring.start(self._measure(question))

    async def _measure(self, question: MeasureSections) -> None:
        sizes = blocks.Sizes()
        try:
            await self._visit_indexes(question.blocks, lambda _, index: sizes.add_block(index))
        except OSError:
            sizes = blocks.Sizes()
        self._report(SectionSizes(question.exchange, question.round, sizes.ends()))
        self._step()

    async def serve(self, channel: Channel, request: GetSections) -> None:
        size = 0

        async def parts() -> AsyncGenerator[memoryview, None]:
            nonlocal size
            try:
                pieces, size = await self.locate(request.section, request.blocks)
            except OSError:
                return
            if not pieces:
                yield memoryview(b"")
            async with contextlib.aclosing(self.read(pieces)) as read:
                async for part in read:
                    yield part

        async with contextlib.aclosing(parts()) as source:
            await send_slowly(channel, lambda: size, source)

    async def locate(self, section: int, wanted: Blocks) -> tuple[list[Section], int]:
        """The pieces that are not empty, and how long `read` will make them. Raises OSError."""
        pieces: list[Section] = []

        def add(copy: Copy, index: Bytes) -> None:
            start, end, checksum = blocks.find(index, section)
            if end > start:
                pieces.append((copy, start + FRAME.size, end, checksum))

        await self._visit_indexes(wanted, add)
        return pieces, sum([FRAME.size + end - start for _, start, end, _ in pieces])

    async def read(self, pieces: list[Section]) -> AsyncGenerator[memoryview, None]:
        """Yields the pieces end to end, a buffer at a time. Raises OSError."""
        digest, left = xxh3_64(), pieces[::-1]
        position = left[-1][1] if left else 0
        while left:
            async with self._buffer() as buffer:
                spans, reads, position = self._fill(buffer, left, position)
                if reads:
                    await self._read_disk(buffer, reads)
                yield buffer[: self._pack(buffer, spans, digest)]

    @contextlib.asynccontextmanager
    async def _buffer(self) -> AsyncIterator[memoryview]:
        async with self._spill.hangs.waiting():
            buffer = await self._buffers.get()
        try:
            yield buffer
        finally:
            give_back(self._buffers, buffer, self._filling.pop(id(buffer), None))

    def _fill(
        self, buffer: memoryview, left: list[Section], position: int
    ) -> tuple[list[Span], list[int], int]:
        """Takes as much off `left` as a buffer holds: copies it, or lists the reads for it."""
        spans, at, address = [], 0, address_of(buffer)
        reads: list[int] = []
        while left and at + 4 * PAGE <= len(buffer):
            copy, start, end, _ = piece = left[-1]
            at += FRAME.size * (position == start)
            stop = min(end, position + len(buffer) - at - 3 * PAGE)
            if copy.ready:
                buffer[at : at + stop - position] = self._arena.view(
                    copy.offset + position, stop - position
                )
                spans.append((piece, position, stop, at))
                at += stop - position
            elif copy.disk >= 0:
                lead, at = (copy.disk + position) % PAGE, whole_pages(at)
                size = whole_pages(lead + stop - position)
                reads += address + at, size, copy.disk + position - lead
                spans.append((piece, position, stop, at + lead))
                at += size
            else:
                raise Gone("a block was let go while it was being read")
            position = stop
            if stop == end:
                left.pop()
                position = left[-1][1] if left else 0
        return spans, reads, position

    def _pack(self, buffer: memoryview, spans: list[Span], digest: xxh3_64) -> int:
        """Closes the gaps between spans, frames each piece and checks it. Returns the length."""
        at = 0
        for (copy, start, end, checksum), first, last, offset in spans:
            if first == start:
                FRAME.pack_into(buffer, at, end - start, checksum)
                at += FRAME.size
                digest.reset()
            if at != offset:
                buffer[at : at + last - first] = buffer[offset : offset + last - first]
            digest.update(buffer[at : (at := at + last - first)])
            if last == end and digest.intdigest() != checksum:
                self._fail(copy)
        return at

    async def _read_disk(self, buffer: memoryview, reads: list[int]) -> None:
        """If a read fails, the checksum will tell."""

        def read() -> None:
            with self._spill.hangs.watching():
                read_ranges(self._spill.descriptor, reads)

        work = self._filling[id(buffer)] = self._readers.submit(read)
        with self.reading:
            async with self._spill.hangs.waiting():
                await asyncio.wrap_future(work)
        self._report(ReadBack(sum(reads[1::3])))

    async def _visit_indexes(self, wanted: Blocks, visit: Visit) -> None:
        """In any order. `visit` must not keep an index, which may be a view. Raises OSError."""
        unknown = []
        for key, checksum in wanted:
            if index := self._index(copy := self._block(key, checksum)):
                visit(copy, index)
            else:
                unknown.append(copy)
        while unknown:
            for each in await self._read_indexes(unknown, visit):
                copy = self._block(each.key, each.checksum)
                visit(copy, self._index(copy) or await self._load_index(copy))

    async def _read_indexes(self, left: list[Copy], visit: Visit) -> list[Copy]:
        """Takes a buffer's worth off `left`, and reads as much of each as the latest index had.

        An exchange's blocks all have as many sections. Returns those that this did not serve for.
        """
        size = self._latest_index_bytes
        step = whole_pages(size) + PAGE
        if not size or step > self._buffer_bytes:
            return [left.pop()]
        copies = [left.pop() for _ in range(min(self._buffer_bytes // step, len(left)))]
        others = []
        async with self._buffer() as buffer:
            address, starts, reads = address_of(buffer), [], list[int]()
            for at, copy in zip(range(0, len(buffer), step), copies, strict=False):
                starts.append(at + (lead := copy.disk % PAGE))
                reads += address + at, whole_pages(lead + size), copy.disk - lead
            await self._read_disk(buffer, reads)
            for start, copy in zip(starts, copies, strict=True):
                index = buffer[start : start + size]
                if (
                    xxh3_64_intdigest(index := index[: blocks.index_size(index)])
                    == copy.index_digest
                ):
                    visit(copy, self._remember(copy, bytes(index)))
                else:
                    others.append(copy)
        return others

    def _block(self, key: int, checksum: int) -> Copy:
        if (copy := self._find(key, checksum)) is None:
            raise Gone("a block is not here")
        return copy

    def _index(self, copy: Copy) -> Bytes | None:
        """A view of one in memory must be used before anything else happens."""
        if copy.ready:
            view = self._arena.view(copy.offset, copy.size)
            if not blocks.index_size(view):
                self._fail(copy)
            return view
        if (index := self._indexes.get(copy.index_digest)) is not None:
            self._indexes.move_to_end(copy.index_digest)
        return index

    async def _load_index(self, copy: Copy) -> bytes:
        """Without a digest of the index, only the whole block's checksum can vouch for it."""
        index, size = bytearray(), 0
        try:
            async with contextlib.aclosing(self._spill.stream(copy)) as parts:
                async for part in parts:
                    size = size or blocks.index_size(part)
                    index += part[: size - len(index)]
                    if len(index) == size and xxh3_64_intdigest(index) == copy.index_digest:
                        break
        except (Damaged, Unreadable):
            self._fail(copy)
        if not size:
            self._fail(copy)
        return self._remember(copy, bytes(index))

    def _remember(self, copy: Copy, index: bytes) -> bytes:
        copy.index_digest = xxh3_64_intdigest(index)
        self._latest_index_bytes = len(index)
        # Blocks are read in turn, so each index would push out the one that is wanted next.
        is_welcome = self._index_bytes + len(index) <= self._budget or next(self._admissions)
        if is_welcome and copy.index_digest not in self._indexes:
            self._indexes[copy.index_digest] = index
            self._index_bytes += len(index)
        while self._index_bytes > self._budget:
            self._index_bytes -= len(self._indexes.popitem(last=False)[1])
        return index

    def _fail(self, copy: Copy) -> None:
        if self._find(copy.key, copy.checksum) is not copy:
            raise Gone("a block was let go while it was being read")
        self._report(Doubted(copy))
        self._step()
        raise OSError("a block can't be read, or failed its checksum")
