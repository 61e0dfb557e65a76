"""The latest results' checksums, in a ring that outlives the scheduler process.

The journal is written a moment late. These entries cover that moment at no system call's
cost, and each names the inputs that it came from, so a stale or torn one does no harm.
"""

from __future__ import annotations

import mmap
import os
import struct
from collections.abc import Iterable
from itertools import starmap
from pathlib import Path

from slackwater.protocol.workers import Made

ENTRIES = 1 << 15
_ENTRY = struct.Struct("<qqq")
_NAME = "recent-1"  # the number is the format's version


class Recent:
    def __init__(self, folder: str) -> None:
        descriptor = os.open(Path(folder).expanduser() / _NAME, os.O_RDWR | os.O_CREAT, 0o600)
        os.posix_fallocate(descriptor, 0, ENTRIES * _ENTRY.size)
        self._ring = mmap.mmap(descriptor, ENTRIES * _ENTRY.size)
        os.close(descriptor)

    def read(self) -> list[Made]:
        return [entry for entry in _ENTRY.iter_unpack(self._ring) if entry[0]]

    def add(self, entries: Iterable[Made]) -> None:
        packed = b"".join(starmap(_ENTRY.pack, entries))[-len(self._ring) :]
        room = len(self._ring) - self._ring.tell()
        self._ring.write(packed[:room])
        if len(packed) > room:
            self._ring.seek(0)
            self._ring.write(packed[room:])
