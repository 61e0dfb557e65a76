"""Gets the graph out of a collection's expression, with what Dask's optimiser drops from it."""

from __future__ import annotations

from collections.abc import Hashable, Mapping, Sequence
from itertools import chain
from typing import Any

from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import DataNode, GraphNode, TaskRef
from dask.utils import ensure_dict

from slackwater.dask_compat.collections import parts_of
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.expansion import culled, expanding
from slackwater.dask_compat.expansion.folded import Graph, folding, is_folded, take_layers, unfolded
from slackwater.dask_compat.expansion.sizes import layered_parts
from slackwater.graph.columns import fuse_columns
from slackwater.graph.nodes import modernise
from slackwater.graph.rows import Rows

Annotations = dict[str, dict[Hashable, Any]]
SPAN = "span"  # the annotation that names a job, which is no reason to leave it unoptimised


def materialise(
    expr: Any, wanted: Sequence[Hashable], may_fold: bool = False
) -> tuple[Graph, Graph, Annotations]:
    """Its tasks, its folded layers, and their annotations.

    Optimising loses annotations, so annotated collections are run as they were written.
    """
    with declaring(), expanding(), folding(*parts_of(expr) if may_fold else ()):
        graph = ensure_dict(expr.__dask_graph__(), copy=True)
    vars(expr).pop("_optimized_dsk", None)  # or it would keep the tasks until the job has ended
    if has_layers := may_fold and any(map(is_folded, graph)):
        graph = _beside_layers(graph)
    fuse_columns(expr, graph, wanted)
    annotations: Annotations = {}
    for part in layered_parts(expr):
        written = part.hlg
        if all({*(layer.annotations or ())} <= {SPAN} for layer in written.layers.values()):
            continue
        needed = culled(written, part.__dask_keys__())
        graph.update(needed)
        for layer in written.layers.values():
            for name, value in (layer.annotations or {}).items():
                for key in filter(needed.__contains__, layer.get_output_keys()):
                    annotations.setdefault(name, {})[key] = value(key) if callable(value) else value
    return graph, take_layers(graph) if has_layers else {}, annotations


def _beside_layers(graph: Graph) -> Graph:
    """Only the graph's keys tell a legacy tuple's references from its data, so it is read now."""
    layers = take_layers(graph)
    if (rows := Rows(graph, layers)).repeat_a_key():
        return unfolded(graph, layers)
    for key, node in graph.items():
        if not isinstance(node, GraphNode):
            node = modernise(node, rows)
            graph[key] = node if isinstance(node, GraphNode | TaskRef) else DataNode(key, node)
    return graph | layers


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
