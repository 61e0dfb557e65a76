"""Page-aligned space in a sparse file: the shared-memory arena, or the spill file."""

from __future__ import annotations

from bisect import bisect_left, insort

from slackwater.config.limits import PAGE


def whole_pages(size: int) -> int:
    return (size + PAGE - 1) & -PAGE


class _Gaps:
    """Free ranges, merged with their neighbours and taken best fit first."""

    def __init__(self) -> None:
        self.total = 0
        self._by_size: list[tuple[int, int]] = []
        self._size_at: dict[int, int] = {}
        self._start_before: dict[int, int] = {}

    def add(self, start: int, size: int) -> None:
        if (before := self._start_before.get(start)) is not None:
            size += self._remove(before)
            start = before
        if start + size in self._size_at:
            size += self._remove(start + size)
        self._size_at[start] = size
        self._start_before[start + size] = start
        insort(self._by_size, (size, start))
        self.total += size

    def take(self, size: int) -> int | None:
        index = bisect_left(self._by_size, (size, 0))
        if index == len(self._by_size):
            return None
        start = self._by_size[index][1]
        if rest := self._remove(start) - size:
            self.add(start + size, rest)
        return start

    def take_smallest(self, most: int) -> tuple[int, int]:
        size, start = self._by_size[0]
        size = min(size, most)
        self.take(size)
        return start, size

    def _remove(self, start: int) -> int:
        size = self._size_at.pop(start)
        del self._start_before[start + size]
        del self._by_size[bisect_left(self._by_size, (size, start))]
        self.total -= size
        return size


class Extents:
    """Freed space stays "warm", still backed by pages, because reusing it is ten times faster."""

    def __init__(self, span: int) -> None:
        self.used = 0
        self._warm = _Gaps()
        self._cold = _Gaps()
        self._cold.add(0, span)

    @property
    def warm(self) -> int:
        return self._warm.total

    def allocate(self, size: int) -> int | None:
        size = whole_pages(size)
        start = self._warm.take(size)
        if start is None:
            start = self._cold.take(size)
        if start is not None:
            self.used += size
        return start

    def free(self, start: int, size: int) -> None:
        if size := whole_pages(size):
            self.used -= size
            self._warm.add(start, size)

    def cool(self, size: int) -> list[tuple[int, int]]:
        """Gives up this much warm space, scraps first. The caller punches out the ranges."""
        ranges, size = [], whole_pages(size)
        while size > 0 and self._warm.total:
            start, taken = self._warm.take_smallest(size)
            self._cold.add(start, taken)
            ranges.append((start, taken))
            size -= taken
        return ranges
