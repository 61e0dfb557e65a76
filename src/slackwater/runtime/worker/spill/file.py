"""A worker's spill file. Direct I/O keeps spilled results out of the page cache.

The file is raw bytes, unless a result is packed (see `system.packing`), when it still has all
its space. A catalogue beside it says which results they are.
"""

from __future__ import annotations

import asyncio
import contextlib
import errno
import logging
import mmap
import os
import sys
import threading
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cached_property, partial
from pathlib import Path
from typing import TypeVar

import xxhash
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import HUGE_PAGE, KIB, LEAST_TIMED_BYTES, MIB, PAGE
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import DISK_FULL, Check, Copy, Pack
from slackwater.core.worker.events import Flushed, Found, Shrinks, Written
from slackwater.core.worker.extents import MOST_PACKED, RUN_BYTES, whole_pages
from slackwater.core.worker.reports import Unrecorded
from slackwater.core.worker.warming import writer_count
from slackwater.protocol.base import as_checksum
from slackwater.runtime import StartError
from slackwater.runtime.worker import last_reports
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.rates import Rate, SmallReads
from slackwater.runtime.worker.spill.catalogue import Catalogue
from slackwater.runtime.worker.spill.hangs import Hangs, Prober, give_back
from slackwater.runtime.worker.spill.owners import note_owner, take_successors_note
from slackwater.runtime.worker.spill.spill_claims import catalogue_of, claim, upgrade
from slackwater.runtime.worker.spill.spill_runs import runs
from slackwater.runtime.worker.thrift import Thrift
from slackwater.system import packing
from slackwater.system.folders import is_in_memory
from slackwater.system.liveness import boot_id
from slackwater.system.pages import address_of
from slackwater.system.ranges import give_blocks, move_ranges, punch_hole, read_ranges

T = TypeVar("T")
log = logging.getLogger(__name__)

COMPLAINT_SECONDS = 60.0  # between lines in the log about failed reads
PIECE_BYTES = 8 * MIB  # in one call; a read is checksummed piece by piece, while that is in cache
BUFFER_BYTES = 2 * RUN_BYTES  # for bytes that don't go straight between the arena and the disk
TIMED_SECONDS = 0.5  # reads are measured together, until they have taken this or fill a piece
LEAST_TIMED_RANGE = 64 * KIB  # a healthy disk takes about as long for any that is smaller
BUFFERS_SHARE = 128  # of the cap, for the threads' buffers, if that makes them larger
MOST_STREAMED = MIB + 64 * KIB  # in one piece, to a peer
NO_REPORTS = Unrecorded()


class Unreadable(OSError):
    """The disk gave an error, which says nothing of the bytes."""


class Damaged(OSError):
    """The bytes were read, and are wrong."""


def new_buffer(size: int) -> memoryview:
    buffer = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # a kernel may have none
        buffer.madvise(mmap.MADV_HUGEPAGE if size >= HUGE_PAGE else mmap.MADV_NORMAL)
    return memoryview(buffer)


def _is_whole(data: memoryview, copy: Copy) -> bool:
    return as_checksum(xxhash.xxh3_64(data).intdigest()) == copy.checksum


def _verdict(error: OSError) -> bool | None:
    return False if isinstance(error, Damaged) else None


class SpillFile:
    """Moves bytes between the arena and the disk, on threads. A punch comes before later writes."""

    def __init__(self, settings: WorkerSettings, arena: Arena) -> None:
        place = Path(settings.spill_dir).expanduser().absolute()
        try:
            place.mkdir(mode=0o700, parents=True, exist_ok=True)
            if is_in_memory(place):
                raise StartError(f"the spill folder {place} is on tmpfs, which is memory, not disk")
            self.path, self.descriptor = claim(place, settings.name)
            upgrade(self.path)
            self.catalogue = Catalogue(catalogue_of(self.path))
        except OSError as error:
            raise StartError(f"the spill folder {place} can't be written: {error}") from None
        self.rate = Rate()
        self._small_reads = SmallReads(self.rate)
        self.hangs, self.write_hangs = Hangs(), Hangs()
        self._patience, self._cap = settings.handover_timeout, settings.memory_limit
        self._arena = arena
        self._inherited = 0  # the length of the file that an earlier worker left
        threads = writer_count(settings.slots)
        self.thrift = Thrift(self.rate, min(threads + 1, settings.slots))
        self._writers = ThreadPoolExecutor(threads, "spill-writer")
        self._readers = ThreadPoolExecutor(threads + 1, "spill-reader")
        self._streamers = ThreadPoolExecutor(threads + 1, "spill-streamer")  # peers pass the queue
        share = settings.memory_limit // BUFFERS_SHARE // (2 * threads + 1)
        self._buffer_size = min(max(share & -PAGE, BUFFER_BYTES), PIECE_BYTES)
        self._puncher = ThreadPoolExecutor(1, "spill-puncher")
        self._punching: Future[None] | None = None
        self.prober = Prober(partial(ThreadPoolExecutor(1, "prober").submit, self._probe))
        self._writing = self._reading = 0
        self._complained_at = -COMPLAINT_SECONDS
        self._timed = 0, 0.0  # the bytes and seconds of reads that are not yet in the rate
        # Checks have threads of their own, and one in memory never waits for the disk.
        self._checkers = [ThreadPoolExecutor(1, "checker") for _ in range(2)]
        self._local = threading.local()
        self._stream_buffers: asyncio.LifoQueue[memoryview] = asyncio.LifoQueue()
        for _ in range(threads + 2):
            self._stream_buffers.put_nowait(new_buffer(min(self._buffer_size, MOST_STREAMED)))

    @property
    def free_space(self) -> int:
        space = os.fstatvfs(self.descriptor)
        return space.f_bavail * space.f_frsize

    @cached_property
    def disk_size(self) -> int:
        space = os.fstatvfs(self.descriptor)
        return space.f_blocks * space.f_frsize

    @cached_property
    def file_system(self) -> int:
        """The same for every worker under this kernel that spills to it, in any container."""
        device = os.fstat(self.descriptor).st_dev
        return xxh3_64_intdigest(f"{boot_id()} {device}".encode()) >> 1

    def find_leftovers(self, most: int = sys.maxsize, most_held: int = 0) -> Found:
        """What an earlier worker left here. If its cap was larger, at most this many copies."""
        size = os.fstat(self.descriptor).st_size
        try:
            copies = self.catalogue.load_within(self._cap, most, most_held)
            if not self.catalogue:
                os.ftruncate(self.descriptor, size := 0)
        except OSError as error:
            raise StartError(f"the spill file {self.path} can't be used: {error}") from None
        self._inherited, reports = size, last_reports.load(self.path)
        return Found(copies, size, self.catalogue.unlisted, self.catalogue.recorders, reports)

    def write(self, copies: list[Copy]) -> Future[list[Written | Shrinks]]:
        """Takes one of `batches`."""
        self.thrift.note(sum([copy.size for copy in copies]))
        return self._after_punching(partial(self._write_all, copies))

    def pack(self, order: Pack) -> Future[list[Written]]:
        return self._after_punching(lambda: [self._pack(order)])

    def write_pages(self, pages: memoryview, position: int) -> Future[str]:
        """Gives an error, or "" if they are written."""
        return self._after_punching(lambda: self._write(pages, position))

    def flush(self, copy: Copy) -> Future[list[Flushed]]:
        pages = self._arena.view(copy.packed, copy.packed_size)
        return self._after_punching(lambda: [Flushed(copy, self._write(pages, copy.disk))])

    def read(self, copies: list[Copy]) -> Future[list[bool | None]]:
        """Takes one of `batches`. Gives whether each copy is intact: None if it can't be read."""
        self.thrift.note(sum([copy.size for copy in copies]))
        return self._readers.submit(self._read_all, copies)

    def read_ranges(self, ranges: list[int]) -> None:
        """On the caller's thread. They are timed, as an exchange may end without a write."""
        size, began = sum(ranges[1::3]), time.monotonic()
        worth = max(size, LEAST_TIMED_RANGE * len(ranges) // 3)
        self._reading += 1
        with self.hangs.watching(), self.rate.awaiting(worth, began):
            read_ranges(self.descriptor, ranges)
        note = self._time_read if worth == size else self._small_reads.add
        note(worth, (time.monotonic() - began) / (self._reading + self._writing))
        self._reading -= 1

    def check(self, check: Check) -> Future[tuple[bool, bool | None]]:
        """Gives whether the bytes in memory, and those on disk, are intact."""
        return self._checkers[check.disk >= 0].submit(self._check, check)

    def _probe(self) -> None:
        """Writes a page beside the file, and reads it back."""
        flags, page = os.O_TMPFILE | os.O_RDWR | os.O_DIRECT, new_buffer(PAGE)
        with contextlib.suppress(OSError), open(os.open(self.path.parent, flags), "wb", 0) as file:
            os.pwrite(file.fileno(), page, 0)
            os.preadv(file.fileno(), [page], 0)

    def make_ahead(self, offset: int, size: int) -> None:
        self._puncher.submit(give_blocks, self.descriptor, offset, size)

    def punch(self, offset: int, size: int) -> None:
        self._punching = self._puncher.submit(punch_hole, self.descriptor, offset, size)

    async def finish_punching(self) -> None:
        """Must come before another process is told to write to the file."""
        if self._punching is not None:
            await asyncio.shield(asyncio.wrap_future(self._punching))

    async def stream(self, copy: Copy) -> AsyncGenerator[memoryview, None]:
        """Yields a spilled copy piece by piece. Raises OSError, at the latest before the last."""
        async with self.hangs.waiting():
            buffer, left = await self._stream_buffers.get(), copy.size
        pieces, work = self._pieces(copy, copy.disk, buffer), None
        try:
            while left:
                async with self.hangs.waiting():
                    work = self._streamers.submit(pieces.__next__)
                    piece = await asyncio.wrap_future(work)
                left -= len(piece)
                yield piece
        finally:
            give_back(self._stream_buffers, buffer, work)

    def close(self, reports: Unrecorded = NO_REPORTS) -> bool:
        """The file stays if it holds anything. False if the next worker won't find all of that."""
        has_results = bool(self.catalogue or reports.erred or reports.scripts_ended)
        keep = has_results or bool(self.catalogue.recorders.cancelled)
        are_saved = last_reports.save(self.path, reports if keep else NO_REPORTS)
        self._arena.take_unfreed()  # so that no thread waits for a step
        self._writers.shutdown(wait=False, cancel_futures=True)
        lost = self.catalogue.close(keep, self._patience)
        take_successors_note(self.path)
        if not keep:
            note_owner(self.path, "")
            with contextlib.suppress(OSError):
                self.path.unlink()
        elif not self.catalogue:  # it stays only for its notes
            with contextlib.suppress(OSError):
                os.ftruncate(self.descriptor, 0)
        is_whole = os.fstat(self.descriptor).st_nlink > 0 and are_saved and not lost
        return is_whole or not has_results

    def _await_count(self) -> None:
        if self._arena.unfreed:
            self._arena.is_counted.wait()

    def _buffer(self) -> memoryview:
        """This thread's own."""
        if not hasattr(self._local, "buffer"):
            self._local.buffer = new_buffer(self._buffer_size)
        buffer: memoryview = self._local.buffer
        return buffer

    def _after_punching(self, write: Callable[[], T]) -> Future[T]:
        def in_turn(punching: Future[None] | None) -> T:
            if punching is not None:
                punching.result()
            return write()

        return self._writers.submit(in_turn, self._punching)

    def _write_all(self, copies: list[Copy]) -> list[Written | Shrinks]:
        view = self._arena.view
        if copies[0].size > MOST_PACKED:
            return self._write_large(copies)
        buffer, start = self._buffer(), copies[0].disk
        for copy in copies:
            buffer[copy.disk - start :][: copy.size] = view(copy.offset, copy.size)
        size = whole_pages(copies[-1].disk + copies[-1].size - start)
        error = self._write(buffer[:size], start)
        return [Written(copy, error) for copy in copies]

    def _write_large(self, copies: list[Copy]) -> list[Written | Shrinks]:
        """A block is never packed, since its sections are read where they lie."""
        events: list[Written | Shrinks] = []
        plain, buffer = [], self._buffer()
        for copy in copies:
            data = self._arena.view(copy.offset, copy.size)
            if not copy.index_digest and (estimate := self.thrift.estimate(data)):
                events.append(Shrinks(copy, estimate))
            else:
                plain.append(copy)
        for run in runs(plain, len(buffer), lambda _: True):
            if len(run) == 1:
                events.append(self._write_plain(run[0]))
                continue
            self._move(run, buffer, to_buffer=True)
            size = run[-1].disk + whole_pages(run[-1].size) - run[0].disk
            error = self._write(buffer[:size], run[0].disk)
            events += [Written(copy, error) for copy in run]
        return events

    def _move(self, run: list[Copy], buffer: memoryview, to_buffer: bool) -> None:
        """Between the arena and a buffer in which they lie as on disk."""
        start, ranges = address_of(buffer) - run[0].disk, []
        for copy in run:
            move = [start + copy.disk, copy.size, self._arena.address + copy.offset]
            ranges += move if to_buffer else move[::-1]
        move_ranges(ranges)

    def _write_plain(self, copy: Copy) -> Written:
        pages = self._arena.view(copy.offset, whole_pages(copy.size))
        return Written(copy, self._write(pages, copy.disk))

    def _pack(self, order: Pack) -> Written:
        """The room in the arena is one large buffer: nothing is written unless that overflows."""
        copy, room = order.copy, self._arena.view(order.offset, order.room)
        self._arena.make_pages(order.offset, order.room)
        buffer, written, filled = room[PAGE:] or self._buffer(), PAGE, 0
        data = self._arena.view(copy.offset, copy.size)
        for part in self.thrift.packer.parts(data, self.thrift.worth):
            if written + filled + len(part) > copy.size:  # its samples misled
                return self._write_plain(copy)
            while (space := len(buffer) - filled) < len(part):
                buffer[filled:], part = part[:space], part[space:]
                if error := self._write(buffer, copy.disk + written):
                    return Written(copy, error)
                written, filled = written + len(buffer), 0
            buffer[filled : (filled := filled + len(part))] = part
        head = packing.first_page(copy.checksum, written + filled - PAGE)
        size = whole_pages(written + filled)
        if size <= len(room):
            room[:PAGE] = head
            return Written(copy, "", size, is_kept=True)
        error = self._write(buffer[: whole_pages(filled)], copy.disk + written)
        buffer[:PAGE] = head
        return Written(copy, error or self._write(buffer[:PAGE], copy.disk), size)

    def _write(self, data: memoryview, position: int) -> str:
        began, done = time.monotonic(), 0
        self._writing += 1
        try:
            while done < len(data):
                self._await_count()
                with self.write_hangs.watching(), self.rate.awaiting(len(data), began):
                    written = os.pwrite(self.descriptor, data[done:][:PIECE_BYTES], position + done)
                if written < PAGE:
                    return DISK_FULL
                done += written & -PAGE
            self.rate.add(done, (time.monotonic() - began) / self._writing)  # they share the disk
        except OSError as error:
            full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            return DISK_FULL if full else f"the spill disk failed: {error.strerror}"
        finally:
            self._writing -= 1
        return ""

    def _read_all(self, copies: list[Copy]) -> list[bool | None]:
        if copies[0].size <= MOST_PACKED:
            return self._read_run(copies)
        joined = runs(copies, self._buffer_size, lambda it: not self._may_be_packed(it, it.disk))
        return [intact for run in joined for intact in self._read_run(run)]

    def _may_be_packed(self, copy: Copy, position: int) -> bool:
        is_inherited = position < self._inherited
        return bool(copy.packed_size) or (is_inherited and copy.size >= packing.PIECE_BYTES)

    def _read_run(self, copies: list[Copy]) -> list[bool | None]:
        if len(copies) == 1 and copies[0].size > MOST_PACKED:
            return [self._read(copies[0])]
        start, size = copies[0].disk, copies[-1].disk + copies[-1].size - copies[0].disk
        try:
            data = self._read_piece(self._buffer(), start, size)
        except OSError as error:
            if len(copies) > 1:
                return [self._read_run([copy])[0] for copy in copies]
            return [_verdict(error)]
        self._move(copies, data, to_buffer=False)
        return [_is_whole(self._arena.view(copy.offset, copy.size), copy) for copy in copies]

    def _read(self, copy: Copy) -> bool | None:
        self._arena.make_pages(copy.offset, copy.size)
        try:
            whole = self._arena.view(copy.offset, whole_pages(copy.size))
            for _ in self._pieces(copy, copy.disk, self._buffer(), whole):
                pass
        except OSError as error:
            return _verdict(error)
        return True

    def _check(self, check: Check) -> tuple[bool, bool | None]:
        copy = check.copy
        in_memory = check.offset < 0 or _is_whole(self._arena.view(check.offset, copy.size), copy)
        try:
            for _ in self._pieces(copy, check.disk, self._buffer()) if check.disk >= 0 else ():
                pass
        except OSError as error:
            return in_memory, _verdict(error)
        return in_memory, True

    def _pieces(
        self, copy: Copy, position: int, buffer: memoryview, whole: memoryview | None = None
    ) -> Iterator[memoryview]:
        """Yields its plain bytes, in `whole` if given. Raises Damaged before the last piece."""
        packed = copy.packed  # it may be flushed meanwhile

        def read(start: int, most: int) -> memoryview:
            if packed < 0:
                return self._read_piece(buffer, position + start, min(most, len(buffer)))
            if start + most > copy.packed_size:
                raise Damaged("a compressed result is longer than its space")
            return self._arena.view(packed + start, most)

        may_be_packed = self._may_be_packed(copy, position)
        if may_be_packed and (length := packing.packed_length(read(0, PAGE), copy.checksum)):
            pieces = packing.read_packed(copy.size, length, read, whole)
        elif whole is None:
            pieces = (read(at, copy.size - at) for at in range(0, copy.size, len(buffer)))
        else:
            pieces = (
                self._read_piece(whole[at:], position + at, min(PIECE_BYTES, copy.size - at))
                for at in range(0, copy.size, PIECE_BYTES)
            )
        digest, left = xxhash.xxh3_64(), copy.size
        try:
            for piece in pieces:
                digest.update(piece)
                left -= len(piece)
                if not left and as_checksum(digest.intdigest()) != copy.checksum:
                    raise Damaged("a spilled result failed its checksum")
                yield piece
        except packing.Garbled as error:
            raise Damaged(str(error)) from None

    def _read_piece(self, target: memoryview, position: int, size: int) -> memoryview:
        """Reads the whole pages around a range, and gives the range."""
        lead, began = position % PAGE, time.monotonic()
        self._reading += 1
        try:
            self._await_count()
            with self.hangs.watching(), self.rate.awaiting(size, began):
                pages = target[: whole_pages(lead + size)]
                read = os.preadv(self.descriptor, [pages], position - lead)
            self._time_read(read, (time.monotonic() - began) / (self._reading + self._writing))
        except OSError as error:
            if self._complained_at < (now := time.monotonic()) - COMPLAINT_SECONDS:
                self._complained_at = now
                log.warning("the spill file %s can't be read: %s", self.path, error.strerror)
            raise Unreadable(f"a spilled result can't be read: {error}") from None
        finally:
            self._reading -= 1
        if read < lead + size:
            raise Damaged("the spill file is truncated")
        return target[lead : lead + size]

    def _time_read(self, size: int, seconds: float) -> None:
        """A disk may fall sick after its last write."""
        if size >= LEAST_TIMED_BYTES:
            size, seconds = self._timed = self._timed[0] + size, self._timed[1] + seconds
            if size >= PIECE_BYTES or seconds >= TIMED_SECONDS:
                self._timed = 0, 0.0
                self.rate.add(size, seconds)
