"""Finds the tasks and folded layers that a graph's outputs need, from the outputs backwards."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from math import prod
from typing import Any

import numpy as np
from dask._task_spec import convert_legacy_task
from dask.blockwise import Blockwise
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.task_spec import DataNode, GraphNode

from slackwater.dask_compat.expansion.delayed_frames import Partitions
from slackwater.dask_compat.expansion.folded import (
    Each,
    Graph,
    Unfolding,
    is_folded,
    keys_in,
    length,
    stays_folded,
    take_layers,
    unfolded,
)
from slackwater.dask_compat.expansion.patterns import Blocks, Expander, expand, name_of_pattern
from slackwater.dask_compat.expansion.renaming import RenamedTasks

LEAST_BLOCKS = 64  # in each of a pattern's layers: fewer cost less as tasks
SPARSEST = 16  # places in the box around a folded layer's blocks, for each of those


def is_known(graph: Any) -> bool:
    """Any other layer may have its own way to cull, so its graph is left to Dask."""
    return isinstance(graph, HighLevelGraph) and all(
        isinstance(layer, MaterializedLayer) or type(layer) is Blockwise or name_of_pattern(layer)
        for layer in graph.layers.values()
    )


def needed_tasks(
    graph: HighLevelGraph, wanted: Sequence[Hashable], expanders: Mapping[Any, Expander]
) -> Graph:
    """None of them is a legacy tuple. A key that the graph lacks is left for its user to miss."""
    return _Culling(graph, len(graph.layers) + len(wanted)).run(wanted, expanders)


class _Culling:
    def __init__(self, graph: HighLevelGraph, users: int) -> None:
        self._users = users  # about the most tasks that could take a frame's partitions
        self._frames: list[Partitions] = []  # whose layers stay folded
        self._taken: set[int] = set()  # their identities, once they are reached
        self._written: Graph = {}  # the tasks that exist already
        self._patterns: dict[Any, Any] = {}  # by name, each after those that it takes from
        self._wholes: dict[Any, RenamedTasks] = {}  # by output, until they are reached
        self._made: Graph = {}
        for layer in graph.layers.values():
            if name := name_of_pattern(layer):
                self._patterns[name] = layer
            else:
                self._add_written(layer.mapping if type(layer) is MaterializedLayer else layer)
        if len(self._patterns) > 1:
            layers = (graph.layers.get(name) for name in graph._toposort_layers())
            ordered = dict.fromkeys(filter(None, map(name_of_pattern, layers)))
            self._patterns = ordered | self._patterns
        self._unreached = self._written.copy()
        self._waiting: list[Hashable] = []
        self._asked: defaultdict[Any, list[Any]] = defaultdict(list)  # by a pattern's name
        self._asked_together: defaultdict[Any, list[Any]] = defaultdict(list)  # folded keys
        self._expanded: dict[Any, Blocks] = {}
        self._shared_names = {key[0] for key in self._written if type(key) is tuple and key}

    def _add_written(self, tasks: Mapping[Any, Any]) -> None:
        """Renamed tasks have been culled once, so they are taken whole or not at all."""
        if type(tasks) is RenamedTasks and tasks.outputs:
            self._wholes.update(dict.fromkeys(tasks.outputs, tasks))
            tasks = {key: tasks.tasks[key] for key in tasks.outputs}
        elif (
            type(tasks) is Partitions
            and stays_folded()
            and tasks.is_worth_taking_whole(self._users)
        ):
            return self._frames.append(tasks)
        self._written.update(tasks.unfolded if isinstance(tasks, Unfolding) else tasks)

    def __contains__(self, key: Any) -> bool:
        return key in self._written or self._has_pattern(key) or any(key in e for e in self._frames)

    def _has_pattern(self, key: Any) -> bool:
        return type(key) is tuple and len(key) > 0 and key[0] in self._patterns

    def run(self, wanted: Iterable[Hashable], expanders: Mapping[Any, Expander]) -> Graph:
        self._waiting += wanted
        made = self._made
        self._follow_written()
        # Once, unless the layers' dependencies are incomplete.
        while self._asked or self._asked_together:
            for name, layer in reversed(self._patterns.items()):
                if (blocks := self._new_blocks(name)) is not None:
                    self._add(expanders.get(name, expand)(layer, blocks), blocks)
                    self._follow_written()
        for key in self._unreached:
            del self._written[key]
        made |= self._written
        return made

    def _new_blocks(self, name: Hashable) -> Blocks | None:
        """Those of a pattern that have been asked for since it was last expanded, in order."""
        parts = list(map(_blocks_in, self._asked_together.pop(name, ())))
        if keys := self._asked.pop(name, ()):
            parts.append(np.array([key[1:] for key in keys], np.int64).T)
        if not parts:
            return None
        earlier = self._expanded.get(name, parts[0][:, :0])
        blocks = np.concatenate([earlier, *parts], axis=1)
        order = np.lexsort(blocks[::-1]) if len(blocks) else np.arange(blocks.shape[1])
        blocks, is_first = blocks[:, order], np.ones(len(order), np.bool_)
        is_first[1:] = (blocks[:, 1:] != blocks[:, :-1]).any(axis=0)
        self._expanded[name] = blocks = blocks[:, is_first]
        if earlier.shape[1]:
            blocks = blocks[:, order[is_first] >= earlier.shape[1]]
        return blocks if blocks.shape[1] else None

    def _add(self, tasks: Graph, blocks: Blocks) -> None:
        for key in (each for task in tasks.values() for each in task.dependencies):
            if key in tasks:
                continue
            if is_folded(key) and self._has_pattern(key) and key[0] not in self._shared_names:
                self._asked_together[key[0]].append(key)
            else:
                self._waiting += keys_in(key)
        layers, count = take_layers(tasks), blocks.shape[1]
        is_wide = sum(map(length, layers)) >= LEAST_BLOCKS * max(len(layers), 1)
        is_worth_it = is_wide and prod((blocks.max(axis=1) + 1).tolist()) <= SPARSEST * count
        self._made |= layers | tasks if is_worth_it and stays_folded() else unfolded(tasks, layers)

    def _follow_written(self) -> None:
        waiting, written, unreached = self._waiting, self._written, self._unreached
        while waiting:
            key: Any = waiting.pop()
            if (node := unreached.pop(key, unreached)) is not unreached:
                if not isinstance(node, GraphNode):
                    node = written[key] = self._modern(key, node)
                if (whole := self._wholes.get(key)) and whole.tasks[key] is node:
                    self._take(whole)
                else:
                    waiting += node.dependencies
            elif key in written:
                continue
            elif self._has_pattern(key):
                self._asked[key[0]].append(key)
            elif (frame := next((each for each in self._frames if key in each), None)) is not None:
                if id(frame) not in self._taken:
                    self._taken.add(id(frame))
                    self._made |= frame.folded()
            elif whole := next((each for each in self._wholes.values() if key in each), None):
                self._take(whole)

    def _take(self, whole: RenamedTasks) -> None:
        self._made.update(whole.folded() if stays_folded() else whole.unfolded)
        self._waiting += whole.outside
        for key in whole.outputs:
            self._wholes.pop(key, None)

    def _modern(self, key: Any, legacy: Any) -> GraphNode:
        node = convert_legacy_task(key, legacy, self)
        return node if isinstance(node, GraphNode) else DataNode(key, node)


def _blocks_in(key: Any) -> Blocks:
    blocks = np.empty((len(key) - 1, length(key)), np.int64)
    for along, index in zip(blocks, key[1:], strict=True):
        along[:] = index.numbers() if type(index) is Each else index
    return blocks
