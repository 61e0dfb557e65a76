"""A collection that a delayed call takes gets keys of its own, so that it is never reused."""

from __future__ import annotations

from collections.abc import Iterable
from itertools import filterfalse
from typing import Any

from dask._task_spec import convert_legacy_graph
from dask.core import flatten
from dask.task_spec import Alias, DataNode, Task, TaskRef

from slackwater.dask_compat import native
from slackwater.dask_compat.expansion.folded import (
    Graph,
    folding,
    is_folded,
    keys_in,
    take_layers,
    unfolded,
)
from slackwater.dask_compat.expansion.rows import FoldedGraph, settled
from slackwater.dask_compat.expansion.sizes import can_be_folded, chunk_bytes
from slackwater.exchange.declaring import Meeting, Section


class RenamedTasks(FoldedGraph):
    """All that a collection's `outputs` need."""

    def __init__(self, graph: Graph, outputs: list[Any], outside: set[Any], sizes: Any) -> None:
        super().__init__(graph, take_layers(graph))
        self.outputs, self.chunk_bytes = outputs, sizes
        self.outside = outside  # the keys that it uses but lacks

    def __reduce__(self) -> Any:
        return RenamedTasks, (self.unfolded, self.outputs, self.outside, self.chunk_bytes)


def renamed(expr: Any) -> RenamedTasks:
    """Dask nests each task in a new one, which hides an exchange, and keeps the old one too."""
    with folding(*[expr.expr] * can_be_folded(expr.expr)):
        graph, layers = settled(expr.expr.__dask_graph__())
    outputs = list(flatten(expr.expr.__dask_keys__()))
    if layers and not (all(map(graph.__contains__, outputs)) and _are_closed(graph, layers)):
        graph, layers = unfolded(graph, layers), {}
    graph = graph | layers if layers else _modern(graph)
    names: dict[Any, Any] = {}
    keys: Graph = {}
    for key in graph:
        if type(key) is tuple and key:
            name = names.get(key[0]) or names.setdefault(key[0], expr._modify_keys(key[0]))
            keys[key] = (name,) + key[1:]  # noqa: RUF005
        else:
            keys[key] = expr._modify_keys(key)
    own, in_layers, outside = list(keys.values()), {key[0] for key in layers}, set()

    def note(needs: Iterable[Any]) -> None:
        for key in list(filterfalse(keys.__contains__, needs)):
            if type(key) is tuple and key and (key[0] in in_layers or is_folded(key)):
                keys[key] = (names[key[0]],) + key[1:]  # noqa: RUF005
            else:
                outside.add(key)

    def nested(node: Any) -> Any:
        note([node.key] if isinstance(node, TaskRef) else node.dependencies)
        return node.substitute(keys)

    rename, made = native.builtin("rename_task"), dict[Any, Any]()
    for key, node in zip(own, graph.values(), strict=True):
        if type(node) is Task and not node.kwargs:
            made[key] = rename(key, node, keys, nested)
            continue
        note(node.dependencies)
        if type(node) is Alias and node.target != node.key and node.target in keys:
            made[key] = Alias(key, keys[node.target])
        elif type(node) is DataNode and type(node.value) is tuple:  # such as a take's index
            made[key] = DataNode(key, node.value)
        elif type(node) in (Task, Meeting, Section):
            made[key] = node.substitute(keys, key=key)
        else:
            made[key] = Task(key, expr._identity, node.substitute(keys))
    sizes = {expr._modify_keys(name): size for name, size in chunk_bytes(expr.expr).items()}
    return RenamedTasks(made, [keys[key] for key in outputs if key in keys], outside, sizes)


def _are_closed(graph: Graph, layers: Graph) -> bool:
    """Whether the graph has all that its layers take, so that one name does for all their rows."""
    names = {key[0] for key in layers}
    needs = (key for task in layers.values() for key in task.dependencies if is_folded(key))
    return all(all(map(graph.__contains__, keys_in(key))) for key in needs if key[0] not in names)


def _modern(graph: Graph) -> Graph:
    """Converting makes a set and a dict of all keys, even if no task needs it."""
    is_modern = {Task, DataNode}.issuperset(map(type, graph.values()))
    return graph if is_modern else convert_legacy_graph(graph)
