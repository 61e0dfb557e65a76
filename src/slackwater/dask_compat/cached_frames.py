"""Ends a task at each step of a dataframe that was made under `dask.annotate(cache=...)`.

Until its graph is built, such a step differs from Dask's only by a mark on its function. So it is
aligned, optimised and sampled as it would be with no cache.
"""

from __future__ import annotations

from functools import partial
from typing import Any

from dask.dataframe.dask_expr._expr import Blockwise, Expr, Fused
from dask.dataframe.dask_expr.io.io import FusedIO
from dask.task_spec import Task, TaskRef

from slackwater.dask_compat.expansion.frames import uniform
from slackwater.dask_compat.lifetimes import cached
from slackwater.dask_compat.lookups.exprs import changed, new
from slackwater.dask_compat.marks import Marked, same

_MADE_OF_OPERANDS = "_args", "_kwargs", "apply_func"


class Cached(Expr):
    """Has the name of the expression that it replaces. With no `seconds`, it only passes on."""

    _parameters = ["frame", "seconds"]  # noqa: RUF012

    @property
    def _meta(self) -> Any:
        return self.frame._meta

    @property
    def npartitions(self) -> Any:
        return self.frame.npartitions

    def _divisions(self) -> Any:
        return self.frame.divisions

    @uniform
    def _task(self, name: Any, index: Any) -> Task:
        part = TaskRef((self.frame._name, index))
        return Task(name, cached, part, self.seconds) if self.seconds else Task(name, same, part)


def with_cache(expr: Any) -> Any:
    """What stands for it in a graph. Fused steps are taken apart, if one of them is cached."""
    if not (Marked.cached and _lifetime(expr)):
        return expr
    if type(expr) is Fused:
        return new(Cached, expr.exprs[0], 0, _name=expr._name)
    label, _, token = expr._name.rpartition("-")
    step = changed(expr, _unwrapped(expr.operands), _name=f"{label}-step-{token}", is_step=True)
    for name in _MADE_OF_OPERANDS:
        vars(step).pop(name, None)
    return new(Cached, step, _lifetime(expr), _name=expr._name)


def _lifetime(expr: Any) -> int:
    if type(expr) is Fused:
        return max(map(_lifetime, expr.exprs))
    if type(expr) is FusedIO and "is_step" not in vars(expr):
        return _lifetime(expr.operand("_expr"))
    is_new = isinstance(expr, Blockwise) and "is_step" not in vars(expr)
    return _lifetime_in(expr.operands) if is_new else 0


def _lifetime_in(value: Any) -> int:
    if (kind := type(value)) is Marked:
        return value.seconds  # type: ignore[no-any-return]
    if kind is partial:
        value = value.func, value.args, value.keywords
    elif kind not in (list, tuple, dict):
        return 0
    return max(map(_lifetime_in, value.values() if kind is dict else value), default=0)


def _unwrapped(operands: list[Any]) -> list[Any]:
    """A wrapper would cost `Series.map` a call for each row."""
    return [e.__wrapped__ if type(e) is Marked and not e.mark else e for e in operands]
