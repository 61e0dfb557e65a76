"""The shared memory that a worker's results live in.

Huge pages cost far less to make, fill, map, spill and give back. But the kernel can't free part of
one while the disk is using another part. So either no two results share one, and only large ones
get any, or the worker keeps slack for that: see core/worker/warming.py.
"""

from __future__ import annotations

import mmap
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from slackwater.config.limits import MIB, PAGE
from slackwater.core.worker.extents import whole_pages
from slackwater.runtime.measures import ARENA_NAME
from slackwater.system import pages
from slackwater.system.cgroups import usable_cores
from slackwater.system.linux import memfd_create
from slackwater.system.pages import HUGE_PAGE, LEAST_HUGE
from slackwater.system.requirements import arena_span

WARM_BYTES = 16 * MIB
MOST_WARMERS = 8
CAP_A_WARMER = 512 * MIB  # each may briefly hold a huge page twice, out of the worker's slack
_WHOLE = (1 << HUGE_PAGE // PAGE) - 1
_Work = tuple[int, int, Future[None]]  # with its start and end


class Arena:
    """One sparse file. Only pages that have been written and not punched take memory."""

    def __init__(self, cap: int, slack: int = 0) -> None:
        """Results share huge pages if there is `slack` for it."""
        self.slack = slack
        self.unfreed: set[int] = set()  # huge pages that have kept a part which was punched
        # Until new ones of those are counted, the disk takes no further range. That bounds them.
        self.is_counted = threading.Event()
        self.is_counted.set()
        self._counted: set[int] = set()
        self.span = span = arena_span(cap)
        self.descriptor = memfd_create(ARENA_NAME)
        os.ftruncate(self.descriptor, span)
        self._address = pages.map_file(self.descriptor, 0, span, mmap.MAP_SHARED)
        self._view = pages.view_of(self._address, span)
        warmers = min(1 + cap // CAP_A_WARMER, usable_cores(), MOST_WARMERS)
        self._warmers = ThreadPoolExecutor(warmers, "warmer")
        self._warming: list[_Work] = []
        self._cutting: list[_Work] = []  # those of them that leave no huge pages
        # Where a huge page may have been made, what is left of it: that can be in large pieces.
        self._huge: dict[int, int] = {}

    @property
    def resident(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    @property
    def address(self) -> int:
        return self._address

    def view(self, offset: int, size: int) -> memoryview:
        return self._view[offset : offset + size]

    def claim(self, offset: int, size: int) -> None:
        """Must come before a newly allocated range is written to. Repeating it is harmless."""
        if self.slack:
            return
        self.await_cutting(offset, size)
        self.separate(offset, offset + whole_pages(size))
        if size >= LEAST_HUGE:
            self._huge.update(dict.fromkeys(pages.huge_pages_in(offset, size), _WHOLE))

    def warm(self, offset: int, size: int) -> None:
        """Claims a range, and has a large one's pages made ahead of whoever is filling it."""
        self.claim(offset, size)
        if size >= LEAST_HUGE:
            self._make(pages.make_pages, offset, size)

    def warmer(self, offset: int, size: int) -> Callable[[int], None]:
        """For a claimed range that a link fills. It is told how much has come, and keeps ahead.

        A machine's workers would otherwise all make a table's pages at once, while its link idles.
        """
        made = offset

        def keep_ahead(filled: int) -> None:
            nonlocal made
            wanted = offset + filled + filled // 2 + WARM_BYTES
            end = min(wanted + -wanted % HUGE_PAGE, offset + size)
            if size >= LEAST_HUGE and made < min(end, offset + filled + filled // 4 + WARM_BYTES):
                self._make(pages.make_pages, made, end - made)
                made = end

        return keep_ahead

    def make_ahead(self, offset: int, size: int) -> None:
        """For a free range, which many results will take."""
        self._make(pages.make_pages if self.slack else pages.make_adjacent_pages, offset, size)
        if not self.slack:
            self._cutting.append(self._warming[-1])

    def await_cutting(self, offset: int, size: int) -> None:
        """Must come before another process reads a newly allocated range. `claim` includes it."""
        if self._cutting:
            _finish(self._cutting, offset, offset + size)
            self._cutting = [each for each in self._cutting if not each[2].done()]

    def _make(self, make: Callable[[int, int], None], offset: int, size: int) -> None:
        self._warming = [each for each in self._warming if not each[2].done()]
        end = offset + size
        for step in range(offset - offset % HUGE_PAGE, end, WARM_BYTES):
            start, stop = max(step, offset), min(step + WARM_BYTES, end)
            work = self._warmers.submit(make, self._address + start, stop - start)
            self._warming.append((start, stop, work))

    def make_pages(self, offset: int, size: int) -> None:
        """For the thread that is about to fill a claimed range."""
        if size >= LEAST_HUGE:
            pages.make_pages(self._address + offset, size)

    def separate(self, start: int, end: int) -> None:
        """Cuts the huge pages that lie across the ends of a range whose bytes are not needed."""
        for edge in (start, end) if self._huge and start < end else ():
            page = edge - edge % HUGE_PAGE
            across = _bits(page, edge - PAGE, edge + PAGE)
            if edge > page and self._huge.get(page, 0) & across == across:
                first = max(start, page)
                self.punch(first, min(end, page + HUGE_PAGE) - first)

    def punch(self, offset: int, size: int) -> None:
        end = offset + size
        _finish(self._warming, offset, end)  # or it would bring these pages back
        pages.remove_pages(self._address + offset, size)
        for page in range(offset - offset % HUGE_PAGE, end, HUGE_PAGE) if self._huge else ():
            if left := self._huge.pop(page, 0) & ~_bits(page, offset, end):
                self._huge[page] = left
        for edge in (offset, end - PAGE):
            if pages.has_page(self._address + edge):
                self.unfreed.add(page := edge - edge % HUGE_PAGE)
                if page not in self._counted:
                    self.is_counted.clear()

    def take_unfreed(self) -> list[int]:
        """The caller counts them until its next call, and has them punched again."""
        self._counted, self.unfreed = self.unfreed, set()
        self.is_counted.set()
        return sorted(self._counted)


def _finish(works: list[_Work], start: int, end: int) -> None:
    """Cancels, or waits for, those that touch a range."""
    for first, last, work in works:
        if first < end and start < last and not work.cancel():
            work.result()


def _bits(page: int, start: int, end: int) -> int:
    """A bit for each ordinary page of a huge one that lies in a range."""
    first, last = max(start - page, 0) // PAGE, min(end - page, HUGE_PAGE) // PAGE
    return (1 << last) - (1 << first)
