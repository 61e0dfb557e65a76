"""Rows in flat columns: what an exchange moves, whatever the collection.

Dividing sorts each column once, and a piece is then a slice of each. Joining copies slices end to
end. So a piece costs a few microseconds, and no object of pandas' or Dask's is made for it.
"""

from __future__ import annotations

import pickle
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slackwater.exchange.blocks import Bytes
from slackwater.serialization import deserialize, serialize

Numbers = NDArray[np.integer[Any]]
_LENGTH = np.dtype("<i8")
_TEXT_LENGTH = np.dtype("<u4")


def _slices(data: Any, bounds: Numbers) -> list[memoryview]:
    view = np.frombuffer(data, np.uint8).data
    return [view[start:end] for start, end in pairwise(bounds.tolist())]


def _end_to_end(parts: Sequence[Bytes]) -> NDArray[np.uint8]:
    whole = np.empty(sum(map(len, parts)), np.uint8)
    view, at = whole.data, 0
    for part in parts:
        view[at : at + len(part)] = part
        at += len(part)
    return whole


def _offsets(lengths: Numbers) -> NDArray[np.int64]:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


# Each kind of column has BUFFERS runs of bytes in a piece. `cut` puts the rows in `order`, and
# gives each buffer's slices between `bounds`. `join` takes each buffer's slices of many pieces.


@dataclass(slots=True)
class Fixed:
    """The same number of bytes in every row."""

    BUFFERS = 1
    values: NDArray[Any]  # its first axis is the rows'; bytes, once it has been joined

    def cut(self, order: Numbers, bounds: Numbers) -> list[list[memoryview]]:
        taken = self.values.take(order, axis=0).reshape(-1).view(np.uint8)
        return [_slices(taken, bounds * (len(taken) // max(len(order), 1)))]

    @classmethod
    def join(cls, count: int, buffers: Sequence[Sequence[Bytes]]) -> Fixed:
        whole = _end_to_end(buffers[0])
        width = len(whole) // count if count else 1
        return cls(whole.view(f"u{width}" if width in (1, 2, 4, 8) else f"V{width}"))

    def view(self, dtype: Any) -> Any:
        return self.values.reshape(-1).view(np.uint8).view(dtype)


@dataclass(slots=True)
class Text:
    """Many short strings, as in Arrow: row i is `data[offsets[i] : offsets[i + 1]]`."""

    BUFFERS = 2
    offsets: NDArray[np.int64]
    data: Any

    def cut(self, order: Numbers, bounds: Numbers) -> list[list[memoryview]]:
        import pyarrow as pa

        buffers = [None, pa.py_buffer(self.offsets), pa.py_buffer(self.data)]
        taken = pa.Array.from_buffers(pa.large_binary(), len(order), buffers).take(order)
        offsets = np.frombuffer(taken.buffers()[1], np.int64, len(order) + 1)
        lengths = np.diff(offsets).astype(_TEXT_LENGTH)
        return [
            _slices(lengths, bounds * _TEXT_LENGTH.itemsize),
            _slices(taken.buffers()[2], offsets[bounds]),
        ]

    @classmethod
    def join(cls, count: int, buffers: Sequence[Sequence[Bytes]]) -> Text:
        return cls(_offsets(_end_to_end(buffers[0]).view(_TEXT_LENGTH)), _end_to_end(buffers[1]))


@dataclass(slots=True)
class Chunks:
    """Few, long runs of bytes, one in each row. Joined ones are views of the task's input."""

    BUFFERS = 2
    items: list[Any]

    def cut(self, order: Numbers, bounds: Numbers) -> list[list[memoryview]]:
        items = [self.items[row] for row in order.tolist()]
        lengths = np.fromiter(map(len, items), _LENGTH, len(items))
        pieces = (
            items[start] if end - start == 1 else b"".join(items[start:end])
            for start, end in pairwise(bounds.tolist())
        )
        return [_slices(lengths, bounds * _LENGTH.itemsize), [memoryview(each) for each in pieces]]

    @classmethod
    def join(cls, count: int, buffers: Sequence[Sequence[Bytes]]) -> Chunks:
        items = []
        for lengths, data in zip(*buffers, strict=True):
            at = 0
            for length in memoryview(lengths).cast("q"):
                items.append(data[at : at + length])
                at += length
        return cls(items)


@dataclass(slots=True)
class Objects:
    """Python objects, which are pickled a piece at a time."""

    BUFFERS = 1
    values: NDArray[np.object_]

    def cut(self, order: Numbers, bounds: Numbers) -> list[list[memoryview]]:
        taken = self.values.take(order).tolist()
        pieces = (taken[start:end] for start, end in pairwise(bounds.tolist()))
        return [[memoryview(serialize(piece).tobytes() if piece else b"") for piece in pieces]]

    @classmethod
    def join(cls, count: int, buffers: Sequence[Sequence[Bytes]]) -> Objects:
        pieces = (deserialize(memoryview(each), copy=True) for each in buffers[0] if len(each))
        return cls(np.fromiter((item for piece in pieces for item in piece), object, count))


Column = Fixed | Text | Chunks | Objects
_KINDS: tuple[type[Column], ...] = (Fixed, Text, Chunks, Objects)  # numbered in stored pieces


@dataclass(slots=True)
class Rows:
    """Rows of one source, or of consecutive sources whose columns mean the same."""

    count: int
    columns: list[Column]
    labels: Numbers = field(default_factory=lambda: np.zeros(0, np.intp))  # each row's output
    layout: bytes = b""  # what the columns mean, if the join can't know; sent with every piece
    source: int = 0


def chunks(labels: Iterable[int], items: Iterable[Any]) -> Rows:
    """Rows of one opaque chunk each. A chunk is any contiguous buffer."""
    views = [each if type(each) is bytes else pickle.PickleBuffer(each).raw() for each in items]
    return Rows(len(views), [Chunks(views)], np.fromiter(labels, np.intp, len(views)))


def chunks_of(runs: Iterable[Rows]) -> Iterator[memoryview]:
    """The chunks in source order. They are views of the task's input, so copy what is kept."""
    for run in runs:
        (column,) = run.columns
        assert isinstance(column, Chunks)
        yield from column.items


def to_pieces(rows: Rows, sections: Numbers, count: int, empty_too: bool) -> list[list[Bytes]]:
    """The parts of each section's piece. Rows keep their order. `rows` is emptied on the way.

    A piece is a header of integers (source, rows, the number of buffers, then each buffer's
    length) and the buffers: the kinds of the columns, the layout, and the columns' own.
    """
    sections = sections.astype(np.uint16 if count <= 1 << 16 else np.uint32, copy=False)
    order = np.argsort(sections, kind="stable")  # a radix sort, at 16 bits
    sizes = np.bincount(sections, minlength=count)
    bounds = _offsets(sizes)
    kinds = bytes([_KINDS.index(type(column)) for column in rows.columns])
    buffers: list[Sequence[Bytes]] = [[kinds] * count, [rows.layout] * count]
    rows.columns.reverse()
    while rows.columns:
        buffers += rows.columns.pop().cut(order, bounds)
    headers = np.empty((count, 3 + len(buffers)), _LENGTH)
    headers[:, 0], headers[:, 1], headers[:, 2] = rows.source, sizes, len(buffers)
    for place, slices in enumerate(buffers, 3):
        headers[:, place] = list(map(len, slices))
    heads = _slices(headers, np.arange(count + 1) * headers.strides[0])
    return [
        [part for part in parts if len(part)] if size or empty_too else []
        for size, *parts in zip(sizes.tolist(), heads, *buffers, strict=True)
    ]


def from_pieces(sections: Iterable[memoryview]) -> list[Rows]:
    """The rows of some pieces in the order of their sources, in as few runs as can be."""
    pieces = []
    for section in sections:
        at = 0
        while at < len(section):
            source, count, buffers = section[at : at + 24].cast("q")
            lengths = section[at + 24 : (at := at + 24 + 8 * buffers)].cast("q")
            pieces.append((source, count, [section[at : (at := at + size)] for size in lengths]))
    pieces.sort(key=lambda piece: piece[0])
    runs, start = [], 0
    for end in range(1, len(pieces) + 1):
        if end == len(pieces) or pieces[end][2][:2] != pieces[start][2][:2]:
            runs.append(_join(pieces[start:end]))
            start = end
    return runs


def _join(pieces: list[tuple[int, int, list[memoryview]]]) -> Rows:
    sources, counts, parts = zip(*pieces, strict=True)
    kinds, layouts, *buffers = zip(*parts, strict=True)
    rows = Rows(sum(counts), [], layout=bytes(layouts[0]), source=sources[0])
    for kind in map(_KINDS.__getitem__, kinds[0]):
        rows.columns.append(kind.join(rows.count, buffers[: kind.BUFFERS]))
        del buffers[: kind.BUFFERS]
    return rows
