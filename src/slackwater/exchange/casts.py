"""What Dask's several steps of a rechunk do to blocks that differ in type.

Each step gives a block the type of its first piece, or for masked arrays their common type, and
so may round a value on its way. One exchange stands for all the steps. Each source adds a note of
its type, one task surveys the notes, and if they differ each output repeats the casts.
"""

from __future__ import annotations

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate, pairwise, product, starmap
from typing import Any

import numpy as np

from slackwater.exchange import arrays
from slackwater.exchange.rows import Rows, notes_of
from slackwater.serialization import deserialize, serialize

# Along one axis, each chunk of a step: its number, its start, and the chunks that it is made from.
Step = tuple[tuple[int, ...], ...]
History = tuple[Step, ...]
Place = tuple[int, ...]
Notes = dict[Place, bytes]
Seam = tuple[arrays.Runs, ...]  # along one axis, the widths of an output's pieces in each exchange
Survey = list[tuple[tuple[Step, ...], dict[Place, Any]]]  # each step's axes, and its empty blocks


def cut(block: Any, *spans: arrays.Span, crop: arrays.Crop = ()) -> Rows:
    rows = arrays.cut(block, *spans, crop=crop)
    rows.note = serialize(block[(slice(0),) * len(spans)], dense=True).tobytes()
    return rows


def notes(runs: list[Rows], *sources: tuple[int, ...]) -> Notes:
    return dict(zip(product(*sources), map(bytes, notes_of(runs)), strict=True))


def survey(axes: tuple[History, ...], parts: list[Notes]) -> Survey:
    """Empty if every source has the same type. Otherwise Dask's steps are run on empty blocks."""
    noted = {place: note for part in parts for place, note in part.items()}
    if len(kinds := set(noted.values())) == 1:
        return []
    from dask.array.core import concatenate_shaped

    opened = {note: deserialize(memoryview(note), copy=True) for note in kinds}
    blocks = {place: opened[note] for place, note in noted.items()}
    steps = []
    for step in zip(*axes, strict=True):
        made = {}
        for chunks in product(*step):
            inputs = [chunk[2:] for chunk in chunks]
            pieces = [blocks[place] for place in product(*inputs)]
            whole = concatenate_shaped(pieces, list(map(len, inputs))) if pieces[1:] else pieces[0]
            made[tuple(chunk[0] for chunk in chunks)] = whole
        steps.append((step, blocks := made))
    return steps


def join(
    runs: list[Rows], steps: Survey, output: Place, *widths: arrays.Runs, crop: arrays.Crop = ()
) -> Any:
    if not steps:
        return arrays.join(runs, *widths, crop=crop)
    return _joined(arrays.pieces_of(runs, *widths, crop=crop), steps, output, widths)


def sew(steps: Survey, output: Place, axes: tuple[Seam, ...], parts: list[list[Any]]) -> Any:
    """Joins an output from the pieces that each of several exchanges has for it."""
    counts = [[sum(count for _, count in runs) for runs in axis] for axis in axes]
    edges = [list(pairwise(accumulate(axis, initial=0))) for axis in counts]
    pieces: dict[Place, Any] = {}
    for ends, part in zip(product(*edges), parts, strict=True):
        pieces.update(zip(product(*starmap(range, ends)), part, strict=True))
    widths = tuple(sum(axis, ()) for axis in axes)
    return _joined([pieces[place] for place in sorted(pieces)], steps, output, widths)


def _joined(pieces: list[Any], steps: Survey, output: Place, widths: Sequence[arrays.Runs]) -> Any:
    """If types differ, the output is cut into cells that each lie in one block of every step."""
    from dask.array.core import concatenate_shaped

    slices = [arrays.slices_of(each) for each in widths]
    counts = list(map(len, slices))
    if not steps:
        return concatenate_shaped(pieces, counts) if pieces[1:] else pieces[0]
    if not math.prod(shape := [axis[-1].stop for axis in slices]):
        return steps[-1][1][output].reshape(shape)
    axes = [
        _cells(slices[axis], output[axis], [step[axis] for step, _ in steps])
        for axis in range(len(widths))
    ]
    cells = []
    for along_axes in product(*axes):
        piece, within, paths = zip(*along_axes, strict=True)
        cell = pieces[np.ravel_multi_index(piece, counts)][within]
        for (_, blocks), place in zip(steps, zip(*paths, strict=True), strict=True):
            first = blocks[place].reshape((0, *cell.shape[1:]))
            cell = concatenate_shaped([first, cell], [2] + [1] * (cell.ndim - 1))
        cells.append(cell)
    return concatenate_shaped(cells, list(map(len, axes)))


def _cells(pieces: list[slice], output: int, steps: list[Step]) -> list[tuple[int, slice, Place]]:
    """Along one axis: each cell's piece, its part of that, and its chunk in each step."""
    origin = next(chunk[1] for chunk in steps[-1] if chunk[0] == output)
    starts = [[chunk[1] - origin for chunk in step] for step in steps]
    firsts, length = [piece.start for piece in pieces], pieces[-1].stop
    edges = {edge for each in (firsts, *starts) for edge in each if 0 <= edge < length}
    cells = []
    for start, stop in pairwise([*sorted(edges), length]):
        piece = bisect_right(firsts, start) - 1
        places = (bisect_right(each, start) - 1 for each in starts)
        path = tuple(step[place][0] for step, place in zip(steps, places, strict=True))
        cells.append((piece, slice(start - firsts[piece], stop - firsts[piece]), path))
    return cells
