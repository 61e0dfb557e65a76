"""Cuts a merge of two exchanges' outputs into merges whose results, end to end, are its own.

The larger output stays in its gathered section, and only a slice of it is a frame at any time.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import frames
from slackwater.exchange.columns import same_dtype
from slackwater.exchange.pieces import Pieces, pieces_of
from slackwater.exchange.rows import Numbers

LEFT, RIGHT = 0, 1
Pair = tuple[Any, Any]  # a left frame and a right one


class CannotSliceError(Exception):
    """The slices would not give what the whole gives."""


class Side:
    """An exchange's output that is not a frame yet. If it is stored, it becomes one."""

    def __init__(self, section: Any, by: str, meta: Any, index: int, output: int, survey: Any):
        self._section, self._pieces = section, pieces_of(section)
        self._arguments = by, meta, index, output, survey
        self._counts = self._pieces.rows()
        self._whole: Any = None
        self.is_uniform = survey is None or survey.differences is None
        self.stored_size, self.rows = len(section), int(self._counts.sum())
        self.columns = len(meta.columns)

    def __reduce__(self) -> tuple[Any, ...]:
        return frame_of, (self.whole(),)

    def whole(self) -> Any:
        """Lets go of the section, so there can be no slices afterwards."""
        if self._whole is None:
            self._whole = frames.join(self._pieces.runs(), *self._arguments)
            self.close()
        return self._whole

    def close(self) -> None:
        """Lets go of the section, although the task's callers still hold it and this."""
        vars(self).pop("_pieces", None)
        if isinstance(self._section, memoryview):
            self._section.release()

    def slices(self, rows: int) -> Iterator[Any]:
        """Of about this many rows. A piece is never cut."""
        data, starts = self._pieces.data, self._pieces.starts[self._counts > 0]
        dtypes = None
        for start, stop in _batches(self._counts[self._counts > 0], rows):
            some = Pieces(data, starts[start:stop])
            frame = frames.join(some.runs(), *self._arguments, is_slice=len(starts) > 1)
            if not are_alike(frame, dtypes := frame.iloc[:1].copy() if dtypes is None else dtypes):
                raise CannotSliceError
            yield frame


def frame_of(value: Any) -> Any:
    return value.whole() if type(value) is Side else value


def are_alike(one: Any, other: Any) -> bool:
    """Whether two values have the same types."""
    if type(one) is not type(other):
        return False
    if isinstance(one, pd.DataFrame):
        pairs = zip(one.dtypes, other.dtypes, strict=False)
        return one.columns.equals(other.columns) and all(same_dtype(*pair) for pair in pairs)
    return not isinstance(one, pd.Series) or same_dtype(one.dtype, other.dtype)


@dataclass(slots=True)
class Slicing:
    how: str
    on: tuple[list[Any], list[Any]]  # each side's key columns
    large: int  # LEFT or RIGHT
    slices: Callable[[], Iterator[Any]]  # of the large side
    other: Any  # the other side, whole
    rows: int  # in a slice

    def pairs(self) -> Iterator[Pair]:
        """pandas gives rows in the order of one side's, or for an outer merge of the keys."""
        leader = {"outer": None, "right": RIGHT}.get(self.how, LEFT)
        if leader == self.large:
            return (self._pair(self._matching(each), self.other) for each in self.slices())
        if self.how == "leftsemi":
            raise CannotSliceError
        return self._led_by_other()

    def _pair(self, large: Any, other: Any) -> Pair:
        return (large, other) if self.large == LEFT else (other, large)

    def _keys(self, frame: Any, side: int) -> Any:
        return frame[self.on[side]].set_axis(range(len(self.on[side])), axis=1)

    def _matching(self, frame: Any) -> Any:
        """pandas disorders an inner merge that drops as many left rows as it repeats."""
        if self.how != "inner" or not (keys := self._keys(self.other, RIGHT)).duplicated().any():
            return frame
        return frame[_numbers_in(keys.drop_duplicates(), self._keys(frame, LEFT)) >= 0]

    def _led_by_other(self) -> Iterator[Pair]:
        """Merges the other side with the large one's distinct keys, which shows the order.

        Each step of that order needs a pass over the slices, to pick out its keys' rows.
        """
        each_slices = (self._keys(each, self.large).drop_duplicates() for each in self.slices())
        distinct = pd.concat(each_slices).drop_duplicates()
        codes = [_numbers_in(distinct, self._keys(each, self.large)) for each in self.slices()]
        counts = sum(np.bincount(each, minlength=len(distinct)) for each in codes)
        others = self._keys(self.other, 1 - self.large).assign(row=np.arange(len(self.other)))
        left, right = self._pair(distinct.assign(key=np.arange(len(distinct))), others)
        order = left.merge(right, self.how, on=list(distinct.columns))
        keys, rows = (order[name].fillna(-1).to_numpy(np.int64) for name in ("key", "row"))
        if not len(order):
            yield self._pair(next(self.slices()), self.other)
            return
        starts = np.arange(len(order))
        if self.how == "outer" and self.large == LEFT:  # each left row takes all of its matches
            starts = starts[(np.diff(keys, prepend=-1) != 0) | (keys < 0)]
        sizes = np.add.reduceat(np.append(counts, 1)[keys], starts)
        bounds = np.append(starts, len(order))
        for start, stop in _batches(sizes, self.rows):
            step = slice(bounds[start], bounds[stop])
            other = self.other.iloc[np.unique(rows[step][rows[step] >= 0])]
            picked = (
                frame[np.isin(each, keys[step])]
                for frame, each in zip(self.slices(), codes, strict=True)
            )
            if sizes[start] > self.rows and keys[step][0] >= 0:  # one key, and so in order
                yield from (self._pair(each, other) for each in picked if len(each))
            else:
                yield self._pair(pd.concat(picked), other)


def _numbers_in(distinct: Any, keys: Any) -> Numbers:
    """Each row's place among the distinct keys, as a merge matches them; -1 if it has none."""
    numbered = distinct.assign(place=np.arange(len(distinct)))
    places = keys.merge(numbered, "left", on=list(keys.columns))["place"]
    if len(places) != len(keys):  # None and NaN are distinct, and yet match
        raise CannotSliceError
    numbers: Numbers = places.fillna(-1).to_numpy(np.int32)
    return numbers


def _batches(sizes: Numbers, most: int) -> Iterator[tuple[int, int]]:
    """Runs of items that add up to under twice `most`. A larger item is alone in its run."""
    is_large = sizes > most
    is_first = np.diff((np.cumsum(sizes) - sizes) // most, prepend=-1) > 0
    return pairwise([*np.flatnonzero(is_first | is_large).tolist(), len(sizes)])
