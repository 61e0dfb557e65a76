"""An array's blocks as pieces, and back: the same blocks as Dask's rechunk gives.

Pieces of plain numpy arrays travel as their bytes, since both ends know their shapes. Pieces of
any other kind are pickled. Widths are given as runs, each a width and how often it repeats.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from itertools import pairwise, product
from typing import Any, NamedTuple

import numpy as np

from slackwater.exchange.rows import (
    Boxes,
    Chunks,
    Rows,
    Words,
    chunks_of,
    offsets_of,
    pickled,
    spans_of,
    words,
)
from slackwater.serialization import deserialize, dtype_code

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
    edges = [axis.start + _edges(axis.widths) for axis in axes]
    places = (a.first_output + np.arange(len(e) - 1) for a, e in zip(axes, edges, strict=True))
    labels = np.ravel_multi_index(np.ix_(*places), [axis.outputs for axis in axes]).ravel()
    code = dtype_code(block.dtype) if type(block) is np.ndarray else None
    if code is None or block.shape != tuple(axis.length for axis in axes):
        slices = product(*(slices_of(axis.widths, axis.start) for axis in axes))
        return pickled(labels, (block[at] for at in slices))
    if block.strides[-1] != block.itemsize:  # or it would be copied an item at a time
        block = np.ascontiguousarray(block)
    return Rows(len(labels), [Chunks(Boxes(block, edges))], labels, code.encode())


def join(runs: list[Rows], *widths: Runs) -> Any:
    edges = list(map(_edges, widths))
    if len(runs) > 1 or not runs[0].layout:
        from dask.array.core import concatenate_shaped

        pieces, counts = pieces_of(runs, *widths), [len(axis) - 1 for axis in edges]
        return concatenate_shaped(pieces, counts) if len(pieces) > 1 else pieces[0]
    whole = np.empty([axis[-1] for axis in edges], runs[0].layout.decode())
    Boxes(whole, edges).fill(spans_of(runs[0]))
    return whole


def _edges(widths: Runs) -> Words:
    each, counts = words(widths).reshape(-1, 2).T
    return offsets_of(np.repeat(each, counts))


def slices_of(widths: Runs, start: int = 0) -> list[slice]:
    return [slice(*ends) for ends in pairwise((start + _edges(widths)).tolist())]


def pieces_of(runs: list[Rows], *widths: Runs) -> list[Any]:
    """Each of an output's pieces as an array of its own."""
    shapes = _shapes(widths)
    return [
        np.ndarray(shape, run.layout.decode(), chunk).copy()
        if run.layout
        else deserialize(chunk, copy=True)
        for run in runs
        for chunk, shape in zip(chunks_of([run]), shapes, strict=False)
    ]


def _shapes(widths: Iterable[Runs]) -> Iterator[tuple[int, ...]]:
    return product(*([width for width, count in axis for _ in range(count)] for axis in widths))
