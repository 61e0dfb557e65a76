"""A collection that a delayed call takes gets keys of its own, so that it is never reused."""

from __future__ import annotations

from itertools import filterfalse
from typing import Any

from dask._task_spec import convert_legacy_graph
from dask.core import flatten
from dask.task_spec import Alias, DataNode, Task, TaskRef

from slackwater.dask_compat import native
from slackwater.dask_compat.expansion.sizes import SizedTasks, chunk_bytes
from slackwater.dask_compat.expansion.templates import Graph
from slackwater.exchange.declaring import Meeting, Section


class RenamedTasks(SizedTasks):
    """All that a collection's `outputs` need."""

    outputs: list[Any]
    outside: set[Any]  # the keys that it uses but lacks


def renamed(expr: Any) -> Graph:
    """Dask nests each task in a new one, which hides an exchange, and keeps the old one too."""
    graph = _modern(expr.expr.__dask_graph__())
    names: dict[Any, Any] = {}
    keys: Graph = {}
    for key in graph:
        if type(key) is tuple and key:
            name = names.get(key[0]) or names.setdefault(key[0], expr._modify_keys(key[0]))
            keys[key] = (name,) + key[1:]  # noqa: RUF005
        else:
            keys[key] = expr._modify_keys(key)

    def nested(node: Any) -> Any:
        needs = [node.key] if isinstance(node, TaskRef) else node.dependencies
        made.outside.update(filterfalse(keys.__contains__, needs))
        return node.substitute(keys)

    rename, made, sizes = native.builtin("rename_task"), RenamedTasks(), chunk_bytes(expr.expr)
    made.outputs = [keys[key] for key in flatten(expr.expr.__dask_keys__()) if key in keys]
    made.outside = set()
    made.chunk_bytes = {expr._modify_keys(name): size for name, size in sizes.items()}
    for key, node in zip(keys.values(), graph.values(), strict=True):
        if type(node) is Task and not node.kwargs:
            made[key] = rename(key, node, keys, nested)
            continue
        made.outside.update(filterfalse(keys.__contains__, node.dependencies))
        if type(node) is Alias and node.target != node.key and node.target in keys:
            made[key] = Alias(key, keys[node.target])
        elif type(node) is DataNode and type(node.value) is tuple:  # such as a take's index
            made[key] = DataNode(key, node.value)
        elif type(node) in (Task, Meeting, Section):
            made[key] = node.substitute(keys, key=key)
        else:
            made[key] = Task(key, expr._identity, node.substitute(keys))
    return made


def _modern(graph: Graph) -> Graph:
    """Converting makes a set and a dict of all keys, even if no task needs it."""
    is_modern = {Task, DataNode}.issuperset(map(type, graph.values()))
    return graph if is_modern else convert_legacy_graph(graph)
