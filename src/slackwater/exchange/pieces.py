"""Rows as the pieces of a block's sections, and back.

A piece is a header of integers (source, rows, the number of buffers, then each buffer's length) and
the buffers: the kinds of the columns, the layout, and the columns' own.
"""

from __future__ import annotations

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import INLINE_BYTES
from slackwater.exchange.blocks import FRAME, HEAD, MARK
from slackwater.exchange.encodings import EncodedText, EncodedWords, Flags
from slackwater.exchange.native import call
from slackwater.exchange.rows import (
    NOTES,
    Chunks,
    Codes,
    Column,
    Division,
    Fixed,
    MixedOrigins,
    Narrowed,
    Numbers,
    Objects,
    Origins,
    Outgoing,
    Rows,
    Spans,
    Text,
    Words,
    offsets_of,
    words,
)
from slackwater.exchange.stored import StoredSection

# Blocks store these by number.
_KINDS: tuple[type[Column], ...] = (Fixed, Text, Chunks, Objects, Origins, Narrowed, MixedOrigins)
_KINDS += Flags, EncodedWords, EncodedText, Codes
_WORD = 8
_FIELDS = 3  # of a header, before the buffers' lengths


def to_block(runs: Sequence[Rows], sections: Sequence[Numbers], count: int) -> NDArray[np.uint8]:
    """A block of `count` sections, given each row's. Rows keep their order; `runs` is emptied."""
    buffers = [each for pair in zip(runs, sections, strict=True) for each in _cut(*pair, count)]
    sizes = sum((each.sizes for each in buffers), np.zeros(count, np.int64))
    framed = Division(used := np.flatnonzero(sizes), count)
    body = HEAD.size + 2 * _WORD * count
    edges = body + offsets_of(sizes + FRAME.size * framed.rows)
    # A smaller result would travel inside messages, and need no holder to serve it.
    block = np.empty(max(edges[-1], INLINE_BYTES + 1), np.uint8)
    block[edges[-1] :] = 0
    starts = edges[:-1] + FRAME.size
    cursors = starts + block.ctypes.data
    buffers.reverse()
    while buffers:
        buffers.pop().write(cursors)
    HEAD.pack_into(block.data, 0, MARK, count)
    ends, checksums = block[HEAD.size : body].view(np.uint64).reshape(2, count)
    ends[:], checksums[:] = edges[1:] - body, 0
    contents = Spans(block, starts[used], sizes[used])
    checksums[used] = np.fromiter(map(xxh3_64_intdigest, contents), np.uint64, len(used))
    frames = np.column_stack([sizes[used], checksums[used].view(np.int64)])
    framed.fixed(frames).write(edges[:-1] + block.ctypes.data)
    return block


def _cut(rows: Rows, sections: Numbers, count: int) -> list[Outgoing]:
    """The first source's empty pieces are sent, so that an empty output has its dtypes."""
    division, rows.columns = Division(sections, count), list(map(_narrowed, rows.columns))
    sent = np.flatnonzero(division.rows) if rows.source else np.arange(count)
    kinds = bytes(_KINDS.index(type(each)) for each in rows.columns)
    buffers = [buffer for column in rows.columns for buffer in column.cut(division)]
    rows.columns.clear()
    header = words([rows.source, 0, 2 + len(buffers), len(kinds), len(rows.layout)])
    alike = header.tobytes() + bytes(_WORD * len(buffers)) + kinds + rows.layout
    heads = np.tile(np.frombuffer(alike, np.uint8), (len(sent), 1))
    fields = heads[:, : _WORD * (len(header) + len(buffers))].view(np.int64)
    fields[:, 1] = division.rows[sent]
    for place, buffer in enumerate(buffers, len(header)):
        fields[:, place] = buffer.sizes[sent]
    return [Division(sent, count).fixed(heads), *buffers]


def _narrowed(column: Column) -> Column:
    if type(column) is not Fixed or column.values.itemsize * prod(column.values.shape[1:]) != _WORD:
        return column
    return Narrowed(column.values)


@dataclass(slots=True)
class Pieces:
    """Where some pieces lie in a task's input, in the order of their sources."""

    data: NDArray[np.uint8]
    starts: Words

    def rows(self) -> Words:
        """How many each has."""
        return self._field(1)

    def sources(self) -> Words:
        return self._field(0)

    def _field(self, place: int) -> Words:
        lengths = np.full(len(self.starts), _WORD)
        return Spans(self.data, self.starts + place * _WORD, lengths).end_to_end().view(np.int64)

    def runs(self) -> list[Rows]:
        """Their rows, in as few runs as can be."""
        return [_join(self.data, starts) for starts in self._alike()]

    def text_size(self) -> int:
        """The bytes of their encoded text, once they are joined."""
        columns = (each for starts in self._alike() for each in _columns(self.data, starts)[2])
        texts = (buffers for kind, buffers in columns if kind is EncodedText)
        return sum(int(EncodedText.plain_sizes(each).sum()) for each in texts)

    def layouts(self) -> list[bytes]:
        """The distinct ones, but for notes'."""
        firsts = (_head(self.data, starts[0]) for starts in self._alike())
        return [*dict.fromkeys(layout for source, _, layout in firsts if source < NOTES)]

    def are_mixed(self) -> bool:
        """Whether their rows, end to end, may not be in the order of their sources."""
        kinds = (_head(self.data, starts[0])[1] for starts in self._alike())
        return any(_KINDS.index(MixedOrigins) in each for each in kinds)

    def runs_by_layout(self) -> list[Rows]:
        """One for each layout, though another's sources come between its own."""
        alike: dict[tuple[bytes, bytes], list[Words]] = {}
        for starts in self._alike():
            alike.setdefault(_head(self.data, starts[0])[1:], []).append(starts)
        return [_join(self.data, np.concatenate(each)) for each in alike.values()]

    def _alike(self) -> Iterator[Words]:
        starts = self.starts
        while len(starts):
            count = call("count_alike", len(starts), self.data, starts)
            yield starts[:count]
            starts = starts[count:]


def runs_of_pieces(sections: Any) -> Iterator[Pieces]:
    """All of them, in order. Only a few of those on disk are in memory at a time."""
    return map(pieces_of, sections.runs() if type(sections) is StoredSection else [sections])


def pieces_of(sections: Any) -> Pieces:
    sections = sections.whole() if type(sections) is StoredSection else sections
    data = np.frombuffer(sections, np.uint8)
    if (count := call("list_pieces", data, len(data), 0, 0)) < 0:
        raise ValueError("a section is cut short")
    starts, sources = np.empty((2, count), np.int64)
    call("list_pieces", data, len(data), starts, sources)
    return Pieces(data, starts[np.argsort(sources, kind="stable")])


def from_sections(sections: Any) -> list[Rows]:
    return pieces_of(sections).runs()


def _head(data: NDArray[np.uint8], start: int) -> tuple[int, bytes, bytes]:
    """A piece's source, its columns' kinds and its layout."""
    source, _, buffers, kinds, layout = struct.unpack_from("=5q", data.data, start)
    start += _WORD * (_FIELDS + buffers)
    return source, data[start:][:kinds].tobytes(), data[start + kinds :][:layout].tobytes()


def _columns(
    data: NDArray[np.uint8], starts: Words
) -> tuple[Words, Words, list[tuple[type[Column], list[Spans]]]]:
    """The sources and rows of pieces that are alike, and each column's kind and buffers."""
    first = starts[0]
    width = _WORD * (_FIELDS + int(data[first:][: _WORD * _FIELDS].view(np.int64)[-1]))
    headers = Spans(data, starts, np.full(len(starts), width)).end_to_end().view(np.int64)
    sources, counts, _, *lengths = words(headers.reshape(len(starts), -1).T)
    buffers, starts = [], starts + width
    for each in lengths:
        buffers.append(Spans(data, starts, each))
        starts = starts + each
    kinds, left = map(_KINDS.__getitem__, _head(data, first)[1]), iter(buffers[2:])
    return sources, counts, [(kind, list(islice(left, kind.BUFFERS))) for kind in kinds]


def _join(data: NDArray[np.uint8], starts: Words) -> Rows:
    sources, counts, columns = _columns(data, starts)
    rows = Rows(int(counts.sum()), [], layout=_head(data, starts[0])[2], source=int(sources[0]))
    rows.pieces = sources, counts
    for kind, buffers in columns:
        if issubclass(kind, Origins):
            rows.origins, rows.is_mixed = buffers[0], kind is MixedOrigins
        else:
            rows.columns.append(kind.join(counts, buffers))
    return rows
