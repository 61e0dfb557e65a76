"""What a merge's expression says of its keys."""

from __future__ import annotations

from typing import Any

import pandas as pd
from dask.dataframe.dask_expr import _expr

from slackwater.dask_compat.exchanges.indexes import are_columns
from slackwater.exchange.slices import INDEX


def is_constant(expr: Any) -> bool:
    """A scalar, or the values that `isin` is given."""
    return type(expr) is _expr._DelayedExpr or (expr.npartitions == 1 and expr.ndim == 0)


def keys_of(merge: Any) -> tuple[list[Any], list[Any]] | None:
    """Each side's. None unless all of one side's are columns, or both are indexes."""
    keys: list[list[Any]] = []
    has_columns = False
    for side, labels, by_index in (
        (merge.left, merge.left_on, merge.left_index),
        (merge.right, merge.right_on, merge.right_index),
    ):
        is_flat = not isinstance(side._meta.index, pd.MultiIndex)
        names = [*side._meta.index.names, *side.columns]
        listed = list(labels) if isinstance(labels, list | tuple) else [labels]
        if by_index and is_flat:
            keys.append([INDEX])
        elif not by_index and are_columns(labels, side):
            keys.append(listed)
            has_columns = True
        elif not by_index and all(type(each) is str and names.count(each) == 1 for each in listed):
            keys.append(listed)
    is_usual = len(keys) == 2 and has_columns
    return (keys[0], keys[1]) if is_usual or keys == [[INDEX], [INDEX]] else None
