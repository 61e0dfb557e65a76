"""Finds which tasks write, and which their user has marked `once` or `repeatable`."""

from __future__ import annotations

from collections.abc import Hashable, Iterable
from functools import partial, reduce
from operator import or_
from typing import Any

import numpy as np
from dask.task_spec import DataNode, GraphNode, Task, TaskRef
from dask.utils import apply
from msgspec.structs import replace

from slackwater.dask_compat.expansion.templates import Template
from slackwater.dask_compat.lifetimes import cached
from slackwater.dask_compat.marks import Mark, Marked
from slackwater.dask_compat.writing.known import rule_for
from slackwater.graph.batch import GraphError
from slackwater.graph.edges import Numbers
from slackwater.graph.nodes import ATOMS, is_fused, name_of
from slackwater.graph.topology import Topology
from slackwater.graph.updates import updaters
from slackwater.protocol.clients import Options

Choices = list[Options | None]

# Plain numbers, since a flag's arithmetic takes longer than the rest of the search.
_ONCE, _REPEATABLE, _WRITES, _ADDS = map(int, (Mark.ONCE, Mark.REPEATABLE, Mark.WRITES, Mark.ADDS))
_UPDATES = 2 * int(max(Mark))  # only tells a refusal why the task is `once`
_HOLD_NOTHING = ATOMS | {str, bytes, slice, TaskRef}
_DEEPEST = 6  # containers and objects around a dataframe's function
_MOST_ITEMS = 4_096  # a longer container is data


def with_mark(options: Options | None, mark: int, name: Hashable) -> Options | None:
    """`name` is that of the task, for a refusal."""
    if mark & _ADDS and mark & _REPEATABLE:
        raise GraphError(
            f"task {name_of(name)} adds rows to a file or table, so it can't be 'repeatable'; "
            "call the writer outside that annotation"
        )
    if mark & _ONCE:
        if options and options.retries:
            why = "appends, so it runs only 'once'," if mark & _ADDS else "is marked 'once',"
            if mark & _UPDATES:
                why = "replaces a file that its job reads, so it runs only 'once',"
            raise GraphError(f"task {name_of(name)} {why} and can't have 'retries'")
        return replace(options or Options(), once=True, writes=True)
    return replace(options or Options(), repeatable=True) if mark & _REPEATABLE else options


def assign_marks(
    topology: Topology, everywhere: Mark, choices: Choices, kinds: Numbers | None
) -> tuple[Choices, Numbers | None, dict[int, bool]]:
    """Refines `assign_options`. Also returns the writers, whatever their marks, and which `opens`.

    Writing changes no options, so that the steps before a writer can still join its chain.
    """
    search = _Search()
    if not (everywhere or Marked.alive or any(map(search.may_write, topology.functions))):
        return choices, kinds, {}
    marks = topology.by_node(search.task).astype(np.int64)
    # A task's own mark holds. But a writer that appends is not to be called repeatable.
    is_open = (marks & (_ONCE | _REPEATABLE) == 0) | (marks & _ADDS != 0)
    marks[is_open & topology.live] |= int(everywhere)
    marks[updaters(topology, marks == _WRITES)] |= _ONCE | _UPDATES
    found = np.flatnonzero(marks & _WRITES)
    writers = dict(zip(found.tolist(), (marks[found] & int(Mark.OPENS) != 0).tolist(), strict=True))
    marks[marks & (_ONCE | _REPEATABLE) == 0] = 0
    if not marks.any():
        return choices, kinds, writers
    pairs = (marks & ~_WRITES) * len(choices) + (0 if kinds is None else kinds)
    distinct, firsts, numbers = np.unique(pairs, return_index=True, return_inverse=True)
    refined = [
        with_mark(choices[pair % len(choices)], pair // len(choices), topology.key(first))
        for pair, first in zip(distinct.tolist(), firsts.tolist(), strict=True)
    ]
    return refined, numbers.astype(np.int32), writers


def lifetimes(topology: Topology) -> dict[int, int]:
    """The seconds of each node that ends a cached step of a dataframe."""
    if not any(each is cached for each in topology.functions):
        return {}
    seconds = topology.by_node(lambda n: n.args[1] if type(n) is Task and n.func is cached else 0)
    found = np.flatnonzero((seconds != 0) & topology.live)
    return dict(zip(found.tolist(), seconds[found].tolist(), strict=True))


def is_marked(node: Any) -> bool:
    """Whether it calls a function that its user has marked."""
    return bool(Marked.alive and _Search().task(node) & (_ONCE | _REPEATABLE))


class _Search:
    """Remembers what it found in each object. The graph keeps those alive."""

    def __init__(self) -> None:
        self._found: dict[int, int] = {}
        self._rules: dict[int, Any] = {}

    def may_write(self, function: Any) -> bool:
        if type(function) is Template:
            return bool(self._steps(function.graph))
        return function is apply or rule_for(function) is not None

    def task(self, node: Any) -> int:
        if not isinstance(node, Task):
            return self._inside(node.value, 1) if type(node) is DataNode else 0
        function, args = node.func, node.args
        if type(function) is Template:
            return self._steps(function.graph) | self._arguments(args)
        if is_fused(node):
            return self._steps(args[0]) | self._arguments(args[3:])
        mark = self._inside(function, 0) | self._arguments((*args, *node.kwargs.values()))
        if type(function) is Marked:
            function = function.__wrapped__
        if function is apply and args:
            function, args = getattr(args[0], "value", args[0]), ()
        if (rule := self._rules.get(id(function), self)) is self:
            rule = self._rules[id(function)] = rule_for(function)
        return _strictest(mark) | (int(rule(args)) if rule else 0)

    def _steps(self, graph: dict[Any, Any]) -> int:
        """Tasks that Dask has fused are repeatable only if all of them are."""
        if (mark := self._found.get(id(graph))) is None:
            marks = [self.task(node) for node in graph.values() if isinstance(node, Task)]
            mark = reduce(or_, marks, 0)
            if not all(each & _REPEATABLE for each in marks):
                mark &= ~_REPEATABLE
            self._found[id(graph)] = mark
        return mark

    def _arguments(self, args: Iterable[Any]) -> int:
        mark = 0
        for each in args:
            if type(each) not in _HOLD_NOTHING:
                mark |= self.task(each) if isinstance(each, GraphNode) else self._inside(each, 1)
        return mark

    def _inside(self, value: Any, depth: int) -> int:
        """The marks of the functions in a value."""
        kind = type(value)
        if kind is Marked:
            return int(value.mark)
        if kind in _HOLD_NOTHING or depth > _DEEPEST or not Marked.alive:
            return 0
        if (mark := self._found.get(id(value))) is None:
            mark = reduce(or_, [self._inside(each, depth + 1) for each in _parts(value)], 0)
            self._found[id(value)] = mark
        return mark


def _strictest(mark: int) -> int:
    return mark & ~_REPEATABLE if mark & _ONCE and not mark & _ADDS else mark


def _parts(value: Any) -> Iterable[Any]:
    kind = type(value)
    if kind is partial:
        return value.func, *value.args, *value.keywords.values()
    if kind in (tuple, list, dict):
        return () if len(value) > _MOST_ITEMS else value.values() if kind is dict else value
    is_dasks = callable(value) and str(kind.__module__).startswith("dask.dataframe")
    return getattr(value, "__dict__", {}).values() if is_dasks else ()
