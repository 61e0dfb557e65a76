"""Finds the shuffles whose index nothing looks at, so that it need not be sent."""

from __future__ import annotations

from collections import defaultdict
from enum import IntEnum
from typing import Any

from dask.dataframe.dask_expr._expr import Fused, Projection, RenameFrame, ResetIndex
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.dataframe.dask_expr._reductions import Aggregate, Unique
from dask.dataframe.dask_expr._shuffle import SetIndexBlockwise, SortValuesBlockwise, _SetIndexPost
from dask.utils import M


class _Use(IntEnum):
    """What an operation does with its inputs' index."""

    REPLACES = 0
    PASSES_ON = 1
    READS = 2


def with_unused_index(exprs: list[Any], shuffles: set[str]) -> set[str]:
    """The names of those `shuffles`, and of the expressions that pass their index on."""
    users = users_of(exprs)
    found: set[str] = set()
    for name in shuffles:
        carriers: set[str] = set()
        if _follow(name, users, carriers) is _Use.REPLACES:
            found |= carriers
    return found


def users_of(exprs: list[Any]) -> dict[str, list[Any]]:
    users = defaultdict(list)
    for expr in exprs:
        for each in expr.dependencies():
            users[each._name].append(expr)
    return users


def _follow(name: str, users: dict[str, list[Any]], carriers: set[str]) -> _Use:
    """PASSES_ON means that the index reaches an expression with no user."""
    carriers.add(name)
    uses = []
    for user in users.get(name, ()):
        use = _use(user, name)
        uses.append(_follow(user._name, users, carriers) if use is _Use.PASSES_ON else use)
    return max(uses, default=_Use.PASSES_ON)


def _use(expr: Any, name: str) -> _Use:
    kind = type(expr)
    if kind is Fused:
        users = users_of(expr.exprs)
        return _follow(name, users, set()) if name in users else _Use.READS
    if kind in (Projection, RenameFrame):
        return _Use.PASSES_ON
    if kind is BlockwiseMerge:
        on_columns = are_columns(expr.left_on, expr.left) and are_columns(expr.right_on, expr.right)
        replaces = on_columns and not (expr.left_index or expr.right_index)
    elif kind is SetIndexBlockwise:
        replaces = are_columns(expr.other, expr.frame) and not expr.append
    elif kind is _SetIndexPost:
        replaces = are_columns(expr.set_name, expr.frame)
    elif kind is Aggregate:
        replaces = expr.kind is Unique or bool((expr.aggregate_kwargs or {}).get("ignore_index"))
    elif kind is ResetIndex:
        replaces = expr.operand("drop") is True
    elif kind is SortValuesBlockwise and expr.sort_function is M.sort_values:
        options = expr.sort_kwargs
        if not are_columns(options["by"], expr.frame) or options.get("key") is not None:
            return _Use.READS
        return _Use.REPLACES if options["ignore_index"] else _Use.PASSES_ON
    else:
        replaces = False
    return _Use.REPLACES if replaces else _Use.READS


def are_columns(labels: Any, frame: Any) -> bool:
    names = labels if isinstance(labels, list | tuple) else [labels]
    return frame.ndim == 2 and all(isinstance(n, str | int) and n in frame.columns for n in names)
