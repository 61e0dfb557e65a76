"""The shared memory that a worker's results live in."""

from __future__ import annotations

import ctypes
import mmap
import os
from concurrent.futures import Future, ThreadPoolExecutor

from slackwater.limits import MIB
from slackwater.linux import memfd_create
from slackwater.runtime.measures import ARENA_NAME

WARM_BYTES = 16 * MIB
WARMERS = 4
_POPULATE_WRITE = 23  # Linux 5.14; an older kernel refuses it, which only costs speed


class Arena:
    """One sparse file. Only pages that have been written and not punched take memory."""

    def __init__(self, span: int) -> None:
        self.span = span
        self.descriptor = memfd_create(ARENA_NAME)
        os.ftruncate(self.descriptor, span)
        self._map = mmap.mmap(self.descriptor, span)
        self._view = memoryview(self._map)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self._map))
        self._madvise = ctypes.CDLL(None).madvise  # `mmap.madvise` would hold the GIL
        self._madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
        self._warmers = ThreadPoolExecutor(WARMERS, "warmer")
        self._warming: list[tuple[int, Future[int]]] = []

    @property
    def resident(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def view(self, offset: int, size: int) -> memoryview:
        return self._view[offset : offset + size]

    def punch(self, offset: int, size: int) -> None:
        # Warming that is still under way must not bring these pages back.
        for start, work in self._warming:
            if start < offset + size and offset < start + WARM_BYTES and not work.cancel():
                work.result()
        self._map.madvise(mmap.MADV_REMOVE, offset, size)

    def warm(self, offset: int, size: int) -> None:
        """Has a large range's pages made on several cores, ahead of whoever is filling it.

        Making pages costs several times what copying into them does.
        """
        self._warming = [each for each in self._warming if not each[1].done()]
        for start in range(offset, offset + size - WARM_BYTES + 1, WARM_BYTES):
            arguments = self._address + start, WARM_BYTES, _POPULATE_WRITE
            self._warming.append((start, self._warmers.submit(self._madvise, *arguments)))
