"""Makes the tasks of a layered graph that its outputs need, from the outputs backwards."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from itertools import filterfalse
from typing import Any

from dask._task_spec import convert_legacy_task
from dask.blockwise import Blockwise
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.task_spec import DataNode, GraphNode

from slackwater.dask_compat.expansion.patterns import Expander, expand, name_of_pattern
from slackwater.dask_compat.expansion.renaming import RenamedTasks
from slackwater.dask_compat.expansion.templates import Graph


def is_known(graph: Any) -> bool:
    """Any other layer may have its own way to cull, so its graph is left to Dask."""
    return isinstance(graph, HighLevelGraph) and all(
        isinstance(layer, MaterializedLayer) or type(layer) is Blockwise or name_of_pattern(layer)
        for layer in graph.layers.values()
    )


def needed_tasks(
    graph: HighLevelGraph, wanted: Iterable[Hashable], expanders: Mapping[Any, Expander]
) -> Graph:
    """None of them is a legacy tuple. A key that the graph lacks is left for its user to miss."""
    return _Culling(graph).run(wanted, expanders)


class _Culling:
    def __init__(self, graph: HighLevelGraph) -> None:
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
        self._shared_names = {key[0] for key in self._written if type(key) is tuple and key}

    def _add_written(self, tasks: Mapping[Any, Any]) -> None:
        """Renamed tasks have been culled once, so they are taken whole or not at all."""
        if type(tasks) is RenamedTasks and tasks.outputs:
            self._wholes.update(dict.fromkeys(tasks.outputs, tasks))
            tasks = {key: tasks[key] for key in tasks.outputs}
        self._written.update(tasks)

    def __contains__(self, key: Any) -> bool:
        return key in self._written or self._has_pattern(key)

    def _has_pattern(self, key: Any) -> bool:
        return type(key) is tuple and len(key) > 0 and key[0] in self._patterns

    def run(self, wanted: Iterable[Hashable], expanders: Mapping[Any, Expander]) -> Graph:
        self._waiting += wanted
        made, done = self._made, set()
        self._follow_written()
        while self._asked:  # once, unless the layers' dependencies are incomplete
            for name, layer in reversed(self._patterns.items()):
                asked = dict.fromkeys(self._asked.pop(name, ()))
                if keys := sorted(filterfalse(made.__contains__, asked) if name in done else asked):
                    done.add(name)
                    expanders.get(name, expand)(layer, keys, self._need, made)
                    self._follow_written()
        for key in self._unreached:
            del self._written[key]
        made |= self._written
        return made

    def _need(self, name: Hashable, keys: Iterable[Hashable]) -> None:
        is_pattern = name in self._patterns and name not in self._shared_names
        (self._asked[name] if is_pattern else self._waiting).extend(keys)

    def _follow_written(self) -> None:
        waiting, written, unreached = self._waiting, self._written, self._unreached
        while waiting:
            key: Any = waiting.pop()
            if (node := unreached.pop(key, unreached)) is not unreached:
                if not isinstance(node, GraphNode):
                    node = written[key] = self._modern(key, node)
                if (whole := self._wholes.get(key)) and whole[key] is node:
                    self._take(whole)
                else:
                    waiting += node.dependencies
            elif key in written:
                continue
            elif self._has_pattern(key):
                self._asked[key[0]].append(key)
            elif whole := next((each for each in self._wholes.values() if key in each), None):
                self._take(whole)

    def _take(self, whole: RenamedTasks) -> None:
        self._made.update(whole)
        self._waiting += whole.outside
        for key in whole.outputs:
            self._wholes.pop(key, None)

    def _modern(self, key: Any, legacy: Any) -> GraphNode:
        node = convert_legacy_task(key, legacy, self)
        return node if isinstance(node, GraphNode) else DataNode(key, node)
