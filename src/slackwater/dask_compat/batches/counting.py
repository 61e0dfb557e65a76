"""First steps of reductions that are exact from each batch's own: counts, and a few rows."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import numpy as np
import pandas as pd

from slackwater.dask_compat.batches.buckets import require
from slackwater.dask_compat.batches.partitions import Spacing, Spooled
from slackwater.dask_compat.exact import Operation
from slackwater.exchange.slices import CannotSliceError

_COUNTS_SORT = "stable" if int(pd.__version__.partition(".")[0]) >= 3 else "quicksort"


def _large_input(task: Any, values: dict[Any, Any]) -> tuple[Any, Spooled]:
    (key,) = task.dependencies
    if type(rows := values[key]) is not Spooled or not (rows.is_on_disk and len(rows)):
        raise CannotSliceError
    return key, rows


def cut_count(task: Any, values: dict[Any, Any]) -> Any:
    """The cutter of `len`, or of a series' `count`."""
    key, rows = _large_input(task, values)
    first, *others = (task({key: each}) for each in rows.batches())
    return sum(others, first)


def cut_head(task: Any, values: dict[Any, Any]) -> Any:
    (key, rows), count = _large_input(task, values), task.args[1]
    if count < 0 or rows.sample.index.nlevels > 1 or rows.spacing.has_freq:
        raise CannotSliceError
    return task({key: next(rows.slices([0, min(count + 2, len(rows))]))})


def cut_extremes(task: Any, values: dict[Any, Any]) -> Any:
    """The cutter of `nlargest` or `nsmallest`, by one key. Each batch's own are the candidates."""
    (key, rows), count = _large_input(task, values), task.kwargs["n"]
    is_flat = rows.sample.index.nlevels == 1 and not rows.spacing.has_freq
    if not is_flat or rows.in_rows or not 0 < count < len(rows) // len(rows.counts) // 4:
        raise CannotSliceError
    keys = rows.sample if rows.sample.ndim == 1 else rows.sample[task.kwargs["columns"]]
    require(Operation.EXTREMES, [keys.dtype] if keys.ndim == 1 else keys.dtypes)
    candidates = Spooled(Spacing())
    candidates.spacing.is_even = False
    for batch in rows.batches():
        candidates.add(batch.take(np.sort(task({key: batch.reset_index(drop=True)}).index)))
    if len(candidates) <= count:  # pandas would take another way
        raise CannotSliceError
    top = task({key: candidates.whole()})
    if rows.spacing.is_range:  # what is taken of which may be one
        labels = rows.spacing.as_range(top.index.name)
        top.index = labels.take(labels.get_indexer(top.index))
    return top


def cut_value_counts(task: Any, values: dict[Any, Any]) -> Any:
    """pandas' own function gives the labels, from one row of each value."""
    (_, rows), options = _large_input(task, values), task.kwargs
    if rows.sample.dtype.name in ("category", "float16") or not options["dropna"]:
        raise CannotSliceError
    distinct, counts = counted(rows.batches())
    ones = task.func(distinct.rename(rows.sample.name), **options | {"sort": False})
    if len(ones) != len(counts):
        raise CannotSliceError
    found = pd.Series(counts, ones.index, ones.dtype, ones.name).__finalize__(ones)
    if not options["sort"]:
        return found
    return found.sort_values(ascending=options["ascending"], kind=_COUNTS_SORT)


def counted(columns: Iterable[Any]) -> tuple[Any, Any]:
    """The values of some series that are not missing, as they first come, and how many of each."""
    parts: list[tuple[Any, Any]] = []
    for column in columns:
        require(Operation.GROUP, [column.dtype])
        parts.append(_merged([(column, None)]))
        if sum(len(counts) for _, counts in parts) > 3 * len(parts[0][1]):
            parts = [_merged(parts)]
    return _merged(parts)


def _merged(parts: list[tuple[Any, Any]]) -> tuple[Any, Any]:
    values = pd.concat([each for each, _ in parts], ignore_index=True)
    codes = pd.factorize(values.array if values.dtype != object else values.to_numpy())[0]
    weights = None if parts[0][1] is None else np.concatenate([each for _, each in parts])
    is_first = np.diff(np.maximum.accumulate(codes), prepend=-1) > 0
    return values[is_first], np.bincount(codes + 1, weights, 1)[1:].astype(np.int64)
