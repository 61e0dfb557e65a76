"""Writes a result where the worker has made room for it, and reads an input from disk."""

from __future__ import annotations

import fcntl
import mmap
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain
from typing import Any, BinaryIO, NoReturn

from xxhash import xxh3_64, xxh3_64_intdigest

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.exchange.blocks import GATHERED_HEAD
from slackwater.exchange.stored import StoredSection
from slackwater.protocol.base import as_checksum
from slackwater.protocol.slots import DISK_FAILED_EXIT, Placed
from slackwater.serialization import Serialized, deserialize
from slackwater.system import packing
from slackwater.system.gate_page import Page
from slackwater.task.data.disk import write_all

_BOUNCE_BYTES = MIB
_PIECE_BYTES = 4 * MIB
_LEAST_UNCACHED = 4 * MIB
_MAP_NORESERVE = 0x4000
_WINDOW_BYTES = max(256 * KIB, 4 * PAGE)  # of the bounce buffer, read at once for a small input


class SpillFile:
    """Bypasses the page cache, which needs aligned memory, offsets and lengths."""

    def __init__(self, path: str, gate: Callable[[], Page] = Page) -> None:
        self._gate = gate
        self.path = os.path.abspath(path)  # a task may change directory
        self._bounce = mmap.mmap(-1, _BOUNCE_BYTES, flags=mmap.MAP_PRIVATE)
        self._window_at = 0

    @contextmanager
    def _calling(self) -> Iterator[None]:
        """Around each short use of the disk, so that the worker sees one that hangs."""
        page = self._gate()
        page.disk_calls += 1
        try:
            yield
        finally:
            page.disk_calls += 1

    def write(self, offset: int, result: Serialized) -> None:
        try:
            with self._calling():
                descriptor = os.open(self.path, os.O_WRONLY | os.O_DIRECT)
            self._stream(descriptor, offset, result)
            os.close(descriptor)
        except OSError as error:
            print(f"can't write a result to {self.path}: {error}", file=sys.__stderr__, flush=True)
            os._exit(DISK_FAILED_EXIT)
        self._bounce.madvise(mmap.MADV_DONTNEED)

    def load(self, placed: Placed, read: Callable[[int, memoryview], Any] | None = None) -> Any:
        """Copies a value from the file, through page cache that is given back at once.

        If it is large, `read` may do that instead, given the file and the checked bytes.
        """
        if placed.is_section:
            fill = partial(self._fill, placed.offset + GATHERED_HEAD)
            return StoredSection(placed.size - GATHERED_HEAD, fill, _leave_damage_to_the_worker)
        if placed.size <= _WINDOW_BYTES // 4:
            return deserialize(self._read_small(placed), copy=True)
        with self._open_plain(placed) as file:
            if read is None and placed.size >= _LEAST_UNCACHED:
                return deserialize(self._read_whole(file.fileno(), placed))
            try:
                mapped = mmap.mmap(
                    file.fileno(), placed.size, prot=mmap.PROT_READ, offset=placed.offset
                )
            except ValueError:
                _leave_damage_to_the_worker()
            if placed.size < MIB:
                mapped.madvise(mmap.MADV_RANDOM)  # reading ahead would cost far more than it
            try:
                if self._checksum(mapped) != placed.checksum:
                    _leave_damage_to_the_worker()
                if read is not None:
                    return read(file.fileno(), memoryview(mapped))
                return deserialize(memoryview(mapped), copy=True)
            finally:
                mapped.madvise(mmap.MADV_DONTNEED)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _read_whole(self, file: int, placed: Placed) -> memoryview:
        """Into the task's own memory, which is counted and can be paged, unlike page cache."""
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        flags, digest = mmap.MAP_PRIVATE | _MAP_NORESERVE, xxh3_64()
        whole = memoryview(mmap.mmap(-1, placed.size + -placed.size % PAGE, flags))
        for start in range(0, placed.size, _PIECE_BYTES):
            piece = whole[start : start + _PIECE_BYTES]
            piece[::PAGE] = bytes(len(piece) // PAGE)  # the gate would not see the kernel touch it
            with self._calling(), suppress(OSError):
                os.preadv(file, [piece], placed.offset + start)
            digest.update(piece[: placed.size - start])
        if as_checksum(digest.intdigest()) != placed.checksum:
            _leave_damage_to_the_worker()
        return whole[: placed.size]

    def _checksum(self, mapped: mmap.mmap) -> int:
        digest = xxh3_64()
        with memoryview(mapped) as view:
            for start in range(0, len(view), _BOUNCE_BYTES):
                with self._calling():
                    digest.update(view[start : start + _BOUNCE_BYTES])
        return as_checksum(digest.intdigest())

    def _open_plain(self, placed: Placed) -> BinaryIO:
        """The spill file or, if it is packed there, a nameless one with it at the same offset."""

        def read(start: int, most: int) -> memoryview:
            return self._read(placed.offset + start, most, least=min(most, _BOUNCE_BYTES))

        try:
            if not (length := packing.packed_length(read(0, PAGE), placed.checksum)):
                return open(self.path, "rb", buffering=0)
            folder = os.path.dirname(os.path.realpath(self.path))
            plain = open(os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT, 0o600), "rb", 0)  # noqa: SIM115
            pieces = packing.read_packed(placed.size, length, read)
            with mmap.mmap(-1, packing.PIECE_BYTES, mmap.MAP_PRIVATE) as aligned:
                for index, piece in enumerate(pieces):
                    aligned[: len(piece)] = piece
                    with self._calling():
                        os.pwrite(plain.fileno(), aligned, placed.offset + index * len(aligned))
            return plain
        except OSError:
            _leave_damage_to_the_worker()
        finally:
            self._bounce.madvise(mmap.MADV_DONTNEED)

    def _fill(self, base: int, offset: int, buffer: memoryview) -> None:
        offset += base
        while buffer:
            size = min(len(buffer), _BOUNCE_BYTES - (lead := offset % PAGE))
            buffer[:size] = self._read(offset - lead, lead + size, lead + size)[lead:]
            buffer, offset = buffer[size:], offset + size

    def _read_small(self, placed: Placed) -> memoryview:
        """A task's small inputs are spilled side by side, so one read serves many of them."""
        window = memoryview(self._bounce)[:_WINDOW_BYTES]
        view = window[placed.offset - self._window_at :][: placed.size]
        if _is_intact(view, placed):
            return view
        self._window_at = start = placed.offset & -PAGE
        view = self._read(start, _WINDOW_BYTES)[placed.offset - start :][: placed.size]
        if not _is_intact(view, placed):
            _leave_damage_to_the_worker()
        return view

    def _read(self, offset: int, most: int, least: int = 0) -> memoryview:
        """Into the bounce buffer."""
        pages = memoryview(self._bounce)[: most + -most % PAGE]
        with (
            self._calling(),
            suppress(OSError),
            open(os.open(self.path, os.O_DIRECT), "rb", buffering=0) as file,
        ):
            if os.preadv(file.fileno(), [pages], offset) >= least:
                return pages[:most]
        _leave_damage_to_the_worker()

    def _stream(self, descriptor: int, offset: int, result: Serialized) -> None:
        bounce, filled = memoryview(self._bounce), 0
        for part in chain(result.parts, [memoryview(bytes(-result.size % PAGE))]):
            while part:
                size = min(len(part), len(bounce) - filled)
                bounce[filled : filled + size], part = part[:size], part[size:]
                filled += size
                if filled == len(bounce):
                    with self._calling():
                        write_all(descriptor, offset, [bounce])
                    offset, filled = offset + filled, 0
        with self._calling():
            write_all(descriptor, offset, [bounce[:filled]])


def _is_intact(data: memoryview, placed: Placed) -> bool:
    return as_checksum(xxh3_64_intdigest(data)) == placed.checksum


def _leave_damage_to_the_worker() -> NoReturn:
    """After a crash it loads the input itself, and so finds out and reports what is wrong."""
    os._exit(1)
