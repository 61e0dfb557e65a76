"""An array's blocks as pieces, and back: the same blocks as Dask's rechunk gives.

Pieces of plain numpy arrays travel as their bytes, since both ends know their shapes. Pieces of
any other kind are pickled. Widths are given as runs, each a width and how often it repeats.
"""

from __future__ import annotations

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
Crop = tuple[tuple[int, int], ...]  # along each axis, the start and stop of all that is used


class Axis(NamedTuple):
    """How a source is cut along one axis."""

    length: int  # the source's
    start: int  # of its first piece
    widths: Runs
    first_output: int  # along this axis; the next pieces are for the next outputs
    outputs: int  # that the exchange has along this axis


class Ruler(NamedTuple):
    """Where an exchange's blocks lie along one axis of the whole array."""

    sources: tuple[int, ...]  # each one's start
    outputs: tuple[tuple[int, int, int], ...]  # a start, a stop, and its first piece's start here


def cut(block: Any, *spans: Span, crop: Crop = ()) -> Rows:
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
    return Rows(len(labels), [Chunks(Boxes(block, _clipped(edges, crop)))], labels, code.encode())


def join(runs: list[Rows], *widths: Runs, crop: Crop = ()) -> Any:
    edges = list(map(_edges, widths))
    if len(runs) > 1 or not runs[0].layout:
        from dask.array.core import concatenate_shaped

        pieces, counts = pieces_of(runs, *widths, crop=crop), [len(axis) - 1 for axis in edges]
        return concatenate_shaped(pieces, counts) if len(pieces) > 1 else pieces[0]
    make = np.zeros if crop else np.empty
    whole = make([axis[-1] for axis in edges], runs[0].layout.decode())
    Boxes(whole, _clipped(edges, crop)).fill(spans_of(runs[0]))
    return whole


def _clipped(edges: list[Words], crop: Crop) -> list[Words]:
    return [
        axis.clip(*ends).clip(axis[0], axis[-1]) for axis, ends in zip(edges, crop, strict=False)
    ] or edges


def _edges(widths: Runs) -> Words:
    each, counts = words(widths).reshape(-1, 2).T
    return offsets_of(np.repeat(each, counts))


def slices_of(widths: Runs, start: int = 0) -> list[slice]:
    return [slice(*ends) for ends in pairwise((start + _edges(widths)).tolist())]


def pieces_of(runs: list[Rows], *widths: Runs, crop: Crop = ()) -> list[Any]:
    """Each of an output's pieces as an array of its own."""
    places = product(*map(slices_of, widths))
    pieces = [
        _piece(chunk, run.layout.decode(), place, crop)
        if run.layout
        else deserialize(chunk, copy=True)
        for run in runs
        for chunk, place in zip(chunks_of([run]), places, strict=False)
    ]
    if crop and len(runs) > 1:
        _refuse_shifts(pieces, widths, crop)
    return pieces


def _refuse_shifts(pieces: list[Any], widths: tuple[Runs, ...], crop: Crop) -> None:
    """A piece that is too short would bring what was not sent into the crop."""
    axes = list(map(slices_of, widths))
    cuts = [at for at, (start, stop) in enumerate(crop) if start > 0 or stop < axes[at][-1].stop]
    for piece, place in zip(pieces, product(*axes), strict=True):
        if any(piece.shape[at] != place[at].stop - place[at].start for at in cuts):
            raise ValueError(
                "a block is shorter than its array's chunks say, so a slice of the rechunked "
                "array would take the wrong items. Give map_blocks the true `chunks`"
            )


def _piece(chunk: memoryview, dtype: str, place: tuple[slice, ...], crop: Crop) -> Any:
    shape = [at.stop - at.start for at in place]
    if not crop:
        return np.ndarray(shape, dtype, chunk).copy()
    piece, axes = np.zeros(shape, dtype), zip(place, crop, strict=True)
    sent = piece[tuple(slice(*(max(end - at.start, 0) for end in ends)) for at, ends in axes)]
    sent[...] = np.ndarray(sent.shape, dtype, chunk)
    return piece
