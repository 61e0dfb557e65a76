"""Mends a bug in Dask that hands results back in the wrong order, on any scheduler.

Dask optimises collections in groups of one kind, and then lists their keys group by group, so
`dask.compute(array, delayed, array)` returns (array, array, delayed). That happens before a
scheduler is called, so it can only be mended inside Dask.
"""

from __future__ import annotations

import itertools
from typing import Any

from dask._expr import _HLGExprGroup, _HLGExprSequence
from dask.highlevelgraph import HighLevelGraph

_group_by_kind: Any = _HLGExprSequence._tune_down


def keep_collections_in_order() -> None:
    _HLGExprSequence._tune_down = _group_in_order  # type: ignore[method-assign]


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
