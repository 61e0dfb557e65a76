"""Works on each Parquet file of a partition as it is read. Stored tasks name this module.

Dask joins the files first, which can change their types: nulls in one make a column float in all.
So the files are taken apart only if their footers show that they all have the same types.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from dask.task_spec import Task

from slackwater.dask_compat.exact import Check
from slackwater.dask_compat.reading.parquet import open_each
from slackwater.exchange.notes import unspaced
from slackwater.exchange.slices import CannotSliceError


@dataclass(frozen=True)
class Steps:
    """The first partition's tasks, which serve for the rows of any."""

    rows: Hashable  # the key that stands for them
    outer: list[Any]  # the keys of single values that were made elsewhere
    tasks: list[Task]
    join: Callable[[list[Any]], Any]
    checks: dict[Any, Check] | None = None  # an earlier release's have none

    def on_all(self, reader: Any, parts: list[Any], outer: tuple[Any, ...]) -> Any:
        return self.run(self.join([reader(part) for part in parts]), outer, {})

    def on_one(self, reader: Any, part: Any, outer: tuple[Any, ...], indexes: list[Any]) -> Any:
        """Adds the file's index to these. Of like files, all raise CannotSliceError or none."""

        def noted(rows: Any) -> Any:
            indexes.append(rows.index)
            return rows

        return self.run(noted(_read(reader, part)), outer, self.checks or {})

    def run(self, rows: Any, outer: tuple[Any, ...], checks: dict[Any, Check]) -> Any:
        values = {**dict(zip(self.outer, outer, strict=True)), self.rows: rows}
        del rows
        last_use = {key: task for task in self.tasks for key in task.dependencies}
        for task in self.tasks:
            values[task.key] = task(values)
            if task.key in checks and not checks[task.key].holds(values, values[task.key]):
                raise CannotSliceError
            for key in task.dependencies:
                if last_use[key] is task:
                    del values[key]
        (result,) = values.values()
        return result


def read_files(steps: Steps, reader: Any, parts: list[Any], *outer: Any) -> Any:
    """The rows that pass a filter. Only those are copied to be joined."""
    if _are_alike(reader, parts):
        with suppress(CannotSliceError):
            return _filtered(steps, reader, parts, outer)
    return steps.on_all(reader, parts, outer)


def _filtered(steps: Steps, reader: Any, parts: list[Any], outer: tuple[Any, ...]) -> Any:
    indexes: list[Any] = []
    whole = steps.join([steps.on_one(reader, part, outer, indexes) for part in parts])
    if (joined := _as_one_range(indexes)) is None:
        whole.index = unspaced(whole.index)
    elif len(whole) == len(joined):
        whole.index = joined
    else:
        whole.index = joined.take(joined.get_indexer(whole.index))
    return whole


def as_read(rows: Any) -> Any:
    """Is fused with what follows in place of the reading, which so keeps its name in reports."""
    return rows


def read_file(steps: Steps, reader: Any, parts: list[Any], at: int, empty: Any, *outer: Any) -> Any:
    """One file's rows, for a shuffle that drops their index. If unlike, the first has them all."""
    if _are_alike(reader, parts):
        with suppress(CannotSliceError):
            return steps.on_one(reader, parts[at], outer, [])
    return empty if at else steps.on_all(reader, parts, outer)


def _read(reader: Any, part: Any) -> Any:
    """With the blocks that joining gives: only neighbours share one. Nothing is copied."""
    frame = reader(part)
    edges = [0, *(np.flatnonzero(np.diff(frame._mgr.blknos)) + 1).tolist(), frame.shape[1]]
    if len(edges) - 1 <= frame._mgr.nblocks:
        return frame
    runs = [frame.iloc[:, start:stop].reset_index(drop=True) for start, stop in pairwise(edges)]
    return pd.concat(runs, axis=1).set_axis(frame.index).set_axis(frame.columns, axis=1)


def _as_one_range(indexes: list[Any]) -> Any:
    """None unless joining them gives a range."""
    if not all(isinstance(each, pd.RangeIndex) for each in indexes):
        return None
    starts = [each.start for each in indexes if len(each)]
    if len(set(starts)) < len(starts):  # as is usual, and known without writing the labels out
        return None
    joined = indexes[0].append(indexes[1:])
    return joined if isinstance(joined, pd.RangeIndex) else None


def _are_alike(reader: Any, parts: list[Any]) -> bool:
    if len(parts) == 1:
        return False  # Dask joins nothing, so there is nothing to gain
    names = {*reader.columns, *(reader.index or ())}
    first, *others = (footer and _form(footer, names) for footer in _footers(reader, parts))
    return first is not None and all(each == first for each in others)


def _footers(reader: Any, parts: list[Any]) -> Iterator[Any]:
    """None for one that can't be read."""
    by_path = {part["piece"][0]: part for part in parts}
    if opened := open_each(reader, [*by_path.values()]):
        yield from (each.footer for each in opened)
    for path in () if opened else by_path:
        with reader.fs.open(path, "rb") as file:
            yield pq.read_metadata(file)


def _form(metadata: Any, names: set[str]) -> Any:
    """All that decides the types of a file's frame. None if its values have a say."""
    stored, schema = metadata.schema, metadata.schema.to_arrow_schema()
    fields = [field for field in schema if field.name in names]
    if not all(_is_plain(field.type) for field in fields):
        return None
    widened = {f.name for f in fields if pa.types.is_integer(f.type) or pa.types.is_boolean(f.type)}
    places = [at for at in range(len(stored)) if stored.column(at).path in widened]
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        for statistics in (group.column(at).statistics for at in places if group.num_rows):
            if statistics is None or not statistics.has_null_count or statistics.null_count:
                return None
    notes = schema.pandas_metadata or {}
    levels = [each for each in notes.get("index_columns", ()) if isinstance(each, str)]
    return fields, levels, {**notes, "index_columns": None}  # each file has a range of its own


def _is_plain(kind: Any) -> bool:
    types = pa.types
    is_text = types.is_string(kind) or types.is_large_string(kind)
    is_fixed = types.is_primitive(kind) or types.is_decimal(kind)
    return bool(is_text or (is_fixed and not types.is_null(kind)))
