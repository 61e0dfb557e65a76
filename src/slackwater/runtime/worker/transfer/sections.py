"""Reads sections of a worker's blocks, from memory, disk or the store, and brings none back.

Nothing is pinned, or the blocks that every output needs could never be evicted. What has moved
while it was read is read again. Each section is sent with the checksum from its block's index, and
whoever gathers it checks it.
"""

from __future__ import annotations

import asyncio
import contextlib
import mmap
from collections import OrderedDict
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import cycle

from xxhash import xxh3_64, xxh3_64_intdigest

from slackwater.config.limits import GIB, KIB, MIB, PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.events import Doubted, Event, ReadBack
from slackwater.core.worker.extents import whole_pages
from slackwater.exchange import blocks
from slackwater.exchange.blocks import FRAME, Bytes
from slackwater.net.blobs import send_slowly
from slackwater.net.channel import Channel
from slackwater.protocol.exchanges import Blocks, GetSections, MeasureSections, SectionSizes
from slackwater.runtime.porter_process import DAMAGED
from slackwater.runtime.serving import Errands
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.rates import Stopwatch
from slackwater.runtime.worker.spill.file import Damaged, SpillFile, Unreadable
from slackwater.runtime.worker.spill.hangs import give_back
from slackwater.runtime.worker.transfer.packed_sections import as_stretch
from slackwater.runtime.worker.transfer.stored_blocks import FIRST_PLACE, StoredBlocks, split
from slackwater.system.packing import Series
from slackwater.system.pages import HUGE_PAGE, address_of
from slackwater.system.ranges import move_ranges, read_ranges

# Buffers and cached indexes each take up to this share of the cap, out of the worker's slack.
CAP_SHARE = 256
ROOMY_CAP = 2 * GIB  # from which there are all the buffers, though that takes up to twice as much
BUFFERS = range(4, 17)  # so many reads of the disk can be under way
BUFFER_BYTES = range(256 * KIB, MIB + 1)
USUAL_BUFFERS = 8  # there are more only once they are as large as can be
LEAST_UNMOVED = 64 * KIB  # a span of this size is sent from where the disk put it
ADMITTED_ONE_IN = 16  # of the indexes that come to a full cache
MOST_SERIES = 64  # exchanges of which it is remembered how their sections shrink

Section = tuple[Copy, int, int, int]  # a block, its start and end there, and its checksum
Visit = Callable[[Copy, Bytes], None]  # takes a block and its index
Span = tuple[Section, int, int, int]  # a part of a piece: its start and end, and where it is put


class Gone(OSError):
    """A block is not here, or no longer."""


@dataclass(slots=True)
class _Batch:
    """What is done in one go, in this order. The ranges are as `system.ranges` takes them."""

    from_disk: list[int] = field(default_factory=list)
    moves: list[int] = field(default_factory=list)
    from_arena: list[int] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
    places: list[tuple[Copy, int, int]] = field(default_factory=list)  # an offset, or -1 and a disk
    edges: list[int] = field(default_factory=list)  # the start and end of each run of spans

    def has_moved(self) -> bool:
        return any(c.offset != at if at >= 0 else c.disk != disk for c, at, disk in self.places)


def _within(bounds: range, value: int) -> int:
    return min(max(value, bounds[0]), bounds[-1])


def _buffer_bytes(cap: int) -> int:
    return _within(BUFFER_BYTES, cap // CAP_SHARE // USUAL_BUFFERS) & -PAGE


def count_buffers(cap: int) -> int:
    if cap >= ROOMY_CAP:
        return BUFFERS[-1]
    return _within(BUFFERS, cap // CAP_SHARE // _buffer_bytes(cap))


def _unbroken(size: int) -> memoryview:
    """Memory in huge pages, where they fit. A disk has to be told of every page that it fills."""
    space = mmap.mmap(-1, size + HUGE_PAGE, mmap.MAP_PRIVATE)
    start = -address_of(memoryview(space)) % HUGE_PAGE
    with contextlib.suppress(OSError):  # the kernel may have none
        space.madvise(mmap.MADV_HUGEPAGE, start, size)
    return memoryview(space)[start : start + size]


def _finish(into: memoryview, spans: list[Span], digest: xxh3_64 | None) -> Copy | None:
    """Frames each piece as its index does. With a digest, gives a block that is damaged."""
    for (copy, start, end, checksum), first, last, at in spans:
        stop = at + last - first
        if first == start:
            FRAME.pack_into(into, at, end - start - FRAME.size, checksum)
            at += FRAME.size
        if digest is not None:
            digest.update(into[at:stop])
            if last == end:
                if digest.intdigest() != checksum:
                    return copy
                digest.reset()
    return None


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
        stored: StoredBlocks,
    ) -> None:
        """`report` tells the machine of an event, and `step` has it act on those so far."""
        self._arena = arena
        self._spill = spill
        self._find = find
        self._stored = stored
        self._report = report
        self._step = step
        self._measuring = Errands()
        self.reading = Stopwatch()
        self._budget = cap // CAP_SHARE
        self._buffer_bytes, count = _buffer_bytes(cap), count_buffers(cap)
        self._readers = ThreadPoolExecutor(count, "section-reader")
        self._buffers: asyncio.LifoQueue[memoryview] = asyncio.LifoQueue()
        space = _unbroken(count * self._buffer_bytes)
        for at in range(0, len(space), self._buffer_bytes):
            self._buffers.put_nowait(space[at : at + self._buffer_bytes])
        self._filling: dict[int, Future[None]] = {}  # the latest read, by a buffer's id
        self._indexes: OrderedDict[int, bytes] = OrderedDict()  # of spilled blocks, by digest
        self._index_bytes = self._latest_index_bytes = 0
        self._admissions = cycle([True] + [False] * (ADMITTED_ONE_IN - 1))
        # Every reader of an exchange lists the same blocks, so the first of them stands for it.
        self._series = lru_cache(MOST_SERIES)(lambda _: Series())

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

        async def parts() -> AsyncGenerator[list[memoryview], None]:
            nonlocal size
            try:
                pieces, size = await self.locate(request.section, request.blocks)
            except OSError:
                return
            if not pieces:
                yield [memoryview(b"")]
            async with contextlib.aclosing(self.read(pieces, request.checked)) as read:
                async for part in read:
                    yield part

        encode = None
        if request.worth and request.blocks:
            encode = partial(as_stretch, channel, self._series(request.blocks[0]), request.worth)
        async with contextlib.aclosing(parts()) as source:
            await send_slowly(channel, lambda: size, source, encode)

    async def locate(self, section: int, wanted: Blocks) -> tuple[list[Section], int]:
        """The pieces that are not empty, and their length. Raises OSError."""
        pieces: list[Section] = []

        def add(copy: Copy, index: Bytes) -> None:
            start, end, checksum = blocks.find(index, section)
            if end > start:
                pieces.append((copy, start, end, checksum))

        await self._visit_indexes(wanted, add)
        return pieces, sum([end - start for _, start, end, _ in pieces])

    async def copy(self, pieces: list[Section], target: memoryview) -> None:
        """Lays the pieces end to end, and checks them. Raises OSError."""
        async with contextlib.aclosing(self.read(pieces, True, target)) as batches:
            async for _ in batches:
                pass

    async def read(
        self, pieces: list[Section], checked: bool, target: memoryview | None = None
    ) -> AsyncGenerator[list[memoryview], None]:
        """Yields the pieces' bytes, a buffer's worth at a time. Raises OSError."""
        digest, reached = xxh3_64(), (0, 0)
        while reached[0] < len(pieces):
            async with self._buffer() as buffer:
                into, hashed = buffer if target is None else target, digest.copy()
                batch, then = self._plan(buffer, into, pieces, *reached)
                if batch.from_disk:
                    await self._read_disk(buffer, batch.from_disk)
                move_ranges(batch.moves)
                # Through the map, reading what was freed meanwhile would bring its pages back.
                read_ranges(self._arena.descriptor, batch.from_arena)
                damaged = _finish(into, batch.spans, hashed if checked else None)
                if batch.has_moved():
                    continue
                if damaged is not None:
                    self._fail(damaged)
                digest, reached, edges = hashed, then, iter(batch.edges)
                target = target and target[batch.edges[-1] :]
                yield [into[start:end] for start, end in zip(edges, edges, strict=True)]
            await asyncio.sleep(0)

    @contextlib.asynccontextmanager
    async def _buffer(self) -> AsyncIterator[memoryview]:
        async with self._spill.hangs.waiting():
            buffer = await self._buffers.get()
        try:
            yield buffer
        finally:
            give_back(self._buffers, buffer, self._filling.pop(id(buffer), None))

    def _plan(
        self, buffer: memoryview, into: memoryview, pieces: list[Section], count: int, done: int
    ) -> tuple[_Batch, tuple[int, int]]:
        """Goes on from `done` bytes after `count` pieces, and says how far it has come."""
        batch, address, base = _Batch(edges=[0]), address_of(buffer), address_of(into)
        used = at = 0  # of `buffer` and of `into`; if they are one, nothing unread is overwritten
        while count < len(pieces) and used + 4 * PAGE <= len(buffer):
            copy, start, end, _ = piece = pieces[count]
            first = start + done
            size = min(end - first, len(buffer) - used - 3 * PAGE)
            if copy.ready:
                batch.from_arena += base + at, size, copy.offset + first
                batch.places.append((copy, copy.offset, -1))
                used += size
            elif copy.disk >= 0:
                lead, used = (copy.disk + first) % PAGE, whole_pages(used)
                pages = whole_pages(lead + size)
                batch.from_disk += address + used, pages, copy.disk + first - lead
                batch.places.append((copy, -1, copy.disk))
                if into is buffer and size >= LEAST_UNMOVED:
                    batch.edges += at, (at := used + lead)
                else:
                    batch.moves += base + at, size, address + used + lead
                used += pages
            else:
                raise Gone("a block was let go while it was being read")
            batch.spans.append((piece, first, first + size, at))
            at += size
            count, done = (count + 1, 0) if first + size == end else (count, done + size)
        batch.edges.append(at)
        return batch, (count, done)

    async def _read_disk(self, buffer: memoryview, ranges: list[int]) -> None:
        """A read may hang, and fill the buffer later. If it fails, the checksum will tell.

        The thread does nothing else, since on a busy worker each call waits long for the GIL.
        """
        if max(ranges[2::3]) >= FIRST_PLACE:
            ranges, in_store = split(ranges)
            if in_store:
                work = self._filling[id(buffer)] = self._stored.read(buffer, in_store)
                await asyncio.wrap_future(work)
            if not ranges:
                return
        work = self._filling[id(buffer)] = self._readers.submit(self._spill.read_ranges, ranges)
        with self.reading:
            async with self._spill.hangs.waiting():
                await asyncio.wrap_future(work)
        self._spill.thrift.note(size := sum(ranges[1::3]))
        self._report(ReadBack(size))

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
        if not left[-1].index_digest:  # so nothing but its whole checksum can vouch for it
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
        if (copy := self._find(key, checksum) or self._stored.find(key, checksum)) is None:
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
        if copy.disk < FIRST_PLACE:
            return await self._index_from(copy, self._spill.stream(copy))
        async with self._stored.checking:
            known = self._indexes.get(copy.index_digest)
            return known or await self._index_from(copy, self._stored.stream(copy))

    async def _index_from(self, copy: Copy, stream: AsyncGenerator[memoryview, None]) -> bytes:
        index, size = bytearray(), 0
        try:
            async with contextlib.aclosing(stream) as parts:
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
        if copy.disk >= FIRST_PLACE:
            self._stored.failed([copy.key], DAMAGED)
            raise OSError(DAMAGED)
        if self._find(copy.key, copy.checksum) is not copy:
            raise Gone("a block was let go while it was being read")
        self._report(Doubted(copy))
        self._step()
        raise OSError("a block can't be read, or failed its checksum")
