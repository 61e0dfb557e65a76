"""Which of Dask's expressions can run on a batch of their input's rows."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe.dask_expr import _accessor, _expr, _shuffle
from dask.task_spec import Task
from pandas.api.types import is_scalar
from pandas.core.computation import expressions

from slackwater.dask_compat.batches.partitions import labels_in
from slackwater.dask_compat.batches.pipeline import Labels
from slackwater.dask_compat.exchanges.indexes import are_columns
from slackwater.dask_compat.lookups.planning import Mapper

# Each row of their results depends on that row alone, provided that batches' types agree.
_BY_ROW = (
    *(_expr.Projection, _expr.Assign, _expr.Drop, _expr.RenameFrame, _expr.RenameSeries),
    *(_expr.ToFrame, _expr.Filter, _expr.DropnaFrame, _expr.DropnaSeries, _expr.Fillna),
    *(_expr.Where, _expr.Mask, _expr.Binop, _expr.Unaryop, _expr.IsNa, _expr.NotNull, _expr.Isin),
    *(_expr.Between, _expr.Abs, _expr.Round, _expr.Clip, _expr.ArrowStringConversion),
    *(_expr.ColumnsSetter, _expr.RenameAxis, _expr.ClearDivisions, _expr.ToTimedelta),
)
_SOMETIMES = _accessor.PropertyMap, _accessor.FunctionMap, _expr.AsType, _expr.ToDatetime, _expr.Map
LIGHT = _expr.Projection, _expr.RenameFrame, _expr.ResetIndex, _expr.ToFrame
FILTERS = _expr.Filter, _expr.DropnaFrame, _expr.DropnaSeries
# Functions whose result for one row depends on the others, or on its place among them.
_ACROSS_ROWS = ("cat", "extractall", "get_dummies", "repeat", "tz_localize", "to_period")
_INTO_COLUMNS = ("split", "rsplit", "partition", "rpartition")
_WHOLE_OPERANDS = np.ndarray, pd.Series, pd.DataFrame, pd.Index  # matched with a partition's rows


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
    if kind is _shuffle.AssignPartitioningIndex:
        return Labels.KEYED if type(expr.partitioning_index) is list else None
    if kind is _shuffle._SetPartitionsPreSetIndex:
        return Labels.KEYED if _are_searched_by_row(expr.frame._meta, expr.new_divisions) else None
    return Labels.KEPT if _is_by_row(expr) else None


def task_for(expr: Any, key: Any) -> Any:
    task = expr._task(key, 0)
    if type(expr) is _shuffle._SetPartitionsPreSetIndex:
        return Task(key, as_column, task.func, *task.args, **task.kwargs)
    return task


def as_column(function: Any, keys: Any, *args: Any, **kwargs: Any) -> Any:
    """A sort's outputs, which Dask leaves as an array until it assigns them."""
    return pd.Series(function(keys, *args, **kwargs), keys.index, copy=False)


def _is_by_row(expr: Any) -> bool:
    kind: Any = type(expr)
    if kind is _expr.Index:
        return True
    if {*_BY_ROW, *_SOMETIMES}.isdisjoint(kind.__mro__):
        return False
    if not isinstance(expr._meta, pd.DataFrame | pd.Series):
        return False
    if kind is _accessor.PropertyMap:
        return bool(expr.accessor == "dt")
    if kind is _accessor.FunctionMap:
        given = *expr.operand("args"), *expr.operand("kwargs").values()
        is_across = expr.attr in _ACROSS_ROWS or (expr.attr in _INTO_COLUMNS and expr.ndim == 2)
        is_across |= "infer" in [each for each in given if type(each) is str]  # of a clock's change
        return expr.accessor in ("str", "dt") and not is_across and _are_plain(given)
    if kind is _expr.AsType:  # how a time is written as text depends on the other times
        was, now = (each._meta for each in (expr.frame, expr))
        dtypes = zip(was.dtypes, now.dtypes, strict=True) if was.ndim == 2 else None
        return all(_is_cast_by_row(*each) for each in dtypes or [(was.dtype, now.dtype)])
    if kind is _expr.ToDatetime:  # the format would be taken from the first
        return bool((expr.operand("kwargs") or {}).get("format"))
    if kind is _expr.Map:
        return expr.ndim == 1 and type(expr.operand("arg")) in (dict, Mapper)
    if isinstance(expr, _expr.RenameSeries) and not is_scalar(expr.operand("index")):
        return False  # it changes the labels
    if isinstance(expr, _expr.Binop) and not _is_as_numexpr_does_it(expr):
        return False
    return isinstance(expr, _BY_ROW) and _are_plain(expr.operands)


def _are_searched_by_row(keys: Any, divisions: Any) -> bool:
    """NumPy begins each search where the last one ended, which shows unless all is in order."""
    if not (type(keys) is type(divisions) is pd.Series) or divisions.hasnans:
        return False
    for dtype in (keys.dtype, divisions.dtype):
        is_plain = dtype.kind in "biumM" or (dtype.kind == "f" and isinstance(dtype, np.dtype))
        if not (is_plain or isinstance(dtype, pd.StringDtype)):
            return False
    return bool(divisions.is_monotonic_increasing)


def _are_plain(operands: Any) -> bool:
    return not any(callable(each) or isinstance(each, _WHOLE_OPERANDS) for each in operands)


def _is_cast_by_row(was: Any, now: Any) -> bool:
    is_written = isinstance(now, pd.StringDtype) and was.kind in "biu"
    return bool(was == now or now.kind in "biuf" or is_written)


def _is_as_numexpr_does_it(expr: Any) -> bool:
    """That takes only long columns. It rounds powers otherwise, and widens short numbers."""
    metas = (each._meta for each in expr.dependencies() if expressions.USE_NUMEXPR and each.ndim)
    dtypes = (each for meta in metas for each in (meta.dtypes if meta.ndim == 2 else [meta.dtype]))
    has_short = any(each.kind in "iuf" and each.itemsize < 8 for each in dtypes)
    return "pow" not in expr._name and not has_short
