"""Numbers the tasks of folded layers, and finds them by key without making any key."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Hashable, Mapping
from contextlib import suppress
from functools import cached_property
from itertools import accumulate
from typing import Any

import numpy as np
from dask.task_spec import DataNode, GraphNode, TaskRef
from numpy.typing import NDArray

from slackwater.dask_compat.expansion.folded import (
    Each,
    Graph,
    Unfolding,
    length,
    take_layers,
    unfolded,
)
from slackwater.dask_compat.legacy import modernise

Numbers = NDArray[np.int32]

_WHOLE = int, np.integer


class Rows:
    """The graph's own tasks have the first numbers. Each layer's rows follow, in order.

    Keys of one name and length share a table, which has the number at the key's indexes.
    """

    def __init__(self, graph: Mapping[Any, Any], layers: Mapping[Any, Any]) -> None:
        self._graph = graph
        self.bounds = list(accumulate(map(length, layers), initial=len(graph)))
        self._tables: dict[tuple[Hashable, int], Numbers] = {}
        spans = defaultdict(list)
        for key, start, stop in zip(layers, self.bounds, self.bounds[1:], strict=False):
            spans[key[0], len(key)].append((_indexes(key), start, stop))
        for name, own in spans.items():
            shape = np.max([[np.max(axis) + 1 for axis in indexes] for indexes, _, _ in own], 0)
            table = self._tables[name] = np.full(shape, -1, np.int32)
            for indexes, start, stop in own:
                table[indexes] = np.arange(start, stop, dtype=np.int32)

    def repeat_a_key(self) -> bool:
        """Whether some task is in two layers, or also in the graph itself."""
        count = sum(int(np.count_nonzero(table >= 0)) for table in self._tables.values())
        return count < self.bounds[-1] - self.bounds[0] or any(
            self.find(key) >= 0 for key in self._graph
        )

    def __contains__(self, key: Any) -> bool:
        return key in self._graph or self.find(key) >= 0

    def find(self, key: Any) -> int:
        """-1 unless it is a row's."""
        if type(key) is not tuple or not key:
            return -1
        if (table := self._tables.get((key[0], len(key)))) is None:
            return -1
        indexes = key[1:]
        for at, size in zip(indexes, table.shape, strict=True):
            if not (isinstance(at, _WHOLE) and 0 <= at < size):
                return -1
        return table.item(indexes)

    def find_all(self, key: Any) -> Numbers:
        """As `find`, for each row of a folded key."""
        found = np.full(length(key), -1, np.int32)
        if (table := self._tables.get((key[0], len(key)))) is not None:
            with suppress(TypeError, ValueError):  # it has text where the table has a number
                indexes, within = _indexes(key), np.ones(len(found), np.bool_)
                for axis, size in zip(indexes, table.shape, strict=True):
                    within &= (axis >= 0) & (axis < size)
                found[within] = table[tuple(axis[within] for axis in indexes)]
        return found


class FoldedGraph(Unfolding):
    """A graph that is `settled`, as Dask may read it."""

    def __init__(self, tasks: Graph, layers: Graph) -> None:
        self.tasks, self.layers = tasks, layers

    def folded(self) -> Graph:
        return self.tasks | self.layers

    @cached_property
    def _rows(self) -> Rows:
        return Rows(self.tasks, self.layers)

    def __contains__(self, key: Any) -> bool:
        return key in self._rows

    def __len__(self) -> int:
        return len(self.tasks) + sum(map(length, self.layers))

    def __reduce__(self) -> Any:
        return dict, (self.unfolded,)


def _indexes(key: Any) -> tuple[Any, ...]:
    axes = (each.numbers() if type(each) is Each else np.int64(each) for each in key[1:])
    return tuple(np.broadcast_arrays(*axes))


def settled(graph: Graph) -> tuple[Graph, Graph]:
    """A graph's own tasks, and its folded layers. If it has any, no key is in both.

    Only the keys tell a legacy tuple's references from its data, so those are then converted.
    """
    if not (layers := take_layers(graph)):
        return graph, layers
    if (rows := Rows(graph, layers)).repeat_a_key():
        return unfolded(graph, layers), {}
    for key, node in graph.items():
        if not isinstance(node, GraphNode):
            node = modernise(node, rows)
            graph[key] = node if isinstance(node, GraphNode | TaskRef) else DataNode(key, node)
    return graph, layers
