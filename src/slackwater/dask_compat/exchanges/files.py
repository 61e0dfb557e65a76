"""Finds the operations that can run on each Parquet file of a partition: see `reads`.

When only some columns are read, Dask makes one partition of several files. A task would then hold
all of them twice, and there may be too few tasks for the slots.
"""

from __future__ import annotations

from collections.abc import Hashable
from itertools import chain
from typing import Any

import pandas as pd
from dask.dataframe.dask_expr import _expr
from dask.dataframe.dask_expr._shuffle import AssignPartitioningIndex
from dask.dataframe.dask_expr.io.io import FusedIO
from dask.task_spec import Task, TaskRef
from fsspec.implementations.local import LocalFileSystem

from slackwater.config.limits import MIB
from slackwater.dask_compat.by_row import check_of
from slackwater.dask_compat.exact import Operation
from slackwater.dask_compat.exchanges import switch
from slackwater.dask_compat.exchanges.indexes import are_columns, users_of
from slackwater.dask_compat.exchanges.merges import is_constant
from slackwater.dask_compat.expansion.folded import each_of, item
from slackwater.dask_compat.expansion.frames import parts_of_files
from slackwater.dask_compat.lookups.sifting import Sieve, Sifted
from slackwater.dask_compat.reading.parquet import LISTED

LEAST_APART = 2 * MIB  # about what is read of a file, for it to be worth its own steps
MOST_APART = 512  # partitions; more keep any cluster busy as they are
MOST_REMOTE = 8  # files in a partition

# Their types follow from their inputs' types.
_TESTS = Operation.COMPARE, Operation.LOGIC, Operation.NULLS, Operation.ISIN, Operation.TEXT_TEST

Layer = dict[Hashable, Any]


class Files:
    """The `shuffles` are those that drop their index, and so can take each file as a source."""

    def __init__(self, exprs: list[Any], shuffles: list[Any]) -> None:
        self.layers: dict[str, Layer] = {}  # in place of these expressions' own
        self.parts: dict[str, list[list[Any]]] = {}  # the keys of each partition's files
        self._users = users_of(exprs)
        sources = (e.frame.frame if type(e.frame) is Sifted else e.frame for e in shuffles)
        bare = {each._name for each in sources if self._has_one_taker(each)}
        for expr in exprs:
            if type(expr) is FusedIO:
                self._add(expr, bare)
            elif type(expr) is _expr.Fused and expr._name in bare:
                self._add_fused(expr)
        for expr in exprs:
            if type(expr) in (Sieve, Sifted) and (parts := self.parts.get(expr.frame._name)):
                self.layers[expr._name], self.parts[expr._name] = expr.by_file(parts)

    def _has_one_taker(self, expr: Any) -> bool:
        """Beside any sieves, which can take each file too."""
        return sum(type(each) is not Sieve for each in self._users[expr._name]) == 1

    def _add(self, read: Any, bare: set[str]) -> None:
        if not (files := _files(read)):
            return
        regions = _regions(read, self._users)
        shuffled = [each for each in regions if each[-1]._name in bare]
        filtered = [each for each in regions if type(each[-1]) is _expr.Filter]
        if shuffled and read.npartitions <= MOST_APART:
            self._read_apart(shuffled[0], files, shuffled[0][-1]._name)
            self.layers = {each._name: {} for each in shuffled[0]} | self.layers
        elif filtered and _is_local(read):  # remote files are fetched while the first is decoded
            self._filter_each(filtered[0], files)

    def _add_fused(self, fused: Any) -> None:
        """As `persist` and `to_delayed` leave it. Its first member is its result."""
        reads = [each for each in fused.exprs if type(each) is FusedIO]
        if len(reads) == 1 and fused.npartitions <= MOST_APART and (files := _files(reads[0])):
            for region in _regions(reads[0], users_of(fused.exprs)):
                if region[-1]._name == fused.exprs[0]._name:
                    self._read_apart(region, files, fused._name)

    def _filter_each(self, region: list[Any], files: list[list[Any]]) -> None:
        from slackwater.dask_compat.reads import as_read, read_files

        self.layers |= {each._name: {} for each in region}
        steps, reader, name = _steps(region), _reader(region[0]), region[-1]._name
        layer = self.layers[name]
        for at in each_of(len(files)):
            key = f"read_parquet-filtered-{name}", at
            outer = map(TaskRef, steps.outer)
            layer[key] = Task(key, read_files, steps, reader, item(files, at), *outer)
            layer[name, at] = Task((name, at), as_read, TaskRef(key))

    def _read_apart(self, region: list[Any], files: list[list[Any]], name: str) -> None:
        from slackwater.dask_compat.reads import read_file

        steps, layer = _steps(region), self.layers.setdefault(name, {})
        reader, empty, self.parts[name] = _reader(region[0]), region[-1]._meta.iloc[:0], []
        for at, each in enumerate(files):
            self.parts[name].append(
                [(f"read_parquet-file-{name}", at, n) for n in range(len(each))]
            )
        labels, partitions, places = zip(*chain.from_iterable(self.parts[name]), strict=True)
        for row in each_of(len(places)):
            key = labels[0], item(partitions, row), item(places, row)
            parts, outer = item(files, key[1]), map(TaskRef, steps.outer)
            layer[key] = Task(key, read_file, steps, reader, parts, key[2], empty, *outer)


def _regions(read: Any, users: dict[str, list[Any]]) -> list[list[Any]]:
    """The read and row-wise operations, of which only the last, a frame, is used elsewhere.

    Rows pass one filter at most, and are never aligned with others.
    """
    filters, made_from = {read._name: ""}, {read._name: {read._name: read}}
    waiting = list(users[read._name])
    while waiting:
        expr = waiting.pop()
        if expr._name in filters or not _is_by_file(expr):
            continue
        inputs = [each._name for each in _varying(expr)]
        passed = set(map(filters.get, inputs))
        if passed == {""} or (len(passed - {None}) == len(passed) == 1 and _passes_on(expr)):
            filters[expr._name] = expr._name if type(expr) is _expr.Filter else passed.pop() or ""
            before = {name: e for each in inputs for name, e in made_from[each].items()}
            made_from[expr._name] = before | {expr._name: expr}
            waiting += users[expr._name]
    return [
        list(region.values())
        for last, region in made_from.items()
        if region[last].ndim == 2
        and all(u._name in region for name in region if name != last for u in users[name])
    ]


def _files(read: Any) -> list[list[Any]]:
    """The parts of each partition's files. Empty if not worth it.

    Every task reads its neighbours' footers. On S3 that pays only if slots would be idle.
    """
    meta, expr = read._meta, read.operand("_expr")
    if type(expr).__name__ != "ReadParquetFSSpec" or not isinstance(meta, pd.DataFrame):
        return []
    if any(each.name in ("object", "category") for each in [*meta.dtypes, meta.index.dtype]):
        return []
    first, *_ = files = parts_of_files(read)
    if meta.columns.empty or any(type(part) is not dict for each in files for part in each):
        return []  # as when filters have left no file
    if _is_local(read):
        size = _reader(read).fs.size(first[0]["piece"][0])
    elif LISTED in first[0] and len(first) <= MOST_REMOTE and len(files) < switch.slots():
        size = first[0][LISTED][0]
    else:
        return []
    return files if size >= LEAST_APART * len(first) else []


def _is_local(read: Any) -> bool:
    return isinstance(_reader(read).fs, LocalFileSystem)


def _reader(read: Any) -> Any:
    return read.operand("_expr")._io_func


def _steps(region: list[Any]) -> Any:
    from slackwater.dask_compat.reads import Steps

    read, *tasks = (expr._task((expr._name, 0), 0) for expr in region)
    inner = {task.key for task in (read, *tasks)}
    outer = {key for task in tasks for key in task.dependencies} - inner
    checks = {(expr._name, 0): check for expr in region[1:] if (check := check_of(expr))}
    return Steps(read.key, sorted(outer, key=str), tasks, read.func, checks)


def _passes_on(expr: Any) -> bool:
    return type(expr) in (_expr.Projection, _expr.RenameFrame, AssignPartitioningIndex)


def _is_by_file(expr: Any) -> bool:
    """Whether it goes row by row, gives each file the same types, and never looks at the index.

    Columns must also keep their order, so that joining leaves their blocks as they are.
    """
    if (check := check_of(expr)) is None:
        return False
    kind = type(expr)
    if kind is _expr.Projection:
        chosen = list(expr.columns)
        return expr.ndim == 1 or chosen == [each for each in expr.frame.columns if each in chosen]
    if kind is _expr.RenameFrame:
        return isinstance(expr.operand("columns"), dict)
    if kind is AssignPartitioningIndex:
        return not expr.index_shuffle and are_columns(expr.partitioning_index, expr.frame)
    is_test = check.operation in _TESTS and expr.ndim == 1 and kind is not _expr.DropnaSeries
    return is_test or kind is _expr.Filter


def _varying(expr: Any) -> list[Any]:
    return [each for each in expr.dependencies() if not is_constant(each)]
