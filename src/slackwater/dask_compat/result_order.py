"""Mends two bugs in Dask that hand back the wrong results of one `compute`, on any scheduler.

Dask optimises collections in groups of one kind, and then lists their keys group by group, so
`dask.compute(array, delayed, array)` returns (array, array, delayed). And beside other kinds, it
takes every unused task of a dataframe's graph for a result. Both happen before a scheduler is
called, so they can only be mended inside Dask.
"""

from __future__ import annotations

import itertools
from typing import Any

from dask._expr import Expr, HLGExpr, _ExprSequence, _HLGExprGroup, _HLGExprSequence
from dask.highlevelgraph import HighLevelGraph

_group_by_kind: Any = _HLGExprSequence._tune_down
_mix_kinds: Any = _ExprSequence._simplify_down


def keep_collections_in_order() -> None:
    _HLGExprSequence._tune_down = _group_in_order  # type: ignore[method-assign]
    _ExprSequence._simplify_down = _mix_with_keys  # type: ignore[method-assign]


def _mix_with_keys(self: Any) -> Any:
    layered = [isinstance(operand, HLGExpr) for operand in self.operands]
    if any(layered) and not all(layered):
        self = _ExprSequence(*map(_as_layers, self.operands))
    return _mix_kinds(self)


def _as_layers(operand: Any) -> Any:
    if isinstance(operand, HLGExpr) or not isinstance(operand, Expr):
        return operand
    optimised: Any = operand.optimize()
    graph = HighLevelGraph.from_collections(optimised._name, optimised.__dask_graph__())
    return HLGExpr(dsk=graph, output_keys=optimised.__dask_keys__())


def _group_in_order(self: Any) -> Any:
    grouped = _group_by_kind(self)
    kinds = (getattr(operand, "low_level_optimizer", None) for operand in self.operands)
    if grouped is None or len(list(itertools.groupby(kinds))) == len(grouped.operands):
        return grouped
    whole = _HLGExprGroup(
        dsk=HighLevelGraph.merge(*(operand.hlg for operand in self.operands)),
        low_level_optimizer=lambda graph, keys: grouped._optimized_dsk,
        output_keys=[operand.__dask_keys__() for operand in self.operands],
        postcompute=[operand.postcompute for operand in self.operands],
    )
    return _HLGExprSequence(whole)
