"""Gets the graph out of a collection's expression, with what Dask's optimiser drops from it."""

from __future__ import annotations

from collections.abc import Hashable, Mapping, Sequence
from itertools import chain
from typing import Any

from dask.base import get_annotations
from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph
from dask.utils import ensure_dict

from slackwater.dask_compat.collections import parts_of
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.expansion import culled, expanding
from slackwater.dask_compat.expansion.folded import Graph, folding, take_layers
from slackwater.dask_compat.expansion.rows import settled
from slackwater.dask_compat.expansion.sizes import can_be_folded, layered_parts
from slackwater.dask_compat.lifetimes import CACHE
from slackwater.graph.columns import fuse_columns

Annotations = dict[str, dict[Hashable, Any]]
SPAN = "span"  # the annotation that names a job, which is no reason to leave it unoptimised


def materialise(
    expr: Any, wanted: Sequence[Hashable], may_fold: bool = False
) -> tuple[Graph, Graph, Annotations]:
    """Its tasks, its folded layers, and their annotations.

    Optimising loses annotations, so annotated collections are run as they were written.
    """
    annotated = [part for part in layered_parts(expr) if _is_annotated(part.hlg)]
    may_fold = may_fold and not annotated and can_be_folded(expr)
    with declaring(), expanding(), folding(*parts_of(expr) if may_fold else ()):
        graph = ensure_dict(expr.__dask_graph__(), copy=True)
    vars(expr).pop("_optimized_dsk", None)  # or it would keep the tasks until the job has ended
    graph, layers = settled(graph)
    graph |= layers
    fuse_columns(expr, graph, wanted)
    annotations: Annotations = {}
    for part in annotated:
        with folding():
            needed = culled(written := part.hlg, part.__dask_keys__())
        graph.update(needed)
        for layer in written.layers.values():
            for name, value in (layer.annotations or {}).items():
                for key in filter(needed.__contains__, layer.get_output_keys()):
                    annotations.setdefault(name, {})[key] = value(key) if callable(value) else value
    return graph, take_layers(graph) if layers else {}, annotations


def _is_annotated(graph: HighLevelGraph) -> bool:
    """A cache that the computation itself asks for applies to every task in any case."""
    notes = [layer.annotations for layer in graph.layers.values() if layer.annotations]
    cache = get_annotations().get(CACHE)
    return any({*each} - {SPAN, CACHE} or each.get(CACHE, cache) != cache for each in notes)


def span_of(graph: Any) -> Any:
    """The annotation of the last layer that was built in a span, if any was."""
    if isinstance(graph, HighLevelGraph):
        written = [graph]
    else:
        written = [] if isinstance(graph, Mapping) else [part.hlg for part in layered_parts(graph)]
    notes = [layer.annotations for each in written for layer in each.layers.values()]
    return next((each[SPAN] for each in reversed(notes) if each and SPAN in each), None)


def first_output(expr: Any) -> Hashable | None:
    """A key of the user's own, where Dask asks for that of a step that it has added."""
    outputs = (flatten(list(part.output_keys or ())) for part in layered_parts(expr))
    return next(chain.from_iterable(outputs), None)
