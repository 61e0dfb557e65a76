"""Leaves the last step of a `compute`, which only joins a collection's parts, to the client.

On a worker it needs the parts and their whole at once, which may not fit, and the whole must
then travel again.
"""

from __future__ import annotations

from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from dask.task_spec import Task

from slackwater.dask_compat.legacy import modernise
from slackwater.graph.nodes import Reader, is_fused

_JOINING = ("finalize-hlgfinalizecompute-", "repartitiontofewer-")  # the last is a dataframe's


class Gathering:
    """`keys` are what to ask the cluster for in place of `wanted`."""

    def __init__(self, graph: Mapping[Hashable, Any], wanted: Sequence[Hashable]) -> None:
        self._joins: dict[Hashable, Task] = {}
        keys: list[Hashable] = []
        for key in wanted:
            parts: list[Hashable] = []
            if _is_joining(key) and type(node := modernise(graph.get(key), graph)) is Task:
                reader = Reader()
                reader.references(node, parts)
                if len(parts) > 1 and not reader.met_handle and not is_fused(node):
                    self._joins[key] = node
            keys += parts if key in self._joins else [key]
        self.keys = list(dict.fromkeys(keys))

    def join(self, values: dict[Hashable, Any]) -> dict[Hashable, Any]:
        return values | {key: task(values) for key, task in self._joins.items()}


def _is_joining(key: Hashable) -> bool:
    name = key[0] if type(key) is tuple and key else key
    return type(name) is str and name.startswith(_JOINING)
