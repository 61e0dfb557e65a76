"""The truth about an arena or a spill file: which pages exist, and what is in them."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from dataclasses import dataclass

from slackwater.config.limits import PAGE
from slackwater.core.worker.extents import MOST_PACKED, whole_pages


@dataclass(slots=True, eq=False)
class Content:
    """One writing of a result. A checksum of 0 marks bytes that are unfinished or wrong."""

    key: int
    checksum: int
    size: int
    rotten: bool = False  # the disk has changed it, which only reading it can show


class Space:
    def __init__(self, disturbed: set[int]) -> None:
        """The keys of contents that are overwritten or punched out are added to `disturbed`."""
        self.resident = 0
        self.contents: dict[int, Content] = {}
        self._disturbed = disturbed
        self._offsets: list[int] = []
        self._edges: list[int] = []  # where resident ranges start and end, in turn

    def holds(self, offset: int, key: int, checksum: int) -> bool:
        found = self.contents.get(offset)
        return found is not None and found.key == key and found.checksum == checksum

    def write(self, offset: int, content: Content) -> Content:
        end = offset + (content.size if content.size <= MOST_PACKED else whole_pages(content.size))
        self._offsets.insert(self._destroy(offset, end), offset)
        self.contents[offset] = content
        self._mark(offset & -PAGE, whole_pages(end), resident=True)
        return content

    def clear_pages(self, offset: int, size: int) -> None:
        """A direct write replaces whole pages, whatever else was on them."""
        self._destroy(offset & -PAGE, whole_pages(offset + size))

    def watch(self, disturbed: set[int]) -> None:
        """The file has passed to another worker."""
        self._disturbed = disturbed

    def make_pages(self, offset: int, size: int) -> None:
        self._mark(offset, offset + size, resident=True)

    def punch(self, offset: int, size: int) -> None:
        self._destroy(offset, offset + size)
        self._mark(offset, offset + size, resident=False)

    def _destroy(self, start: int, end: int) -> int:
        offsets = self._offsets
        first, last = bisect_left(offsets, start), bisect_left(offsets, end)
        if first and offsets[first - 1] + self.contents[offsets[first - 1]].size > start:
            first -= 1
        for offset in offsets[first:last]:
            self._disturbed.add(self.contents.pop(offset).key)
        del offsets[first:last]
        return first

    def _mark(self, start: int, end: int, resident: bool) -> None:
        edges = self._edges
        first, last = bisect_left(edges, start), bisect_right(edges, end)
        inside = [start] * (first % 2) + edges[first:last] + [end] * (last % 2)
        self.resident += (end - start) * resident - (sum(inside[1::2]) - sum(inside[::2]))
        edges[first:last] = [start] * (first % 2 != resident) + [end] * (last % 2 != resident)
