"""A rechunk as exchanges, one for each part of the array whose blocks must meet.

Along each axis, the new chunks that start in one old chunk form a band. A part is one band of each
axis, so a rechunk that only mixes neighbours never waits for the whole array.

Where old chunks are cut into many, a band keeps to its own old chunk, and parts share nothing. The
few new chunks that lie on a *seam* between bands are sewn together from their pieces afterwards.
"""

from __future__ import annotations

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial, reduce
from itertools import accumulate, groupby, pairwise, product
from types import FunctionType
from typing import Any

import numpy as np
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.layers import ExchangeLayer
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.expansion.sizes import SizedTasks
from slackwater.dask_compat.private import List
from slackwater.dask_compat.twins import stands_for
from slackwater.exchange import arrays, casts
from slackwater.exchange.declaring import declare
from slackwater.system.collector import collector_paused

# A piece is a task of its own unless there are this many for each task that exchanges would take.
LEAST_PIECES = 1.5
MOST_SEWN = 1 / 3  # of the new chunks along an axis, since their bytes are copied once more

Chunks = tuple[tuple[int, ...], ...]
Pieces = list[tuple[int, slice]]  # a new chunk's old chunks, with their slices
Crossed = list[Pieces]  # by new chunk


@dataclass(slots=True)
class _Band:
    sources: list[tuple[int, arrays.Span]]  # by old chunk
    outputs: dict[int, arrays.Runs]  # by new chunk, with the widths of its pieces in this band
    firsts: Pieces  # of each new chunk in this band

    def ruler(self, old: list[int], new: list[int]) -> arrays.Ruler:
        """Takes the edges of all the old and new chunks."""
        pairs = zip(self.outputs, self.firsts, strict=True)
        outputs = (
            (new[at], new[at + 1], old[source] + int(cut.start)) for at, (source, cut) in pairs
        )
        return arrays.Ruler(tuple(old[source] for source, _ in self.sources), tuple(outputs))

    @property
    def width(self) -> int:
        return sum(width * count for runs in self.outputs.values() for width, count in runs)


@dataclass(slots=True)
class _Region:
    """New chunks whose values and types come from the same bands."""

    outputs: list[int]
    bands: list[int]
    history: casts.History  # of the outputs, through Dask's steps


def install(module: Any) -> None:
    def plan(*args: Any) -> list[list[Chunks]]:
        return [module.plan_rechunk(*args)]

    def compute(x: Any, steps: list[Chunks]) -> Any:
        dasks = partial(reduce, module._compute_rechunk, steps, x)
        if not x.size > 0:  # empty, or of unknown size
            return dasks()
        if len(steps) > 1 and isinstance(x._meta, np.ma.MaskedArray):
            # Whether a block has a mask depends on the values of all that it was joined with.
            return reduce(compute, ([step] for step in steps), x)
        name = x.name  # Dask's own name seeds the sampling of a later sort
        for chunks in steps:
            name = f"rechunk-merge-{(token := tokenize(name, chunks))}"
        exchanged = _exchanged(x, steps, token, module.old_to_new)
        return dasks() if exchanged is None else stands_for(exchanged, dasks)

    # Dask's own function, which checks the arguments, with other steps after that.
    steps: dict[str, Any] = {"plan_rechunk": plan, "_compute_rechunk": compute}
    steps["_choose_rechunk_method"] = lambda *_, **__: "tasks"
    rechunk = module.rechunk
    ours = FunctionType(rechunk.__code__, vars(module) | steps, None, rechunk.__defaults__)

    def route(original: Any, *args: Any, **kwargs: Any) -> Any:
        if not is_on():
            return original(*args, **kwargs)
        given = by_name(original, args, kwargs)
        with collector_paused():
            return ours(**given | ({"method": None} if given.get("method") == "p2p" else {}))

    divert(rechunk, route)


def _exchanged(x: Any, steps: list[Chunks], token: str, old_to_new: Any) -> Any:
    """None if plain tasks are better."""
    chunks = steps[-1]
    crossed = old_to_new(x.chunks, chunks)
    by_step = [old_to_new(*pair) for pair in pairwise([x.chunks, *steps])]
    bands, regions = zip(*map(_axis, x.chunks, crossed, zip(*by_step, strict=True)), strict=True)
    pieces = math.prod(sum(map(len, axis)) for axis in crossed)
    cuts = math.prod(sum(len(band.sources) for band in axis) for axis in bands)
    if pieces <= LEAST_PIECES * (cuts + math.prod(map(len, chunks))):
        return None
    layer = _Layer(x, token, bands, is_surveyed=len(steps) > 1)
    for region in product(*regions):
        layer.add(region)
    graph = HighLevelGraph.from_collections(
        layer.name, layer.finish(x.chunks, *steps), dependencies=[x]
    )
    return type(x)(graph, layer.name, chunks, meta=x)


class _Layer:
    """Where it stands for several of Dask's steps, its sources' types are surveyed."""

    def __init__(self, x: Any, token: str, bands: Sequence[list[_Band]], is_surveyed: bool) -> None:
        self.name = f"rechunk-merge-{token}"
        self._source, self._bands, self._is_surveyed = x.name, bands, is_surveyed
        self._token, self._itemsize, self._tasks = token, x.dtype.itemsize, SizedTasks()
        self._pieces, self._notes = f"rechunk-seam-{token}", f"notes-rechunk-{token}"
        self._tasks.chunk_bytes = {self._pieces: 0.0, self._notes: 0.0}  # too few to tie parts
        self._joins: defaultdict[casts.Place, dict[casts.Place, Any]] = defaultdict(dict)

    def add(self, region: Sequence[_Region]) -> None:
        parts = list(product(*(axis.bands for axis in region)))
        survey: Any = ()
        if self._is_surveyed:
            survey = TaskRef(
                key := (f"survey-rechunk-{self._token}", *(a.outputs[0] for a in region))
            )
            notes = List(*(TaskRef((self._notes, *part)) for part in parts))
            self._tasks[key] = Task(key, casts.survey, tuple(a.history for a in region), notes)
        for at in product(*(axis.outputs for axis in region)):
            if len(parts) > 1:
                self._sew(at, region, survey)
                continue
            join = (casts.join, survey, at) if self._is_surveyed else (arrays.join,)
            self._joins[parts[0]][at] = (self.name, *at), *join, *self._widths(parts[0], at)

    def finish(self, *steps: Chunks) -> ExchangeLayer:
        """Takes the old chunks, and those after each step."""
        old, *between, new = ([[0, *accumulate(map(int, a))] for a in each] for each in steps)
        shares = [
            [tuple(_share(step[at], *ends) for step in between) for ends in pairwise(axis)]
            for at, axis in enumerate(old)
        ]
        cut = casts.cut if self._is_surveyed else arrays.cut
        for number, (part, by_output) in enumerate(self._joins.items()):
            bands = [axis[index] for axis, index in zip(self._bands, part, strict=True)]
            joins = [by_output[at] for at in sorted(by_output)]
            if self._is_surveyed:
                numbers = (tuple(source for source, _ in band.sources) for band in bands)
                joins.append(((self._notes, *part), casts.notes, *numbers))
            axes = (
                [(source, span + axis[source]) for source, span in band.sources]
                for band, axis in zip(bands, shares, strict=True)
            )
            sources = (zip(*each, strict=True) for each in product(*axes))
            tasks = [Task(None, cut, TaskRef((self._source, *at)), *spans) for at, spans in sources]
            label = f"rechunk-{self._token}-{number}"
            rulers = tuple(map(_Band.ruler, bands, old, new))
            self._tasks |= declare(label, tasks, dict(enumerate(joins)), len(joins), rulers=rulers)
            size = self._itemsize * math.prod(band.width for band in bands) / len(tasks)
            self._tasks.chunk_bytes[f"divide-{label}"] = size
        return ExchangeLayer(self._tasks)

    def _sew(self, at: casts.Place, region: Sequence[_Region], survey: Any) -> None:
        axes = [
            {each: bands[each].outputs[new] for each in axis.bands if new in bands[each].outputs}
            for bands, axis, new in zip(self._bands, region, at, strict=True)
        ]
        pieces = []
        for part in product(*axes):
            pieces.append(TaskRef(key := (self._pieces, *at, *part)))
            self._joins[part][at] = key, arrays.pieces_of, *self._widths(part, at)
        key, seams = (self.name, *at), tuple(tuple(axis.values()) for axis in axes)
        # In a list they stay tasks of their own, so no exchange is kept until the next is ready.
        self._tasks[key] = Task(key, casts.sew, survey, at, seams, List(*pieces))

    def _widths(self, part: casts.Place, at: casts.Place) -> Iterator[arrays.Runs]:
        places = zip(self._bands, part, at, strict=True)
        return (axis[band].outputs[new] for axis, band, new in places)


def _axis(
    old: tuple[int, ...], crossed: Crossed, steps: Sequence[Crossed]
) -> tuple[list[_Band], list[_Region]]:
    """`crossed` takes one step to the new chunks, where Dask takes `steps`."""
    starts = [list(accumulate(map(_width, step), initial=0)) for step in steps]

    def trace(outputs: list[int]) -> tuple[list[int], casts.History]:
        """The old chunks that give these their values or only their type, and the way between."""
        needed, history = outputs, list[casts.Step]()
        for step, start in zip(steps[::-1], starts[::-1], strict=True):
            made = tuple((at, start[at], *(each for each, _ in step[at])) for at in needed)
            needed = sorted({each for chunk in made for each in chunk[2:]})
            history.insert(0, made)
        return sorted({*needed, *(n for new in outputs for n, _ in crossed[new])}), tuple(history)

    news = range(len(crossed))
    if len(news) > len(old) and all(old) and all(map(_width, crossed)):
        groups = [list(group) for _, group in groupby(news, lambda new: trace([new])[0])]
        regions = [_Region(group, *trace(group)) for group in groups]
        if sum(len(each.outputs) for each in regions if each.bands[1:]) <= MOST_SEWN * len(news):
            taken: list[dict[int, Pieces]] = [{} for _ in old]
            for new, pieces in enumerate(crossed):
                for piece in pieces:
                    taken[piece[0]][new] = [piece]
            return [_band(old, [source], each) for source, each in enumerate(taken)], regions
    bands, regions = list[_Band](), []
    for _, group in groupby(news, lambda new: crossed[new][0][0]):
        sources, history = trace(outputs := list(group))
        regions.append(_Region(outputs, [len(bands)], history))
        bands.append(_band(old, sources, {new: crossed[new] for new in outputs}))
    return bands, regions


def _band(old: tuple[int, ...], sources: list[int], outputs: dict[int, Pieces]) -> _Band:
    cuts: dict[int, tuple[int, list[slice]]] = {}
    for place, pieces in enumerate(outputs.values()):
        for source, piece in pieces:
            cuts.setdefault(source, (place, []))[1].append(piece)
    spans = []
    for source in sources:
        first, slices = cuts.get(source, (0, []))  # it may only pass on its type
        start = int(slices[0].start) if slices else 0
        spans.append((source, (old[source], start, _runs(slices), first, len(outputs))))
    widths = {new: _runs(each for _, each in pieces) for new, pieces in outputs.items()}
    return _Band(spans, widths, [pieces[0] for pieces in outputs.values()])


def _share(edges: list[int], start: int, stop: int) -> casts.Share:
    after = bisect_right(edges, start)
    inner = edges[after : bisect_left(edges, stop)]
    return after - 1, _runs(slice(*ends) for ends in pairwise([start, *inner, stop]))


def _width(pieces: Pieces) -> int:
    return sum(int(piece.stop - piece.start) for _, piece in pieces)


def _runs(slices: Iterable[slice]) -> arrays.Runs:
    widths = (int(each.stop - each.start) for each in slices)
    return tuple((width, len(list(run))) for width, run in groupby(widths))
