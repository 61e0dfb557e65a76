"""The first step of `pivot_table`, for a few of the table's rows at a time."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
from pandas.api.types import is_list_like

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.buckets import Buckets
from slackwater.dask_compat.batches.counting import counted
from slackwater.dask_compat.batches.partitions import Source, Spooled
from slackwater.exchange import sharing
from slackwater.exchange.slices import CannotSliceError, runs_within

CELL_BYTES, ROW_BYTES = 100, 64  # that pandas takes for each of the table's, and of its input's


@dataclass(slots=True)
class Pivot:
    """The cutter of its task."""

    adds: bool

    def __call__(self, task: Any, values: dict[Any, Any]) -> Any:
        ((key,), options) = task.dependencies, task.kwargs
        rows, index, chosen = values[key], options["index"], options["values"]
        like, size = (rows.sample, rows.size) if type(rows) is Spooled else (rows, 0)
        if like[index].dtype.name in ("object", "category") or not len(rows):
            return NotImplemented
        chosen = list(chosen) if is_list_like(chosen) else [chosen]
        label_bytes = len(like[options["columns"]].cat.categories) * len(chosen) * CELL_BYTES
        row_bytes = (size or sizes.bytes_of(rows)) // len(rows) + ROW_BYTES
        if len(rows) * (row_bytes + label_bytes) < sizes.room():
            return NotImplemented

        def batches() -> Iterable[Any]:
            return rows.batches() if type(rows) is Spooled else [rows]

        labels, counts = counted(each[index] for each in batches())
        if (costs := counts * row_bytes + label_bytes).sum() < sizes.room():
            return NotImplemented
        labels, order = pd.Index(labels).sort_values(return_indexer=True)
        runs = np.diff([*runs_within(costs[order], int(sizes.bucket_bytes()))]).ravel()
        dealt = _Pivoted(task, chosen if self.adds else [], sharing.groups_of(like))
        dealt.add(batches(), labels, np.arange(len(runs)).repeat(runs))
        return dealt


class _Pivoted(Source):
    """pandas adds in one way if its rows are in the cells' order with no NaN, or else another."""

    def __init__(self, task: Any, added: list[Any], groups: sharing.Groups) -> None:
        self._task, self._added, self._groups = task, added, groups
        self._buckets, self._is_in_order, self._has_nans = Buckets(), True, False

    def add(self, batches: Iterable[Any], labels: Any, buckets: Any) -> None:
        """`buckets` has each label's."""
        options, last = self._task.kwargs, -1
        for batch in batches:
            places, columns = labels.get_indexer(batch[options["index"]]), batch[options["columns"]]
            if places.min() < 0 or columns.hasnans:
                raise CannotSliceError
            cells = places * len(columns.cat.categories) + columns.cat.codes.to_numpy()
            self._is_in_order &= bool((np.diff(cells, prepend=last) >= 0).all())
            self._has_nans |= bool(batch[self._added].isna().any(axis=None))
            self._buckets.add(batch.reset_index(drop=True), cells, buckets[places])
            last = cells[-1]

    def batches(self) -> Iterator[Any]:
        for rows, cells in self._buckets:
            has_floats = any(each.kind in "fc" for each in rows[self._added].dtypes)
            is_unlike = self._has_nans or not self._is_in_order
            if has_floats and is_unlike and (np.diff(cells) >= 0).all():
                raise CannotSliceError
            rows = sharing.arranged(rows, self._groups, set())
            yield self._task(dict.fromkeys(self._task.dependencies, rows))
