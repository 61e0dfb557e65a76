"""An exchange's output that was gathered on disk, as it is too large for memory."""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import NoReturn

from slackwater.config.limits import MIB
from slackwater.exchange import blocks

RUN_BYTES = 8 * MIB  # that are read at once, unless one block's section is longer
_FRAME_AND_SOURCE = struct.Struct("<QQq")


@dataclass
class StoredSection:
    """The sections of many blocks, in any order. Each is checked whenever it is read."""

    size: int
    read: Callable[[int, memoryview], None]  # fills a buffer from this offset
    damaged: Callable[[], NoReturn]

    def __len__(self) -> int:
        return self.size

    def whole(self) -> memoryview:
        return self._checked([(0, self.size)])

    def runs(self) -> Iterator[memoryview]:
        """Some sections at a time, in the order of their sources."""
        run, size = [], 0
        for span in self._spans:
            run.append(span)
            if (size := size + span[1]) >= RUN_BYTES:
                yield self._checked(run)
                run, size = [], 0
        if run:
            yield self._checked(run)

    @cached_property
    def _spans(self) -> list[tuple[int, int]]:
        head, found, at = memoryview(bytearray(_FRAME_AND_SOURCE.size)), [], 0
        while at < self.size:
            self.read(at, head)
            length, _, source = _FRAME_AND_SOURCE.unpack(head)
            found.append((source, at, blocks.FRAME.size + length))
            at += blocks.FRAME.size + length
        if at != self.size:
            self.damaged()
        return [(at, length) for _, at, length in sorted(found)]

    def _checked(self, spans: list[tuple[int, int]]) -> memoryview:
        import numpy as np  # which does not fill its memory first

        sections, filled = np.empty(sum(length for _, length in spans), np.uint8).data, 0
        for at, length in spans:
            self.read(at, sections[filled : (filled := filled + length)])
        (arriving := blocks.Arriving(sections)).seen(filled)
        if not arriving.is_intact:
            self.damaged()
        return sections
