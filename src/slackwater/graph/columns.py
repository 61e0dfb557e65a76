"""Fuses a dataframe's column arithmetic, filters and assignments, partition by partition.

`df["c"] = df.a * df.b` uses the frame three times, so it is no chain, and each such line would
store the whole frame again. Dask's own fusion is not used: it copies a one-partition input's
work into every task that takes it, which repeats that work and changes a random result.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from typing import Any

from dask.task_spec import GraphNode, Task, TaskRef

from slackwater.dask_compat.private import (
    Expr,
    HLGExpr,
    column_operations,
    execute_subgraph,
    name_of_expression,
)
from slackwater.graph.nodes import modernise


def fuse_columns(expr: Any, graph: dict[Hashable, Any], wanted: Sequence[Hashable]) -> None:
    simple = column_operations()
    ordered = _inputs_first(expr) if simple and isinstance(expr, Expr) else []
    if sum(isinstance(each, simple) for each, _ in ordered) < 2:
        return
    users = _users(graph, wanted)
    for region in _regions(ordered, simple, users):
        for index in range(region[0].npartitions):
            keys = [(name_of_expression(member), index) for member in region]
            if all(type(graph.get(key)) is Task for key in keys):
                inner = {key: graph.pop(key) for key in keys}
                outer = tuple({key for t in inner.values() for key in t.dependencies} - {*keys})
                arguments = inner, keys[0], outer, *map(TaskRef, outer)
                graph[keys[0]] = Task(keys[0], execute_subgraph, *arguments)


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
        for other in inputs:
            if isinstance(expr, simple) and _is_aligned(expr, other):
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
