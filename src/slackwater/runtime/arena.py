"""The shared memory that a worker's results live in.

Large results get huge pages, which cost a tenth as much to make, map and give back. The kernel
can't free part of a huge page while the disk is using another part, so none is ever shared:
each lies wholly inside one result, or wholly in free space.
"""

from __future__ import annotations

import ctypes
import mmap
import os
from concurrent.futures import Future, ThreadPoolExecutor

from slackwater.core.worker.extents import whole_pages
from slackwater.limits import MIB, PAGE
from slackwater.linux import HUGE_PAGE, make_huge_pages, map_shared, memfd_create, remove_pages
from slackwater.runtime.measures import ARENA_NAME

LEAST_HUGE = 16 * MIB
PAGES_AT_ONCE = 8
MAKERS = 4


class Arena:
    """One sparse file. Only pages that have been written and not punched take memory."""

    def __init__(self, span: int) -> None:
        self.span = span
        self.descriptor = memfd_create(ARENA_NAME)
        os.ftruncate(self.descriptor, span)
        self._address = map_shared(self.descriptor, span, mmap.PROT_READ | mmap.PROT_WRITE)
        self._view = memoryview((ctypes.c_ubyte * span).from_address(self._address)).cast("B")
        self._makers = ThreadPoolExecutor(MAKERS, "page-maker")
        self._huge: dict[int, Future[None]] = {}  # by number: pages that may be or become huge

    @property
    def resident(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def view(self, offset: int, size: int) -> memoryview:
        return self._view[offset : offset + size]

    def prepare(self, offset: int, size: int) -> None:
        """Comes before a range is filled. Its pages are made on other cores meanwhile."""
        end = offset + whole_pages(size)
        if self._huge:
            self._split(offset, offset)
            self._split(end, end - PAGE)
        if size < LEAST_HUGE:
            return
        inside = range(-(-offset // HUGE_PAGE), end // HUGE_PAGE)
        for pages in _runs([page for page in inside if page not in self._huge]):
            address = self._address + pages[0] * HUGE_PAGE
            making = self._makers.submit(make_huge_pages, address, len(pages) * HUGE_PAGE)
            self._huge.update(dict.fromkeys(pages, making))

    def trim(self, offset: int, size: int, kept: int) -> None:
        """Comes before the end of a prepared range is freed."""
        if (cut := offset + whole_pages(kept)) < offset + size:
            self._split(cut, cut)

    def punch(self, offset: int, size: int) -> None:
        if self._huge:
            for page in range(offset // HUGE_PAGE, -(-(offset + size) // HUGE_PAGE)):
                # A maker that is still to come must not bring these pages back.
                if (making := self._huge.pop(page, None)) and not making.cancel():
                    making.result()
        remove_pages(self._address + offset, size)

    def _split(self, boundary: int, spare: int) -> None:
        """Breaks up a huge page that lies across a boundary, by punching a spare page of it."""
        if boundary % HUGE_PAGE and boundary // HUGE_PAGE in self._huge:
            self.punch(spare, PAGE)


def _runs(pages: list[int]) -> list[list[int]]:
    runs: list[list[int]] = []
    for page in pages:
        if runs and runs[-1][-1] == page - 1 and len(runs[-1]) < PAGES_AT_ONCE:
            runs[-1].append(page)
        else:
            runs.append([page])
    return runs
