"""A file whose wanted parts are fetched beforehand, all at once."""

from __future__ import annotations

import io
from bisect import bisect_right
from collections.abc import Iterable
from typing import Any

import fsspec.asyn
import numpy as np

from slackwater.objects.ranges import Version

Span = tuple[int, int]


class File(io.RawIOBase):
    """One version of an object. What it has not fetched, it fetches as it is read."""

    mode = "rb"

    def __init__(self, version: Version) -> None:
        self.version, self._at = version, 0
        self._starts: list[int] = []
        self._views: list[memoryview] = []

    async def fetch(self, spans: Iterable[Span]) -> None:
        """Adds to what it has. They are in order, and don't overlap."""
        size, new = self.version.size, []
        for start, end in spans:
            if start < (end := min(end, size)) and self._find(start, end) is None:
                new.append((start, np.empty(end - start, np.uint8).data))
        await self.version.fill(new)
        targets = [*zip(self._starts, self._views, strict=True), *new]
        targets.sort(key=lambda each: (each[0], -len(each[1])))
        self._starts, self._views, reach = [], [], 0
        for start, view in targets:
            if start + len(view) > reach:  # or it is within another
                reach = start + len(view)
                self._starts.append(start)
                self._views.append(view)

    def held(self, start: int, end: int) -> memoryview:
        view = self._find(start, end)
        assert view is not None
        return view

    def _find(self, start: int, end: int) -> memoryview | None:
        at = bisect_right(self._starts, start) - 1
        if at < 0 or end > self._starts[at] + len(self._views[at]):
            return None
        return self._views[at][start - self._starts[at] : end - self._starts[at]]

    def read_buffer(self, count: int | None = -1) -> Any:
        """Arrow calls this in place of `read`, and copies nothing."""
        start, size = self._at, self.version.size
        end = size if count is None or count < 0 else min(start + count, size)
        if end <= start:
            return b""
        data: Any = self._find(start, end)
        if data is None:
            data = fsspec.asyn.sync(self.version.fs.loop, self.version.read, start, end)
        self._at = end
        return data

    def read(self, count: int | None = -1, /) -> bytes:
        return bytes(self.read_buffer(count))

    def readinto(self, target: Any, /) -> int:
        view = memoryview(target).cast("B")
        data = self.read_buffer(len(view))
        view[: len(data)] = data
        return len(data)

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._at = offset + (0, self._at, self.version.size)[whence]
        return self._at

    def tell(self) -> int:
        return self._at

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def reopened(self) -> File:
        """Another, with a position of its own, which shares what has been fetched."""
        other = File(self.version)
        other._starts, other._views = self._starts, self._views
        return other

    def close(self) -> None:
        self._starts, self._views = [], []
        super().close()
