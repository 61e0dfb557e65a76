"""Fuses a dataframe's column arithmetic, filters and assignments, partition by partition.

`df["c"] = df.a * df.b` uses the frame three times, so it is no chain, and each such line would
store the whole frame again. Dask's own fusion is not used: it copies a one-partition input's
work into every task that takes it, which repeats that work and changes a random result.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from itertools import count
from typing import Any

from dask.task_spec import GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.folded import Each, unfold
from slackwater.dask_compat.expansion.templates import Template, make_task
from slackwater.dask_compat.legacy import modernise
from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.private import (
    Expr,
    HLGExpr,
    column_operations,
    name_of_expression,
)


def fuse_columns(expr: Any, graph: dict[Hashable, Any], wanted: Sequence[Hashable]) -> None:
    simple = column_operations()
    ordered = _inputs_first(expr) if simple and isinstance(expr, Expr) else []
    if sum(isinstance(each, simple) for each, _ in ordered) < 2:
        return
    users = _users(graph, wanted)
    for region in _regions(ordered, simple, users):
        names = [name_of_expression(member) for member in region]
        templates: dict[Hashable, Template] = {}
        for index in _indexes(graph, names, region[0].npartitions):
            keys = [(name, index) for name in names]
            if all(type(graph.get(key)) is Task for key in keys):
                inner = {key: graph.pop(key) for key in keys}
                shape, outer = _shape(inner)
                if (template := templates.get(shape)) is None:
                    template = templates[shape] = Template(inner, keys[0], outer)
                graph[keys[0]] = make_task(keys[0], template, (*map(TaskRef, outer),))


def _indexes(graph: dict[Hashable, Any], names: list[Hashable], count: int) -> Sequence[Any]:
    """One for all partitions if all the layers are folded. Otherwise none of them stays so."""
    keys = [(name, Each(range(count))) for name in names]
    if all(key in graph for key in keys):
        return [keys[0][1]]
    unfold(graph, filter(graph.__contains__, keys))
    return range(count)


def _shape(tasks: dict[Any, Task]) -> tuple[Hashable, tuple[Any, ...]]:
    """What is equal for partitions that can share a template, and the keys that this one takes.

    It has the identities of objects, so the tasks must be kept for as long as it is.
    """
    numbers = dict(zip(tasks, count(), strict=False))
    shape: list[Hashable] = []
    for task in tasks.values():
        shape += None, id(task.func), *task.kwargs
        for argument in (*task.args, *task.kwargs.values()):
            if type(argument) is TaskRef:
                shape.append(~numbers.setdefault(argument.key, len(numbers)))
                continue
            shape.append(id(argument))
            if isinstance(argument, GraphNode):
                for key in sorted(argument.dependencies, key=str):
                    shape += ((key, numbers.setdefault(key, len(numbers))),)
    return tuple(shape), tuple(numbers)[len(tasks) :]


def _users(graph: dict[Hashable, Any], wanted: Sequence[Hashable]) -> dict[Hashable, set[Hashable]]:
    """For each name, the names that use its partitions one to one, and None for any other use.

    The tasks are asked, since the expression hides those of delayed values, arrays and bags.
    """
    users: defaultdict[Hashable, set[Hashable]] = defaultdict(set)
    uses: list[tuple[Any, Iterable[Any]]] = [(None, wanted)]
    for key, node in graph.items():
        node = node if isinstance(node, GraphNode) else modernise(node, graph)
        if isinstance(node, GraphNode | TaskRef):
            uses.append((key, [node.key] if isinstance(node, TaskRef) else node.dependencies))
    for key, needs in uses:
        for needed in needs:
            if type(needed) is tuple and len(needed) == 2:
                aligned = type(key) is tuple and key[1:] == needed[1:]
                users[needed[0]].add(key[0] if aligned else None)
    return users


def _regions(
    ordered: list[tuple[Any, list[Any]]],
    simple: tuple[type, ...],
    users: dict[Hashable, set[Hashable]],
) -> list[list[Any]]:
    """Simple operations that all stem from one frame, and of which only the first listed is used.

    Frames from two origins may be on two workers, so what joins them is left a task of its own.
    """
    origin: dict[Hashable, Hashable] = {}
    for expr, inputs in ordered:
        origins = set()
        joins = Marked not in map(type, expr.operands) and isinstance(expr, simple)
        for other in inputs:
            if joins and _is_aligned(expr, other):
                origins.add(origin[name_of_expression(other)])
        origin[name_of_expression(expr)] = (
            origins.pop() if len(origins) == 1 else name_of_expression(expr)
        )

    region_of: dict[Hashable, list[Any]] = {}
    regions: list[list[Any]] = []
    for expr, _ in reversed(ordered):
        if origin[name := name_of_expression(expr)] == name:
            continue
        region, *others = [region_of.get(user) for user in users[name]] or [None]
        inside = region is not None and all(other is region for other in others)
        if not (region and inside and _is_aligned(region[0], expr)):
            regions.append(region := [])
        region.append(expr)
        region_of[name] = region
    return [region for region in regions if len(region) > 1]


def _is_aligned(user: Any, other: Any) -> bool:
    return bool(getattr(other, "npartitions", None) == user.npartitions)


def _inputs_first(top: Expr) -> list[tuple[Any, list[Any]]]:
    ordered, seen = [], set()
    stack: list[tuple[Any, list[Any] | None]] = [(top, None)]
    while stack:
        expr, inputs = stack.pop()
        if inputs is not None:
            ordered.append((expr, inputs))
        elif name_of_expression(expr) not in seen:
            seen.add(name_of_expression(expr))
            inputs = [] if isinstance(expr, HLGExpr) else expr.dependencies()
            stack += [(expr, inputs), *((other, None) for other in inputs)]
    return ordered
