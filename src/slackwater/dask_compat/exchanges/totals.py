"""Runs the first step of a total or a group-by on a few whole columns at a time.

A sum of floats depends on the order of its additions, so rows are never totalled in slices. Dask's
own function sees all of a column at once. Stored tasks name this module.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from dask.task_spec import TaskRef

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.buckets import require
from slackwater.dask_compat.batches.partitions import Spooled, detached, end_to_end
from slackwater.dask_compat.exact import Operation
from slackwater.exchange import sharing
from slackwater.exchange.slices import CannotSliceError
from slackwater.system.linux import trim_heap

WORKING_BYTES = 48  # that pandas takes for each row,
COLUMN_BYTES = 24  # and for each row of a column that is put together and totalled

Inputs = dict[Any, Any]  # of a task, by their keys


@dataclass(slots=True)
class Total:
    """A step that treats each of its input's columns apart from the others."""

    frame: Any  # the key of that input
    columns: list[Any] | None  # that it totals; None for a series

    def __call__(self, task: Any, values: Inputs) -> Any:
        """As a cutter. Floats that lie row by row are added in another order, so are left whole."""
        inputs = {key: values[key] for key in task.dependencies}
        rows = inputs[self.frame]
        if not all(type(each) is Spooled for each in inputs.values()):
            return NotImplemented
        if rows.in_rows or not any(each.is_on_disk for each in inputs.values()):
            return NotImplemented

        def slices() -> Iterator[Inputs]:
            batches = zip(*(each.batches() for each in inputs.values()), strict=True)
            return (dict(zip(inputs, each, strict=True)) for each in batches)

        width = max(int((sizes.room() / len(rows) - WORKING_BYTES) / COLUMN_BYTES), 1)
        return self.run(task, slices, width)

    def run(self, task: Any, slices: Callable[[], Iterator[Inputs]], width: int) -> Any:
        """With `width` columns at a time. No slice is empty."""
        first, by = next(slices())[self.frame].take([0]), task.args[1:]
        groups = None
        if by and self.columns and _widen_together(first[self.columns]):
            raise CannotSliceError
        if by:
            groups = _Groups((self._keys(each, by) for each in slices()), task.kwargs)
        codes = groups.codes() if groups else None
        rows = sum(len(each[self.frame]) for each in slices()) if codes is None else len(codes)
        parts = []
        gaps: set[tuple[Any, bool]] = set()  # each column's type, and whether it has a NaN
        for batch in self._batches(width):
            sample = first if batch is None else first[batch]
            frames = (
                each[self.frame] if batch is None else each[self.frame][batch] for each in slices()
            )
            _give_back()
            whole = _whole(frames, sample, rows)
            if groups and groups.are_sorted and whole.ndim == 2 and "funcs" not in task.kwargs:
                gaps |= {(each.dtype, each.hasnans) for _, each in whole.items()}
                if any(
                    t.kind == "f" and (t, not has) in gaps
                    for t, has in gaps
                    if isinstance(t, np.dtype)
                ):
                    raise CannotSliceError  # a NaN changes how all of its block is added
            _give_back()
            parts.append(_call(task, whole, codes))
            del whole
        result = parts[0]
        if len(parts) > 1 or (groups and result.ndim == 2 and len(self.columns or ()) > 1):
            like = _call(task, first[self.columns], None if codes is None else codes.head(1))
            labels, result = like.columns, pd.concat(parts, axis=1)
            result = result.iloc[:, result.columns.get_indexer(labels)].set_axis(labels, axis=1)
            # A row of totals has one type.
            result = sharing.regrouped(result, sharing.groups_of(like)) if groups else result.T.T
        return groups.labelled(result) if groups else result

    def _batches(self, width: int) -> list[Any]:
        if not self.columns:
            return [self.columns]
        return [self.columns[at : at + width] for at in range(0, len(self.columns), width)]

    def _keys(self, inputs: Inputs, by: Iterable[Any]) -> list[Any]:
        frame = inputs[self.frame]
        return [inputs[each.key] if isinstance(each, TaskRef) else frame[each] for each in by]


class _Groups:
    """Numbers a group-by's groups slice by slice, in far less memory than pandas takes."""

    def __init__(self, slices: Iterable[list[Any]], options: dict[str, Any]) -> None:
        firsts, places = [], []  # of each slice's distinct keys
        for keys in slices:
            require(Operation.GROUP, (each.dtype for each in keys))
            own = keys[0].groupby(keys, sort=False, observed=True, dropna=False).ngroup().to_numpy()
            firsts.append([each.iloc[np.unique(own, return_index=True)[1]] for each in keys])
            places.append(own.astype(np.min_scalar_type(len(firsts[-1][0]))))
        keys = [end_to_end(list(each)) for each in zip(*firsts, strict=True)]
        chosen = {name: options[name] for name in ("sort", "observed", "dropna") if name in options}
        grouped = pd.Series(np.arange(len(keys[0]))).groupby(keys, **chosen)
        groups, members = grouped.ngroup().fillna(-1).to_numpy(np.int64), grouped.min()
        seen = np.flatnonzero(members.notna())
        numbers = np.full(len(members) + 1, -1, np.min_scalar_type(-len(members) - 1))
        numbers[groups[members.iloc[seen].to_numpy(np.int64)]] = seen
        by_slice = np.split(numbers[groups], np.cumsum([len(each[0]) for each in firsts])[:-1])
        rows = np.concatenate([own[each] for own, each in zip(by_slice, places, strict=True)])
        self.are_sorted = bool((rows[1:] >= rows[:-1]).all())
        self._index, self._rows = members.index, rows

    def codes(self) -> Any:
        """Each row's number, as wide as pandas wants it, so that it makes no copy."""
        codes = self._rows.astype(np.intp)
        del self._rows
        blank = pd.Categorical([], pd.RangeIndex(len(self._index)))
        return pd.Series(blank._from_backing_data(codes), copy=False)  # `from_codes` would narrow

    def labelled(self, result: Any) -> Any:
        return result.set_axis(self._index)


def _give_back() -> None:
    """The gaps that slices have left are too small for whole columns."""
    pa.default_memory_pool().release_unused()
    trim_heap()


def _whole(frames: Iterable[Any], sample: Any, rows: int) -> Any:
    """A frame or a series of all the rows. Numbers are never there twice."""

    def columns(frame: Any) -> list[Any]:
        return [frame] if frame.ndim == 1 else [column for _, column in frame.items()]

    dtypes = (each.dtype for each in columns(sample))
    stores: list[Any] = [np.empty(rows, t) if isinstance(t, np.dtype) else {} for t in dtypes]
    start = 0
    for frame in frames:
        for store, column in zip(stores, columns(frame), strict=True):
            if isinstance(store, np.ndarray):
                store[start : start + len(frame)] = column.to_numpy()
            elif len(frame):
                store[start] = detached(column)
        start += len(frame)
    whole = [
        pd.Series(store, dtype=like.dtype, name=like.name, copy=False)
        if isinstance(store, np.ndarray)
        else end_to_end(list(store.values()))
        for store, like in zip(stores, columns(sample), strict=True)
    ]
    if sample.ndim == 1:
        return whole[0]
    table = pd.concat(whole, axis=1) if whole else pd.DataFrame(index=pd.RangeIndex(rows))
    return table.set_axis(sample.columns, axis=1)


def _call(task: Any, frame: Any, groups: Any) -> Any:
    """The task's function, for only the columns that `frame` has."""
    if groups is None:
        return task.func(frame, **task.kwargs)
    options = task.kwargs | {"observed": False, "dropna": True}
    if "sort" in options:
        options["sort"] = True
    if frame.ndim == 2 and pd.api.types.is_list_like(options.get("columns")):
        options["columns"] = list(frame.columns)
    if frame.ndim == 2 and "funcs" in options:
        options["funcs"] = [each for each in options["funcs"] if each[2]["column"] in frame]
    return task.func(frame, groups.set_axis(frame.index), **options)


def _widen_together(frame: Any) -> bool:
    """If a group's sum overflows a short integer, pandas widens all the columns of its block."""
    dtypes = (each for each in frame.dtypes if isinstance(each, np.dtype))
    short = [each for each in dtypes if each.kind in "iu" and each.itemsize < 8]
    return len(set(short)) < len(short)
