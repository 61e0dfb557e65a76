"""Gives each lookup table a task of its own.

Expressions keep their names, since Dask seeds its sampling with them. They are shared with other
graphs, so only copies are changed.
"""

from __future__ import annotations

from typing import Any

from dask.dataframe.dask_expr._expr import Fused


def expressions(top: Any) -> list[Any]:
    """In place of `top.walk()`: those whose layers make up its graph."""
    found: dict[str, Any] = {}
    waiting = [top]
    while waiting:
        if (expr := waiting.pop())._name not in found:
            expr = found[expr._name] = _planned(expr)
            waiting += expr.dependencies()
    return list(found.values())


def _planned(expr: Any) -> Any:
    return _without_tables(expr) if type(expr) is Fused and expr.npartitions > 1 else expr


def _without_tables(fused: Any) -> Any:
    """Dask would make a member that has one partition again in every task."""
    members = [_planned(each) for each in fused.exprs if each.npartitions > 1]
    inside = {each._name for each in members}
    taken = (other for each in members for other in each.dependencies())
    return _copy(fused, [members, *(each for each in taken if each._name not in inside)])


def _copy(expr: Any, operands: list[Any]) -> Any:
    copy = object.__new__(type(expr))
    vars(copy).update(vars(expr), operands=operands)
    return copy
