"""Finds the expressions that read files, and makes tasks for them that may give a source."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from operator import getitem
from typing import Any

import pandas as pd
from dask.bytes.core import read_block_from_file
from dask.dataframe.dask_expr.io._delayed import FromDelayed
from dask.dataframe.dask_expr.io.io import FromMapProjectable, FusedIO
from dask.dataframe.dask_expr.io.parquet import ReadParquetFSSpec
from dask.dataframe.io.csv import _read_csv
from dask.dataframe.io.json import read_json_file
from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
from dask.dataframe.io.parquet.core import ParquetFunctionWrapper
from dask.delayed import Delayed, delayed
from dask.task_spec import Task

from slackwater.dask_compat.batches import texts
from slackwater.dask_compat.batches.parquet import read_parquet
from slackwater.dask_compat.expansion.folded import Each, item
from slackwater.dask_compat.expansion.frames import Irregular, task_of
from slackwater.dask_compat.marks import same

Reading = Callable[[Any, Any], Any]  # makes the task with a key, for a partition or `Each`

_NOT_IN_CHUNKS = {"engine", "skipfooter", "converters", "date_parser", "keep_date_col"}
_JSON_OPTIONS = {"dtype", "convert_dates", "keep_default_dates", "precise_float", "date_unit"}


def reading_of(expr: Any) -> Reading | None:
    read = expr.operand("_expr") if type(expr) is FusedIO else expr
    if type(read) is ReadParquetFSSpec and read.engine is ArrowDatasetEngine:
        reader = read._io_func  # another function if filters have left no file
        if type(reader) is not ParquetFunctionWrapper:
            return None
        buckets = zip(read._partitions) if read is expr else expr._fusion_buckets
        parts, column = read._plan["parts"], read.columns[0] if read._series else None
        listed = [[parts[each] for each in bucket] for bucket in buckets]
        return _parquet(reader, listed, column, read is not expr)
    if type(expr) is FromMapProjectable and _is_csv(_call(expr._task("", 0))[0].func):
        return partial(_csv, expr)
    if type(expr) is FromDelayed and all(map(_json_arguments, expr.delayed_container.operands)):
        check = expr._task("", 0).func if expr.verify_meta else same
        return partial(_json, expr, check)
    return None


def _call(task: Any) -> tuple[Any, Any]:
    """The task that reads a frame, and the column that is taken from it, if only one is."""
    return task.args if task.func is getitem else (task, None)


def _parquet(reader: Any, parts: list[list[Any]], *options: Any) -> Reading:
    return lambda key, at: Task(key, read_parquet, reader, item(parts, at), *options)


def _is_csv(function: Any) -> bool:
    if type(function) is not partial or function.func is not _read_csv:
        return False
    is_in_c = function.keywords["reader"] in (pd.read_csv, pd.read_table)
    options = function.keywords["kwargs"]
    separator = options.get("sep", options.get("delimiter", ","))
    is_in_c &= type(separator) is str and len(separator.encode()) == 1
    return is_in_c and _NOT_IN_CHUNKS.isdisjoint(options)


def _csv(expr: Any, key: Any, at: Any) -> Any:
    task, column = _call(task_of(expr, at))
    text, part = task.args
    is_read = type(text) is not bytes and text.func is read_block_from_file
    if is_read and _is_whole_file(*text.args[1:3]):
        text = text.args[0]
    options = {"_data_producer": True, **task.kwargs}
    return Task(key, texts.read_csv, task.func, text, part, column, **options)


def _is_whole_file(start: Any, length: Any) -> bool:
    spans = (
        zip(start.values, length.values, strict=True) if type(start) is Each else [(start, length)]
    )
    is_whole, *others = {span == (0, None) for span in spans}
    if others:
        raise Irregular
    return is_whole


def _json_arguments(part: Any) -> tuple[Any, ...]:
    """Those of `read_json_file`, if this delayed value is a call of it for lines."""
    task: Any = part.dask.get(part.key) if isinstance(part, Delayed) else None
    if getattr(task, "func", None) is not read_json_file or task.dependencies:
        return ()
    arguments = tuple(each() if isinstance(each, Task) else each for each in task.args)
    _, _, are_lines, engine, *_, options = arguments
    is_usual = are_lines and engine is pd.read_json and options.keys() <= _JSON_OPTIONS
    return arguments if is_usual else ()


def _json(expr: Any, check: Any, key: Any, at: Any) -> Any:
    if type(at) is Each:
        raise Irregular
    arguments = _json_arguments(expr.delayed_container.operands[expr._partitions[at]])
    return Task(key, texts.read_json, check, *arguments, _data_producer=True)


def meta_of_json(expr: Any) -> Any:
    """None for any other FromDelayed. Dask would read all of the first file at once."""
    arguments = _json_arguments(expr.delayed_container.operands[0])
    return delayed(texts.json_meta)(*arguments).compute() if arguments else None
