"""Cuts a merge of two exchanges' outputs into merges whose results, end to end, are its own.

The larger output stays in its gathered section, and only a slice of it is a frame at any time.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import date
from functools import cached_property, partial
from itertools import chain, pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import frames, sharing
from slackwater.exchange.columns import has_negative_zero, is_inferred, same_dtype
from slackwater.exchange.dictionaries import Dictionaries
from slackwater.exchange.index import Index
from slackwater.exchange.keys import UnlikeKeysError, are_rounded, can_be_cast, keys_of
from slackwater.exchange.notes import is_spaced, unspaced
from slackwater.exchange.pieces import Pieces, runs_of_pieces
from slackwater.exchange.rows import Numbers, spans_of
from slackwater.exchange.stored import StoredSection

LEFT, RIGHT = 0, 1
_TIMES = pd.DatetimeIndex | pd.TimedeltaIndex
INDEX = None  # in place of a key column's label
LEAST_CUT = 64  # merged rows, for which a piece is cut up
LEAST_COUNTED = 8192  # bytes of a pickled piece, for it to be loaded only to count its rows
Pair = tuple[Any, Any]  # a left frame and a right one


class CannotSliceError(Exception):
    """The slices would not give what the whole gives."""


class Side:
    """An exchange's output that is not a frame yet. If it is stored, it becomes one."""

    def __init__(
        self,
        section: Any,
        by: str,
        meta: Any,
        index: int,
        output: int,
        survey: Any,
        dictionaries: Dictionaries | None = None,
        firsts: tuple[int, ...] = (),
    ) -> None:
        self._dictionaries, self.firsts = dictionaries, firsts
        self._join = partial(frames.join, dictionaries=dictionaries)
        self._section, self._arguments, self._survey = section, (by, meta, index, output), survey
        self._whole: Any = None
        self.keeps_index, self.size = index == frames.KEPT, len(section)
        self.is_on_disk, self.columns = type(section) is StoredSection, len(meta.columns)
        self.stored_size = 0 if self.is_on_disk else self.size  # in memory

    @cached_property
    def _runs(self) -> list[tuple[Numbers, bool]]:
        """Of pieces: how many rows each has, and whether they are mixed."""
        return [(self._rows_of(each), each.are_mixed()) for each in runs_of_pieces(self._section)]

    @cached_property
    def _has_several_sources(self) -> bool:
        """Whose pieces have rows. One that was cut in batches has several."""
        seen: set[int] = set()
        for pieces in runs_of_pieces(self._section):
            counts = self._rows_of(pieces) if self.is_on_disk else self._runs[0][0]
            seen.update(pieces.sources()[counts > 0].tolist())
            if len(seen) > 1:
                return True
        return False

    @cached_property
    def rows(self) -> int:
        return sum(int(counts.sum()) for counts, _ in self._runs)

    @cached_property
    def frame_size(self) -> int:
        text = sum(each.text_size() for each in runs_of_pieces(self._section))
        return max(self.size, text + 8 * self.rows * self.columns)

    def row_size(self) -> int:
        """On disk, that of the first rows. Their text may be far longer than its codes."""
        if not self.is_on_disk:
            return self.frame_size // max(self.rows, 1)
        first = next(runs_of_pieces(self._section))
        return 8 * self.columns + first.text_size() // max(int(first.rows().sum()), 1)

    @property
    def is_uniform(self) -> bool:
        return self.has_like_sources and not any(is_mixed for _, is_mixed in self._runs)

    @property
    def has_like_sources(self) -> bool:
        found = self._survey and self._survey.differences
        # Sources' indexes may be evenly spaced, which matters only if the whole's is too.
        is_alike = found and self.keeps_index and len(found.forms) == 1 and not found.samples
        return bool(is_alike or not found)

    def _rows_of(self, pieces: Pieces) -> Numbers:
        """A pickle counts as one row, unless it is long or its labels are objects."""
        counts = pieces.rows()
        has_objects = self.keeps_index and is_inferred(self._arguments[1].index)
        if has_objects or frames.PICKLED in pieces.layouts():
            for at, start in enumerate(pieces.starts[:, None]):
                (run,) = Pieces(pieces.data, start).runs()
                is_pickle = run.layout == frames.PICKLED
                if has_objects or (is_pickle and spans_of(run).lengths.sum() > LEAST_COUNTED):
                    counts[at] = len(self._join([run], *self._arguments))
        return counts

    def __reduce__(self) -> tuple[Any, ...]:
        return frame_of, (self.whole(),)

    def whole(self) -> Any:
        """Lets go of the section, so there can be no slices afterwards."""
        if self._whole is None:
            found = self._survey, self._dictionaries, self.firsts
            self._whole = frames.output_of(self._section, *self._arguments, *found)
            self.close()
        return self._whole

    def close(self) -> None:
        """Lets go of the section, although the task's callers still hold it and this."""
        if isinstance(self._section, memoryview):
            self._section.release()

    def slices(self, rows: int) -> Iterator[Any]:
        """Of about this many rows. A piece is never cut."""
        dtypes, survey = None, self._survey and replace(self._survey, differences=None)
        are_several = self._has_several_sources

        def batches() -> Iterator[Pieces]:
            for pieces in runs_of_pieces(self._section):
                if pieces.are_mixed():
                    raise CannotSliceError
                counts = self._rows_of(pieces) if self.is_on_disk else self._runs[0][0]
                for start, stop in runs_within(counts[counts > 0], rows):
                    yield Pieces(pieces.data, pieces.starts[counts > 0][start:stop])

        def sources() -> Numbers:
            return np.concatenate([frames.sources_of(some.runs()) for some in batches()])

        in_rows = (
            survey.in_rows(self._arguments[3], sources)
            if survey and (are_several or self.rows)
            else None
        )
        for some in batches():
            frame = self._join(some.runs(), *self._arguments, survey, are_several, in_rows)
            frame.index = unspaced(frame.index) if self.keeps_index else frame.index
            if frame.index.dtype == object and frame.index.nlevels == 1 and are_several:
                frame.index = frame.index.append(frame.index[:0])  # infers a type, as for the whole
            if not are_alike(frame, dtypes := frame.iloc[:1].copy() if dtypes is None else dtypes):
                raise CannotSliceError
            yield frame


def frame_of(value: Any) -> Any:
    return value.whole() if type(value) is Side else value


def are_even(indexes: Iterable[Any]) -> bool:
    """Whether these, end to end, might make a range, or times with a `freq`."""
    last, steps = None, set[int]()
    for index in filter(len, indexes):
        if not ((is_times := isinstance(index, _TIMES)) or index.dtype == np.int64):
            return False
        labels = index.asi8 if is_times else index.to_numpy()
        found = np.diff(labels if last is None else np.append(last, labels))
        steps.update(np.unique(np.sign(found) if is_times else found)[:2])  # months are uneven
        if len(steps) > 1 or 0 in steps:
            return False
        last = labels[-1]
    return True


def are_alike(one: Any, other: Any) -> bool:
    """Whether two values have the same types."""
    if type(one) is not type(other):
        return False
    if isinstance(one, pd.DataFrame | pd.Series) and not (
        one.index.names == other.index.names
        and all(map(same_dtype, _level_types(one.index), _level_types(other.index)))
    ):
        return False
    if isinstance(one, pd.DataFrame):
        pairs = zip(one._mgr.get_dtypes(), other._mgr.get_dtypes(), strict=False)
        return one.columns.equals(other.columns) and all(same_dtype(*pair) for pair in pairs)
    return not isinstance(one, pd.Series) or same_dtype(one.dtype, other.dtype)


@dataclass
class Slicing:
    how: str
    on: tuple[list[Any], list[Any]]  # each side's key columns and index levels, or INDEX
    large: int  # LEFT or RIGHT
    slices: Callable[[], Iterator[Any]]  # of the large side
    other: Any  # the other side, whole
    rows: int  # that a pair should give

    @property
    def has_two_indexes(self) -> bool:
        return self.on == ([INDEX], [INDEX])

    def is_like_columns(self) -> bool:
        """Whether pandas joins the two indexes as it would two columns, if a label is repeated."""
        other, is_outer = self.other.index, self.how == "outer"
        if _may_change_type(other) or (is_outer and not len(other)):
            return False
        indexes = (each.index for each in self.slices())
        return all(
            same_dtype(each.dtype, other.dtype)
            and not (_may_change_type(each) or (is_outer and each.hasnans))
            for each in indexes
        )

    def key_types(self) -> list[Any]:
        """The other side's, and then the large one's."""
        sides = (self.other, 1 - self.large), (next(self.slices()), self.large)
        return [dtype for side in sides for dtype in self._keys(*side).dtypes]

    def has_unsteady_keys(self) -> bool:
        """Whether pandas may treat a slice's keys otherwise than the whole's.

        If rows are sorted, Arrow's -0.0 matches 0.0, and two indexes may keep either's zero.
        A key that is cast to the other side's type loses its sign, but only if some row matches.
        Two indexes of intervals get their order from which rows there are.
        """

        def keys(frame: Any, side: int) -> list[Any]:
            return [each.array for _, each in self._keys(frame, side).items()]

        others, types = keys(self.other, 1 - self.large), self.key_types()
        if self.has_two_indexes and _has_intervals(types):
            return True
        if len(others) == 1 and any(isinstance(e, pd.ArrowDtype) and e.kind in "iu" for e in types):
            larges = (self._keys(each, self.large)[0] for each in self.slices())
            if are_rounded(chain([self._keys(self.other, 1 - self.large)[0]], larges)):
                return True
        floats = (each for each in types if each.kind in "fc")
        have_one_type = all(map(same_dtype, types, types[len(others) :]))
        is_cast = self.has_two_indexes or (self.how in ("right", "outer") and not have_one_type)
        if not any(is_cast or isinstance(each, pd.ArrowDtype) for each in floats):
            return False
        larges = (key for each in self.slices() for key in keys(each, self.large))
        return any(has_negative_zero(e) for e in chain(others, larges) if e.dtype.kind in "fc")

    def pairs(self) -> Iterator[Pair]:
        """pandas gives rows in the order of one side's, or for an outer merge of the keys."""
        leader = {"outer": None, "right": RIGHT}.get(self.how, LEFT)
        if leader == self.large:
            parts = (part for each in self.slices() for part in self._cut(self._matching(each)))
            return (self._pair(each, self.other) for each in parts)
        if self.how == "leftsemi":
            raise CannotSliceError
        return self._led_by_other()

    def most_matches(self) -> int:
        """The most merged rows that one of the large side's can give."""
        return int(self._repeats[1].max())

    def merged_rows(self) -> int:
        """About how many there will be."""
        return sum(int(self._matches(each).sum()) for each in self.slices())

    def sample(self) -> Pair | None:
        """One row for each of the large side's keys, if the keys differ in type or are intervals.

        Which type pandas then gives a key depends on which rows match, as in this pair.
        """
        ours = self._keys(first := next(self.slices()), self.large)
        theirs = self._keys(self.other, 1 - self.large)
        may_widen = self.how in ("right", "outer") and _has_intervals(ours.dtypes)
        if all(map(same_dtype, ours.dtypes, theirs.dtypes)) and not may_widen:
            return None
        firsts = pd.concat(map(self._firsts, self.slices()))
        ours = self._keys(firsts := self._firsts(firsts), self.large)
        on_index = map(self._is_on_index, self._pair(first, self.other), (LEFT, RIGHT))
        is_blended = self.how in ("right", "outer") or any(on_index)
        if not all(can_be_cast(ours[at], theirs[at], is_blended) for at in ours):
            raise CannotSliceError
        return self._pair(firsts, self.other)

    def has_even_index(self) -> bool:
        """Whether the merged rows' labels might make a range, or times with a `freq`."""
        if self.on[self.large] == [INDEX]:
            return is_spaced(self.other.index)
        return are_even(each.index for each in self.slices())

    def doubled(self, pair: Pair) -> Pair:
        """A pair that gives its merged rows twice or more, with floats that lie as the whole's do.

        A side of one row does not show that, and pandas would repeat it row by row.
        """
        large, other = pair[self.large], pair[1 - self.large]
        is_other_doubled = len(other) == 1
        if len(large) < 2 or not is_other_doubled:
            large = large.take(np.arange(len(large)).repeat(2))
        if is_other_doubled:
            other = other.take(np.arange(len(other)).repeat(2))
        whole = sharing.by_rows_once_taken(self.other) if len(self.other) else set()
        return self._pair(sharing.laid(large, self._large_in_rows), sharing.laid(other, whole))

    def relabelled(self, pair: Pair, merged: Any) -> Any:
        """A merge with one side's index takes the other's labels, unless that one has no rows."""
        if self.has_two_indexes:  # whose result has the leading side's name, if both have rows
            is_whole = not len(self.other)
            return merged if is_whole else merged.rename_axis(pair[self.how == "right"].index.names)
        if [INDEX] not in self.on or len(pair[side := 1 - self.on.index([INDEX])]):
            return merged
        whole = next(self.slices()) if side == self.large else self.other
        if not len(whole) or not len(merged):
            return merged
        lone = pd.DataFrame({"key": [0]}, whole.index[:1])
        missing = lone.merge(pd.DataFrame(index=[1]), "right", left_on="key", right_index=True)
        return merged.set_axis(missing.index.repeat(len(merged)))

    @cached_property
    def _large_in_rows(self) -> set[int]:
        """The places of the floats that lie row by row in all of its slices."""
        places = None
        for own in (sharing.by_rows_once_taken(each) for each in self.slices() if len(each) > 1):
            if not (places := own if places is None else places & own):
                break
        return places or set()

    @cached_property
    def _repeats(self) -> tuple[Any, Numbers]:
        """The other side's distinct keys, and how many rows have each. The last count is 1."""
        keys = self._keys(self.other, 1 - self.large)
        if keys[0].is_unique if keys.shape[1] == 1 else not keys.duplicated().any():
            return keys, np.ones(1, np.intp)
        distinct = keys.drop_duplicates()
        return distinct, np.append(np.bincount(_all_found(_finder(distinct)(keys))), 1)

    @cached_property
    def _places_in_other(self) -> Callable[[Any], Numbers]:
        return _finder(self._repeats[0])

    def _matches(self, frame: Any) -> Numbers:
        if len(counts := self._repeats[1]) == 1:
            return np.ones(len(frame), np.intp)
        return counts[self._places_in_other(self._keys(frame, self.large))]

    def _cut(self, frame: Any, is_repeated: bool = True) -> Iterator[Any]:
        """One piece may have too many rows, or rows that match too many."""
        most = max(self.rows, LEAST_CUT)
        if len(frame) * (self.most_matches() if is_repeated else 1) < 2 * most:
            return iter([frame])
        sizes = self._matches(frame) if is_repeated else np.ones(len(frame), np.intp)
        return (frame.iloc[start:stop] for start, stop in runs_within(sizes, most))

    def _firsts(self, frame: Any) -> Any:
        return frame[~self._keys(frame, self.large).duplicated().to_numpy()]

    def _pair(self, large: Any, other: Any) -> Pair:
        if self.has_two_indexes and self.how == "outer" and not len(other):
            large = large.sort_index(kind="stable")  # as the whole is. pandas' own is not stable
        return (large, other) if self.large == LEFT else (other, large)

    def _is_on_index(self, frame: Any, side: int) -> bool:
        return self.on[side] == [INDEX] or any(e not in frame.columns for e in self.on[side])

    def _keys(self, frame: Any, side: int) -> Any:
        if self._is_on_index(frame, side):
            keys = (_key(frame, label) for label in self.on[side])
            return pd.DataFrame(dict(enumerate(pd.Series(e.array, dtype=e.dtype) for e in keys)))
        return frame[self.on[side]].set_axis(range(len(self.on[side])), axis=1)

    def _matching(self, frame: Any) -> Any:
        """pandas disorders an inner merge that drops as many left rows as it repeats."""
        if self.how != "inner" or not (keys := self._keys(self.other, RIGHT)).duplicated().any():
            return frame
        return frame[_numbers_in(keys.drop_duplicates(), self._keys(frame, LEFT)) >= 0]

    def _useful_keys(self) -> Any:
        """Distinct ones. Only an outer merge needs all of the large side's, which may not fit."""
        types = self.key_types()
        if self.how != "outer" and all(map(same_dtype, types, types[len(types) // 2 :])):
            return self._repeats[0]
        each_slices = (self._keys(each, self.large).drop_duplicates() for each in self.slices())
        return pd.concat(each_slices).drop_duplicates()

    def _led_by_other(self) -> Iterator[Pair]:
        """Merges the other side with the large one's distinct keys, which shows the order.

        Each step of that order needs a pass over the slices, to pick out its keys' rows.
        """
        distinct = self._useful_keys()
        codes = list(map(_finder(distinct), (self._keys(e, self.large) for e in self.slices())))
        if distinct is not self._repeats[0]:  # but the large side's own
            codes = list(map(_all_found, codes))
        counts = sum(np.bincount(each[each >= 0], minlength=len(distinct)) for each in codes)
        others = self._keys(self.other, 1 - self.large).assign(row=np.arange(len(self.other)))
        left, right = self._pair(distinct.assign(key=np.arange(len(distinct)))[counts > 0], others)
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
        for start, stop in runs_within(sizes, self.rows):
            step = slice(bounds[start], bounds[stop])
            other = self.other.iloc[np.unique(rows[step][rows[step] >= 0])]
            picked = (
                frame[np.isin(each, keys[step]) & (each >= 0)]
                for frame, each in zip(self.slices(), codes, strict=True)
            )
            if sizes[start] > self.rows and keys[step][0] >= 0:  # one key, and so in order
                parts = (part for each in picked for part in self._cut(each, len(other) > 1))
                yield from (self._pair(each, other) for each in parts if len(each))
            else:
                yield self._pair(pd.concat(picked), other)


def _key(frame: Any, label: Any) -> Any:
    if label is INDEX:
        return frame.index
    return frame[label] if label in frame.columns else frame.index.get_level_values(label)


def _has_intervals(types: Iterable[Any]) -> bool:
    return any(isinstance(each, pd.IntervalDtype) for each in types)


def _may_change_type(index: Any) -> bool:
    """pandas infers a type for the joined objects, if both sides are in order. Dates get none."""
    return bool(index.dtype == object and set(map(type, index)) != {date})


def _level_types(index: Any) -> list[Any]:
    """A missing label makes a level's integers floats."""
    if not isinstance(index, pd.MultiIndex):
        return [index.dtype]
    return [index.get_level_values(at).dtype for at in range(index.nlevels)]


def _numbers_in(distinct: Any, keys: Any) -> Numbers:
    """Each row's place among the distinct keys, as a merge matches them; -1 if it has none."""
    numbered = distinct.assign(place=np.arange(len(distinct)))
    places = keys.merge(numbered, "left", on=list(keys.columns))["place"]
    if len(places) != len(keys):  # None and NaN are distinct, and yet match
        raise CannotSliceError
    numbers: Numbers = places.fillna(-1).to_numpy(np.int32)
    return numbers


def _all_found(numbers: Numbers) -> Numbers:
    """pandas 2 may drop a text as a duplicate of one that it equals only up to a NUL."""
    if (numbers < 0).any():
        raise CannotSliceError
    return numbers


def _finder(distinct: Any) -> Callable[[Any], Numbers]:
    """`_numbers_in`, for many slices. pandas would hash the distinct keys again for each."""
    index = None
    with suppress(UnlikeKeysError):
        index = Index.of(keys_of(distinct, list(distinct.columns)))

    def find(keys: Any) -> Any:
        if index and index.most_matches == 1:
            with suppress(UnlikeKeysError):
                return index.groups(keys_of(keys, list(keys.columns))).astype(np.int32)
        return _numbers_in(distinct, keys)

    return find


def runs_within(sizes: Numbers, most: int) -> Iterator[tuple[int, int]]:
    """Runs of items that add up to under twice `most`. A larger item is alone in its run."""
    is_large = sizes > most
    is_first = np.diff((np.cumsum(sizes) - sizes) // most, prepend=-1) > 0
    return pairwise([*np.flatnonzero(is_first | is_large).tolist(), len(sizes)])
