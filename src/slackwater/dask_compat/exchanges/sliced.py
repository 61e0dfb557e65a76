"""Runs a merge, in slices if one side is too large for the worker. Stored tasks name it.

The row-wise operations that follow the merge do so on each slice. What they give is put together
in files, and the rest of the task runs on that.
"""

from __future__ import annotations

import contextlib
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass
from functools import reduce
from itertools import repeat, takewhile
from typing import Any

import numpy as np
import pandas as pd
from dask._task_spec import _execute_subgraph, cull

from slackwater.dask_compat.exchanges.totals import Total
from slackwater.exchange import sharing
from slackwater.exchange.columns import same_dtype
from slackwater.exchange.slices import (
    INDEX,
    CannotSliceError,
    Pair,
    Side,
    Slicing,
    are_alike,
    frame_of,
)
from slackwater.system.linux import trim_heap
from slackwater.task import scratch
from slackwater.task.worker import let_go_of_inputs, memory_limit

MOST_WHOLE = 0.6  # of the cap, for a merge that is not sliced
SLICE = 1 / 24  # of the cap
LEAST_SLICES = 4
WORKING_BYTES = 48  # that pandas takes for each row while it merges
COLUMN_BYTES = 24  # for each row of a column that is put together and totalled


@dataclass(slots=True, eq=False)
class Recipe:
    """The function of a merge's tasks. Its keys are those of the first partition."""

    how: str
    on: tuple[list[Any], list[Any]]
    shuffles: list[Any]  # the keys of its first two arguments,
    scalars: list[Any]  # and of the rest
    tasks: dict[Any, Any]  # each side's projection, the steps, and perhaps a total of them
    steps: list[Any]  # the merge, and then what follows it row by row
    total: Total | None  # the last task, if it can take a few columns at a time

    def __call__(self, left: Any, right: Any, *scalars: Any) -> Any:
        given = dict(zip(self.scalars, scalars, strict=True))
        last = next(reversed(self.tasks))
        with contextlib.suppress(CannotSliceError):
            if type(left) is type(right) is Side and (plan := _plan(self, left, right)):
                given = _Run(self, given, *plan).results()
                del plan
                left.close()
                right.close()
                let_go_of_inputs()
                if last in given:
                    return given[last]
                rest = cull({k: task for k, task in self.tasks.items() if k not in given}, [last])
                return _execute_subgraph(rest, last, tuple(given), *given.values())
        keys, sides = (*self.shuffles, *self.scalars), (frame_of(left), frame_of(right))
        let_go_of_inputs()
        return _execute_subgraph(self.tasks, last, keys, *sides, *scalars)


def _plan(recipe: Recipe, left: Side, right: Side) -> tuple[Slicing, int] | None:
    """With how many columns a total may take at once. None if slices would not help."""
    at = int(right.rows > left.rows)
    large, small = (left, right)[at], (left, right)[1 - at]
    if not (large.is_uniform and large.rows):
        return None
    frame, cap = max(large.stored_size, 8 * large.rows * large.columns), memory_limit()
    # A heavy key may have the longest text, and Arrow doubles its buffer as it repeats that.
    row = frame // large.rows + WORKING_BYTES + 8 * small.columns + 2 * _longest_text(small.whole())

    def need(count: int) -> int:
        return large.stored_size + frame + count * row

    def is_better_whole(count: int) -> bool:
        return need(count) < MOST_WHOLE * cap or count < LEAST_SLICES * max(small.rows, 1)

    def projected(side: int, whole: Any) -> Any:
        return list(recipe.tasks.values())[side]({recipe.shuffles[side]: whole})

    def slices() -> Iterator[Any]:
        return (projected(at, each) for each in large.slices(step))

    if is_better_whole(large.rows * max(small.rows, 1)):
        return None
    step = max(int(large.rows * SLICE * cap / need(large.rows)), small.rows, 1)
    slicing = Slicing(recipe.how, recipe.on, at, slices, projected(1 - at, small.whole()), step)
    if slicing.has_unsteady_keys() or is_better_whole(large.rows * slicing.most_matches()):
        return None
    count = slicing.merged_rows() if slicing.most_matches() > 1 else large.rows
    if is_better_whole(count) or count < LEAST_SLICES * step:
        return None
    room = MOST_WHOLE * cap - large.stored_size
    return slicing, max(int((room / count - WORKING_BYTES) / COLUMN_BYTES), 1)


def _longest_text(frame: Any) -> int:
    """The most bytes of Arrow's that one row can have. A merge copies them, unlike objects."""
    arrays = (each.array for _, each in frame.items() if len(frame))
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


class _UnlikeError(Exception):
    """A step's types vary from slice to slice, so the run must start again."""


class _Run:
    def __init__(self, recipe: Recipe, given: dict[Any, Any], slicing: Slicing, width: int):
        self._tasks, self._steps, self._given = recipe.tasks, list(recipe.steps), given
        *self._taken, self._merge = list(recipe.tasks)[:3]
        self._last, self._total = next(reversed(recipe.tasks)), recipe.total
        self._slicing, self._width = slicing, width
        self._is_numbered = [INDEX] not in recipe.on  # otherwise rows keep one side's labels
        if slicing.has_two_indexes:
            # pandas has other ways for unique labels, which may also come out evenly spaced.
            labels = (self._merge_of(pair).index for pair in slicing.pairs())
            if not slicing.is_like_columns() or all(each.is_unique for each in labels):
                raise CannotSliceError
        elif not self._is_numbered and slicing.has_even_index():
            raise CannotSliceError
        # A merged row, with the types of all the slices so far, or of the whole if it `_is_known`.
        pair = slicing.sample()
        self._widest: Any = pair and _first_row(self._merge_of(pair))
        self._is_known = pair is not None
        self._in_rows: dict[Any, set[int]] = {}  # the whole's, for each step that has had rows
        if self._widest is not None and self._widest.empty:
            raise CannotSliceError

    def results(self) -> dict[Any, Any]:
        """All that the rest of the task takes."""
        while True:
            self._drop_stranded()
            rest = (task for key, task in self._tasks.items() if key not in self._steps)
            taken = {self._last}.union(*(task.dependencies for task in rest))
            wanted = [key for key in self._steps if key in taken]
            self._in_rows.clear()
            with contextlib.suppress(_UnlikeError):
                if self._total and self._can_run(self._last):
                    total = self._total.run(self._tasks[self._last], self._with_rows, self._width)
                    if total is not None:
                        return {self._last: total}
                with contextlib.closing(scratch.Shelf()) as shelf:
                    return self._given | self._gather(wanted, shelf)

    def _can_run(self, key: Any) -> bool:
        return all(
            each in self._steps or each in self._given for each in self._tasks[key].dependencies
        )

    def _drop_stranded(self) -> None:
        """Those steps that take something which is now made only after the slices."""
        for key in self._steps[1:]:
            if not self._can_run(key):
                self._steps.remove(key)

    def _gather(self, wanted: list[Any], shelf: scratch.Shelf) -> dict[Any, Any]:
        parts: dict[Any, list[Any]] = defaultdict(list)
        samples: dict[Any, Any] = {}  # with no rows only if no slice left the step any
        layouts: dict[Any, list[tuple[Any, sharing.Groups]]] = defaultdict(list)
        count = 0
        for values in self._results_by_slice():
            count += len(values[self._merge])
            for key in wanted:
                if key not in parts:
                    samples[key] = _first_row(values[key])
                if len(values[key]):
                    parts[key].append(_taken_apart(values[key], shelf))
                if len(values[self._merge]) and values[key].ndim == 2:
                    layouts[key].append((_first_row(values[key]), sharing.groups_of(values[key])))
        for key, own in parts.items():
            # Rows that a filter has dropped may still have set the merge's columns apart.
            alike = [groups for row, groups in layouts[key] if are_alike(row, samples[key])]
            groups = reduce(sharing.common, alike) if alike else []
            indexes = (part.pop(0)() for part in own)
            index = _numbers_left(indexes, count) if self._is_numbered else _labels(list(indexes))
            samples[key] = _end_to_end(own, samples[key], index, groups, self._in_rows[key])
        return samples

    def _with_rows(self) -> Iterator[dict[Any, Any]]:
        """None if the floats to total lie row by row, as they are then added in another order."""
        assert self._total is not None
        key = self._total.frame
        with_rows = (each for each in self._results_by_slice() if len(each[key]))
        return takewhile(lambda _: not self._in_rows[key], with_rows)

    def _results_by_slice(self) -> Iterator[dict[Any, Any]]:
        samples: dict[Any, Any] = {}
        count = 0
        for pair, merged in self._merged():
            values = self._given | {self._merge: merged}
            if self._is_numbered:
                merged.index = pd.RangeIndex(count, count := count + len(merged))
            for key in self._steps[1:]:
                value = values[key] = self._tasks[key](values)
                if len(value) and key not in samples:
                    samples[key] = _first_row(value)
                if len(value) and not are_alike(value, samples[key]):
                    self._steps.remove(key)
                    raise _UnlikeError
            if any(len(values[key]) and key not in self._in_rows for key in self._steps):
                self._find_in_rows(pair, values)
            yield values

    def _find_in_rows(self, pair: Pair, values: dict[Any, Any]) -> None:
        """Runs the steps on the slice's rows taken twice, since one row does not show it."""
        new = [key for key in self._steps if len(values[key]) and key not in self._in_rows]
        if any(values[key].ndim == 2 and sharing.groups_of(values[key]) for key in new):
            merged = self._merge_of(self._slicing.doubled(pair))
            if not are_alike(merged, self._widest):
                merged = _with_types_of(self._widest, merged)
            values = self._given | {self._merge: merged}
            for key in self._steps[1:]:
                values[key] = self._tasks[key](values)
        for key in new:
            self._in_rows[key] = sharing.by_rows(values[key]) if values[key].ndim == 2 else set()

    def _merged(self) -> Iterator[tuple[Pair, Any]]:
        """One row that matches nothing can turn a whole column of integers into floats."""
        for pair in self._slicing.pairs():
            merged = self._merge_of(pair)
            if len(merged) and self._widest is None:
                self._widest = _first_row(merged)
            elif self._widest is not None and not are_alike(merged, self._widest):
                if len(merged) and not self._is_known:
                    widest = pd.concat([self._widest, merged.iloc[:1]])
                    if self._widest.index.names != merged.index.names:
                        raise CannotSliceError
                    if not are_alike(widest, self._widest):
                        self._widest = _first_row(widest)
                        raise _UnlikeError
                merged = _with_types_of(self._widest, merged)
            yield pair, merged

    def _merge_of(self, pair: Pair) -> Any:
        merged = self._tasks[self._merge](dict(zip(self._taken, pair, strict=True)))
        return self._slicing.relabelled(pair, merged)


def _with_types_of(sample: Any, frame: Any) -> Any:
    groups, in_rows = sharing.groups_of(frame), sharing.by_rows(frame)  # a block is widened as one
    for at, (own, wide) in enumerate(zip(frame.dtypes, sample.dtypes, strict=True)):
        if not same_dtype(own, wide):
            frame.isetitem(at, frame.iloc[:, at].astype(wide))
    if not same_dtype(frame.index.dtype, sample.index.dtype):
        frame.index = frame.index.astype(sample.index.dtype)
    return sharing.regrouped(frame, groups, in_rows)


def _first_row(value: Any) -> Any:
    return value.iloc[:1].copy() if isinstance(value, pd.DataFrame | pd.Series) else value


def _taken_apart(value: Any, shelf: scratch.Shelf) -> list[Any]:
    """A function that gives its index, and then one for each column."""
    if isinstance(value, pd.Index):
        return [shelf.put(value)]
    columns = [value] if value.ndim == 1 else (column for _, column in value.items())
    return [shelf.put(value.index), *(shelf.put(each.reset_index(drop=True)) for each in columns)]


def _end_to_end(
    parts: list[list[Any]], sample: Any, index: Any, groups: sharing.Groups, in_rows: Container[int]
) -> Any:
    """A column at a time, and on disk where the type allows, since the section fills memory."""
    if isinstance(sample, pd.Index):
        return index
    columns = (_joined([part.pop(0)() for part in parts]) for _ in repeat(0))
    if sample.ndim == 1:
        return next(columns).set_axis(index)
    dtypes, grouped = list(sample.dtypes), {place for group in groups for place in group}
    alone = [[at] for at, t in enumerate(dtypes) if isinstance(t, np.dtype) and at not in grouped]
    blocks = sharing.Blocks(groups + alone, dtypes, len(index), scratch.empty, in_rows)
    for place in range(sample.shape[1]):
        blocks.put(place, next(columns))
        trim_heap()  # or malloc would keep the memory of them all
    whole = blocks.frame() if sample.shape[1] else pd.DataFrame(index=index)
    return whole.set_axis(index).set_axis(sample.columns, axis=1)


def _joined(pieces: list[Any]) -> Any:
    """Arrow's pieces stay on their shelf, and numpy's are about to be copied into a block."""
    column = pd.concat(pieces, ignore_index=True)
    is_arrow = isinstance(column.array, pd.arrays.ArrowExtensionArray)
    return column if is_arrow or isinstance(column.dtype, np.dtype) else scratch.moved(column)


def _labels(indexes: list[Any]) -> Any:
    """Joined as columns, since `append` would look through objects for another type."""
    dtype, name = indexes[0].dtype, indexes[0].name
    if isinstance(dtype, np.dtype):
        labels = scratch.empty((1, sum(map(len, indexes))), dtype)[0]
        np.concatenate(indexes, out=labels)
    else:
        labels = _joined([pd.Series(each.array, copy=False) for each in indexes]).array
    return pd.Index(labels, dtype, copy=False, name=name, tupleize_cols=False)


def _numbers_left(indexes: Iterable[Any], count: int) -> Any:
    """Of the merged rows that filters have left: a range, if pandas would have kept one."""
    is_left = np.zeros(count, bool)
    for each in indexes:
        is_left[each] = True
    return pd.RangeIndex(count) if is_left.all() else pd.RangeIndex(count)[is_left]
