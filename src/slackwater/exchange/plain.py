"""The loops of system/native/exchange/rows.c that move arrays and bags, for a client off Linux.

Only a local scheduler runs them. Each takes what `native.call` is given for its namesake.
"""

from __future__ import annotations

import ctypes
import struct
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from slackwater.exchange.blocks import FRAME

_HEADER = struct.Struct("=3q")  # a piece's source, rows and number of buffers
_WORD = 8


def _memory(base: Any, start: Any, length: Any) -> Any:
    """`base` is an array, or an address."""
    address = (base.ctypes.data if isinstance(base, np.ndarray) else base) + int(start)
    memory: Any = (ctypes.c_char * int(length)).from_address(address)
    return np.frombuffer(memory, np.uint8)


def _scatter(sections: Any, cursors: Any, rows: Iterable[Any]) -> None:
    for section, row in zip(sections.tolist(), rows, strict=True):
        _memory(0, cursors[section], row.size).reshape(row.shape)[...] = row
        cursors[section] += row.size


def _boxes(array: Any, corners: Any, shapes: Any, strides: Any, _: int) -> Iterator[Any]:
    for corner, shape in zip(corners, shapes, strict=True):
        yield np.lib.stride_tricks.as_strided(_memory(array, corner, 1), shape, strides)


def tally(_: int, sections: Any, lengths: Any, sums: Any) -> None:
    np.add.at(sums, sections, lengths if isinstance(lengths, np.ndarray) else 1)


def scatter_fixed(count: int, sections: Any, cursors: Any, base: Any, step: int, size: int) -> None:
    _scatter(sections, cursors, (_memory(base, row * step, size) for row in range(count)))


def scatter_spans(count: int, sections: Any, cursors: Any, base: Any, *spans: Any) -> None:
    _scatter(sections, cursors, map(_memory, [base] * count, *spans))


def scatter_boxes(_: int, sections: Any, cursors: Any, *boxes: Any) -> None:
    _scatter(sections, cursors, _boxes(*boxes))


def fill_boxes(_: int, base: Any, starts: Any, *boxes: Any) -> None:
    for start, box in zip(starts, _boxes(*boxes), strict=True):
        box[...] = _memory(base, start, box.size).reshape(box.shape)


def join_spans(count: int, whole: Any, base: Any, starts: Any, lengths: Any) -> None:
    if count:
        parts = list(map(_memory, [base] * count, starts, lengths))
        np.concatenate(parts, out=_memory(whole, 0, whole.nbytes))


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
            at, count = at + _HEADER.size + _WORD * buffers + sum(lengths), count + 1
    return count


def count_alike(count: int, data: Any, starts: Any) -> int:
    def form(start: int) -> tuple[int, int, bytes]:
        *_, buffers, kinds, layout = struct.unpack_from("=5q", data, start)
        return (
            buffers,
            kinds,
            data[start + _HEADER.size + _WORD * buffers :][: kinds + layout].tobytes(),
        )

    first = form(starts[0])
    return next((at for at in range(1, count) if form(starts[at]) != first), count)


_MOVING = tally, scatter_fixed, scatter_spans, scatter_boxes, fill_boxes, join_spans
LOOPS: dict[str, Callable[..., int | None]] = {
    each.__name__: each for each in (*_MOVING, list_pieces, count_alike)
}
