"""The latest results' checksums, in a ring that outlives the scheduler process.

The journal is written a moment late. These entries cover that moment at no system call's
cost, and each names the inputs that it came from, so a stale or torn one does no harm.
A second ring has each entry's meaning, at the same place.
"""

from __future__ import annotations

import mmap
import os
import struct
from array import array
from pathlib import Path

from slackwater.protocol.workers import Made

ENTRIES = 1 << 15
_ENTRY = struct.Struct("<qqq")
_MEANING = struct.Struct("<q")


class Recent:
    def __init__(self, folder: str) -> None:
        """The number in each file's name is its format's version."""
        path = Path(folder).expanduser()
        self._results = _open(path / "recent-1", ENTRIES * _ENTRY.size)
        self._meanings = _open(path / "meanings-1", ENTRIES * _MEANING.size)

    def read(self) -> list[Made]:
        rings = _ENTRY.iter_unpack(self._results), _MEANING.iter_unpack(self._meanings)
        return [entry + meaning for entry, meaning in zip(*rings, strict=True) if entry[0]]

    def add(self, entries: bytes) -> None:
        """As in `Ready.recent`."""
        numbers = array("q", entries)  # every supported CPU is little-endian
        _write(self._meanings, numbers[3::4].tobytes())
        del numbers[3::4]
        _write(self._results, numbers.tobytes())


def _open(path: Path, size: int) -> mmap.mmap:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.posix_fallocate(descriptor, 0, size)
        return mmap.mmap(descriptor, size)
    finally:
        os.close(descriptor)


def _write(ring: mmap.mmap, entries: bytes) -> None:
    packed = entries[-len(ring) :]
    room = len(ring) - ring.tell()
    ring.write(packed[:room])
    if len(packed) > room:
        ring.seek(0)
        ring.write(packed[room:])
