"""A rechunk as exchanges, one for each part of the array whose blocks must meet.

Along each axis, the new chunks that start in one old chunk form a band. A part is one band of each
axis, so a rechunk that only mixes neighbours never waits for the whole array.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial, reduce
from itertools import accumulate, groupby, pairwise, product
from types import FunctionType
from typing import Any

from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.layers import ExchangeLayer
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.twins import stands_for
from slackwater.exchange import arrays, casts
from slackwater.exchange.declaring import declare

# A piece is a task of its own unless there are this many for each task that exchanges would take.
LEAST_PIECES = 1.5

Chunks = tuple[tuple[int, ...], ...]
Crossed = list[list[tuple[int, slice]]]  # each new chunk's old chunks, with their slices


@dataclass(slots=True)
class _Band:
    sources: list[tuple[int, arrays.Span]]  # by old chunk
    outputs: list[tuple[int, arrays.Runs]]  # by new chunk, with its pieces' widths
    history: casts.History  # of the outputs, through Dask's steps


def install(module: Any) -> None:
    def plan(*args: Any) -> list[list[Chunks]]:
        return [module.plan_rechunk(*args)]

    def compute(x: Any, steps: list[Chunks]) -> Any:
        dasks = partial(reduce, module._compute_rechunk, steps, x)
        if not x.size > 0:  # empty, or of unknown size
            return dasks()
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
        return ours(**given | ({"method": None} if given.get("method") == "p2p" else {}))

    divert(rechunk, route)


def _exchanged(x: Any, steps: list[Chunks], token: str, old_to_new: Any) -> Any:
    """None if plain tasks are better."""
    chunks = steps[-1]
    crossed = old_to_new(x.chunks, chunks)
    by_step = [old_to_new(*pair) for pair in pairwise([x.chunks, *steps])]
    axes = list(map(_bands, x.chunks, crossed, zip(*by_step, strict=True)))
    pieces = math.prod(sum(map(len, axis)) for axis in crossed)
    cuts = math.prod(sum(len(band.sources) for band in axis) for axis in axes)
    if pieces <= LEAST_PIECES * (cuts + math.prod(map(len, chunks))):
        return None
    name = f"rechunk-merge-{token}"
    layer: dict[Any, Any] = {}
    for number, part in enumerate(product(*axes)):
        layer |= _part(f"rechunk-{token}-{number}", x.name, name, part, len(steps) > 1)
    graph = HighLevelGraph.from_collections(name, ExchangeLayer(layer), dependencies=[x])
    return type(x)(graph, name, chunks, meta=x)


def _part(label: str, old: str, new: str, part: Sequence[_Band], surveyed: bool) -> dict[Any, Any]:
    """Where it stands for several of Dask's steps, its sources' types are `surveyed`."""
    sources = (zip(*each, strict=True) for each in product(*(band.sources for band in part)))
    outputs = (zip(*each, strict=True) for each in product(*(band.outputs for band in part)))
    joins: list[tuple[Any, ...]]
    if surveyed:
        cut, survey = casts.cut, TaskRef((f"survey-{label}", 0))
        joins = [((new, *at), casts.join, survey, at, *widths) for at, widths in outputs]
        joins.append((survey.key, casts.survey, *(band.history for band in part)))
    else:
        cut, joins = arrays.cut, [((new, *at), arrays.join, *widths) for at, widths in outputs]
    tasks = [Task(None, cut, TaskRef((old, *at)), *spans) for at, spans in sources]
    return declare(label, tasks, dict(enumerate(joins)), len(joins))


def _bands(old: tuple[int, ...], crossed: Crossed, steps: Sequence[Crossed]) -> list[_Band]:
    """`crossed` takes one step to the new chunks, where Dask takes `steps`."""
    starts = [list(accumulate(map(_width, step), initial=0)) for step in steps]
    bands = []
    for _, group in groupby(enumerate(crossed), lambda each: each[1][0][0]):
        members = list(group)
        cuts: dict[int, tuple[int, list[slice]]] = {}
        for place, (_, pieces) in enumerate(members):
            for source, piece in pieces:
                cuts.setdefault(source, (place, []))[1].append(piece)
        needed: list[int] = [new for new, _ in members]
        history: list[casts.Step] = []
        for step, start in zip(steps[::-1], starts[::-1], strict=True):
            made = tuple((at, start[at], *(each for each, _ in step[at])) for at in needed)
            needed = sorted({each for chunk in made for each in chunk[2:]})
            history.insert(0, made)
        sources = []
        for source in (needed := sorted({*needed, *cuts})):
            first, slices = cuts.get(source, (0, []))  # it may only pass on its type
            start_at = int(slices[0].start) if slices else 0
            sources.append((source, (old[source], start_at, _runs(slices), first, len(members))))
        outputs = [(new, _runs(piece for _, piece in pieces)) for new, pieces in members]
        bands.append(_Band(sources, outputs, (tuple(needed), tuple(history))))
    return bands


def _width(pieces: list[tuple[int, slice]]) -> int:
    return sum(int(piece.stop - piece.start) for _, piece in pieces)


def _runs(slices: Iterable[slice]) -> arrays.Runs:
    widths = (int(each.stop - each.start) for each in slices)
    return tuple((width, len(list(run))) for width, run in groupby(widths))
