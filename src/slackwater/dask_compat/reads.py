"""Works on each file of a dataframe's partition as it is read.

When only some columns are read, Dask makes one partition of several files. It joins them first,
so a task copies every row and holds each twice. Operations that look at one row at a time give
the same frame if the files are joined afterwards, and a shuffle need not join them at all.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from dask.task_spec import Alias, Task, TaskRef

from slackwater.config.limits import MIB
from slackwater.dask_compat.private import List

Graph = dict[Hashable, Any]
Ordered = list[tuple[Any, list[Any]]]  # expressions with their inputs, inputs first

LEAST_APART = 8 * MIB  # of a file that is worth a task of its own
MOST_APART = 512  # partitions; more keep any cluster busy as they are

_COMPARISONS = [
    name + kind for name in ("EQ", "NE", "LT", "LE", "GT", "GE") for kind in ("", "Series")
]
_BY_ROW = {
    *("Projection", "Filter", "Assign", "Drop", "RenameFrame", "ArrowStringConversion"),
    *("And", "Or", "XOr", "Invert", "Isin", "Between", "IsNa", "NotNull", *_COMPARISONS),
    *("Add", "Sub", "Mul", "Div", "Neg", "Abs", "Where", "Mask", "AssignPartitioningIndex"),
}
_ACCESSORS_BY_ROW = {
    *("contains", "startswith", "endswith", "match", "fullmatch", "len", "lower", "upper", "slice"),
    *("year", "quarter", "month", "day", "dayofweek", "hour", "minute"),
}


def filter_while_reading(
    ordered: Ordered, graph: Graph, users: Mapping[Hashable, set[Hashable]]
) -> Ordered:
    """Rewrites `graph`, and returns the expressions that still have tasks of their own.

    `users` has the names that use each name's partitions one to one, and None for any other use.
    """
    replaced: set[str] = set()
    ends: set[str] = set()
    for read in [expr for expr, _ in ordered if type(expr).__name__ == "FusedIO"]:
        region = _best_region(read, ordered, users)
        if region and _rewrite(region, graph):
            replaced.update(expr._name for expr in region[:-1])
            ends.add(region[-1]._name)
    kept = [(expr, inputs) for expr, inputs in ordered if expr._name not in replaced]
    return [(expr, [] if expr._name in ends else inputs) for expr, inputs in kept]


def read_apart(frame: Any, users: Mapping[str, list[Any]]) -> list[list[Task]] | None:
    """For each partition of `frame`, a task for each of its files. None if that would not do.

    `users` has the expressions that take each name.
    """
    ordered = _back_to_files(frame)
    reads = [expr for expr, _ in ordered if type(expr).__name__ == "FusedIO"]
    if len(reads) != 1 or reads[0].npartitions > MOST_APART:
        return None
    *_, (region, _) = _regions(reads[0], ordered)
    names = {expr._name for expr in region}
    shared = any(user._name not in names for expr in region[:-1] for user in users[expr._name])
    # Their types would depend on the rows, and no task sees them all.
    is_uneven = any(type(expr).__name__ in ("Where", "Mask") for expr in region)
    if region[-1] is not frame or shared or is_uneven or not (files := _files(region[0])):
        return None
    reader: Any = files[0][0].func
    if reader.fs.size(files[0][0].args[0]["piece"][0]) < LEAST_APART:
        return None
    steps, label = _steps(region), f"read_parquet-file-{frame.deterministic_token}"
    return [
        [steps.task((label, at, n), reader, [file]) for n, file in enumerate(each)]
        for at, each in enumerate(files)
    ]


def _back_to_files(expr: Any, found: dict[str, Any] | None = None) -> Ordered:
    """What `expr` is made from, as far back as it works row by row."""
    found = {} if found is None else found
    inputs = expr.dependencies() if _is_by_row(expr) else []
    for each in inputs:
        if each._name not in found:
            _back_to_files(each, found)
    found[expr._name] = expr, inputs
    return list(found.values())


def _best_region(read: Any, ordered: Ordered, users: Mapping[Hashable, set[Hashable]]) -> list[Any]:
    """The one with the smallest result, of the filtered regions that are used only through it."""
    best, least = [], (0, 0)
    for region, filters in _regions(read, ordered):
        size, names = (-filters, len(region[-1].columns)), {expr._name for expr in region}
        if size < least and all(users[expr._name] <= names for expr in region[:-1]):
            best, least = region, size
    return best


def _regions(read: Any, ordered: Ordered) -> Iterator[tuple[list[Any], int]]:
    """Each way to go on row by row: the read and its operations, and how many of them filter."""
    filters: dict[str, tuple[str, ...]] = {read._name: ()}  # that have chosen each one's rows
    made_from = {read._name: [read]}
    yield [read], 0
    for expr, inputs in ordered:
        inside = [each._name for each in inputs if each._name in filters]
        others = [each for each in inputs if each._name not in filters]
        rows = {filters[name] for name in inside}
        if len(rows) != 1 or not _is_by_row(expr) or not _are_constants(others, expr):
            continue
        is_filter = type(expr).__name__ == "Filter"
        filters[expr._name] = rows.pop() + ((expr.predicate._name,) if is_filter else ())
        before = {each._name: each for name in inside for each in made_from[name]}
        made_from[expr._name] = [*before.values(), expr]
        yield made_from[expr._name], len(filters[expr._name])


def _is_by_row(expr: Any) -> bool:
    kind = type(expr).__name__
    if kind in ("FunctionMap", "PropertyMap"):
        return expr.operand("attr") in _ACCESSORS_BY_ROW
    if kind == "Filter":
        return getattr(expr.predicate, "ndim", 0) == 1
    is_dasks = kind in _BY_ROW and type(expr).__module__.startswith("dask.dataframe.")
    return is_dasks and not any(callable(each) for each in expr.operands)


def _are_constants(inputs: list[Any], expr: Any) -> bool:
    """Whether these inputs of `expr` are the same for every row."""
    return type(expr).__name__ == "Isin" or all(each.ndim == 0 for each in inputs)


def _rewrite(region: list[Any], graph: Graph) -> bool:
    keys = [(expr._name, at) for expr in region for at in range(region[0].npartitions)]
    if any(type(graph.get(key)) is not Task for key in keys) or not (files := _files(region[0])):
        return False
    for key in keys:
        del graph[key]
    steps, last = _steps(region), region[-1]
    label = f"read_parquet-filtered-{last.deterministic_token}"
    for at, each in enumerate(files):
        graph[label, at] = steps.task((label, at), files[0][0].func, each)
        graph[last._name, at] = Alias((last._name, at), (label, at))
    return True


def _files(read: Any) -> list[list[Task]]:
    """The tasks that read each partition's files, whose readers are all equal. Empty if not."""
    files = [list(read._task(None, at).args[0].args) for at in range(read.npartitions)]
    is_plain = all(
        type(file.func).__name__ == "ParquetFunctionWrapper" and type(file.args[0]) is dict
        for each in files
        for file in each
    )
    return files if is_plain else []


def _steps(region: list[Any]) -> Steps:
    read, *tasks = (expr._task((expr._name, 0), 0) for expr in region)
    inner = {task.key for task in (read, *tasks)}
    outer = {key: None for task in tasks for key in task.dependencies if key not in inner}
    return Steps(read.key, list(outer), tasks, read.func)


@dataclass(frozen=True)
class Steps:
    """The first partition's tasks, which serve for the rows of any."""

    rows: Hashable  # the key that stands for them
    outer: list[Any]  # the keys of single values that were made elsewhere
    tasks: list[Task]
    join: Callable[[list[Any]], Any]

    def task(self, key: Hashable, reader: Callable[[Any], Any], files: list[Task]) -> Task:
        parts, outer = List(*(file.args[0] for file in files)), map(TaskRef, self.outer)
        return Task(key, read_files, self, reader, parts, *outer, _data_producer=True)

    def run(self, values: dict[Hashable, Any]) -> tuple[Any, list[Any]]:
        """Uses `values` up. Returns the last task's result, and the types that it met."""
        last_use = {key: task for task in self.tasks for key in task.dependencies}
        types = [_types(values[self.rows])]
        for task in self.tasks:
            values[task.key] = task(values)
            types.append(_types(values[task.key]))
            for key in task.dependencies:
                if last_use[key] is task:
                    del values[key]
        (result,) = values.values()
        return result, types


def read_files(steps: Steps, reader: Callable[[Any], Any], parts: list[Any], *outer: Any) -> Any:
    """Joins the files first after all if their types differ, as when only some have nulls."""
    given = dict(zip(steps.outer, outer, strict=True))
    if len(parts) == 1:
        return steps.run({**given, steps.rows: reader(parts[0])})[0]
    pieces = _alike(steps.run({**given, steps.rows: reader(part)}) for part in parts)
    if pieces is None:
        return steps.run({**given, steps.rows: steps.join([reader(part) for part in parts])})[0]
    whole, pandas = steps.join(pieces), sys.modules["pandas"]
    if isinstance(whole.index, pandas.RangeIndex):  # only by chance
        whole.index = pandas.Index(whole.index.to_numpy(), name=whole.index.name)
    return whole


def _alike(outcomes: Iterable[tuple[Any, list[Any]]]) -> list[Any] | None:
    pieces, first = [], None
    try:
        for piece, types in outcomes:
            if types != (first := first or types):
                return None
            pieces.append(piece)
    except (TypeError, ValueError, AttributeError, KeyError):  # joined, they may have other types
        return None
    return pieces


def _types(rows: Any) -> list[Any]:
    """Equal only if joining changes none of them, so categories count in their order."""
    columns = rows.dtypes.items() if rows.ndim == 2 else [(rows.name, rows.dtype)]
    return [
        (name, repr(kind), list(getattr(kind, "categories", ())))
        for name, kind in [*columns, (rows.index.name, rows.index.dtype)]
    ]
