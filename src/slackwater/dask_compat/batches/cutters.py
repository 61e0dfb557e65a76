"""Finds the cutter, if there is one, of an expression that needs more than one row at a time."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe.dask_expr import _expr, _groupby, _reductions, _shuffle
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.utils import M, methodcaller
from pandas.api.types import is_list_like, is_scalar

from slackwater.dask_compat.batches.counting import (
    cut_count,
    cut_extremes,
    cut_head,
    cut_value_counts,
)
from slackwater.dask_compat.batches.explosions import Explosion
from slackwater.dask_compat.batches.grouping import Distinct, Groups
from slackwater.dask_compat.batches.joins import Join
from slackwater.dask_compat.batches.pipeline import Cutter
from slackwater.dask_compat.batches.pivots import Pivot
from slackwater.dask_compat.batches.sorting import Sort
from slackwater.dask_compat.exchanges.indexes import are_columns
from slackwater.dask_compat.exchanges.merges import keys_of
from slackwater.dask_compat.exchanges.totals import Total

_SORT_OPTIONS = {"ascending", "na_position", "ignore_index"}
# Their first steps treat each column apart.
_TOTALS = (
    *(_reductions.Sum, _reductions.Prod, _reductions.Min, _reductions.Max, _reductions.Count),
    *(_reductions.Any, _reductions.All),
)
_GROUP_TOTALS = (
    *(_groupby.Sum, _groupby.Prod, _groupby.Min, _groupby.Max, _groupby.Count, _groupby.Size),
    *(_groupby.First, _groupby.Last, _groupby.Mean, _groupby.Var, _groupby.Std),
    _groupby.DecomposableGroupbyAggregation,
)
_BY_KEYS = (
    *(_reductions.DropDuplicates, _reductions.Unique, _reductions.ValueCounts, _groupby.NUnique),
    *_GROUP_TOTALS,
)


def cutter_of(expr: Any) -> Cutter | None:
    """Of one that takes a partition, or that joins the parts of a reduction."""
    kind: Any = type(expr)
    if kind is _reductions.TreeReduce or kind is _reductions.Aggregate:
        return of_reduction(expr, expr.aggregate_kwargs or {})
    if kind is _reductions.Chunk and expr.kind in (_reductions.DropDuplicates, _reductions.Unique):
        return of_reduction(expr, expr.chunk_kwargs or {})
    if is_pivot(expr):
        return Pivot(adds=expr.kind is _reductions.PivotTableSum)
    if is_total(expr):
        return _by_columns(expr) or _by_counts(expr)
    if kind is _expr.BlockwiseHead and type(expr._meta) in (pd.DataFrame, pd.Series):
        return cut_head
    if kind is _expr.ExplodeSeries and type(expr.frame._meta) is pd.Series:
        return Explosion(None)
    if kind is _expr.ExplodeFrame and type(expr.frame._meta) is pd.Series:
        return Explosion(None, bool(expr.column))  # which a series takes for `ignore_index`
    if kind is _expr.ExplodeFrame and type(expr.frame._meta) is pd.DataFrame:
        return Explosion(_listed(expr.column))
    if kind is _shuffle.SortIndexBlockwise and type(expr._meta) in (pd.DataFrame, pd.Series):
        return Sort(None)
    if kind is _shuffle.SortValuesBlockwise and expr.sort_function is M.sort_values:
        options = dict(expr.sort_kwargs)
        if are_columns(by := options.pop("by"), expr.frame) and options.keys() <= _SORT_OPTIONS:
            return Sort(_listed(by), **options)
    return None


def join_of(merge: Any, left: Any, right: Any) -> Cutter | None:
    """`left` and `right` are the expressions whose partitions the task is given."""
    if type(merge) is not BlockwiseMerge or left._name == right._name:
        return None
    if any(type(e._meta) is not pd.DataFrame for e in (left, right)) or not (on := keys_of(merge)):
        return None
    index = (each.key for each in merge._task("", 0).args[2:])
    return Join(merge.how, on, ((left._name, 0), (right._name, 0)), next(index, None))


def of_reduction(expr: Any, options: dict[str, Any]) -> Cutter | None:
    """Of the step that is given these keywords, and whose rows are about as many as its input's."""
    steps = (*options.get("funcs", ()), *options.get("aggregate_funcs", ()))
    # Another kind's `_meta` may call a user's function, or fail where Dask never asks for it.
    if expr.kind not in _BY_KEYS or not _are_pandas_own(steps) or len(expr.dependencies()) > 1:
        return None
    if type(expr.frame._meta) not in (pd.DataFrame, pd.Series):
        return None
    if expr.kind in (_reductions.DropDuplicates, _reductions.Unique):
        subset, is_numbered = options.get("subset"), expr.kind is _reductions.Unique
        if is_numbered and expr.frame._meta.dtype.name in ("object", "category"):
            return None
        is_numbered |= bool(options.get("ignore_index"))
        return Distinct(subset and _listed(subset), options.get("keep", "first"), is_numbered)
    if expr.kind is _groupby.NUnique:
        return Groups(counts_distinct=True) if "name" in options else None
    if expr.kind is _reductions.ValueCounts:
        return None if options.get("sort") or options.get("normalize") else Groups()
    return Groups()


def _listed(labels: Any) -> list[Any]:
    return list(labels) if isinstance(labels, list | tuple) else [labels]


def _are_pandas_own(steps: Any) -> bool:
    """A user's function could look at the keys."""
    return all(isinstance(own["func"], methodcaller) for _, _, own in steps if "func" in own)


def is_total(expr: Any) -> bool:
    """pandas leaves a column out if it is in the same memory as a series that is grouped by."""
    if not isinstance(expr, _groupby.GroupByChunk):
        return isinstance(expr, _reductions.Chunk) and type(expr) is not _reductions.Aggregate
    series = (each._meta for each in expr.by if isinstance(each, _expr.Expr))
    names = (getattr(each, "name", None) for each in series)
    return expr.frame.ndim == 1 or set(expr.frame.columns).isdisjoint(names)


def is_pivot(expr: Any) -> bool:
    is_first_step = type(expr) is _reductions.Chunk and type(expr.frame._meta) is pd.DataFrame
    return is_first_step and issubclass(expr.kind, _reductions.PivotTableAbstract)


def _by_counts(expr: Any) -> Cutter | None:
    is_series = type(expr.frame._meta) is pd.Series
    if expr.kind is _reductions.Len or (expr.kind is _reductions.Count and is_series):
        return cut_count
    if expr.kind in (_reductions.NLargest, _reductions.NSmallest):
        return cut_extremes if len(_listed(expr.chunk_kwargs.get("columns"))) == 1 else None
    return cut_value_counts if expr.kind is _reductions.ValueCounts and is_series else None


def _by_columns(expr: Any) -> Total | None:
    """None if it must take its input whole."""
    meta, options, key = expr.frame._meta, expr.chunk_kwargs or {}, (expr.frame._name, 0)
    if not isinstance(meta, pd.DataFrame | pd.Series):
        return None
    labels = list(meta.columns) if meta.ndim == 2 else []
    if len(set(labels)) < len(labels) or not all(map(is_scalar, labels)):
        return None
    if expr.kind in _TOTALS and options.get("axis", 0) == 0:
        dtypes = meta.dtypes if meta.ndim == 2 else [meta.dtype]
        are_numbers = all(isinstance(each, np.dtype) and each.kind in "iuf" for each in dtypes)
        return Total(key, labels if meta.ndim == 2 else None) if are_numbers else None
    if expr.kind not in _GROUP_TOTALS:
        return None
    by = [getattr(each, "_meta", each) for each in expr.by]
    by = [each for each in by if not isinstance(each, pd.Series)]
    steps = options.get("funcs", ())
    if not all(is_scalar(each) and each in labels for each in by) or not _are_pandas_own(steps):
        return None
    if meta.ndim == 1:
        return Total(key, None)
    if steps:
        columns = list(dict.fromkeys(own["column"] for _, _, own in steps))
    elif (chosen := options.get("columns")) is not None:
        columns = list(chosen) if is_list_like(chosen) else [chosen]
    else:
        columns = [each for each in labels if each not in by]
    fits_together = len(columns) < 2 or (expr.ndim == 2 and expr._meta.columns.is_unique)
    return Total(key, columns) if fits_together and set(columns) <= set(labels) else None
