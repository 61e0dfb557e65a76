"""A rechunk as exchanges, one for each part of the array whose blocks must meet.

Along each axis, the new chunks that start in one old chunk form a band. A part is one band of each
axis, so a rechunk that only mixes neighbours never waits for the whole array.
"""

from __future__ import annotations

import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial, reduce
from itertools import groupby, product
from types import FunctionType
from typing import Any

from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.layers import ExchangeLayer
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.twins import stands_for
from slackwater.exchange import arrays
from slackwater.exchange.declaring import declare

# A piece is a task of its own unless there are this many for each task that exchanges would take.
LEAST_PIECES = 1.5

Chunks = tuple[tuple[int, ...], ...]


@dataclass(slots=True)
class _Band:
    sources: list[tuple[int, arrays.Span]]  # by old chunk
    outputs: list[tuple[int, arrays.Runs]]  # by new chunk, with its pieces' widths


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
        exchanged = _exchanged(x, steps[-1], token, module.old_to_new)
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


def _exchanged(x: Any, chunks: Chunks, token: str, old_to_new: Any) -> Any:
    """None if plain tasks are better."""
    crossed = old_to_new(x.chunks, chunks)
    axes = list(map(_bands, x.chunks, crossed))
    pieces = math.prod(sum(map(len, axis)) for axis in crossed)
    cuts = math.prod(sum(len(band.sources) for band in axis) for axis in axes)
    if pieces <= LEAST_PIECES * (cuts + math.prod(map(len, chunks))):
        return None
    name = f"rechunk-merge-{token}"
    layer: dict[Any, Any] = {}
    for number, part in enumerate(product(*axes)):
        sources = (zip(*each, strict=True) for each in product(*(band.sources for band in part)))
        outputs = (zip(*each, strict=True) for each in product(*(band.outputs for band in part)))
        tasks = [Task(None, arrays.cut, TaskRef((x.name, *at)), *spans) for at, spans in sources]
        joins = [((name, *at), arrays.join, *widths) for at, widths in outputs]
        layer |= declare(f"rechunk-{token}-{number}", tasks, dict(enumerate(joins)), len(joins))
    graph = HighLevelGraph.from_collections(name, ExchangeLayer(layer), dependencies=[x])
    return type(x)(graph, name, chunks, meta=x)


def _bands(old: tuple[int, ...], crossed: list[list[tuple[int, slice]]]) -> list[_Band]:
    """`crossed` has, for each new chunk, the old chunks and their slices that make it up."""
    bands = []
    for _, group in groupby(enumerate(crossed), lambda each: each[1][0][0]):
        members = list(group)
        cuts: dict[int, tuple[int, list[slice]]] = {}
        for place, (_, pieces) in enumerate(members):
            for source, piece in pieces:
                cuts.setdefault(source, (place, []))[1].append(piece)
        sources = [
            (source, (old[source], int(slices[0].start), _runs(slices), first, len(members)))
            for source, (first, slices) in cuts.items()
        ]
        outputs = [(new, _runs(piece for _, piece in pieces)) for new, pieces in members]
        bands.append(_Band(sources, outputs))
    return bands


def _runs(slices: Iterable[slice]) -> arrays.Runs:
    widths = (int(each.stop - each.start) for each in slices)
    return tuple((width, len(list(run))) for width, run in groupby(widths))
