"""An array's blocks as pieces, and back: the same blocks as Dask's rechunk gives.

Pieces of plain numpy arrays travel as their bytes, since both ends know their shapes. Pieces of
any other kind are pickled. Widths are given as runs, each a width and how often it repeats.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from itertools import accumulate, pairwise, product
from typing import Any, NamedTuple

import numpy as np

from slackwater.former.exchange.rows import Chunks, Rows, chunks, chunks_of
from slackwater.serialization import deserialize, dtype_code, serialize

Runs = tuple[tuple[int, int], ...]
Span = tuple[int, int, Runs, int, int]  # see `Axis`


class Axis(NamedTuple):
    """How a source is cut along one axis."""

    length: int  # the source's
    start: int  # of its first piece
    widths: Runs
    first_output: int  # along this axis; the next pieces are for the next outputs
    outputs: int  # that the exchange has along this axis


def cut(block: Any, *spans: Span) -> Rows:
    axes = [Axis(*span) for span in spans]
    slices = [_slices(axis.widths, axis.start) for axis in axes]
    places = (axis.first_output + np.arange(len(s)) for axis, s in zip(axes, slices, strict=True))
    labels = np.ravel_multi_index(np.ix_(*places), [axis.outputs for axis in axes]).ravel()
    code = dtype_code(block.dtype) if type(block) is np.ndarray else None
    if code is None or block.shape != tuple(axis.length for axis in axes):
        return chunks(labels, (serialize(block[at]).tobytes() for at in product(*slices)))
    pieces = [block[at].copy().ravel().view("B").data for at in product(*slices)]
    return Rows(len(pieces), [Chunks(pieces)], labels, code.encode())


def join(runs: list[Rows], *widths: Runs) -> Any:
    slices = [_slices(each) for each in widths]
    shapes = product(*([part.stop - part.start for part in axis] for axis in slices))
    if len(runs) > 1 or not runs[0].layout:
        from dask.array.core import concatenate_shaped

        pieces = list(_pieces(runs, shapes))
        return concatenate_shaped(pieces, list(map(len, slices))) if len(pieces) > 1 else pieces[0]
    whole = np.empty([axis[-1].stop for axis in slices], runs[0].layout.decode())
    last_cut = max((place for place, axis in enumerate(slices) if len(axis) > 1), default=0)
    if math.prod(whole.shape[:last_cut]) == 1:  # the pieces lie end to end
        view, at = whole.ravel().view("B").data, 0
        for chunk in chunks_of(runs):
            view[at : at + len(chunk)] = chunk
            at += len(chunk)
    else:
        for index, shape, chunk in zip(product(*slices), shapes, chunks_of(runs), strict=True):
            whole[index] = np.ndarray(shape, whole.dtype, chunk)
    return whole


def _slices(widths: Runs, start: int = 0) -> list[slice]:
    each = [width for width, count in widths for _ in range(count)]
    return [slice(*ends) for ends in pairwise(accumulate(each, initial=start))]


def _pieces(runs: list[Rows], shapes: Iterator[tuple[int, ...]]) -> Iterator[Any]:
    for run in runs:
        for chunk, shape in zip(chunks_of([run]), shapes, strict=False):
            if run.layout:
                yield np.ndarray(shape, run.layout.decode(), chunk).copy()
            else:
                yield deserialize(chunk, copy=True)
