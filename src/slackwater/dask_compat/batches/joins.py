"""A merge as a source of batches: of two shuffled sides, or of a partition and a small table."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import pandas as pd

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.buckets import require
from slackwater.dask_compat.batches.hashed import Hashed
from slackwater.dask_compat.batches.partitions import (
    AgainError,
    Source,
    Spooled,
    first_row,
    numbered,
    whole_of,
    widen,
)
from slackwater.dask_compat.exact import Operation
from slackwater.dask_compat.lookups import merging
from slackwater.exchange import matching, sharing
from slackwater.exchange.columns import same_dtype
from slackwater.exchange.keys import UnlikeKeysError, keys_of
from slackwater.exchange.slices import (
    INDEX,
    CannotSliceError,
    Pair,
    Side,
    Slicing,
    are_alike,
    frame_of,
)
from slackwater.task.worker import let_go_of_inputs

LEAST_SLICES = 4
LONGEST = 32  # times the mean: only a merge that such rows would overfill is measured
SMALL_COPIES = 4  # of the smaller side, that must fit for it to be merged whole with each slice
WORKING_BYTES = 48  # that pandas takes for each row while it merges


@dataclass(slots=True)
class Join:
    """The cutter of a merge's task."""

    how: str
    on: tuple[list[Any], list[Any]]
    sides: tuple[Any, Any]  # their keys
    index: Any = None  # the key of the small side's, if the task takes one

    def __call__(self, task: Any, values: dict[Any, Any]) -> Any:
        sides = [values[each] for each in self.sides]
        at = int(_rows(sides[1]) > _rows(sides[0]))
        if self.index and self._fits(sides, values[self.index], task.kwargs["table"]):
            return NotImplemented
        large, small = sides[at], sides[1 - at]
        if not _rows(large) or (type(large) is Side and not large.is_uniform):
            return NotImplemented
        if not self.index and SMALL_COPIES * _bytes(small)[1] > sizes.room():
            with suppress(CannotSliceError):
                return self._hashed(task, sides)
        other = small.whole() if type(small) is Side else whole_of(small)
        index = values[self.index] if self.index and task.kwargs["table"] != at else None
        known = index or merging.index_of(other, self._labels(1 - at))
        if known and not self.index and _can_use_index(task, large, other, 1 - at):
            sides[at], sides[1 - at] = (large := frame_of(large)), other
            let_go_of_inputs()
            if self._fits(sides, known, 1 - at):
                return self._merged(task, sides, known, 1 - at)
        most_matches = len(other) if known is None else known.most_matches
        if (slicing := self._plan(at, large, other, max(most_matches, 1))) is None:
            return NotImplemented

        def merge(pair: Pair) -> Any:
            given = {self.index: index if pair[1 - at] is other else None}
            return task(given | dict(zip(self.sides, pair, strict=True)))

        return _Merged(slicing, merge, large)

    def _hashed(self, task: Any, sides: list[Any]) -> Source:
        are_uniform = all(type(each) is not Side or each.is_uniform for each in sides)
        if self.how not in ("inner", "left", "right") or not are_uniform:
            raise CannotSliceError

        def batches(at: int) -> Iterator[Any]:
            side, taken = sides[at], task.args[at]  # which may project it
            rows = max(_rows(side) * sizes.batch_bytes() // _bytes(side)[1], 2)
            for each in _slicer(side, rows)():
                yield taken({self.sides[at]: each}) if callable(taken) else each

        size = sum(_bytes(each)[1] + WORKING_BYTES * _rows(each) for each in sides)
        count, merge = int(size / sizes.bucket_bytes()) + 1, partial(task.func, **task.kwargs)
        hashed = Hashed(self.how, self.on, [batches(0), batches(1)], merge, count)
        for each in sides:
            if type(each) is Side:
                each.close()
        let_go_of_inputs()
        return hashed

    def _labels(self, side: int) -> Any:
        return None if self.on[side] == [INDEX] else self.on[side]

    def _merged(self, task: Any, sides: list[Any], index: Any, table: int) -> Any:
        """The task's result, for which pandas would have built such an index again."""
        given = dict(zip(self.sides, sides, strict=True))
        left, right = (each(given) if callable(each) else given[each.key] for each in task.args)
        return merging.merge(left, right, index, table=table, **task.kwargs)

    def _fits(self, sides: list[Any], index: Any, indexed: int) -> bool:
        """However large the table, since that is in memory already, or only mapped."""
        rows, table = sides[at := 1 - indexed], sides[indexed]
        if not index or type(rows) is not pd.DataFrame or type(table) is not pd.DataFrame:
            return False
        frame = sizes.bytes_of(rows)
        row = frame // max(len(rows), 1) + WORKING_BYTES + sizes.bytes_of(table) // len(table)

        def fits(count: int, extra: int = 0) -> bool:
            return frame + count * (row + extra) < sizes.room()

        count = len(rows) * index.most_matches
        if index.most_matches > 1 and not fits(count, LONGEST * row):
            with suppress(UnlikeKeysError):
                count = int(index.matches(keys_of(rows, self._labels(at))).clip(1).sum())
        return fits(count, LONGEST * row) or fits(count, 2 * _longest_text(table))

    def _plan(self, at: int, large: Any, other: Any, most_matches: int) -> Slicing | None:
        """None if slices would not help."""
        rows, stored, frame = _rows(large), *_bytes(large)
        row = frame // rows + WORKING_BYTES + 8 * other.shape[1]

        def need(count: int) -> int:
            return int(stored + frame + count * row)

        def is_better_whole(count: int) -> bool:
            return need(count) < sizes.room() or count < LEAST_SLICES * max(len(other), 1)

        usual = sizes.bytes_of(other) // max(len(other), 1)
        if need(rows * most_matches) + rows * most_matches * LONGEST * usual < sizes.room():
            return None
        # A heavy key may have the longest text, and Arrow doubles its buffer as it repeats that.
        row += 2 * _longest_text(other)
        if is_better_whole(rows * most_matches):
            return None
        step = max(rows * sizes.batch_bytes() // need(rows), len(other), 1)
        slicing = Slicing(self.how, self.on, at, _slicer(large, step), other, step)
        require(Operation.JOIN, slicing.key_types())
        if is_better_whole(rows * slicing.most_matches()):
            return None
        count = slicing.merged_rows() if slicing.most_matches() > 1 else rows
        slicing.rows = max(sizes.batch_bytes() // row, step) if count > rows else step
        if is_better_whole(count) or count < LEAST_SLICES * slicing.rows:
            return None
        return None if slicing.has_unsteady_keys() else slicing


def _can_use_index(task: Any, large: Any, other: Any, table: int) -> bool:
    """And is worth it, and would fit whole if no key of the other side were repeated."""
    rows, stored, frame = _rows(large), *_bytes(large)
    need = stored + 2 * frame + rows * (WORKING_BYTES + 8 * other.shape[1])
    is_usual = rows >= matching.LEAST_ROWS and type(large) is not Spooled and need < sizes.room()
    return is_usual and merging.can_be_table(table, task.kwargs)


def _rows(side: Any) -> int:
    return int(side.rows if type(side) is Side else len(side))


def _bytes(side: Any) -> tuple[int, int]:
    """What it has in memory beside its frame, and that frame."""
    if type(side) is Side:
        return side.stored_size, side.frame_size
    return 0, side.size if type(side) is Spooled else sizes.bytes_of(side)


def _slicer(side: Any, rows: int) -> Callable[[], Iterator[Any]]:
    if type(side) is Side:
        return lambda: side.slices(rows)
    if type(side) is Spooled:
        return side.batches
    return lambda: (side.iloc[at : at + rows] for at in range(0, len(side), rows))


def _longest_text(frame: Any) -> int:
    """The most bytes of Arrow's that one row can have. A merge copies them, unlike objects."""
    arrays = (each.values for each in frame._mgr.blocks if len(frame))
    return sum(_longest(each) for each in arrays if isinstance(each, pd.arrays.ArrowExtensionArray))


def _longest(array: Any) -> int:
    import pyarrow as pa
    import pyarrow.compute as pc

    values = array.__arrow_array__()
    if values.type in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary()):
        return int(pc.max(pc.binary_length(values)).as_py() or 0)
    if pa.types.is_list(values.type) or pa.types.is_large_list(values.type):
        lengths = pc.list_value_length(values)
        return int(values.nbytes * (pc.max(lengths).as_py() or 0) // (pc.sum(lengths).as_py() or 1))
    return max(int(values.nbytes) // len(values) - 8, 0)


class _Merged(Source):
    def __init__(self, slicing: Slicing, merge: Callable[[Pair], Any], large: Any) -> None:
        self._slicing, self._merge, self._large = slicing, merge, large
        self._is_numbered = [INDEX] not in slicing.on  # otherwise rows keep one side's labels
        if slicing.has_two_indexes:
            # pandas has other ways for unique labels, which may also come out evenly spaced.
            labels = (self._merge_of(pair).index for pair in slicing.pairs())
            if not slicing.is_like_columns() or all(each.is_unique for each in labels):
                raise CannotSliceError
        elif not self._is_numbered and slicing.has_even_index():
            raise CannotSliceError
        # A merged row, with the types of all the slices so far, or of the whole if it `_is_known`.
        pair = slicing.sample()
        self._widest: Any = pair and first_row(self._merge_of(pair))
        self._is_known = pair is not None
        self._pair: Pair = None, None  # the latest
        if self._widest is not None and self._widest.empty:
            raise CannotSliceError

    def batches(self) -> Iterator[Any]:
        return numbered(self._widened()) if self._is_numbered else self._widened()

    def doubled(self, batch: Any) -> Any:
        merged = self._merge_of(self._slicing.doubled(self._pair))
        return merged if are_alike(merged, self._widest) else _with_types_of(self._widest, merged)

    def close(self) -> None:
        if type(self._large) is Side:
            self._large.close()
            vars(self).clear()
            let_go_of_inputs()

    def _widened(self) -> Iterator[Any]:
        """One row that matches nothing can turn a whole column of integers into floats."""
        for pair in self._slicing.pairs():
            self._pair, merged = pair, self._merge_of(pair)
            if len(merged) and self._widest is None:
                self._widest = first_row(merged)
            elif self._widest is not None and not are_alike(merged, self._widest):
                if len(merged) and _have_other_categories(merged, self._widest):
                    raise CannotSliceError
                if len(merged) and not self._is_known:
                    widest = pd.concat([self._widest, merged.iloc[:1]])
                    if self._widest.index.names != merged.index.names:
                        raise CannotSliceError
                    if not are_alike(widest, self._widest):
                        self._widest = _with_blocks_of(first_row(widest), self._widest, merged)
                        raise AgainError
                merged = _with_types_of(self._widest, merged)
            yield merged

    def _merge_of(self, pair: Pair) -> Any:
        return self._slicing.relabelled(pair, self._merge(pair))


def _have_other_categories(one: Any, other: Any) -> bool:
    """Dask makes a column categorical if its `meta` says so, from the values that it is given."""
    pairs = zip(one.dtypes, other.dtypes, strict=False)
    return any(a.name == b.name == "category" and not same_dtype(a, b) for a, b in pairs)


def _with_blocks_of(row: Any, earlier: Any, merged: Any) -> Any:
    """An outer merge's two sides may be widened by different slices, and each shows its blocks."""
    if are_alike(row, merged):
        return first_row(merged)
    pairs = enumerate(zip(row.dtypes, earlier.dtypes, strict=True))
    widened = {at for at, pair in pairs if not same_dtype(*pair)}
    groups = [each for each in sharing.groups_of(merged) if widened & {*each}]
    taken = widened.union(*groups)
    groups += [each for each in sharing.groups_of(earlier) if not taken & {*each}]
    return sharing.regrouped(row, groups)


def _with_types_of(sample: Any, frame: Any) -> Any:
    groups, in_rows = sharing.groups_of(frame), sharing.by_rows(frame)  # a block is widened as one
    dtypes = list(frame.dtypes)
    for joined in sharing.groups_of(sample):  # pandas 2 then joins a side's blocks of one type
        if len({dtypes[at] for at in joined}) > 1:
            groups = [*(each for each in groups if not {*each} & {*joined}), joined]
    widen(frame, sample)
    if not same_dtype(frame.index.dtype, sample.index.dtype):
        frame.index = frame.index.astype(sample.index.dtype)
    return sharing.regrouped(frame, groups, in_rows)
