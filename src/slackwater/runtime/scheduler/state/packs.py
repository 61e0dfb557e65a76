"""A file of small literals that were stored together, and so cost one sync.

Its first page is a table, whose rows each have their own checksum. Every value begins on a page,
so that its space can be given back by itself. See journal/saving-in-rounds.md.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import struct
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

import xxhash

from slackwater.system.linux import libc

SUFFIX = ".pack"
_PAGE = 4096
_FIELDS = struct.Struct("<qqq")  # a key, and where its value starts and how long it is
_ROW_BYTES = _FIELDS.size + 8
MOST_VALUES = _PAGE // _ROW_BYTES
_PUNCH_HOLE = 3  # with FALLOC_FL_KEEP_SIZE


class Place(NamedTuple):
    row: int  # where that is in the table
    start: int
    size: int


def _row(key: int, place: Place) -> bytes:
    fields = _FIELDS.pack(key, place.start, place.size)
    return fields + xxhash.xxh3_64_digest(fields)


def _table(places: dict[int, Place]) -> bytearray:
    table = bytearray(_PAGE)
    for key, place in places.items():
        table[place.row : place.row + _ROW_BYTES] = _row(key, place)
    return table


def _end(place: Place) -> int:
    return place.start + place.size + -place.size % _PAGE


def lay_out(values: dict[int, bytearray]) -> tuple[dict[int, Place], list[memoryview]]:
    """Where each value goes, and the file's contents."""
    places: dict[int, Place] = {}
    pieces, padding, start = [], memoryview(bytes(_PAGE)), _PAGE
    for key, data in values.items():
        places[key] = Place(len(places) * _ROW_BYTES, start, len(data))
        pieces += [memoryview(data), padding[: -len(data) % _PAGE]]
        start = _end(places[key])
    return places, [memoryview(_table(places)), *pieces]


class Opened:
    """One literal's bytes, which stay readable until this is closed."""

    def __init__(
        self, path: Path, place: Place | None = None, closed: Callable[[], object] = lambda: None
    ) -> None:
        self._file = open(path, "rb", buffering=0)  # noqa: SIM115
        self._start = place.start if place else 0
        self.size = place.size if place else os.fstat(self._file.fileno()).st_size
        self._closed = closed
        if place:  # or its neighbours would be read too, and stay in the page cache
            os.posix_fadvise(self._file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)

    def read(self, start: int, size: int) -> bytes:
        """Gives less past its end, or if its file was cut short."""
        size = max(min(size, self.size - start), 0)
        file, start = self._file.fileno(), self._start + start
        if data := os.pread(file, size, start):
            os.posix_fadvise(file, start, size + -size % _PAGE, os.POSIX_FADV_DONTNEED)
        return data

    def __enter__(self) -> Opened:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()
        self._closed()


class Pack:
    """Calls of `free` must take turns. Reading needs no lock, so it waits for no write."""

    def __init__(self, path: Path, places: dict[int, Place]) -> None:
        self.path = path
        self.places = places
        self._readers: dict[object, Place] = {}

    @classmethod
    def read(cls, path: Path) -> Pack:
        """A value whose row is damaged is missing."""
        with open(path, "rb", buffering=0) as file:
            table = file.read(_PAGE).ljust(_PAGE)
        places = {}
        for row in range(0, _PAGE, _ROW_BYTES):
            key, start, size = _FIELDS.unpack_from(table, row)
            if table.startswith(_row(key, place := Place(row, start, size)), row):
                places[key] = place
        return cls(path, places)

    def lists(self, key: int) -> bool:
        """Whether a restart would find it."""
        if (place := self.places.get(key)) is None:
            return False
        with open(self.path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), _ROW_BYTES, place.row) == _row(key, place)

    def open(self, key: int) -> Opened | None:
        if (place := self.places.get(key)) is None:
            return None

        def closed() -> None:
            del self._readers[closed]
            if key not in self.places:
                with contextlib.suppress(OSError), open(self.path, "r+b", buffering=0) as file:
                    self._punch(file.fileno(), [place])

        self._readers[closed] = place  # first: either `free` sees this, or this sees it
        with contextlib.ExitStack() as unless_opened:
            unless_opened.callback(closed)
            if key not in self.places:
                return None
            opened = Opened(self.path, place, closed)
            unless_opened.pop_all()
        return opened

    def free(self, keys: Iterable[int]) -> None:
        """Nothing is synced. A value that a crash brings back is an orphan, and is swept."""
        freed = [self.places.pop(key) for key in keys]
        if not self.places:
            return self.path.unlink(missing_ok=True)
        with open(self.path, "r+b", buffering=0) as file:
            self._punch(file.fileno(), freed)
            file.write(_table(self.places))

    def _punch(self, descriptor: int, places: list[Place]) -> None:
        """Where the file system has no holes, the space returns with the last value's."""
        ends: dict[int, int] = {}  # each run's start, by its end
        for place in sorted({*places}.difference(self._readers.copy().values())):
            ends[_end(place)] = ends.pop(place.start, place.start)
        for end, start in ends.items():
            libc.fallocate(descriptor, _PUNCH_HOLE, *map(ctypes.c_int64, (start, end - start)))
