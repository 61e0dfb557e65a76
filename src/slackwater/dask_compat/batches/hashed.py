"""A merge of which neither side fits in memory. Both are dealt into buckets by their keys."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pandas as pd

from slackwater.dask_compat.batches.buckets import Buckets, dealt
from slackwater.dask_compat.batches.partitions import Source, first_row, numbered, twice, widen
from slackwater.exchange import sharing
from slackwater.exchange.columns import same_dtype
from slackwater.exchange.slices import LEFT, RIGHT, CannotSliceError, are_alike

_NUMBERS = "slackwater left row", "slackwater right row"  # columns that say where rows came from

Layout = tuple[sharing.Groups, set[int]]


class _Dealt:
    """One side."""

    def __init__(self, side: int, batches: Iterator[Any], labels: list[Any], count: int) -> None:
        self.rows, self._label = 0, _NUMBERS[side]
        self.types: list[Any] = []  # of its keys
        self._layout: Layout | None = None
        self.buckets = dealt((self._with_keys(each, labels) for each in batches), count)

    def _with_keys(self, batch: Any, labels: list[Any]) -> tuple[Any, Any]:
        if not ({*labels} <= {*batch.columns} and {*map(type, batch.columns)} == {str}):
            raise CannotSliceError
        if self._layout is None and len(batch) > 1:
            self._layout = sharing.groups_of(batch), sharing.by_rows(batch)
        self.rows, self.types = self.rows + len(batch), list(batch[labels].dtypes)
        return batch[labels], batch.reset_index(drop=True)

    def __iter__(self) -> Iterator[Any]:
        for frame, numbers in self.buckets:
            if self._layout is None or len(frame) < 2:  # one row would be repeated row by row
                raise CannotSliceError
            yield sharing.arranged(frame, *self._layout).assign(**{self._label: numbers})


def _without_numbers(merged: Any) -> tuple[Any, list[Any]]:
    """And those columns. Taking them out can split a block, which is joined again."""
    kept = np.flatnonzero(~merged.columns.isin(_NUMBERS)).tolist()
    places = {old: new for new, old in enumerate(kept)}
    groups = ([places[at] for at in each if at in places] for each in sharing.groups_of(merged))
    in_rows = {places[at] for at in sharing.by_rows(merged) if at in places}
    numbers = [merged.pop(each).to_numpy() for each in _NUMBERS]
    return sharing.arranged(merged, [each for each in groups if each[1:]], in_rows), numbers


class Hashed(Source):
    """pandas gives rows in the order of the leading side's, and then of the other's."""

    def __init__(
        self, how: str, on: Any, sides: list[Iterator[Any]], merge: Callable[..., Any], count: int
    ) -> None:
        """`count` buckets are enough. `merge` takes a left frame and a right one."""
        left, right = (_Dealt(at, sides[at], on[at], count) for at in (LEFT, RIGHT))
        are_comparable = all(map(same_dtype, left.types, right.types))
        if not are_comparable or left.buckets.used != right.buckets.used:
            raise CannotSliceError
        self._ordered = Buckets()
        self._widest: Any = None  # a merged row, with the types of the whole
        self._layout: Layout | None = None
        span = -(-(right if how == "right" else left).rows // count)
        total, is_repeated = 0, False
        for pair in filter(len, map(merge, left, right)):
            merged, numbers = _without_numbers(pair)
            leading, other = numbers[:: -1 if how == "right" else 1]
            self._note(merged)
            if (np.diff(leading) < 0).any():
                order = np.lexsort([other, leading])
                merged, leading = merged.take(order), leading[order]
            total, is_repeated = total + len(merged), is_repeated or not np.diff(leading).all()
            self._ordered.add(merged, leading, leading // span)
        # pandas disorders an inner merge that drops as many left rows as it repeats.
        if self._layout is None or (how == "inner" and is_repeated and total == left.rows):
            raise CannotSliceError
        self._groups: sharing.Groups = self._layout[0]
        self._in_rows: set[int] = self._layout[1]

    def _note(self, merged: Any) -> None:
        """One row that matches nothing can turn a whole column of integers into floats."""
        row = first_row(merged)
        widest = row if self._widest is None else first_row(pd.concat([self._widest, row]))
        pairs = zip(row.dtypes, widest.dtypes, strict=True)
        if any(own.name == "category" and not same_dtype(own, wide) for own, wide in pairs):
            raise CannotSliceError
        if self._widest is not None and not are_alike(widest, self._widest):
            self._layout = None
        if self._layout is None and len(merged) > 1 and are_alike(row, widest):
            self._layout = sharing.groups_of(merged), sharing.by_rows(merged)
        self._widest = widest

    def batches(self) -> Iterator[Any]:
        return numbered(self._in_order(*each) for each in self._ordered)

    def doubled(self, batch: Any) -> Any:
        return twice(batch, self._in_rows)

    def _in_order(self, frame: Any, numbers: Any) -> Any:
        frame = frame.take(np.argsort(numbers, kind="stable"))
        widen(frame, self._widest)
        return sharing.arranged(frame, self._groups, self._in_rows)
