"""Space in a sparse file: the shared-memory arena, or the spill file."""

from __future__ import annotations

from bisect import bisect_left, insort
from itertools import product

from slackwater.config.limits import KIB, MIB, PAGE

MOST_PACKED = 4 * PAGE  # a larger result wastes at most a fifth of its pages
PACK_ALIGNMENT = 64  # of the buffers inside a stored value
RUN_BYTES = max(256 * KIB, 4 * MOST_PACKED)  # packed end to end, and written to disk in one call
LEAST_STRETCHED = 2 * MIB  # of a range that may be partly warm, as large ones differ in size
GAPS_TRIED = 8  # of the widest warm ones, for such a range


def whole_pages(size: int) -> int:
    return (size + PAGE - 1) & -PAGE


def packed_size(size: int) -> int:
    return (size + PACK_ALIGNMENT - 1) & -PACK_ALIGNMENT


def footprint(size: int) -> int:
    """What a result takes in the arena, with its share of what is left at the end of a run."""
    if size > MOST_PACKED:
        return whole_pages(size)
    size = packed_size(size)
    return size + size * PAGE // (RUN_BYTES - MOST_PACKED) + 1


def pages_of(start: int, size: int) -> range:
    """Where each page starts that a range touches."""
    return range(start & -PAGE, start + size, PAGE)


class _Gaps:
    """Free ranges, merged with their neighbours and taken best fit first."""

    def __init__(self) -> None:
        self.total = 0
        self._by_size: list[tuple[int, int]] = []
        self._size_at: dict[int, int] = {}
        self._start_before: dict[int, int] = {}

    @property
    def widest(self) -> int:
        return self._by_size[-1][0] if self._by_size else 0

    def add(self, start: int, size: int) -> None:
        if (before := self._start_before.get(start)) is not None:
            start, size = before, size + self._remove(before)
        if start + size in self._size_at:
            size += self._remove(start + size)
        self._size_at[start], self._start_before[start + size] = size, start
        insort(self._by_size, (size, start))
        self.total += size

    def take(self, size: int) -> int | None:
        if (at := bisect_left(self._by_size, (size, 0))) == len(self._by_size):
            return None
        start = self._by_size[at][1]
        if rest := self._remove(start) - size:
            self.add(start + size, rest)
        return start

    def widest_few(self, count: int) -> list[tuple[int, int]]:
        """Their starts and ends."""
        return [(start, start + size) for size, start in self._by_size[: -count - 1 : -1]]

    def around(self, start: int, end: int) -> tuple[int, int]:
        """A range, with any gap that touches either end."""
        return self._start_before.get(start, start), end + self._size_at.get(end, 0)

    def cut(self, gap: int, start: int, end: int) -> int:
        """Takes what lies in a range out of the gap that starts at `gap`, if any. Gives its end."""
        if gap not in self._size_at:
            return gap
        last = gap + self._remove(gap)
        for first, stop in ((gap, min(start, last)), (max(end, gap), last)):
            if first < stop:
                self.add(first, stop - first)
        return last

    def take_smallest(self, most: int) -> tuple[int, int]:
        size, start = self._by_size[0]
        size = min(size, most)
        self.take(size)
        return start, size

    def take_to_boundary(self, size: int, boundary: int) -> tuple[int, int] | None:
        """The start of the widest: as much of `size` as ends at a multiple of `boundary`."""
        if self.widest <= size:
            return None
        whole, start = self._by_size[-1]
        size -= (start + size) % boundary
        self._remove(start)
        self.add(start + size, whole - size)
        return start, size

    def within(self, start: int, end: int) -> list[tuple[int, int]]:
        cut = ((max(at, start), min(at + size, end)) for at, size in self._size_at.items())
        return [(first, last - first) for first, last in cut if first < last]

    def _remove(self, start: int) -> int:
        size = self._size_at.pop(start)
        del self._start_before[start + size]
        del self._by_size[bisect_left(self._by_size, (size, start))]
        self.total -= size
        return size


class Extents:
    """Hands out whole pages, or packs small ranges into shared ones. `used` counts pages.

    Freed space stays "warm", still backed by pages, because reusing it is ten times faster.
    A shared page is freed with the last range on it, so nothing ever has to be moved.
    """

    def __init__(self, span: int) -> None:
        self.used = 0
        self._warm = _Gaps()
        self._cold = _Gaps()
        self._cold.add(0, span)
        self._sharers: dict[int, int] = {}  # how many packed ranges touch each page
        self._cursor = self._run_end = 0  # of the run that is being packed
        self._run_from = self._cold

    @property
    def warm(self) -> int:
        return self._warm.total

    @property
    def widest(self) -> int:
        """The most that `allocate` could give at once."""
        return max(self._warm.widest, self._cold.widest)

    def allocate(self, size: int) -> int | None:
        size = whole_pages(size)
        if (start := self._warm.take(size)) is None and size >= LEAST_STRETCHED:
            start = self._stretch(size)
        if start is None:
            start = self._cold.take(size)
        if start is not None:
            self.used += size
        return start

    def pack(self, size: int) -> int | None:
        """Like `allocate`, but a small range goes right after the last one."""
        if size > MOST_PACKED:
            return self.allocate(size)
        if self._cursor + size > self._run_end:
            self.end_run()
            for length, gaps in product((RUN_BYTES, whole_pages(size)), (self._warm, self._cold)):
                if (run := gaps.take(length)) is not None:
                    break
            else:
                return None
            self._cursor, self._run_end, self._run_from = run, run + length, gaps
        start = self._cursor
        self._cursor += packed_size(size)
        self._share(start, size)
        return start

    def end_run(self) -> None:
        """The next packed range will start on a page of its own."""
        if rest := self._run_end - whole_pages(self._cursor):
            self._run_from.add(self._run_end - rest, rest)
        self._cursor = self._run_end = 0

    def free(self, start: int, size: int) -> None:
        if size and start & -PAGE in self._sharers:
            self._unshare(start, size)
        elif size := whole_pages(size):
            self.used -= size
            self._warm.add(start, size)

    def restore(self, ranges: list[tuple[int, int]]) -> None:
        """Takes these starts and sizes, in order and apart, while nothing else is taken."""
        if not ranges:
            return
        self._cold.take(whole_pages(sum(ranges[-1])))
        end = 0
        for start, size in ranges:
            if (start & -PAGE) > end:
                self._warm.add(end, (start & -PAGE) - end)
            end = whole_pages(start + size)
            if size > MOST_PACKED:
                self.used += end - start
            else:
                self._share(start, size)

    def cool(self, size: int) -> list[tuple[int, int]]:
        """Gives up this much warm space, scraps first. The caller punches out the ranges."""
        ranges, size = [], whole_pages(size)
        while size > 0 and self._warm.total:
            start, taken = self._warm.take_smallest(size)
            self._cold.add(start, taken)
            ranges.append((start, taken))
            size -= taken
        return ranges

    def warm_up(self, lead: int, size: int, boundary: int) -> tuple[int, int] | None:
        """Unless a warm gap is as wide as `lead`, gives a new one. The caller makes its pages."""
        if self._warm.widest >= lead or not (new := self._cold.take_to_boundary(size, boundary)):
            return None
        self._warm.add(*new)
        return new

    def cold_within(self, start: int, end: int) -> list[tuple[int, int]]:
        return self._cold.within(start, end)

    def _share(self, start: int, size: int) -> None:
        for page in pages_of(start, size):
            sharers = self._sharers[page] = self._sharers.get(page, 0) + 1
            self.used += PAGE * (sharers == 1)

    def _stretch(self, size: int) -> int | None:
        """Takes a warm gap that is too short, and what is free beside it."""
        for start, end in self._warm.widest_few(GAPS_TRIED):
            first, last, before = start, end, 0
            while before < last - first < size:
                before = last - first
                first, last = self._warm.around(*self._cold.around(first, last))
            if last - first >= size:
                start = min(start, last - size)
                while first < last:
                    for gaps in (self._warm, self._cold):
                        first = gaps.cut(first, start, start + size)
                return start
        return None

    def _unshare(self, start: int, size: int) -> None:
        for page in pages_of(start, size):
            self._sharers[page] -= 1
            if not self._sharers[page]:
                del self._sharers[page]
                self.used -= PAGE
                self._warm.add(page, PAGE)
                if page < self._cursor < page + PAGE:
                    self._cursor = page + PAGE
        if not self._sharers:
            self.end_run()
