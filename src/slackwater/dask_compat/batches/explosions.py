"""`explode` as a source of batches."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
from pandas.api.types import is_list_like

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.partitions import Source, Spooled, numbered, twice
from slackwater.exchange import sharing
from slackwater.exchange.slices import runs_within

WORKING_BYTES = 64  # that pandas takes for each row that it makes
SAMPLED = 1_000  # lists of objects, to tell whether all must be measured


@dataclass(slots=True)
class Explosion:
    """The cutter of its task."""

    columns: list[Any] | None  # of lists; None for a series
    is_numbered: bool = False

    def __call__(self, task: Any, values: dict[Any, Any]) -> Any:
        (key,) = task.dependencies
        if type(rows := values[key]) is not Spooled:
            if not len(rows):
                return NotImplemented
            lists, row = self.lists(rows), self.row_bytes(rows)
            step = len(rows) // SAMPLED + 1 if lists.dtype == object else 1
            if _lengths(lists.iloc[::step]).mean() * len(rows) * 2 * row < sizes.room():
                return NotImplemented
        return _Exploded(self, task, rows)

    def lists(self, rows: Any) -> Any:
        return rows[self.columns[0]] if self.columns else rows

    def row_bytes(self, rows: Any) -> int:
        """Of one that is made."""
        lists = (rows[each] for each in self.columns) if self.columns else [rows]
        repeated = sizes.bytes_of(rows) - sum(each.array.nbytes for each in lists)
        return WORKING_BYTES + repeated // len(rows)


def _lengths(lists: Any) -> Any:
    """How many rows each gives."""
    if lists.dtype == object:
        lengths = (len(each) if is_list_like(each) else 1 for each in lists.to_numpy())
        return np.fromiter(lengths, np.intp, len(lists)).clip(1)
    if isinstance(lists.dtype, pd.ArrowDtype) and lists.dtype.type is list:
        return lists.list.len().to_numpy(np.intp, na_value=1).clip(1)
    return np.ones(len(lists), np.intp)


class _Exploded(Source):
    def __init__(self, explosion: Explosion, task: Any, rows: Any) -> None:
        self._explosion, self._task, self._rows = explosion, task, rows
        self._latest: Any = None

    def batches(self) -> Iterator[Any]:
        return numbered(self._batches()) if self._explosion.is_numbered else self._batches()

    def _batches(self) -> Iterator[Any]:
        for rows in self._rows.batches() if type(self._rows) is Spooled else [self._rows]:
            if not len(rows):
                yield self._exploded(rows)
                continue
            most = max(sizes.batch_bytes() // self._explosion.row_bytes(rows), 1)
            for start, stop in runs_within(_lengths(self._explosion.lists(rows)), most):
                self._latest = rows.iloc[start:stop]
                yield self._exploded(self._latest)

    def doubled(self, batch: Any) -> Any:
        rows = self._rows
        in_rows = rows.in_rows if type(rows) is Spooled else sharing.by_rows_once_taken(rows)
        return self._exploded(twice(self._latest, in_rows))

    def _exploded(self, rows: Any) -> Any:
        return self._task(dict.fromkeys(self._task.dependencies, rows))
