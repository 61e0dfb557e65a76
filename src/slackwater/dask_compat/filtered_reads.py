"""Filters each file of a dataframe's partition as it is read.

When only some columns are read, Dask makes one partition of several files. It joins them and then
filters, so a task copies every row and holds each twice. Operations that look at one row at a time
give the same frame if the files are joined afterwards.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from dask.task_spec import Alias, Task, TaskRef

from slackwater.dask_compat.private import List

Graph = dict[Hashable, Any]
Ordered = list[tuple[Any, list[Any]]]  # expressions with their inputs, inputs first

_COMPARISONS = [
    name + kind for name in ("EQ", "NE", "LT", "LE", "GT", "GE") for kind in ("", "Series")
]
_BY_ROW = {
    *("Projection", "Filter", "Assign", "Drop", "RenameFrame", "ArrowStringConversion"),
    *("And", "Or", "XOr", "Invert", "Isin", "Between", "IsNa", "NotNull", *_COMPARISONS),
    *("Add", "Sub", "Mul", "Div", "Neg", "Abs", "Where", "Mask"),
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


def _best_region(read: Any, ordered: Ordered, users: Mapping[Hashable, set[Hashable]]) -> list[Any]:
    """The read, and then the operations up to its narrowest result that all its uses go through."""
    filters: dict[str, tuple[str, ...]] = {read._name: ()}  # that have chosen each one's rows
    made_from = {read._name: [read]}
    best, least = [], (0, 0)
    for expr, inputs in ordered:
        inside = [each._name for each in inputs if each._name in filters]
        others = [each for each in inputs if each._name not in filters]
        rows = {filters[name] for name in inside}
        if len(rows) != 1 or not _works_by_row(expr, others):
            continue
        is_filter = type(expr).__name__ == "Filter"
        filters[expr._name] = rows.pop() + ((expr.predicate._name,) if is_filter else ())
        before = {each._name: each for name in inside for each in made_from[name]}
        made_from[expr._name] = [*before.values(), expr]
        size = -len(filters[expr._name]), len(expr.columns)
        if size < least and all(users[name] <= {*before, expr._name} for name in before):
            best, least = made_from[expr._name], size
    return best


def _works_by_row(expr: Any, other_inputs: list[Any]) -> bool:
    kind = type(expr).__name__
    if kind in ("FunctionMap", "PropertyMap"):
        return not other_inputs and expr.operand("attr") in _ACCESSORS_BY_ROW
    if kind not in _BY_ROW or not type(expr).__module__.startswith("dask.dataframe."):
        return False
    if kind == "Filter":
        return not other_inputs and getattr(expr.predicate, "ndim", 0) == 1
    has_function = any(callable(each) for each in expr.operands)
    return not has_function and (kind == "Isin" or all(each.ndim == 0 for each in other_inputs))


def _rewrite(region: list[Any], graph: Graph) -> bool:
    read, *names = (expr._name for expr in region)
    partitions = range(region[0].npartitions)
    if any(type(graph.get((name, at))) is not Task for name in (read, *names) for at in partitions):
        return False
    files = [graph[read, at].args[0].args for at in partitions]
    reader = files[0][0].func  # Dask makes an equal one for each file
    if not all(_reads_one_part(file) for each in files for file in each):
        return False
    tasks = [graph[name, 0] for name in names]
    needed = {key: None for task in tasks for key in task.dependencies if key != (read, 0)}
    outer = [key for key in needed if key not in {task.key for task in tasks}]
    steps = Steps((read, 0), outer, tasks, graph[read, 0].func)
    label = f"{read.partition('-')[0]}-filtered-{region[-1].deterministic_token}"
    for at in partitions:
        for name in (read, *names):
            del graph[name, at]
        parts = List(*(file.args[0] for file in files[at]))
        arguments = steps, reader, parts, *map(TaskRef, outer)
        graph[label, at] = Task((label, at), read_filtered, *arguments, _data_producer=True)
        graph[names[-1], at] = Alias((names[-1], at), (label, at))
    return True


def _reads_one_part(task: Task) -> bool:
    return type(task.func).__name__ == "ParquetFunctionWrapper" and len(task.args) == 1


@dataclass(frozen=True)
class Steps:
    """The first partition's tasks, which serve for the rows of any."""

    rows: Hashable  # the key that stands for them
    outer: list[Hashable]  # the keys of single values that were made elsewhere
    tasks: list[Task]
    join: Callable[[list[Any]], Any]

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
        return values[self.tasks[-1].key], types


def read_filtered(steps: Steps, reader: Callable[[Any], Any], parts: list[Any], *outer: Any) -> Any:
    """Joins the files first after all if their types differ, as when only some have nulls."""
    given = dict(zip(steps.outer, outer, strict=True))
    pieces = _alike(steps.run({**given, steps.rows: reader(part)}) for part in parts)
    if pieces is None:
        return steps.run({**given, steps.rows: steps.join([reader(part) for part in parts])})[0]
    whole, pandas = steps.join(pieces), sys.modules["pandas"]
    if len(parts) > 1 and isinstance(whole.index, pandas.RangeIndex):  # only by chance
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
