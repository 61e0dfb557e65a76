"""De-duplicates, counts and totals a partition that is too large for memory, by its whole key."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import pandas as pd

from slackwater.dask_compat.batches.buckets import Buckets, count_buckets, dealt, too_large
from slackwater.dask_compat.batches.partitions import (
    Source,
    Spacing,
    Spooled,
    labels_in,
    numbered,
    twice,
)
from slackwater.dask_compat.batches.sorting import Sort
from slackwater.dask_compat.exact import Types, family_of
from slackwater.exchange import sharing
from slackwater.exchange.keys import are_rounded
from slackwater.exchange.rows import offsets_of
from slackwater.exchange.slices import CannotSliceError, are_alike

COPIES = 4  # of its rows that a group-by takes: text is hashed, and written out again


@dataclass(slots=True)
class Distinct:
    """The cutter of `drop_duplicates` or `unique`."""

    subset: list[Any] | None = None
    keep: Any = "first"
    ignore_index: bool = False

    def __call__(self, task: Any, values: dict[Any, Any]) -> Any:
        (key,) = task.dependencies
        if type(values[key]) is list:  # the parts of a concatenation that fits
            return NotImplemented
        sample = values[key].sample if type(values[key]) is Spooled else values[key]
        if (rows := too_large(values[key], self._keys(sample).shape[1], copies=3)) is None:
            return NotImplemented
        if rows.spacing.has_freq:
            raise CannotSliceError
        values[key] = rows
        return _Kept(rows, _are_kept(rows, self._keys, self.keep), self.ignore_index)

    def _keys(self, batch: Any) -> Any:
        return _flat(batch if self.subset is None else batch[self.subset])


def _flat(value: Any) -> Any:
    """A frame whose labels are all numbers."""
    frame = value.to_frame() if value.ndim == 1 else value
    return frame.reset_index(drop=True).set_axis(range(frame.shape[1]), axis=1)


def _labels(batch: Any) -> Any:
    return labels_in(batch.index)


def _with_labels(batch: Any) -> Any:
    return _flat(pd.concat([_labels(batch), _flat(batch)], axis=1))


def _are_kept(rows: Spooled, keys_of: Callable[[Any], Any], keep: Any) -> Any:
    first, *others = keys_of(rows.sample).dtypes
    may_be_rounded = not others and family_of(first) is Types.ARROW_INTEGERS
    if may_be_rounded and are_rounded(keys_of(each)[0] for each in rows.batches()):
        raise CannotSliceError
    are_kept, count = np.zeros(len(rows), bool), count_buckets(rows, 1 + len(others))
    for keys, numbers in dealt(((each, each) for each in map(keys_of, rows.batches())), count):
        are_kept[numbers[~keys.duplicated(keep=keep).to_numpy()]] = True
    return are_kept


class _Kept(Source):
    def __init__(self, rows: Spooled, are_kept: Any, is_numbered: bool) -> None:
        self._rows, self._are_kept, self._is_numbered = rows, are_kept, is_numbered

    def batches(self) -> Iterator[Any]:
        starts = zip(self._rows.batches(), offsets_of(self._rows.counts), strict=False)
        batches = (each[self._are_kept[at : at + len(each)]] for each, at in starts)
        return numbered(e.reset_index(drop=True) for e in batches) if self._is_numbered else batches

    def doubled(self, batch: Any) -> Any:
        return self._rows.doubled(batch)


@dataclass(slots=True)
class Groups:
    """The cutter of a later step of a group-by, whose groups are its input's labels."""

    counts_distinct: bool = False

    def __call__(self, task: Any, values: dict[Any, Any]) -> Any:
        (key,) = task.dependencies
        if type(rows := values[key]) is list:  # the parts of a concatenation that fits
            return NotImplemented
        sample = rows.sample if type(rows) is Spooled else rows
        if (rows := too_large(rows, sample.index.nlevels, COPIES)) is None:
            return NotImplemented
        values[key] = rows
        if any(each.name in ("object", "category") for each in _labels(sample).dtypes):
            raise CannotSliceError

        def total(frame: Any) -> Any:
            return task({key: frame})

        if not self.counts_distinct:
            return _Totals(rows, total)
        counts = Spooled(Spacing())
        for batch in _Kept(rows, _are_kept(rows, _with_labels, "first"), False).batches():
            counts.add(total(batch))
        if not len(counts):
            raise CannotSliceError
        return _Totals(counts, partial(_sums, range(sample.index.nlevels)))


def _sums(levels: range, counts: Any) -> Any:
    return counts.groupby(level=list(levels), sort=False).sum()


class _Totals(Source):
    """Each bucket is totalled by Dask's own function, with numbers in place of its keys.

    pandas adds in one way if every group's rows are adjacent and none is NaN, and in another if
    not. So each bucket is made to take the way of the whole.
    """

    def __init__(self, rows: Spooled, total: Callable[[Any], Any]) -> None:
        self._like, self._total = rows.sample, total
        self._levels = list(range(self._like.index.nlevels))
        probe = total(self._like.take([0, 0]).set_axis(self._index_of(np.array([1, 0]))))
        is_sorted = probe.index.get_level_values(0)[0] == 0  # or else groups are as they come
        self.has_levels_in_order = not is_sorted
        self._result: Any = None  # a row of it
        self._layout: tuple[sharing.Groups, set[int]] = [], set()
        buckets = dealt(
            map(self._with_keys, rows.batches()), count_buckets(rows, len(self._levels))
        )
        self._groups, self._in_rows = rows.groups, rows.in_rows
        try:
            self._flat_batches = self._ordered(buckets, rows, is_sorted, are_adjacent=True)
        except _ApartError:
            self._flat_batches = self._ordered(buckets, rows, is_sorted, are_adjacent=False)

    def _with_keys(self, batch: Any) -> tuple[Any, Any]:
        frame = _with_labels(batch)
        keys = frame[self._levels]
        if keys.isna().any(axis=None):  # where those go, and in which levels, depends on options
            raise CannotSliceError
        return keys, frame

    def _ordered(
        self, buckets: Buckets, rows: Spooled, is_sorted: bool, are_adjacent: bool
    ) -> Callable[[], Iterator[Any]]:
        totals = self._of_buckets(buckets, are_adjacent, is_sorted)
        if is_sorted:
            spooled = Spooled(Spacing())
            for frame, _ in totals:
                spooled.add(frame)
            return Sort(self._levels).by_keys(spooled)
        size, ordered = -(-len(rows) // count_buckets(rows, len(self._levels))), Buckets()
        for frame, numbers in totals:
            ordered.add(frame, numbers, numbers // size)
        return lambda: (each.take(np.argsort(numbers)) for each, numbers in ordered)

    def _of_buckets(
        self, buckets: Buckets, are_adjacent: bool, is_sorted: bool
    ) -> Iterator[tuple[Any, Any]]:
        """Each one's keys and totals, and the numbers of its groups' first rows."""
        self._result, is_in_doubt = None, False
        for frame, numbers in buckets:
            keys, values = frame[self._levels], frame.iloc[:, len(self._levels) :]
            codes = keys.groupby(self._levels, sort=False).ngroup().to_numpy()
            is_first = np.diff(np.maximum.accumulate(codes), prepend=-1) > 0
            if are_adjacent:
                is_next = (np.diff(numbers) == 1) & (np.diff(codes) == 0)
                if not (is_first[1:] | is_next).all():
                    raise _ApartError
                floats = values.select_dtypes("floating")
                is_in_doubt |= bool(floats.shape[1]) and (is_sorted or floats.isna().any(axis=None))
            totals = self._of_bucket(values, codes, are_adjacent)
            yield _flat(pd.concat([_flat(keys[is_first]), totals], axis=1)), numbers[is_first]
        if is_in_doubt:
            raise CannotSliceError

    def _of_bucket(self, values: Any, codes: Any, are_adjacent: bool) -> Any:
        count = int(codes.max()) + 1
        if not are_adjacent:  # two more groups, which lie apart
            if any(each.kind in "iu" and each.itemsize < 8 for each in values.dtypes):
                raise CannotSliceError  # which might overflow, and so be widened
            values = values.take(np.append(np.arange(len(values)), [0, 0, 0]))
            codes = np.append(codes, [count, count + 1, count])
        values = sharing.arranged(values, self._groups, self._in_rows)
        totals = self._total(_like(self._like, values, self._index_of(codes)))
        if self._result is None or (len(totals) > 1 and len(self._result) < 2):
            self._result = totals.iloc[:2].copy()
            if totals.ndim == 2:
                self._layout = sharing.groups_of(totals), sharing.by_rows(totals)
        if not are_alike(_flat(totals), _flat(self._result)):
            raise CannotSliceError
        return _flat(totals.iloc[:count])

    def _index_of(self, codes: Any) -> Any:
        if not (others := [np.zeros(len(codes), np.int8)] * (len(self._levels) - 1)):
            return pd.Index(codes)
        levels = [np.arange(codes.max() + 1), *[[0]] * len(others)]
        return pd.MultiIndex(levels, [codes, *others], verify_integrity=False)

    def batches(self) -> Iterator[Any]:
        for frame in self._flat_batches():
            arrays = [frame[each].array for each in self._levels]
            index = self._with_levels(arrays) if len(arrays) > 1 else pd.Index(arrays[0])
            totals = sharing.arranged(frame.iloc[:, len(arrays) :], *self._layout)
            yield _like(self._result, totals, index.set_names(self._like.index.names))

    def _with_levels(self, arrays: list[Any]) -> Any:
        found = (pd.Index(each).factorize(not self.has_levels_in_order) for each in arrays)
        codes, levels = zip(*found, strict=True)
        return pd.MultiIndex(levels, codes, verify_integrity=False)

    def doubled(self, batch: Any) -> Any:
        return twice(batch, self._layout[1])


class _ApartError(Exception):
    """Some group's rows are not adjacent."""


def _like(sample: Any, frame: Any, index: Any) -> Any:
    """A frame or a series, with the sample's columns or name."""
    if sample.ndim == 1:
        return frame.iloc[:, 0].set_axis(index).__finalize__(sample)
    return frame.set_axis(index).set_axis(sample.columns, axis=1)
