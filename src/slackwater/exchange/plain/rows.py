"""As rows.c."""

from __future__ import annotations

import struct
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from slackwater.exchange.blocks import FRAME
from slackwater.exchange.plain.memory import WORD, bytes_at, items_at

_HEADER = struct.Struct("=3q")  # a piece's source, rows and number of buffers


def _scatter(sections: Any, cursors: Any, rows: Iterable[Any]) -> None:
    for section, row in zip(sections.tolist(), rows, strict=True):
        bytes_at(0, cursors[section], row.size).reshape(row.shape)[...] = row
        cursors[section] += row.size


def _boxes(array: Any, corners: Any, shapes: Any, strides: Any, _: int) -> Iterator[Any]:
    for corner, shape in zip(corners, shapes, strict=True):
        yield np.lib.stride_tricks.as_strided(bytes_at(array, corner, 1), shape, strides)


def tally(_: int, sections: Any, lengths: Any, sums: Any) -> None:
    np.add.at(sums, sections, lengths if isinstance(lengths, np.ndarray) else 1)


def scatter_fixed(count: int, sections: Any, cursors: Any, base: Any, step: int, size: int) -> None:
    _scatter(sections, cursors, (bytes_at(base, row * step, size) for row in range(count)))


def scatter_spans(count: int, sections: Any, cursors: Any, base: Any, *spans: Any) -> None:
    _scatter(sections, cursors, map(bytes_at, [base] * count, *spans))


def scatter_boxes(_: int, sections: Any, cursors: Any, *boxes: Any) -> None:
    _scatter(sections, cursors, _boxes(*boxes))


def fill_boxes(_: int, base: Any, starts: Any, *boxes: Any) -> None:
    for start, box in zip(starts, _boxes(*boxes), strict=True):
        box[...] = bytes_at(base, start, box.size).reshape(box.shape)


def join_spans(count: int, whole: Any, base: Any, starts: Any, lengths: Any) -> None:
    if count:
        parts = list(map(bytes_at, [base] * count, starts, lengths))
        np.concatenate(parts, out=bytes_at(whole, 0, whole.nbytes))


def list_pieces(data: Any, size: int, starts: Any, sources: Any) -> int:
    """The sections were made in this process, so none is cut short."""
    at = count = 0
    while at < size:
        end, at = at + FRAME.size + FRAME.unpack_from(data, at)[0], at + FRAME.size
        while at < end:
            source, _, buffers = _HEADER.unpack_from(data, at)
            if isinstance(starts, np.ndarray):
                starts[count], sources[count] = at, source
            lengths = struct.unpack_from(f"={buffers}q", data, at + _HEADER.size)
            at, count = at + _HEADER.size + WORD * buffers + sum(lengths), count + 1
    return count


def count_alike(count: int, data: Any, starts: Any) -> int:
    def form(start: int) -> tuple[int, int, bytes]:
        *_, buffers, kinds, layout = struct.unpack_from("=5q", data, start)
        return (
            buffers,
            kinds,
            data[start + _HEADER.size + WORD * buffers :][: kinds + layout].tobytes(),
        )

    first = form(starts[0])
    return next((at for at in range(1, count) if form(starts[at]) != first), count)


def narrowest(count: int, source: Any, stride: int) -> int:
    words = items_at(source, count, stride=stride)
    return int(np.bitwise_or.reduce(words ^ words >> 63)).bit_length() // 8 + 1


def join_words(_: int, to: Any, base: Any, starts: Any, lengths: Any, rows: Any) -> None:
    pieces = np.split(items_at(to, rows.sum()), np.cumsum(rows)[:-1])
    for piece, start, length in zip(pieces, starts, lengths, strict=False):
        if len(piece):
            narrow = bytes_at(base, start, length).reshape(len(piece), -1)
            unused = WORD - narrow.shape[1]
            piece[:] = np.pad(narrow, [(0, 0), (unused, 0)]).view(np.int64)[:, 0] >> 8 * unused


LOOPS: list[Callable[..., int | None]] = [
    *(tally, scatter_fixed, scatter_spans, scatter_boxes, fill_boxes, join_spans),
    *(list_pieces, count_alike, narrowest, join_words),
]
