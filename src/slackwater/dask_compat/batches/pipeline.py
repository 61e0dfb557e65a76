"""Runs some of Dask's tasks as one: whole if their rows fit, and otherwise batch by batch."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from operator import attrgetter
from typing import Any

import pandas as pd
from dask.task_spec import Task, TaskRef

from slackwater.dask_compat.batches.buckets import too_large
from slackwater.dask_compat.batches.partitions import (
    AgainError,
    File,
    Handed,
    Source,
    Spacing,
    Spooled,
    first_row,
    have_same_levels,
    have_same_types,
    index_of,
    whole_of,
)
from slackwater.dask_compat.batches.stored import as_part, opened
from slackwater.dask_compat.exact import Check, Operation
from slackwater.dask_compat.marks import same
from slackwater.exchange import sharing
from slackwater.exchange.notes import is_spaced
from slackwater.exchange.slices import CannotSliceError, Side
from slackwater.task.data.disk import NoRoomError
from slackwater.task.worker import let_go_of_inputs, note_cut

SPLIT_COPIES = 12  # of text, that its words take as Python's objects
SPLIT_PARTS = 6  # into which a batch is cut for that

Values = dict[Any, Any]  # by their keys
# Given a task and its inputs, of which some may be `Spooled`, it gives the task's result or a
# `Source` of that. It gives NotImplemented, or raises any error, to leave the task whole.
Cutter = Callable[[Any, Values], Any]

_dependencies = attrgetter("dependencies")


class Labels(IntEnum):
    """What a step that works row by row does with its rows' labels."""

    KEPT = 0
    NUMBERED = 1  # from 0
    REPLACED = 2  # by columns
    KEYED = 3  # and kept. It finds each row's output from its keys


@dataclass(slots=True, eq=False)
class Pipeline:
    """The function of its tasks. Its keys are those of the first partition."""

    inputs: list[Any]  # the keys of its arguments
    tasks: dict[Any, Any]  # each after those that it takes
    by_row: dict[Any, Labels]
    cutters: dict[Any, Cutter]
    may_spool: bool = False  # its result, since the only user can take a `Spooled`
    is_written: bool = False  # and that user is a writer
    is_part: bool = False  # of a concatenation, which can take it as stored batches
    light: tuple[Any, ...] = ()  # the steps that only pick columns, or move labels
    splits: Any = None  # the key of its source, if a step makes lists of their words
    # Of the steps that work row by row. An earlier release's have none, and so run whole.
    checks: dict[Any, Check] = field(default_factory=dict)

    def __setstate__(self, state: tuple[None, dict[str, Any]]) -> None:
        """An earlier release's lacks the later fields, which get their defaults."""
        Pipeline.__init__(self, **state[1])

    def __call__(self, *arguments: Any) -> Any:
        if self.may_spool and any(map(is_put_off, arguments)):
            return _Deferred(self, arguments)
        return self.run(arguments)

    def run(self, arguments: tuple[Any, ...]) -> Any:
        values = dict(zip(self.inputs, map(taken, arguments), strict=True))
        left = dict(self.tasks)
        last = next(reversed(left))
        for key in self.inputs:
            self._follow(key, values, left, last)
        while left:
            key = next(iter(left))
            self._run(key, left.pop(key), values, left, last)
            for each in values.keys() - {last}.union(*map(_dependencies, left.values())):
                del values[each]
        if self.is_part:
            return as_part(values[last])
        return values[last] if self.may_spool else whole_of(values[last])

    def _follow(self, key: Any, values: Values, left: Values, last: Any) -> None:
        """Runs the steps after a value on its batches, if it is a source or they would not fit."""
        if key == self.splits and type(values[key]) in (pd.DataFrame, pd.Series):
            cut = too_large(values[key], 0, SPLIT_COPIES)
            values[key] = values[key] if cut is None else cut
        if isinstance(values[key], Source):
            with _or_else_whole():
                return self._run_batches(key, values[key], values, left, last)
            values[key] = values[key].whole()
        return None

    def _run(self, key: Any, task: Any, values: Values, left: Values, last: Any) -> None:
        if cutter := self.cutters.get(key):
            with _or_else_whole():
                if isinstance(made := cutter(task, values), Source):
                    return self._run_batches(key, made, values, left, last)
                if made is not NotImplemented:
                    values[key] = made
                    return None
        for each in task.dependencies:
            if type(values[each]) is Side:
                values[each] = values[each].whole()
                let_go_of_inputs()
            values[each] = whole_of(values[each])
        values[key] = task(values)
        return self._follow(key, values, left, last) if key == self.splits else None

    def _run_batches(
        self, key: Any, source: Source, values: Values, left: Values, last: Any
    ) -> None:
        """Takes from `left` the steps that can follow the source. Adds what the rest will take."""
        unlike: set[Any] = set()
        while True:
            steps = self._following(key, left, unlike, values)
            rest = (task for each, task in left.items() if each not in steps)
            used = {last}.union(*(task.dependencies for task in rest))
            wanted = [each for each in (key, *steps) if each in used]
            if type(source) is Spooled and not steps:
                values[key] = source
                return
            given = {e: values.get(e) for task in steps.values() for e in task.dependencies}
            is_light = steps.keys() <= {*self.light}
            parts = SPLIT_PARTS if key == self.splits and not is_light else 1
            run = partial(_Pass, source, key, steps, self, given, parts)
            is_written = is_light and self.is_written and wanted == [last]
            try:
                if is_kept := bool(is_written and source.settled and _is_steady(source.settled)):
                    values[last] = _as_written(run, last, source.settled)
                    values[last].seams = source.seams if type(source) is Spooled else []
                else:
                    is_kept = is_light and source.is_cheap
                    values |= run().spooled(wanted, run if is_kept else None)
            except _UnlikeError as error:
                unlike.add(error.key)
            except AgainError:
                continue
            else:
                break
        for each in steps:
            del left[each]
        if not is_kept:
            source.close()

    def _following(self, key: Any, left: Values, unlike: set[Any], values: Values) -> Values:
        """A step may also take single values, which were made before."""
        steps: Values = {}
        for each, task in left.items():
            if each in self.checks and each not in unlike:
                rows = {other for other in task.dependencies if other == key or other in steps}
                others = task.dependencies - rows
                if rows and all(e in self.inputs and e in values for e in others):
                    steps[each] = task
        return steps


@contextmanager
def _or_else_whole() -> Iterator[None]:
    """pandas may refuse a part, as if it has only nulls. If it refuses the whole, that says why."""
    try:
        yield
    except (MemoryError, NoRoomError, OSError):
        raise
    except Exception:
        return


@dataclass(slots=True)
class _Deferred:
    """Is left to its user, which may be another task, so that a file's rows are never stored."""

    pipeline: Pipeline
    arguments: tuple[Any, ...]


def is_put_off(value: Any) -> bool:
    """Whether it stands for a large file's rows, which have yet to be read."""
    return isinstance(value, File | _Deferred)


def taken(argument: Any) -> Any:
    """A frame or a `Partition`, from what a reading or a pipeline gave."""
    if type(argument) is _Deferred:
        return argument.pipeline.run(argument.arguments)
    return argument.take() if type(argument) is Handed else opened(argument)


def as_table(partition: Any) -> Any:
    """For a lookup table, which is stored, so that all of its merges see one version of a file."""
    if type(rows := spooled_if_large(partition)) is not Spooled or not rows.is_on_disk:
        return whole_of(rows)
    return as_part(rows, [sorted(each.tags.items()) for each in _files_in(partition)])


def _files_in(value: Any) -> list[File]:
    if type(value) is _Deferred:
        return [file for each in value.arguments for file in _files_in(each)]
    return [value] if isinstance(value, File) else []


def spooled_if_large(argument: Any) -> Any:
    """A frame or a `Spooled`, likewise."""
    if not isinstance(rows := taken(argument), File):
        return rows
    steps = {"spooled": Task("spooled", same, TaskRef("read"))}
    labels, checks = {"spooled": Labels.KEPT}, {"spooled": Check(Operation.MOVE)}
    return Pipeline(["read"], steps, labels, {}, may_spool=True, checks=checks).run((rows,))


class _UnlikeError(Exception):
    """A step's batches would not add up to its whole, so it must run on that."""

    def __init__(self, key: Any) -> None:
        self.key = key


class _Pass:
    """One run of a source's batches through the steps."""

    def __init__(
        self,
        source: Source,
        key: Any,
        steps: Values,
        pipeline: Pipeline,
        given: Values,
        parts: int,
    ) -> None:
        self._source, self._key, self._steps, self._labels = source, key, steps, pipeline.by_row
        self._unchecked = {each: pipeline.checks[each] for each in steps}
        self._given, self._parts = given, parts
        self._spacings = {each: Spacing() for each in (key, *steps)}
        self._samples: Values = {}
        # The whole keeps the levels of rows that are dropped, but a spool has no empty batches.
        self._thinned: set[Any] = set()
        self._with_other_levels: set[Any] = set()
        self._levels: Values = {}
        self._counts = dict.fromkeys(steps, 0)
        self._may_be_ranges = {each for each in steps if self._labels[each] is Labels.REPLACED}

    def batches_of(self, key: Any) -> Iterator[Any]:
        for batch in self._source.batches():
            yield self._values(batch)[key]

    def spooled(self, wanted: Iterable[Any], again: Callable[[], _Pass] | None) -> Values:
        """With `again`, which makes another such pass, no batch is stored."""
        began, count = time.perf_counter(), 0
        readers = {key: partial(_batches, again, key) if again else None for key in wanted}
        spooled = {key: Spooled(self._spacings[key], each) for key, each in readers.items()}
        for each in spooled.values():
            each.has_levels_in_order = self._source.has_levels_in_order
            each.has_unspaced_levels = self._source.has_unspaced_levels
        for batch in self._batches():
            values, doubled, count = self._values(batch), None, count + 1
            for key, each in spooled.items():
                value = values[key]
                if len(value) and not each.counts and _has_floats_together(value):
                    doubled = doubled or self._values(self._source.doubled(batch), is_noted=False)
                    each.in_rows = sharing.by_rows(doubled[key])
                each.add(value, shows_layout=len(batch) > 0)
            del batch, values, doubled, value
        for key, task in self._steps.items():
            if key in self._may_be_ranges or {key} <= self._thinned & self._with_other_levels:
                raise _UnlikeError(key)
            inputs = (self._spacings[each] for each in task.dependencies if each in self._spacings)
            if self._labels[key] is not Labels.NUMBERED:
                self._spacings[key].is_even &= all(each.is_even for each in inputs)
        note_cut(count, 0, time.perf_counter() - began)
        return spooled

    def _batches(self) -> Iterator[Any]:
        if self._parts == 1:
            return self._source.batches()
        return (part for each in self._source.batches() for part in _cut(each, self._parts))

    def _values(self, batch: Any, is_noted: bool = True) -> Values:
        values = self._given | {self._key: batch}
        if is_noted and len(batch):
            if not self._is_as_before(self._key, batch):
                raise CannotSliceError
            self._spacings[self._key].add(index_of(batch))
        for key, task in self._steps.items():
            if not self._run_step(key, task, values):
                raise _UnlikeError(key)
            if is_noted and len(batch):
                self._note(key, values[key], batch)
        return values

    def _run_step(self, key: Any, task: Any, values: Values) -> bool:
        """It is checked until it has had rows. All later ones have the same types."""
        with _or_else_whole():
            values[key] = task(values)
            if (check := self._unchecked.get(key)) and len(values[key]):
                del self._unchecked[key]
            return check is None or check.holds(values, values[key])
        return False

    def _note(self, key: Any, value: Any, batch: Any) -> None:
        start = self._counts[key]
        self._counts[key] += len(value)
        if self._labels[key] is Labels.NUMBERED:
            value.index = pd.RangeIndex(start, start + len(value))
        index = index_of(value)
        if len(index) > 1 and not is_spaced(index):
            self._may_be_ranges.discard(key)
        self._spacings[key].add(index)
        # Which `freq` a filter leaves depends on all of its rows.
        if len(value) < len(batch):
            self._thinned.add(key)
            if getattr(index_of(batch), "freq", None) is not None:
                raise _UnlikeError(key)
        if isinstance(index, pd.MultiIndex):
            first = self._levels.setdefault(key, index[:0])
            if not have_same_levels(index, first):
                self._with_other_levels.add(key)
        if len(value) and not self._is_as_before(key, value):
            raise _UnlikeError(key)

    def _is_as_before(self, key: Any, value: Any) -> bool:
        if key not in self._samples:
            self._samples[key] = first_row(value)
        return have_same_types(value, self._samples[key])


def _cut(batch: Any, parts: int) -> Iterator[Any]:
    step = max(-(-len(batch) // parts), 2)
    return (batch.iloc[at : at + step] for at in range(0, max(len(batch), 1), step))


def _batches(run: Callable[[], _Pass], key: Any) -> Iterator[Any]:
    return run().batches_of(key)


def _as_written(run: Callable[[], _Pass], key: Any, rows: Any) -> Spooled:
    """With no pass of its own, and so with no word on its index or blocks, which no file has."""
    spooled = Spooled(Spacing(), partial(_batches, run, key))
    spooled.sample, spooled.counts = first_row(next(_batches(run, key))), rows.counts
    spooled.size, spooled.spacing.is_even = rows.size, False
    note_cut(len(rows.counts), 0, 0.0)
    return spooled


def _is_steady(rows: Spooled) -> bool:
    """Whether its labels give columns of the same types in any batch."""
    if not rows.is_on_disk or isinstance(rows.sample, pd.Index):
        return False
    return bool(rows.sample.index.dtype != object) and not rows.spacing.has_freq


def _has_floats_together(value: Any) -> bool:
    groups = sharing.groups_of(value) if value.ndim == 2 else []
    return any(value._mgr.get_dtypes()[group[0]].kind in "fc" for group in groups)
