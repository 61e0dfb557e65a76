"""An exchange's output that was gathered on disk, as it is too large for memory."""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple, NoReturn

from xxhash import xxh3_64, xxh3_64_intdigest

from slackwater.config.limits import MIB
from slackwater.exchange import blocks

RUN_BYTES = 8 * MIB  # that are read at once, unless one piece is longer
_FRAME_AND_SOURCE = struct.Struct("<QQq")
_PIECE_HEAD = struct.Struct("<QQQ")  # see `pieces`


class _Span(NamedTuple):
    """Some pieces, which lie end to end."""

    start: int
    length: int
    checksum: int


@dataclass
class StoredSection:
    """The sections of many blocks, in any order. Each is checked whenever it is read."""

    size: int
    read: Callable[[int, memoryview], None]  # fills a buffer from this offset
    damaged: Callable[[], NoReturn]

    def __len__(self) -> int:
        return self.size

    def whole(self) -> memoryview:
        self.read(0, sections := _empty(self.size))
        return self._checked(sections)

    def runs(self) -> Iterator[memoryview]:
        """Some sections at a time, in the order of their sources. A long one is cut up."""
        run, size = [], 0
        for span in self._spans:
            run.append(span)
            if (size := size + span.length) >= RUN_BYTES:
                yield self._framed(run)
                run, size = [], 0
        if run:
            yield self._framed(run)

    @cached_property
    def _spans(self) -> list[_Span]:
        found, at = [], 0
        while at < self.size:
            length, checksum, source = self._fields(_FRAME_AND_SOURCE, at)
            found.append((source, _Span(at + blocks.FRAME.size, length, checksum)))
            at += blocks.FRAME.size + length
        if at != self.size:
            self.damaged()
        return [each for _, span in sorted(found) for each in self._cut(span)]

    def _cut(self, section: _Span) -> list[_Span]:
        """Between its pieces. It is read once for that, to give each part a checksum."""
        edges, at, end = [section.start], section.start, section.start + section.length
        while at < end and section.length > 2 * RUN_BYTES:
            if at - edges[-1] >= RUN_BYTES // 2:
                edges.append(at)
            *_, buffers = self._fields(_PIECE_HEAD, at)
            if (at := at + _PIECE_HEAD.size) + 8 * buffers > end:
                self.damaged()
            at += 8 * buffers + sum(self._fields(struct.Struct(f"<{buffers}Q"), at))
        if len(edges) == 1:
            return [section]
        digest, spans = xxh3_64(), []
        for start, stop in pairwise([*edges, end]):
            self.read(start, pieces := _empty(stop - start))
            digest.update(pieces)
            spans.append(_Span(start, stop - start, xxh3_64_intdigest(pieces)))
        if digest.intdigest() != section.checksum:
            self.damaged()
        return spans

    def _fields(self, form: struct.Struct, at: int) -> tuple[int, ...]:
        if at + form.size > self.size:
            self.damaged()
        self.read(at, data := memoryview(bytearray(form.size)))
        return form.unpack(data)

    def _framed(self, spans: list[_Span]) -> memoryview:
        sections, at = _empty(sum(blocks.FRAME.size + each.length for each in spans)), 0
        for start, length, checksum in spans:
            blocks.FRAME.pack_into(sections, at, length, checksum)
            at += blocks.FRAME.size + length
            self.read(start, sections[at - length : at])
        return self._checked(sections)

    def _checked(self, sections: memoryview) -> memoryview:
        (arriving := blocks.Arriving(sections)).seen(len(sections))
        if not arriving.is_intact:
            self.damaged()
        return sections


def _empty(size: int) -> memoryview:
    import numpy as np  # which does not fill its memory first

    return np.empty(size, np.uint8).data
