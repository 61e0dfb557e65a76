"""A worker's spill file. Direct I/O keeps spilled results out of the page cache.

The file has no format of its own: it means nothing without the worker that wrote it, so
whatever an earlier worker left in the folder is discarded at the start.
"""

from __future__ import annotations

import asyncio
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import time
from collections.abc import AsyncGenerator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import xxhash

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker.effects import DISK_FULL, Check, Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.deploy.machine import is_in_memory
from slackwater.protocol.base import as_checksum
from slackwater.runtime import StartError
from slackwater.runtime.arena import Arena
from slackwater.runtime.rates import Rate

PIECE_BYTES = 8 * MIB
BATCH_COPIES = 256
BATCH_BYTES = MIB
BOUNCE_BYTES = 512 * KIB
BOUNCE_BUFFERS = 3  # peers served from disk at once
_PUNCH_HOLE = 0x03  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, which `os` does not offer


class Damaged(OSError):
    pass


def _claim(folder: Path) -> tuple[Path, int]:
    """Opens the first spill file that no live worker has locked, emptied."""
    number = 0
    while True:
        path = folder / f"spill-{number}"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
            number += 1
        else:
            os.ftruncate(descriptor, 0)
            return path, descriptor


def batches(copies: list[Copy]) -> Iterator[list[Copy]]:
    """Groups small copies: for each alone, the hand-over to a thread costs more than the disk."""
    batch: list[Copy] = []
    size = 0
    for copy in copies:
        if batch and (len(batch) == BATCH_COPIES or size + copy.size > BATCH_BYTES):
            yield batch
            batch, size = [], 0
        batch.append(copy)
        size += copy.size
    if batch:
        yield batch


class SpillFile:
    def __init__(self, folder: str, arena: Arena) -> None:
        place = Path(folder).expanduser().absolute()
        try:
            place.mkdir(mode=0o700, parents=True, exist_ok=True)
            if is_in_memory(place):
                raise StartError(f"the spill folder {place} is on tmpfs, which is memory, not disk")
            self.path, self.descriptor = _claim(place)
        except OSError as error:
            raise StartError(f"the spill folder {place} can't be written: {error}") from None
        self.rate = Rate()
        self._arena = arena
        # One writer a worker bounds the writers to a disk, and keeps punches in order with writes.
        self._writer = ThreadPoolExecutor(1, "spill-writer")
        self._readers = ThreadPoolExecutor(2, "spill-reader")
        # Checks have threads of their own, and one in memory never waits for the disk.
        self._checkers = [ThreadPoolExecutor(1, "checker") for _ in range(2)]
        self._check_buffer = memoryview(mmap.mmap(-1, BOUNCE_BYTES, mmap.MAP_PRIVATE))
        self._bounces: asyncio.LifoQueue[memoryview] = asyncio.LifoQueue()
        for _ in range(BOUNCE_BUFFERS):
            self._bounces.put_nowait(memoryview(mmap.mmap(-1, BOUNCE_BYTES, mmap.MAP_PRIVATE)))
        self._fallocate = ctypes.CDLL(None).fallocate64
        self._fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]

    def write(self, copies: list[Copy]) -> Future[list[str]]:
        """Takes one of `batches`. Gives each copy's error, or ""."""
        return self._writer.submit(self._write_all, copies)

    def read(self, copies: list[Copy]) -> Future[list[bool]]:
        """Takes one of `batches`. Gives whether each copy is intact."""
        return self._readers.submit(lambda: list(map(self._read, copies)))

    def check(self, check: Check) -> Future[tuple[bool, bool]]:
        """Gives whether the bytes in memory, and those on disk, are intact."""
        return self._checkers[check.disk >= 0].submit(self._check, check)

    @property
    def free_space(self) -> int:
        space = os.fstatvfs(self.descriptor)
        return space.f_bavail * space.f_frsize

    def punch(self, offset: int, size: int) -> Future[int]:
        return self._writer.submit(self._fallocate, self.descriptor, _PUNCH_HOLE, offset, size)

    async def stream(self, copy: Copy) -> AsyncGenerator[memoryview, None]:
        """Yields a spilled copy piece by piece. Raises Damaged, at the latest before the last."""
        bounce, digest = await self._bounces.get(), xxhash.xxh3_64()
        try:
            for start in range(0, copy.size, BOUNCE_BYTES):
                size = min(BOUNCE_BYTES, copy.size - start)
                reading = self._readers.submit(self._read_piece, bounce, copy.disk + start, size)
                digest.update(piece := await asyncio.wrap_future(reading))
                if start + size == copy.size and as_checksum(digest.intdigest()) != copy.checksum:
                    raise Damaged("a spilled result failed its checksum")
                yield piece
        finally:
            self._bounces.put_nowait(bounce)

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            self.path.unlink()

    def _write_all(self, copies: list[Copy]) -> list[str]:
        """Neighbours on disk go in one call, and again one by one if that falls short."""
        if len(copies) > 1 and all(
            first.disk + whole_pages(first.size) == second.disk
            for first, second in pairwise(copies)
        ):
            views = [self._arena.view(each.offset, whole_pages(each.size)) for each in copies]
            with contextlib.suppress(OSError):
                if os.pwritev(self.descriptor, views, copies[0].disk) == sum(map(len, views)):
                    return [""] * len(copies)
        return [self._write(each.offset, each.disk, whole_pages(each.size)) for each in copies]

    def _write(self, offset: int, position: int, size: int) -> str:
        began, done = time.monotonic(), 0
        try:
            while done < size:
                piece = self._arena.view(offset + done, min(size - done, PIECE_BYTES))
                written = os.pwrite(self.descriptor, piece, position + done)
                if written < PAGE:
                    return DISK_FULL
                done += written & -PAGE
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                return DISK_FULL
            return f"the spill disk failed: {error.strerror}"
        self.rate.add(size, time.monotonic() - began)
        return ""

    def _read(self, copy: Copy) -> bool:
        digest = xxhash.xxh3_64()
        try:
            for start in range(0, copy.size, PIECE_BYTES):
                size = min(PIECE_BYTES, copy.size - start)
                target = self._arena.view(copy.offset + start, whole_pages(size))
                digest.update(self._read_piece(target, copy.disk + start, size))
        except Damaged:
            return False
        return as_checksum(digest.intdigest()) == copy.checksum

    def _check(self, check: Check) -> tuple[bool, bool]:
        copy, in_memory, digest = check.copy, True, xxhash.xxh3_64()
        if check.offset >= 0:
            view = self._arena.view(check.offset, copy.size)
            in_memory = as_checksum(xxhash.xxh3_64(view).intdigest()) == copy.checksum
        if check.disk < 0:
            return in_memory, True
        try:
            for start in range(0, copy.size, BOUNCE_BYTES):
                size = min(BOUNCE_BYTES, copy.size - start)
                digest.update(self._read_piece(self._check_buffer, check.disk + start, size))
        except Damaged:
            return in_memory, False
        return in_memory, as_checksum(digest.intdigest()) == copy.checksum

    def _read_piece(self, target: memoryview, position: int, size: int) -> memoryview:
        try:
            read = os.preadv(self.descriptor, [target[: whole_pages(size)]], position)
        except OSError as error:
            raise Damaged(f"a spilled result can't be read: {error}") from None
        if read < size:
            raise Damaged("the spill file is truncated")
        return target[:size]
