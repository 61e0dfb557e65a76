"""Which of Dask's expressions can run on a batch of their input's rows."""

from __future__ import annotations

from typing import Any

import pandas as pd
from dask.dataframe.dask_expr import _accessor, _expr, _shuffle
from dask.task_spec import Task
from pandas.api.types import is_scalar

from slackwater.dask_compat import by_row
from slackwater.dask_compat.batches.partitions import labels_in
from slackwater.dask_compat.batches.pipeline import Labels
from slackwater.dask_compat.exact import Check, Operation, is_listed
from slackwater.dask_compat.exchanges.indexes import are_columns

LIGHT = _expr.Projection, _expr.RenameFrame, _expr.ResetIndex, _expr.ToFrame
FILTERS = _expr.Filter, _expr.DropnaFrame, _expr.DropnaSeries


def splits(expr: Any) -> bool:
    return type(expr) is _accessor.FunctionMap and expr.attr in ("split", "rsplit", "findall")


def labels_of(expr: Any) -> Labels | None:
    """None unless it works row by row."""
    kind = type(expr)
    if kind is _expr.ResetIndex:
        return Labels.NUMBERED
    if kind is _shuffle._SetIndexPost:
        is_one = is_scalar(expr.set_name) and are_columns(expr.set_name, expr.frame)
        return Labels.REPLACED if is_one and expr._meta.index.dtype != object else None
    if kind is _shuffle.SetIndexBlockwise:
        is_usual = are_columns(expr.other, expr.frame) and not expr.append
        has_objects = object in list(labels_in(expr._meta.index).dtypes)
        return Labels.REPLACED if is_usual and not has_objects else None
    if kind is _shuffle._SetPartitionsPreSetIndex:
        return Labels.KEYED if _are_searched_by_row(expr.frame._meta, expr.new_divisions) else None
    if by_row.check_of(expr) is None:
        return None
    return Labels.KEYED if kind is _shuffle.AssignPartitioningIndex else Labels.KEPT


def check_of(expr: Any) -> Check:
    """Of one that works row by row."""
    if type(expr) is _shuffle._SetPartitionsPreSetIndex:
        return Check(Operation.SEARCH, ((expr.frame._name, 0),))
    return by_row.check_of(expr) or Check(Operation.MOVE)  # of labels


def task_for(expr: Any, key: Any) -> Any:
    task = expr._task(key, 0)
    if type(expr) is _shuffle._SetPartitionsPreSetIndex:
        return Task(key, as_column, task.func, *task.args, **task.kwargs)
    return task


def as_column(function: Any, keys: Any, *args: Any, **kwargs: Any) -> Any:
    """A sort's outputs, which Dask leaves as an array until it assigns them."""
    return pd.Series(function(keys, *args, **kwargs), keys.index, copy=False)


def _are_searched_by_row(keys: Any, divisions: Any) -> bool:
    """NumPy begins each search where the last one ended, which shows unless all is in order."""
    if not (type(keys) is type(divisions) is pd.Series) or divisions.hasnans:
        return False
    is_ordered = is_listed(Operation.SEARCH, [divisions.dtype])
    return is_ordered and bool(divisions.is_monotonic_increasing)
