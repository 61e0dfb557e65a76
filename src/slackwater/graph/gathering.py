"""Leaves the last step of a `compute`, which only joins a collection's parts, to the client.

On a worker it needs the parts and their whole at once, which may not fit, and the whole must
then travel again.
"""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from dask.core import flatten
from dask.task_spec import Task
from dask.utils import ndimlist

from slackwater.dask_compat.legacy import modernise
from slackwater.graph.nodes import Reader, is_fused
from slackwater.system.imports import imported

_JOINING = ("finalize-hlgfinalizecompute-", "repartitiontofewer-")  # the last is a dataframe's


class Gathering:
    """`keys` are what to ask the cluster for in place of `wanted`."""

    def __init__(self, graph: Mapping[Hashable, Any], wanted: Sequence[Hashable]) -> None:
        self._joins: dict[Hashable, Task] = {}
        self._wanted = wanted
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
        """Takes over `values`, so that each part can be freed once it has been copied."""
        uses = Counter(part for task in self._joins.values() for part in task.dependencies)
        uses.update(self._wanted)
        for key, task in self._joins.items():
            parts = {part: values[part] for part in task.dependencies}
            uses.subtract(parts.keys())
            for part in parts:
                if not uses[part]:
                    del values[part]
            values[key] = _joined(task, parts)
        return values


def _joined(task: Task, parts: dict[Hashable, Any]) -> Any:
    """Fills an array or a frame as Dask does. Its pages take no memory until they are written."""
    arrays, frames = imported("dask.array.core"), imported("dask.dataframe.core")
    if frames and task.func is frames._concat and len(task.args) == 1:
        from slackwater.dask_compat.batches.parts import concatenated

        listed = task.args[0](parts)
        parts.clear()
        return concatenated(listed)
    if not (arrays and task.func is arrays.finalize):
        return task(parts)
    nested = task.args[0](parts)
    depth, blocks = ndimlist(nested), deque(flatten(nested))
    if not all(type(block) is arrays.np.ndarray and block.ndim == depth for block in blocks):
        return task(parts)
    chunks = arrays.chunks_from_arrays(nested)
    del nested
    parts.clear()
    whole = arrays.np.empty(tuple(map(sum, chunks)), blocks[0].dtype)
    for place in arrays.slices_from_chunks(chunks):
        whole[place] = blocks.popleft()
    return whole


def _is_joining(key: Hashable) -> bool:
    name = key[0] if type(key) is tuple and key else key
    return type(name) is str and name.startswith(_JOINING)
