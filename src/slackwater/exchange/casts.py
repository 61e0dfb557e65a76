"""What Dask's several steps of a rechunk do to blocks that differ in type.

Each step gives a block the type of its first piece, or for masked arrays their common type, and
so may round a value on its way. One exchange stands for all the steps. Each source adds a note of
its type, one task surveys the notes, and if they differ each output repeats the casts.

Each join also drops a mask that hides nothing, and a cut keeps it. So a masked source notes the
blocks of each step in which it hides something, and the survey says which outputs keep a mask.
"""

from __future__ import annotations

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate, pairwise, product, starmap
from typing import Any, NamedTuple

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
Share = tuple[int, arrays.Runs]  # along one axis, a source's first chunk of a step, and its widths


class MaskNote(NamedTuple):
    kind: bytes  # the note that any other source would make
    has_mask: bool
    hiding: list[list[Place]]  # for each step but the last


class MaskSurvey(NamedTuple):
    steps: Survey
    keeping: list[Place]  # the outputs that have a mask even if it hides nothing


def cut(block: Any, *spans: Any, crop: arrays.Crop = ()) -> Rows:
    """Each span is followed by a Share of each step but the last, unless a release stored it."""
    plain = len(arrays.Axis._fields)
    rows = arrays.cut(block, *(span[:plain] for span in spans), crop=crop)
    note = serialize(block[(slice(0),) * len(spans)], dense=True).tobytes()
    if spans[0][plain:] and _may_drop_mask(block):
        steps = zip(*(span[plain:] for span in spans), strict=True)
        has_mask = block.mask is not np.ma.nomask
        hiding = [_hiding(block.mask, step) if has_mask else [] for step in steps]
        note = serialize(MaskNote(note, has_mask, hiding)).tobytes()
    rows.note = note
    return rows


def _may_drop_mask(block: Any) -> bool:
    return isinstance(block, np.ma.MaskedArray) and block.dtype.names is None


def _hiding(mask: Any, shares: Sequence[Share]) -> list[Place]:
    axes = (enumerate(arrays.slices_of(widths), first) for first, widths in shares)
    pieces = (zip(*each, strict=True) for each in product(*axes))
    return [place for place, within in pieces if mask[within].any()]


def notes(runs: list[Rows], *sources: tuple[int, ...]) -> Notes:
    return dict(zip(product(*sources), map(bytes, notes_of(runs)), strict=True))


def survey(axes: tuple[History, ...], parts: list[Notes]) -> Survey | MaskSurvey:
    noted = {place: note for part in parts for place, note in part.items()}
    opened = {note: deserialize(memoryview(note), copy=True) for note in set(noted.values())}
    masks = {at: opened[note] for at, note in noted.items() if type(opened[note]) is MaskNote}
    steps = _types(axes, noted | {place: each.kind for place, each in masks.items()})
    return MaskSurvey(steps, _keeping(axes, masks)) if masks else steps


def _keeping(axes: tuple[History, ...], masks: dict[Place, MaskNote]) -> list[Place]:
    keeping = {place for place, each in masks.items() if each.has_mask}
    by_step = zip(*(each.hiding for each in masks.values()), strict=True)
    hiding = [set[Place]().union(*each) for each in by_step]
    for step, hides in zip(zip(*axes, strict=True), [*hiding, set()], strict=True):
        before, keeping = keeping, set()
        for chunks in product(*step):
            place, first = (tuple(chunk[at] for chunk in chunks) for at in (0, 2))
            if place in hides if any(chunk[3:] for chunk in chunks) else first in before:
                keeping.add(place)
    return sorted(keeping)


def _types(axes: tuple[History, ...], noted: Notes) -> Survey:
    """Empty if every source has the same type. Otherwise Dask's steps are run on empty blocks."""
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
    runs: list[Rows],
    steps: Survey | MaskSurvey,
    output: Place,
    *widths: arrays.Runs,
    crop: arrays.Crop = (),
) -> Any:
    if isinstance(steps, MaskSurvey):
        return _masked(join(runs, steps.steps, output, *widths, crop=crop), output in steps.keeping)
    if not steps:
        return arrays.join(runs, *widths, crop=crop)
    return _joined(arrays.pieces_of(runs, *widths, crop=crop), steps, output, widths)


def sew(
    steps: Survey | MaskSurvey, output: Place, axes: tuple[Seam, ...], parts: list[list[Any]]
) -> Any:
    """Joins an output from the pieces that each of several exchanges has for it."""
    if isinstance(steps, MaskSurvey):
        return _masked(sew(steps.steps, output, axes, parts), output in steps.keeping)
    counts = [[sum(count for _, count in runs) for runs in axis] for axis in axes]
    edges = [list(pairwise(accumulate(axis, initial=0))) for axis in counts]
    pieces: dict[Place, Any] = {}
    for ends, part in zip(product(*edges), parts, strict=True):
        pieces.update(zip(product(*starmap(range, ends)), part, strict=True))
    widths = tuple(sum(axis, ()) for axis in axes)
    return _joined([pieces[place] for place in sorted(pieces)], steps, output, widths)


def _masked(block: Any, keeps_mask: bool) -> Any:
    if _may_drop_mask(block) and not block.mask.any():
        block = block.view()  # it may be a survey's, or another task's
        block._mask = np.zeros(block.shape, bool) if keeps_mask else np.ma.nomask
    return block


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
