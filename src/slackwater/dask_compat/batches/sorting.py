"""Sorts a partition that is too large for memory, with its ties in the order that pandas gives."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

from slackwater.dask_compat.batches.buckets import Buckets, count_buckets, require, too_large
from slackwater.dask_compat.batches.partitions import Source, Spooled, detached, numbered, twice
from slackwater.dask_compat.exact import Operation, Types, family_of
from slackwater.exchange import sharing
from slackwater.exchange.rows import Numbers, offsets_of
from slackwater.exchange.slices import CannotSliceError

SAMPLED = 32  # rows for each bucket

Keys = Callable[[Any], Any]  # gives a frame of a batch's, with its rows numbered from 0


@dataclass(slots=True)
class Sort:
    """The cutter of `sort_values` or `sort_index`."""

    by: list[Any] | None  # None for the index
    ascending: Any = True
    na_position: str = "last"
    ignore_index: bool = False

    def __call__(self, task: Any, values: dict[Any, Any]) -> Any:
        (key,) = task.dependencies
        if (rows := too_large(values[key], len(self.by or "i"), copies=2)) is None:
            return NotImplemented
        values[key], types = rows, list(self.keys(rows.sample).dtypes)
        require(Operation.SORT, types)
        if rows.sample.index.dtype == object or rows.spacing.has_freq:
            raise CannotSliceError
        # pandas sorts by one key with NumPy's quicksort, whose ties depend on all of the rows.
        is_stable = len(types) > 1 or _is_arrows(self.keys(rows.sample)[0].array)
        return _Sorted(self, rows, self.by_keys(rows) if is_stable else self._by_ranks(rows))

    def keys(self, batch: Any) -> Any:
        arrays = [batch.index] if self.by is None else [batch[each] for each in self.by]
        columns = (pd.Series(each.array, dtype=each.dtype, copy=False) for each in arrays)
        return pd.DataFrame(dict(enumerate(columns)), copy=False)

    def order(self, keys: Any) -> Numbers:
        options = {"ascending": self.ascending, "na_position": self.na_position, "kind": "stable"}
        order: Numbers = keys.sort_values(list(keys.columns), **options).index.to_numpy()
        return order

    def by_keys(self, rows: Spooled) -> Callable[[], Iterator[Any]]:
        """Some of the keys divide the buckets. Each sorts before equal ones of its own batch."""
        count, rng = count_buckets(rows, len(self.by or "i")), np.random.default_rng(0)
        shares = [-(-each * count * SAMPLED // len(rows)) for each in rows.counts]
        batches = zip(map(self.keys, rows.batches()), shares, strict=True)
        sample = pd.concat([each.take(rng.integers(0, len(each), n)) for each, n in batches])
        chosen = np.sort(self.order(sample.reset_index(drop=True))[SAMPLED::SAMPLED])
        dividers, buckets = sample.take(chosen), Buckets()
        befores = chosen.searchsorted(offsets_of(shares)[1:])
        for batch, before in zip(rows.batches(), befores, strict=True):
            parts = dividers.iloc[:before], self.keys(batch), dividers.iloc[before:]
            order = self.order(pd.concat(parts, ignore_index=True)) - before
            is_row = (order >= 0) & (order < len(batch))
            places = np.cumsum(~is_row)[is_row]
            buckets.add(batch.take(order[is_row]), np.zeros(len(batch), np.int8), places)
        return lambda: (each.take(self.order(self.keys(each))) for each, _ in buckets)

    def _by_ranks(self, rows: Spooled) -> Callable[[], Iterator[Any]]:
        """The key must fit whole, with 8 bytes more for each row."""
        ranks, buckets = self._ranks(rows), Buckets()
        size = -(-len(rows) // count_buckets(rows, 1))
        for batch, start in zip(rows.batches(), offsets_of(rows.counts), strict=False):
            places, within = np.divmod(ranks[start : start + len(batch)], size)
            buckets.add(batch, within, places)
        return lambda: (each.take(_inverse(within)) for each, within in buckets)

    def _ranks(self, rows: Spooled) -> Numbers:
        keys, like = (self.keys(each)[0] for each in rows.batches()), self.keys(rows.sample)[0]
        is_ascending = bool(np.all(self.ascending))
        if family_of(like.dtype) not in Types.NUMBERS | Types.TIMES:
            key = pd.concat(list(map(detached, keys)), ignore_index=True)
            if self.by is None and pd.Index(key).is_monotonic_increasing:
                return np.arange(len(rows))
            ordered = key.sort_values(ascending=is_ascending, na_position=self.na_position)
            return _inverse(ordered.index.to_numpy())
        # As pandas' `nargsort`, in a third of its memory.
        values, is_null = np.empty(len(rows), like.values.dtype), np.empty(len(rows), bool)
        count = start = 0
        for each in keys:
            is_null[start : (start := start + len(each))] = each.isna()
            present = each.dropna().values
            values[count : (count := count + len(present))] = present
        values, nulls = values[:count][:: 1 if is_ascending else -1], len(rows) - count
        if self.by is None and not nulls and (values[1:] >= values[:-1]).all():
            return np.arange(len(rows))
        order = values.argsort(kind="quicksort")
        del values
        ranks = _inverse(order) if is_ascending else _inverse(order[::-1])[::-1]
        del order
        if not nulls:
            return ranks
        everyones = np.empty(len(rows), np.intp)
        are_first = self.na_position == "first"
        everyones[~is_null] = ranks + nulls * are_first
        everyones[is_null] = np.arange(nulls) + count * (not are_first)
        return everyones


def _is_arrows(array: Any) -> bool:
    return isinstance(array, pd.arrays.ArrowExtensionArray)


def _inverse(order: Numbers) -> Numbers:
    dtype: Any = np.int32 if len(order) < 2**31 else np.int64
    inverse = np.empty(len(order), dtype)
    for start in range(0, len(order), step := 2**20):
        some = order[start : start + step]
        inverse[some] = np.arange(start, start + len(some), dtype=dtype)
    return inverse


class _Sorted(Source):
    def __init__(self, sort: Sort, rows: Spooled, buckets: Callable[[], Iterator[Any]]) -> None:
        self._is_numbered, self._buckets = sort.ignore_index, buckets
        self.settled = rows
        self._groups, self._in_rows = rows.groups, rows.in_rows
        self._labels = rows.spacing.as_range(None) if rows.spacing.is_range else None

    def batches(self) -> Iterator[Any]:
        batches = self._as_taken(self._buckets())
        return numbered(e.rename_axis(None) for e in batches) if self._is_numbered else batches

    def doubled(self, batch: Any) -> Any:
        return twice(batch, self._in_rows)

    def _as_taken(self, batches: Iterator[Any]) -> Iterator[Any]:
        """What is taken of a range may be one. In pandas 2 it is only if no row has moved."""
        end = 0
        for batch in batches:
            start, end = end, end + len(batch)
            if (labels := self._labels) is not None:
                places = (batch.index.to_numpy() - labels.start) // labels.step
                has_stayed = np.array_equal(places, np.arange(start, end))
                taken = labels[start:end] if has_stayed else labels.take(places)
                batch.index = taken.rename(batch.index.name)
            batch = sharing.arranged(batch, self._groups, self._in_rows)
            yield batch
