"""Lists what is in a spill file, for the next worker that starts in the same folder.

Format 2 is a table of fixed-size rows. The first holds MARK, which ends with the version. Each
other row is zeros, or a copy's fields followed by their checksum. Rows are never synced. A copy
is checked against its own checksum before any use, so a stale row does no harm. Small files beside
it have the `Recorders`, and the cap of the last worker that had all the rows in memory.
"""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import logging
import os
import struct
import sys
import time
from array import array
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from heapq import nsmallest
from itertools import repeat
from math import inf
from pathlib import Path

from msgspec import DecodeError, msgpack
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import DISK_FULL, Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.recorders import Recorders
from slackwater.system.ranges import set_room_aside

log = logging.getLogger(__name__)

SPARE_BYTES = MIB  # of room ahead of its end, as the spill file may take all that the disk has
RETRY_SECONDS = 0.5
# Format 1 has the same rows. Its readers empty a file whose mark begins as theirs, but not this.
MARK, FORMER_MARK = b"slackwater catalogue 2", b"slackwater spill catalogue 1"
# Its turn, key, size, checksum, basis, place on disk, scheduler and index digest.
_FIELDS = struct.Struct("<7qQ")
_ROW_BYTES = _FIELDS.size + 8
_EMPTY = bytes(_ROW_BYTES)
_HEAD = MARK.ljust(_ROW_BYTES, b"\0")


def _sealed(fields: bytes) -> bytes:
    return fields + xxh3_64_intdigest(fields).to_bytes(8, "little")


def is_former(path: Path) -> bool:
    """Whether it may list what `former.spill` deals with. A full disk may have left it no mark."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        return bool(head := file.read(_ROW_BYTES)) and not head.startswith(MARK[:-1])
    return False


def is_leaving(path: Path) -> bool:
    """Whether the worker that has this catalogue is about to exit."""
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


class Catalogue:
    """`add` and `remove` take effect at the next `flush`, in order, and never block the caller."""

    def __init__(self, path: Path) -> None:
        self._head = (FORMER_MARK if is_former(path) else MARK).ljust(_ROW_BYTES, b"\0")
        self.unlisted: list[tuple[int, int]] = []  # starts and ends: see `load`
        self.recorders = Recorders()
        self._path, self._notes = path, path.with_name(f"recorders-of-{path.name}")
        self._cap = path.with_name(f"cap-of-{path.name}")
        with contextlib.suppress(OSError, DecodeError):
            self.recorders = msgpack.decode(self._notes.read_bytes(), type=Recorders)
        self._noted = self.recorders
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._writer = ThreadPoolExecutor(1, "catalogue")
        self._rows: dict[int, int] = {}  # by the copy's place on disk
        self._free_rows = array("q")
        self._last_row = 0
        self._changes: dict[int, bytes] = {}
        self._turn = 0
        self._flushing: Future[None] | None = None
        # These are the writer's.
        self._unwritten: dict[int, bytes] = {}
        self._error = ""
        self._room = 0

    def __bool__(self) -> bool:
        return bool(self._rows or self.unlisted)

    @property
    def _has_news(self) -> bool:
        return bool(self or self.recorders.cancelled) and self.recorders is not self._noted

    def load_within(self, cap: int, most: int, most_held: int) -> list[Copy]:
        """All that one cap has held fits it again. Otherwise, as `load`. Where none was noted, it
        is taken to have been this one, unless there is more than this one can hold."""
        try:
            fits = cap >= int(self._cap.read_text())
        except (OSError, ValueError):
            fits = sum(1 for _ in self._read()) <= most_held
        copies = self.load(sys.maxsize if fits else most)
        if self.unlisted:
            text = "%s has more results than the %d that fit: raise the memory limit for the rest"
            log.warning(text, self._path, len(copies))
        else:
            with contextlib.suppress(OSError):
                self._cap.write_text(str(cap))
        return copies

    def load(self, most: int = sys.maxsize) -> list[Copy]:
        """The copies that it lists, newest first. A file of another format lists none.

        Only the `most` that come first in the spill file are read into memory. The rows of the
        others stay as they are, and their space is in `unlisted`.
        """
        cut = inf
        if os.fstat(self._descriptor).st_size // _ROW_BYTES > most:
            places = nsmallest(most + 1, (row[6] for row in self._read()))
            cut = places[most] if len(places) > most else inf
            del places
        found: dict[int, Copy] = {}  # by its place
        turns = array("q", [0])  # by row, and 0 for a free one
        for number, turn, key, size, checksum, basis, disk, scheduler, index in self._read():
            turns.extend(repeat(0, number - len(turns)))
            turns.append(turn)
            if disk >= cut:
                self._leave_unlisted(disk, disk + size)
                continue
            outdated = self._rows.get(disk, 0)
            if turn > turns[outdated]:
                found[disk] = Copy(key, size, checksum, basis, disk=disk, recorded_by=scheduler)
                found[disk].index_digest, self._rows[disk] = index, number
            else:
                outdated = number
            self._changes[outdated], turns[outdated] = _EMPTY, 0
        # Rows stay where they are, so a write that fails now can lose none of them.
        while len(turns) > 1 and not turns[-1]:
            turns.pop()
        self._last_row = last = len(turns) - 1
        self._free_rows = array("q", (number for number in range(last, 0, -1) if not turns[number]))
        self._turn = max(turns)
        self._changes = {number: _EMPTY for number in self._changes if number < last}
        os.ftruncate(self._descriptor, _ROW_BYTES * (last + 1) if last else 0)
        self._changes[0] = self._head
        self._write(self._changes)
        self._changes = {}
        return sorted(found.values(), key=lambda copy: -turns[self._rows[copy.disk]])

    def _read(self) -> Iterator[tuple[int, ...]]:
        """Each intact row's number and fields."""
        with open(self._descriptor, "rb", closefd=False) as file:
            file.seek(0)
            head = file.read(_ROW_BYTES)  # zeros, if the disk was full when it was to be written
            if head != _HEAD and head.startswith(MARK[:-1]):
                return
            for number, row in enumerate(iter(partial(file.read, _ROW_BYTES), b""), 1):
                if row != _EMPTY and row == _sealed(row[: _FIELDS.size]):
                    yield number, *_FIELDS.unpack_from(row)

    def _leave_unlisted(self, start: int, end: int) -> None:
        """Neighbours are mostly written one after the other, so few ranges cover them all."""
        if self.unlisted and self.unlisted[-1][0] <= start <= whole_pages(self.unlisted[-1][1]):
            start, earlier_end = self.unlisted.pop()
            end = max(end, earlier_end)
        self.unlisted.append((start, end))

    def add(self, copy: Copy, disk: int, scheduler: int) -> None:
        self._turn += 1
        self._last_row += not self._free_rows
        row = self._rows[disk] = self._free_rows.pop() if self._free_rows else self._last_row
        names = copy.key, copy.size, copy.checksum, copy.basis
        fields = _FIELDS.pack(self._turn, *names, disk, scheduler, copy.index_digest)
        self._changes[row] = _sealed(fields)

    def remove(self, disk: int) -> None:
        if row := self._rows.pop(disk, 0):
            self._free_rows.append(row)
            self._changes[row] = _EMPTY

    def flush(self) -> None:
        """Also tries again whatever the disk has refused."""
        is_idle = self._flushing is None or self._flushing.done()
        if self._changes or (is_idle and (self._error or self._has_news)):
            self._flushing = self._writer.submit(self._write, self._changes)
            self._changes = {}

    async def written(self) -> None:
        """Returns once the file has every change so far."""
        while True:
            self.flush()
            if self._flushing is not None:
                await asyncio.shield(asyncio.wrap_future(self._flushing))
            if not self._error:
                return
            await asyncio.sleep(RETRY_SECONDS)

    def close(self, keep: bool, patience: float = 0.0) -> int:
        """Waits `patience` seconds for a disk that refuses rows. Returns how many are lost."""
        self.flush()
        self._writer.shutdown()
        if not keep:
            with contextlib.suppress(OSError):
                self.delete()
            return 0
        deadline = time.monotonic() + patience
        self._write({})
        while self._error and time.monotonic() < deadline:
            time.sleep(RETRY_SECONDS)
            self._write({})
        if lost := sum(bool(row) and each != _EMPTY for row, each in self._unwritten.items()):
            log.error(
                "%s lacks %d results, as it can't be written: %s", self._path, lost, self._error
            )
        return lost if os.fstat(self._descriptor).st_nlink else len(self._rows)

    def commit(self) -> None:
        """Puts every change on the disk, or raises OSError. It blocks, unlike `flush`."""
        self._write(self._changes)
        self._changes = {}
        self.sync()

    def mark_upgraded(self) -> None:
        self._write({0: _HEAD})  # if that fails, the next start only looks again

    def release(self) -> None:
        """In place of `close`, for one that was only ever committed."""
        os.close(self._descriptor)

    def note_leaving(self) -> None:
        fcntl.flock(self._descriptor, fcntl.LOCK_SH)

    def delete(self) -> None:
        self._path.unlink()
        self._notes.unlink(missing_ok=True)
        self._cap.unlink(missing_ok=True)

    def sync(self) -> None:
        """Raises OSError unless every row is on the disk."""
        if self._error:
            raise OSError(self._error)
        os.fsync(self._descriptor)

    def _write(self, changes: dict[int, bytes]) -> None:
        unwritten = self._unwritten
        unwritten.update(changes)
        if (end := (max(changes, default=0) + 1) * _ROW_BYTES) + SPARE_BYTES // 2 > self._room:
            self._room = end + SPARE_BYTES
            set_room_aside(self._descriptor, self._room)
        try:
            for row in sorted(unwritten):  # those within the file need no more room
                if os.pwrite(self._descriptor, unwritten[row], row * _ROW_BYTES) < _ROW_BYTES:
                    raise OSError(DISK_FULL)
                del unwritten[row]
            if self._has_news:
                recorders = self.recorders
                # In place, so that a disk that has filled takes it.
                with open(os.open(self._notes, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                    file.write(msgpack.encode(recorders))
                    file.truncate()
                self._noted = recorders
            self._error = ""
        except OSError as error:
            self._error = str(error)
