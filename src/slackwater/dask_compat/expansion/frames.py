"""Folds the layers of those dataframe expressions whose classes are known to allow it.

Most only pass a partition's number on to their inputs' keys, so their own `_task` is called once,
with `Each`. A reader's task is made for one partition, and its part is replaced by all parts.
Any other class keeps Dask's own layer.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from datetime import date, datetime
from functools import partial
from operator import getitem, itemgetter
from pathlib import PosixPath
from typing import Any, TypeVar

from dask.task_spec import GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.folded import (
    Each,
    Graph,
    folds,
    is_folded,
    item,
    mapped,
    referent,
    with_arguments,
)
from slackwater.dask_compat.expansion.templates import Template, blank
from slackwater.dask_compat.private import Expr, execute_subgraph

Rule = Callable[[Any, Any, Each], Task]  # given an expression, its folded key, and that key's rows
Function = TypeVar("Function")

_IMMUTABLE = frozenset({str, bytes, int, float, bool, type(None), date, datetime, PosixPath})


class Irregular(Exception):
    """Its partitions' tasks are not known to be alike."""


def uniform(function: Function) -> Function:
    """Marks a `_task` of ours that can be given `Each` for a partition's number."""
    vars(function)["is_uniform"] = True
    return function


def task_of(expr: Any, at: Any) -> Any:
    """Of one partition, or of `Each`. Raises Irregular."""
    key, method = (expr._name, at), expr._task
    if type(at) is not Each or getattr(method, "is_uniform", False):
        return method(key, at)
    return _rule_for(method, _RULES)(expr, key, at)


def by_partition(count: int, tasks: Callable[[Any], Iterable[Any]]) -> Graph:
    """All that `tasks(at)` gives, for `Each` or, if that raises Irregular, for every number."""
    if folds(count):
        with suppress(Irregular):
            return {task.key: task for task in tasks(Each(range(count)))}
    return {task.key: task for at in range(count) for task in tasks(at)}


def layer_of(expr: Any) -> Graph:
    is_by_task = getattr(expr._layer, "__func__", None) is Expr._layer
    if is_by_task and folds(getattr(expr, "npartitions", 0)):
        with suppress(Irregular):
            return {(task := task_of(expr, Each(range(expr.npartitions)))).key: task}
    return expr._layer()  # type: ignore[no-any-return]


def fused(tasks: Iterable[Any], key: Any) -> Any:
    """As `Task.fuse`. A folded layer's steps are a template, which takes their columns."""
    task: Any = Task.fuse(*tasks, key=key)
    if not (is_folded(key) and task.func is execute_subgraph):
        return task
    steps, output, keys = task.args[:3]
    given = {each: TaskRef(each) for each in sorted(keys, key=str)}
    names = {each: blank(number).key for number, each in enumerate([*steps, *given])}
    inputs: dict[Any, Any] = {names[each]: reference for each, reference in given.items()}

    def with_blanks(node: Any) -> Any:
        if type(node) is Each:
            inputs[(reference := blank(len(steps) + len(inputs))).key] = node
            return reference
        if (needed := referent(node)) is not None:
            return TaskRef(names[needed])
        if not isinstance(node, Task):
            return node
        kwargs = {name: with_blanks(each) for name, each in node.kwargs.items()}
        return with_arguments(node, None, list(map(with_blanks, node.args)), kwargs)

    steps = {names[name]: with_blanks(each) for name, each in steps.items()}
    return Task(key, Template(steps, names[output], tuple(inputs)), *inputs.values())


def parts_of_files(fused_io: Any) -> list[list[Any]]:
    """Those that each partition's Parquet reader is called on."""
    parts = fused_io.operand("_expr")._plan["parts"]
    return [[parts[each] for each in bucket] for bucket in fused_io._fusion_buckets]


def _rule_for(method: Any, rules: dict[str, Rule]) -> Rule:
    module, name = getattr(method, "__module__", ""), getattr(method, "__qualname__", "")
    if not module.startswith("dask.dataframe.") or name not in rules:
        raise Irregular
    return rules[name]


def _passes_on(expr: Any, key: Any, at: Each) -> Task:
    _rule_for(expr._blockwise_arg, {"Blockwise._blockwise_arg": _passes_on})
    return expr._task(key, at)  # type: ignore[no-any-return]


def _maps(expr: Any, key: Any, at: Each) -> Task:
    if not expr._has_partition_info:
        return _passes_on(expr, key, at)
    first, divisions = expr._task((expr._name, 0), 0), expr.divisions
    info = mapped(lambda number: {"number": number, "division": divisions[number]}, at)
    args = (expr._blockwise_arg(each, at) for each in expr.args)
    return Task(key, first.func, *args, **first.kwargs | {"partition_info": info})


def _fuses(expr: Any, key: Any, at: Each) -> Task:
    members = (task_of(each, at if each.npartitions > 1 else 0) for each in expr.exprs)
    return fused(members, key)  # type: ignore[no-any-return]


def _samples(expr: Any, key: Any, at: Each) -> Task:
    first = expr._task((expr._name, 0), 0)
    frame = expr._blockwise_arg(expr.frame, at)
    return Task(key, first.func, frame, item(expr.state_data, at), *first.args[2:])


def _is_filtered(expr: Any, key: Any, at: Each) -> Task:
    return _rule_for(expr._filtered_task, _READERS)(expr, key, item(expr._partitions, at))


def _reads_parquet(expr: Any, key: Any, at: Each) -> Task:
    task = Task(key, expr._io_func, item(expr._plan["parts"], at))
    return Task(key, getitem, task, expr.columns[0]) if expr._series else task


def _reads_fragments(expr: Any, key: Any, at: Each) -> Task:
    from dask.dataframe.dask_expr.io.parquet import FragmentWrapper

    first, wrap = (
        expr._filtered_task(key, at.values[0]),
        partial(FragmentWrapper, filesystem=expr.fs),
    )
    (table,) = first.args
    own = {"fragment_wrapper": mapped(wrap, item(expr.fragments, at))}
    return Task(key, first.func, Task(None, table.func, **table.kwargs | own), **first.kwargs)


def _reads_files(expr: Any, key: Any, at: Each) -> Task:
    from dask.dataframe.dispatch import concat

    from slackwater.dask_compat.reading.parquet import read_each

    read = expr.operand("_expr")
    if _rule_for(read._filtered_task, _READERS) is not _reads_parquet:
        raise Irregular
    frames = Task(None, read_each, read._io_func, item(parts_of_files(expr), at))
    if read._series:
        frames = Task(None, list, Task(None, map, itemgetter(read.columns[0]), frames))
    return Task(key, concat, frames)


def _maps_values(expr: Any, key: Any, at: Each) -> Task:
    """A value that can change might share a part with another argument, so it has its own task."""
    if _reads_csv(expr.func):
        blocks, parts = expr.iterables
        columns = [_block_of_text(blocks, at), item(parts, at)]
    elif all(map(_are_immutable, expr.iterables)):
        columns = [item(each, at) for each in expr.iterables]
    else:
        raise Irregular
    return Task(key, expr.apply_func, *columns, *expr.args, **expr.apply_kwargs)


def _reads_csv(function: Any) -> bool:
    from dask.dataframe.io.csv import _read_csv

    return type(function) is partial and function.func is _read_csv


def _block_of_text(blocks: Sequence[Any], at: Each) -> Task:
    from dask.bytes.core import read_block_from_file

    def is_usual(task: Any) -> bool:
        return type(task) is Task and task.func is read_block_from_file and not task.kwargs

    if not all(map(is_usual, blocks)):
        raise Irregular
    columns = list(zip(*(each.args for each in blocks), strict=True))
    if any(
        issubclass(kind, GraphNode | TaskRef) for each in columns for kind in {*map(type, each)}
    ):
        raise Irregular
    return Task(None, read_block_from_file, *(item(each, at) for each in columns))


def _maps_projected(expr: Any, key: Any, at: Each) -> Task:
    task = _maps_values(expr, key, at)
    return Task(key, getitem, task, expr.columns[0]) if expr._series else task


def _are_immutable(values: Sequence[Any]) -> bool:
    from pandas import Timestamp

    if type(values) not in (list, tuple, range):
        return False
    if (kinds := set(map(type, values))) == {tuple}:
        kinds = {type(each) for row in values for each in row}
    return kinds <= _IMMUTABLE | {Timestamp}


def _checks_delayed(expr: Any, key: Any, at: Each) -> Task:
    if not expr.verify_meta:
        raise Irregular
    return expr._filtered_task(key, at)  # type: ignore[no-any-return]


_PASSING = "Blockwise Apply Index BlockwiseHead BlockwiseTail BlockwiseMerge GroupByUDFBlockwise"
_PASSING += " ToParquetData"  # as `writing.parquet` has it
_RULES: dict[str, Rule] = {
    **{f"{name}._task": _passes_on for name in _PASSING.split()},
    "MapPartitions._task": _maps,
    "Fused._task": _fuses,
    "FusedIO._task": _reads_files,
    "PartitionsFiltered._task": _is_filtered,
    "Sample._task": _samples,
}
_READERS: dict[str, Rule] = {
    "ReadParquetFSSpec._filtered_task": _reads_parquet,
    "ReadParquetPyarrowFS._filtered_task": _reads_fragments,
    "FromMap._filtered_task": _maps_values,
    "FromMapProjectable._filtered_task": _maps_projected,
    "FromDelayed._filtered_task": _checks_delayed,
}
