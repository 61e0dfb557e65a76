"""Fuses a dataframe's column arithmetic, filters and assignments, partition by partition.

`df["c"] = df.a * df.b` uses the frame three times, so it is no chain, and each such line would
store the whole frame again. Dask's own fusion is not used: it copies a one-partition input's
work into every task that takes it, which repeats that work and changes a random result.
"""

from __future__ import annotations

import sys
from collections import defaultdict
from collections.abc import Hashable, Sequence
from typing import Any

from dask._expr import Expr, HLGExpr
from dask._task_spec import _execute_subgraph
from dask.task_spec import Task, TaskRef


def fuse_columns(expr: Any, graph: dict[Hashable, Any], wanted: Sequence[Hashable]) -> None:
    frames = sys.modules.get("dask.dataframe.dask_expr._expr")
    if frames is None or not isinstance(expr, Expr) or isinstance(expr, HLGExpr):
        return
    kept = {key[0] for key in wanted if type(key) is tuple and key}
    for region in _regions(expr, (frames.Elemwise, frames.Filter), kept):
        for index in range(region[0].npartitions):
            keys = [(member._name, index) for member in region]
            if all(type(graph.get(key)) is Task for key in keys):
                inner = {key: graph.pop(key) for key in keys}
                outer = tuple({key for t in inner.values() for key in t.dependencies} - {*keys})
                arguments = inner, keys[0], outer, *map(TaskRef, outer)
                graph[keys[0]] = Task(keys[0], _execute_subgraph, *arguments)


def _regions(top: Expr, simple: tuple[type, ...], kept: set[Hashable]) -> list[list[Any]]:
    """Simple operations that all stem from one frame, and of which only the first listed is used.

    Frames from two origins may be on two workers, so what joins them is left a task of its own.
    """
    ordered = _inputs_first(top)
    origin: dict[str, str] = {}
    users: defaultdict[str, set[str]] = defaultdict(set)
    for expr, inputs in ordered:
        origins = set()
        for other in inputs:
            users[other._name].add(expr._name)
            if isinstance(expr, simple) and _is_aligned(expr, other):
                origins.add(origin[other._name])
        origin[expr._name] = origins.pop() if len(origins) == 1 else expr._name

    region_of: dict[str, list[Any]] = {}
    regions: list[list[Any]] = []
    for expr, _ in reversed(ordered):
        if origin[name := expr._name] == name:
            continue
        region, *others = [region_of.get(user) for user in users[name]] or [None]
        inside = region is not None and all(other is region for other in others)
        if not (region and inside and name not in kept and _is_aligned(region[0], expr)):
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
        elif expr._name not in seen:
            seen.add(expr._name)
            inputs = [] if isinstance(expr, HLGExpr) else expr.dependencies()
            stack += [(expr, inputs), *((other, None) for other in inputs)]
    return ordered
