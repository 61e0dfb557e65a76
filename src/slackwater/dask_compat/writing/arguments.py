"""Looks through nested and fused tasks for their calls, and for the values that those are given."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from dask.task_spec import Alias, DataNode, Task, TaskRef
from dask.utils import apply

from slackwater.dask_compat.expansion.templates import Template
from slackwater.dask_compat.private import execute_subgraph

_DEEPEST = 6  # containers around a value
MOST_ITEMS = 4_096  # a longer container is data
_CONTAINERS = tuple, list, dict
_FEW_ITEMS = 16  # not worth remembering


def calls_in(node: Any, blanks: Mapping[Any, Any]) -> Iterator[tuple[Any, list[Any]]]:
    """Each function with its arguments. What is no task counts as the argument of None."""
    if not isinstance(node, Task):
        yield None, [node]
        return
    function, args = node.func, [*node.args, *node.kwargs.values()]
    if function is apply and len(args) > 1 and isinstance(args[1], Task):
        function = getattr(args[0], "value", args[0])
        args = [*args[1].args, *args[2:]]
    for at, each in enumerate(args):
        if isinstance(each, Task):
            yield from calls_in(each, blanks)
        elif isinstance(each, TaskRef | Alias):
            args[at] = blanks.get(each.key)
        elif isinstance(each, DataNode):
            args[at] = each.value
    if type(function) is Template:
        steps, names = function.graph, function.inputs
    elif function is execute_subgraph:
        steps, _, names, *args = args
    else:
        yield function, args
        return
    filled = dict(zip(names, args, strict=False))
    for step in steps.values():
        yield from calls_in(step, filled)


class Finder:
    """Picks values out of containers. A table that many tasks share is looked through once."""

    def __init__(self, is_wanted: Callable[[Any], bool]) -> None:
        self._is_wanted = is_wanted
        self._seen: dict[tuple[int, int], tuple[Any, list[Any]]] = {}  # keeps their ids taken

    def in_rows(self, column: Iterable[Any]) -> list[tuple[int, Any]]:
        """As `within`, for each of many small values. Each find comes with its value's place."""
        found, level = [], list(enumerate(column))
        for _ in range(_DEEPEST):
            found += [each for each in level if each[1] is not None and self._is_wanted(each[1])]
            level = [
                (row, each)
                for row, value in level
                if type(value) in _CONTAINERS and len(value) <= MOST_ITEMS
                for each in (value.values() if type(value) is dict else value)
            ]
        return found

    def within(self, container: Any, depth: int = 0) -> list[Any]:
        if depth > _DEEPEST or len(container) > MOST_ITEMS:
            return []
        if seen := self._seen.get((id(container), depth)):
            return seen[1]
        found = []
        for each in container.values() if type(container) is dict else container:
            value = each.value if type(each) is DataNode else each
            if type(value) in _CONTAINERS:
                found += self.within(value, depth + 1)
            elif self._is_wanted(value):
                found.append(value)
        if depth and len(container) > _FEW_ITEMS:
            self._seen[id(container), depth] = container, found
        return found
