"""Rows in flat columns: what an exchange moves, whatever the collection.

Dividing copies each column once, straight to its places in the block. Joining copies its parts end
to end. Both loops are native, so no object is made for a piece.
"""

from __future__ import annotations

import pickle
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from slackwater.exchange.native import call
from slackwater.protocol.base import basis_of
from slackwater.serialization import deserialize, serialize, serialize_result

Numbers = NDArray[np.integer[Any]]
Words = NDArray[np.int64]
ORIGIN = np.dtype("<u2")


def words(numbers: Any) -> Words:
    return np.ascontiguousarray(numbers, np.int64)


def offsets_of(lengths: Any) -> Words:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets


def require(fits: Any) -> None:
    """Native code trusts the lengths that it is given."""
    if not fits:
        raise ValueError("a column's bytes are not as many as its type and its rows promise")


class Outgoing(NamedTuple):
    """One buffer of every piece, before it is written."""

    sizes: Words  # by section
    write: Callable[[Words], object]  # takes an address in each section, and moves those on


class Division:
    """Which section each row goes to. Its methods describe a buffer that has bytes of each row."""

    def __init__(self, sections: Numbers, count: int) -> None:
        if len(sections) and not 0 <= sections.min() <= sections.max() < count:
            raise ValueError(f"a row is meant for a section that is not one of the {count}")
        self.sections, self.count = np.ascontiguousarray(sections, np.uint32), count
        self.rows = self.tally(None)  # by section

    def fixed(self, values: NDArray[Any], narrowed: bool = False) -> Outgoing:
        """Rows of 8 bytes can be `narrowed`, by leaving out high bytes that only repeat a sign."""
        require(len(values) == len(self.sections))
        values = values if values.ndim == 1 else np.ascontiguousarray(values)
        source = values, values.strides[0]
        width = call("narrowest", len(values), *source) if narrowed else values[:1].nbytes
        return self._outgoing(self.rows * width, "scatter_fixed", *source, width)

    def spans(self, data: Any, starts: Any, lengths: Any) -> Outgoing:
        starts, lengths = words(starts), words(lengths)
        return self._outgoing(self.tally(lengths), "scatter_spans", data, starts, lengths)

    def items(self, items: Sequence[Any]) -> Outgoing:
        arrays = [np.frombuffer(each, np.uint8) for each in items]
        spans = self.spans(0, [each.ctypes.data for each in arrays], list(map(len, arrays)))

        def write(cursors: Words) -> None:
            spans.write(cursors)
            arrays.clear()  # they were kept alive for their addresses

        return Outgoing(spans.sizes, write)

    def boxes(self, boxes: Boxes) -> Outgoing:
        return self._outgoing(self.tally(boxes.lengths), "scatter_boxes", *boxes.arguments())

    def nothing(self) -> Outgoing:
        return Outgoing(np.zeros(self.count, np.int64), lambda _: None)

    def tiled(self, array: NDArray[Any]) -> NDArray[np.uint8]:
        """Its bytes, once for each section that has rows."""
        return np.tile(array.view(np.uint8), (int(np.count_nonzero(self.rows)), 1))

    def heads(self, tiled: NDArray[np.uint8]) -> Outgoing:
        return Division(np.flatnonzero(self.rows), self.count).fixed(tiled)

    def tally(self, lengths: Words | None) -> Words:
        """The sum of each section's rows' lengths, or else their number."""
        require(lengths is None or len(lengths) == len(self.sections))
        sums = np.zeros(self.count, np.int64)
        call("tally", len(self.sections), self.sections, 0 if lengths is None else lengths, sums)
        return sums

    def _outgoing(self, sizes: Words, scatter: str, *source: Any) -> Outgoing:
        rows = len(self.sections), self.sections
        return Outgoing(sizes, lambda cursors: call(scatter, *rows, cursors, *source))


@dataclass(slots=True)
class Spans:
    """Parts of a task's input: one buffer of each of many pieces, or a chunk of each row."""

    data: NDArray[np.uint8]
    starts: Words
    lengths: Words

    def __iter__(self) -> Iterator[memoryview]:
        view = self.data.data
        ends = zip(self.starts.tolist(), (self.starts + self.lengths).tolist(), strict=True)
        return (view[start:end] for start, end in ends)

    def end_to_end(self, whole: NDArray[Any] | None = None) -> NDArray[np.uint8]:
        whole = np.empty(self.lengths.sum(), np.uint8) if whole is None else whole
        require(whole.flags.c_contiguous and whole.nbytes == self.lengths.sum())
        call("join_spans", len(self.starts), whole, self.data, self.starts, self.lengths)
        return whole

    def widened(self, counts: Words, whole: NDArray[Any] | None = None) -> Words:
        """Joins narrowed rows, of which each part has one of `counts`."""
        whole = np.empty(counts.sum(), np.int64) if whole is None else whole
        require(whole.flags.c_contiguous and whole.nbytes == 8 * counts.sum())
        widths = (self.lengths // np.maximum(counts, 1)).clip(1, 8)
        require(np.array_equal(self.lengths, widths * counts))
        call("join_words", len(counts), whole, self.data, self.starts, self.lengths, counts)
        return whole


class Boxes:
    """Slices of an array, one for each combination of its axes' cuts, in C order."""

    def __init__(self, array: NDArray[Any], edges: Sequence[Words]) -> None:
        require(all(each[-1] <= length for each, length in zip(edges, array.shape, strict=True)))
        self.array = array
        shapes = np.empty((*(len(each) - 1 for each in edges), array.ndim + 1), np.int64)
        shapes[..., -1] = array.itemsize  # its bytes are one more axis
        corners = np.zeros(shapes.shape[:-1], np.int64)
        for axis, each in enumerate(edges):
            along = (-1, *[1] * (array.ndim - 1 - axis))
            shapes[..., axis] = np.diff(each).reshape(along)
            corners += each[:-1].reshape(along) * array.strides[axis]
        self._corners, self._shapes = corners.ravel(), shapes.reshape(-1, array.ndim + 1)
        self.lengths: Words = self._shapes.prod(axis=1)

    def arguments(self) -> tuple[Any, ...]:
        strides = words([*self.array.strides, 1])
        return self.array, self._corners, self._shapes, strides, len(strides)

    def fill(self, chunks: Spans) -> None:
        if not np.array_equal(chunks.lengths, self.lengths):
            raise ValueError("an output's pieces are not of the shapes that its chunks promise")
        call("fill_boxes", len(self.lengths), chunks.data, chunks.starts, *self.arguments())


# Each kind of column has BUFFERS runs of bytes in a piece. `cut` describes them for a division, and
# `join` takes them from many pieces, given each one's rows.


class Fixed:
    """The same number of bytes in every row. Pieces are joined only once it is known where."""

    __slots__ = ("_counts", "_values")
    BUFFERS = 1

    def __init__(self, values: NDArray[Any] | Spans, counts: Words | None = None) -> None:
        """The rows are the first axis of an array, or each part of `Spans` has one of `counts`."""
        self._values, self._counts = values, words([]) if counts is None else counts

    @property
    def values(self) -> NDArray[Any]:
        """Joined rows are unsigned numbers, or raw bytes."""
        if isinstance(parts := self._values, Spans):
            width = self._width(parts)
            kind = f"u{width}" if width in (1, 2, 4, 8) else f"V{width}"
            self.join_in(whole := np.empty(self._counts.sum(), kind))
            self._values = whole
            return whole
        return parts

    def join_in(self, whole: NDArray[Any]) -> None:
        parts = self._values
        assert isinstance(parts, Spans)
        self._copy(parts, whole)

    def _width(self, parts: Spans) -> int:
        return int(parts.lengths.sum() // max(self._counts.sum(), 1)) or 1

    def _copy(self, parts: Spans, whole: NDArray[Any]) -> None:
        require(np.array_equal(parts.lengths, self._width(parts) * self._counts))
        parts.end_to_end(whole)

    def cut(self, division: Division) -> list[Outgoing]:
        return [division.fixed(self.values)]

    @classmethod
    def join(cls, counts: Words, buffers: Sequence[Spans]) -> Fixed:
        return cls(buffers[0], counts)

    def view(self, dtype: Any) -> Any:
        return self.values.reshape(-1).view(np.uint8).view(dtype)


class Narrowed(Fixed):
    """Rows of 8 bytes. Most integers need far fewer, and travel in as many as their source's do."""

    __slots__ = ()

    def cut(self, division: Division) -> list[Outgoing]:
        return [division.fixed(self.values, narrowed=True)]

    def _width(self, parts: Spans) -> int:
        return 8

    def _copy(self, parts: Spans, whole: NDArray[Any]) -> None:
        parts.widened(self._counts, whole)


class Codes(Narrowed):
    """Places among their source's own categories. They follow a frame's other columns."""

    __slots__ = ()


@dataclass(slots=True)
class Text:
    """Many short strings, as in Arrow: row i is `data[offsets[i] : offsets[i + 1]]`."""

    BUFFERS = 2
    offsets: Words
    data: Any

    def checked(self) -> tuple[Words, NDArray[np.uint8]]:
        """Its rows' lengths, and its bytes."""
        lengths, data = np.diff(self.offsets), np.frombuffer(self.data, np.uint8)
        if lengths.any():
            require(lengths.min() >= 0 and 0 <= self.offsets[0] <= self.offsets[-1] <= len(data))
        return lengths, data

    def cut(self, division: Division) -> list[Outgoing]:
        lengths, data = self.checked()
        return [
            division.fixed(lengths, narrowed=True),
            division.spans(data, self.offsets[:-1], lengths),
        ]

    @classmethod
    def join(cls, counts: Words, buffers: Sequence[Spans]) -> Text:
        offsets, data = offsets_of(buffers[0].widened(counts)), buffers[1].end_to_end()
        require(offsets[-1] == len(data))
        return cls(offsets, data)


@dataclass(slots=True)
class Chunks:
    """Few, long runs of bytes, one in each row. Joined ones are spans of the task's input."""

    BUFFERS = 2
    items: list[Any] | Boxes | Spans

    def cut(self, division: Division) -> list[Outgoing]:
        if isinstance(items := self.items, list):
            return [division.fixed(words(list(map(len, items)))), division.items(items)]
        if isinstance(items, Boxes):
            return [division.fixed(items.lengths), division.boxes(items)]
        data = division.spans(items.data, items.starts, items.lengths)
        return [division.fixed(items.lengths), data]

    @classmethod
    def join(cls, counts: Words, buffers: Sequence[Spans]) -> Chunks:
        lengths, data = buffers[0].end_to_end().view(np.int64), buffers[1]
        require(lengths.sum() == data.lengths.sum())
        gaps = data.starts - offsets_of(data.lengths)[:-1]  # before each piece's data
        starts = offsets_of(lengths)[:-1] + np.repeat(gaps, buffers[0].lengths // lengths.itemsize)
        return cls(Spans(data.data, starts, lengths))


@dataclass(slots=True)
class Objects:
    """Python objects, which are pickled a piece at a time."""

    BUFFERS = 1
    values: NDArray[np.object_]

    def cut(self, division: Division) -> list[Outgoing]:
        sections = division.sections.astype(np.min_scalar_type(division.count))  # for a radix sort
        taken = self.values.take(np.argsort(sections, kind="stable")).tolist()
        ends = (each for each in pairwise(offsets_of(division.rows).tolist()) if each[0] < each[1])
        pickles = [serialize(taken[start:end], dense=True).tobytes() for start, end in ends]
        return [Division(np.flatnonzero(division.rows), division.count).items(pickles)]

    @classmethod
    def join(cls, counts: Words, buffers: Sequence[Spans]) -> Objects:
        pieces = (deserialize(each, copy=True) for each in buffers[0] if len(each))
        return cls(np.fromiter((item for piece in pieces for item in piece), object, counts.sum()))

    def join_in(self, whole: NDArray[Any]) -> None:
        whole[:] = self.values


class Origins(Fixed):
    """Each row's source, counted from its piece's. It is the last column of a regrouped piece."""

    __slots__ = ()


class MixedOrigins(Origins):
    """Those of a piece whose sources may have another piece's between them."""

    __slots__ = ()


Column = Fixed | Text | Chunks | Objects
NOTES = 1 << 40  # added to the source of a note, so that notes and rows are never in one run


@dataclass(slots=True)
class Rows:
    """Rows of one source, or of several in order, whose columns mean the same."""

    count: int
    columns: list[Column]
    labels: Numbers = field(default_factory=lambda: np.zeros(0, np.intp))  # each row's output
    layout: bytes = b""  # what the columns mean, if the join can't know; sent with every piece
    source: int = 0
    note: bytes = b""  # a source's, for one of the exchange's last outputs
    pieces: tuple[Any, Any] = (), ()  # once joined, their sources and lengths
    origins: Spans | None = None
    is_mixed: bool = False  # whether its origins are MixedOrigins
    meaning: int = 0  # a source's, as a result's: 0 if equal rows always have equal bytes
    note_place: int = 0  # of the note's output, counted from the last

    def sources(self) -> Numbers:
        """Each row's source, once the rows have been joined."""
        sources = np.repeat(words(self.pieces[0]), self.pieces[1])
        if self.origins is not None:
            sources += self.origins.end_to_end().view(ORIGIN)
        return sources


def chunks(labels: Iterable[int], items: Iterable[Any]) -> Rows:
    """Rows of one opaque chunk each. A chunk is any contiguous buffer."""
    views = [each if type(each) is bytes else pickle.PickleBuffer(each).raw() for each in items]
    return Rows(len(views), [Chunks(views)], np.fromiter(labels, np.intp, len(views)))


def pickled(labels: Iterable[int], pieces: Iterable[Any]) -> Rows:
    """Rows of one serialised value each."""
    items, meanings = [], []
    for piece in pieces:
        stored = serialize_result(piece, dense=True)
        items.append(stored.tobytes())
        meanings.append(stored.meaning or stored.checksum())
    rows = chunks(labels, items)
    rows.meaning = basis_of([*meanings, *rows.labels.tolist()]) or 1
    return rows


def spans_of(run: Rows) -> Spans:
    """The chunks of rows that have been joined."""
    (column,) = run.columns
    assert isinstance(column, Chunks) and isinstance(column.items, Spans)
    return column.items


def chunks_of(runs: Iterable[Rows]) -> Iterator[memoryview]:
    """The chunks in source order. They are views of the task's input, so copy what is kept."""
    for run in runs:
        yield from spans_of(run)


def notes_of(runs: Iterable[Rows]) -> Iterator[memoryview]:
    return chunks_of(run for run in runs if run.source >= NOTES)
