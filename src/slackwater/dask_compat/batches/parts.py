"""Partitions that are made of parts: a shuffle's output, or a concatenation."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator
from itertools import accumulate
from typing import Any

import pandas as pd
from dask.dataframe.core import _concat

from slackwater.config.limits import MIB
from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.partitions import (
    AgainError,
    Handed,
    Source,
    Spacing,
    Spooled,
    Table,
    as_frame,
    detached,
    first_row,
    have_same_types,
    numbered,
    whole_of,
)
from slackwater.dask_compat.batches.pipeline import Pipeline
from slackwater.dask_compat.batches.stored import opened
from slackwater.exchange import sharing
from slackwater.exchange.chunks import has_arrows_floats
from slackwater.exchange.slices import CannotSliceError, Side, are_even
from slackwater.task.data.unloaded import Unloaded, loaded, takes_unloaded
from slackwater.task.worker import let_go_of_inputs, note_cut

PARTS = "parts"  # the key of a pipeline's input that is several partitions
MOST_WITNESSES = 256
MOST_PINNED = 0.55  # of a task's room, for a part that stays where it is stored
LEAST_FREED = 4 * MIB  # in the mean part, since each costs a millisecond or two


def cut_output(task: Any, values: dict[Any, Any]) -> Any:
    """The cutter of the task that opens a shuffle's output."""
    (side,) = (values[each] for each in task.dependencies)
    if type(side) is not Side or side.firsts:
        return NotImplemented
    if side.size < sizes.room() / 2 and side.stored_size + 2 * side.frame_size < sizes.room():
        return NotImplemented
    return _Output(side) if side.has_like_sources else NotImplemented


class _Output(Source):
    def __init__(self, side: Side) -> None:
        self._side, self.is_cheap = side, side.is_on_disk
        if side.keeps_index and are_even(each.index for each in self._slices()):
            raise CannotSliceError

    def batches(self) -> Iterator[Any]:
        return self._slices() if self._side.keeps_index else numbered(self._slices())

    def _slices(self) -> Iterator[Any]:
        side, has_rows = self._side, False
        row = side.row_size()
        for each in side.slices(max(sizes.batch_bytes() // row, 1)):
            has_rows = True
            yield each
        if not has_rows:
            raise CannotSliceError

    def doubled(self, batch: Any) -> Any:
        if len(batch) < 2:
            raise CannotSliceError
        return super().doubled(batch)

    def close(self) -> None:
        self._side.close()
        let_go_of_inputs()


@takes_unloaded
def in_turn(pipeline: Pipeline, copies: int, *inputs: Any) -> Any:
    """Runs it on a list of parts, or on their concatenation if so many copies would not fit.

    The parts follow its other inputs.
    """
    others, parts = inputs[: len(pipeline.inputs) - 1], inputs[len(pipeline.inputs) - 1 :]
    arguments = *map(loaded, others), Handed(_joined(parts, copies))
    let_go_of_inputs()
    return pipeline.run(arguments)


def of_parts(function: Callable[[list[Any]], Any], parts: Any) -> Any:
    return function(parts if type(parts) is list else [parts])


def cut_parts(task: Any, values: dict[Any, Any]) -> Any:
    """The cutter of a task that only concatenates."""
    return values[PARTS] if type(values[PARTS]) is Spooled else NotImplemented


def concatenated(parts: list[Any]) -> Any:
    """As Dask's `_concat`. If they are large and alike, it frees each part as that is copied."""
    are_pandas = {*map(type, parts)} in ({pd.DataFrame}, {pd.Series}) and any(map(len, parts))
    if not are_pandas or sum(map(sizes.bytes_of, parts)) < LEAST_FREED * (len(parts) + 16):
        return _concat(parts)
    like = _concat([each.iloc[:2] for each in parts])
    columns = [each.iloc[:0].reset_index(drop=True) for each in (like, *filter(len, parts))]
    if has_arrows_floats(like) or not all(have_same_types(columns[0], e) for e in columns):
        return _concat(parts)
    index = detached(_concat([pd.DataFrame(index=each.index) for each in parts]).index)
    form, like = as_frame(like), like.iloc[:0].copy()
    table = Table(form, sharing.groups_of(form), sharing.by_rows(form), len(index))
    del columns, form
    while parts:
        if len(part := parts.pop(0)):
            table.add(as_frame(part))
    return table.like(like, index)


def _joined(parts: tuple[Any, ...], copies: int) -> Any:
    size = sum(each.size for each in parts if type(each) is Unloaded)
    if not copies or copies * size <= sizes.room():
        parts = tuple(opened(loaded(each)) for each in parts)
        if Spooled not in map(type, parts):
            return list(parts)
    if len(parts) == 1 and type(only := opened(loaded(parts[0]))) is Spooled:
        only.spool = only.spool.copy()
        return only
    witnesses: list[Any] = []
    while True:
        try:
            return _spooled(parts, witnesses)
        except AgainError:
            continue
        except CannotSliceError:
            return [whole_of(opened(loaded(each))) for each in parts]


def _pieces(parts: tuple[Any, ...], counts: list[int]) -> Iterator[Any]:
    """The parts that have rows, or their batches. Notes how many rows each has."""
    for part in parts:
        if len(rows := opened(loaded(part))):
            counts.append(len(rows))
            if type(part) is Unloaded and type(rows) is Spooled and _is_in_the_way(rows):
                rows.spool = rows.spool.copy()
                part.let_go()
            yield from rows.batches() if type(rows) is Spooled else [rows]
        del rows


def _is_in_the_way(stored: Spooled) -> bool:
    """Of the work on its batches."""
    return sum(stored.spool.lengths) > sizes.room() * MOST_PINNED


def _spooled(parts: tuple[Any, ...], witnesses: list[Any]) -> Spooled:
    """Each part is joined to the *witnesses*: a row of each form that parts have."""
    spooled, in_rows, is_spoilt = Spooled(Spacing()), None, False
    counts, began = list[int](), time.perf_counter()
    for part in _pieces(parts, counts):
        if type(part) not in (pd.DataFrame, pd.Series):
            raise CannotSliceError
        row = first_row(part)
        if not any(_have_one_form(row, each) for each in witnesses):
            if len(witnesses) == MOST_WITNESSES:
                raise CannotSliceError
            witnesses.append(row)
            is_spoilt = bool(len(spooled))
        if is_spoilt:
            continue
        step = max(len(part) * sizes.batch_bytes() // sizes.bytes_of(part), 2)
        for start in range(0, len(part), step):
            batch = _after(witnesses, part.iloc[start : start + step])
            if len(spooled) and not have_same_types(batch, spooled.sample):
                raise CannotSliceError
            if batch.ndim == 2 and len(batch) > 1:
                own = sharing.by_rows(batch)
                in_rows = own if in_rows is None else in_rows & own
            spooled.spacing.add(batch.index)
            spooled.add(batch)
        del part
    if is_spoilt:
        raise AgainError
    if len(counts) < 2:
        raise CannotSliceError
    spooled.in_rows, spooled.seams = in_rows or set(), list(accumulate(counts[:-1]))
    note_cut(len(spooled.counts), 0, time.perf_counter() - began)
    return spooled


def _after(witnesses: list[Any], rows: Any) -> Any:
    """With the types and blocks of the whole. Labels that need no other type are not copied."""
    labels = (pd.DataFrame(index=each.index) for each in witnesses)
    are_kept = rows.index.dtype != object or rows.index.nlevels > 1
    if not (are_kept and all(have_same_types(pd.DataFrame(index=rows.index), e) for e in labels)):
        return _concat([*witnesses, rows]).iloc[len(witnesses) :]
    joined = _concat([each.reset_index(drop=True) for each in (*witnesses, rows)])
    return joined.iloc[len(witnesses) :].set_axis(rows.index)


def _have_one_form(one: Any, other: Any) -> bool:
    blocks = (sharing.groups_of(each) if each.ndim == 2 else each.name for each in (one, other))
    return have_same_types(one, other) and next(blocks) == next(blocks) and one.attrs == other.attrs
