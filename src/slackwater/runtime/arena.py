"""The shared memory that a worker's results live in."""

from __future__ import annotations

import mmap
import os

from slackwater.runtime.measures import ARENA_NAME


class Arena:
    """One sparse file. Only pages that have been written and not punched take memory."""

    def __init__(self, span: int) -> None:
        self.span = span
        self.descriptor = os.memfd_create(ARENA_NAME)
        os.ftruncate(self.descriptor, span)
        self._map = mmap.mmap(self.descriptor, span)
        self._view = memoryview(self._map)

    @property
    def resident(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def view(self, offset: int, size: int) -> memoryview:
        return self._view[offset : offset + size]

    def punch(self, offset: int, size: int) -> None:
        self._map.madvise(mmap.MADV_REMOVE, offset, size)
