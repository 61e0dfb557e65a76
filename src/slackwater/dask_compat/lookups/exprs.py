"""Makes expressions for a graph that is being built, after Dask has optimised it."""

from __future__ import annotations

from typing import Any

from dask.dataframe.dask_expr._expr import Expr


class Constant(Expr):
    """Each partition of its user takes one of its partitions, whole."""

    ndim = 0

    def _divisions(self) -> Any:
        return None, None


def new(kind: Any, *operands: Any, **attributes: Any) -> Any:
    """Dask's own way would hash the operands, and look in them for collections."""
    expr = object.__new__(kind)
    vars(expr).update(attributes, operands=list(operands), _determ_token=None)
    return expr


def changed(expr: Any, operands: list[Any], **attributes: Any) -> Any:
    """A copy, since other graphs share the expression. It keeps its name unless given another."""
    copy = new(type(expr))
    known = {name: value for name, value in vars(expr).items() if name != "_args"}
    vars(copy).update(known, operands=operands, **attributes)
    return copy
