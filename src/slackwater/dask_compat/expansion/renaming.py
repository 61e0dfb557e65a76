"""A collection that a delayed call takes gets keys of its own, so that it is never reused."""

from __future__ import annotations

from operator import methodcaller
from typing import Any

from dask._task_spec import convert_legacy_graph
from dask.task_spec import Alias, DataNode, Task

from slackwater.dask_compat import native
from slackwater.dask_compat.expansion.sizes import SizedTasks, chunk_bytes
from slackwater.dask_compat.expansion.templates import Graph
from slackwater.exchange.declaring import Meeting, Section


def renamed(expr: Any) -> Graph:
    """Dask nests each task in a new one, which hides an exchange, and keeps the old one too."""
    graph = convert_legacy_graph(expr.expr.__dask_graph__())
    names: dict[Any, Any] = {}
    keys: Graph = {}
    for key in graph:
        if type(key) is tuple and key:
            name = names.get(key[0]) or names.setdefault(key[0], expr._modify_keys(key[0]))
            keys[key] = (name,) + key[1:]  # noqa: RUF005
        else:
            keys[key] = expr._modify_keys(key)

    rename, nested = native.builtin("rename_task"), methodcaller("substitute", keys)
    made, sizes = SizedTasks(), chunk_bytes(expr.expr)
    made.chunk_bytes = {expr._modify_keys(name): size for name, size in sizes.items()}
    for key, node in zip(keys.values(), graph.values(), strict=True):
        if type(node) is Task and not node.kwargs:
            made[key] = rename(key, node, keys, nested)
        elif type(node) is Alias and node.target != node.key and node.target in keys:
            made[key] = Alias(key, keys[node.target])
        elif type(node) is DataNode and type(node.value) is tuple:  # such as a take's index
            made[key] = DataNode(key, node.value)
        elif type(node) in (Task, Meeting, Section):
            made[key] = node.substitute(keys, key=key)
        else:
            made[key] = Task(key, expr._identity, node.substitute(keys))
    return made
