"""Hands a merge its two shuffled sides unopened, so that it can slice one that is too large.

The operations after it that can work on a slice become part of the merge's task.
"""

from __future__ import annotations

from collections.abc import Hashable, Iterator
from typing import Any

import numpy as np
import pandas as pd
from dask.dataframe.dask_expr import _accessor, _expr, _groupby, _reductions
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.task_spec import Task, TaskRef
from dask.utils import methodcaller
from pandas.api.types import is_list_like, is_scalar

from slackwater.dask_compat.exchanges import sliced
from slackwater.dask_compat.exchanges.indexes import are_columns, users_of
from slackwater.dask_compat.exchanges.totals import Total
from slackwater.dask_compat.expansion.frames import by_partition, fused, layer_of, task_of
from slackwater.exchange.slices import INDEX

# Each row of their results depends on that row alone, provided that slices' types agree.
_BY_ROW = (
    *(_expr.Projection, _expr.Assign, _expr.Drop, _expr.RenameFrame, _expr.RenameSeries),
    *(_expr.ToFrame, _expr.Filter, _expr.DropnaFrame, _expr.Fillna, _expr.Where, _expr.Mask),
    *(_expr.Binop, _expr.Unaryop, _expr.IsNa, _expr.NotNull, _expr.Isin, _expr.Between),
    *(_expr.Abs, _expr.Round, _expr.Clip),
)
# String functions whose result for one row depends on the others, or on its place among them.
_ACROSS_ROWS = ("cat", "extractall", "get_dummies", "repeat")
_INTO_COLUMNS = ("split", "rsplit", "partition", "rpartition")
_FILTERS = _expr.Filter, _expr.DropnaFrame
_WHOLE_OPERANDS = np.ndarray, pd.Series, pd.DataFrame, pd.Index  # matched with a partition's rows
# Their first steps treat each column apart.
_TOTALS = (
    *(_reductions.Sum, _reductions.Prod, _reductions.Min, _reductions.Max, _reductions.Count),
    *(_reductions.Any, _reductions.All),
)
_GROUP_TOTALS = (
    *(_groupby.Sum, _groupby.Prod, _groupby.Min, _groupby.Max, _groupby.Count, _groupby.Size),
    *(_groupby.First, _groupby.Last, _groupby.Mean, _groupby.Var, _groupby.Std),
    _groupby.DecomposableGroupbyAggregation,
)


class Merges:
    """Those of a graph's merges that are the only users of two of its `shuffles`.

    Each of those is given with the name of its unopened outputs.
    """

    def __init__(self, exprs: list[Any], shuffles: dict[str, str]) -> None:
        self.sides: set[str] = set()  # the names of the shuffles that they take
        self._shuffles, self._users = shuffles, users_of(exprs)
        self._recipes: dict[str, sliced.Recipe] = {}  # by the name of the last operation
        self._inside: set[str] = set()  # the names of the others
        self._fused: dict[str, Merges] = {}
        for expr in exprs:
            if type(expr) is BlockwiseMerge:
                self._add(expr)
            elif type(expr) is _expr.Fused:
                own = {e._name for e in expr.dependencies() if self._is_only_for(e, expr)}
                if len(own := own & shuffles.keys()) > 1:
                    inner = Merges(expr.exprs, {name: shuffles[name] for name in own})
                    self._fused[expr._name] = inner
                    self.sides |= inner.sides

    def layer(self, expr: Any) -> dict[Hashable, Any]:
        """Any expression's tasks."""
        if expr._name in self._inside:
            return {}
        if expr._name in self._recipes or expr._name in self._fused:
            return by_partition(expr.npartitions, lambda at: [self._task(expr, at)])
        return layer_of(expr)

    def _task(self, expr: Any, at: Any) -> Any:
        key = expr._name, at
        if recipe := self._recipes.get(expr._name):
            sides = (TaskRef((self._shuffles[name], at)) for name, _ in recipe.shuffles)
            return Task(key, recipe, *sides, *map(TaskRef, recipe.scalars))
        if inner := self._fused.get(expr._name):
            members = (each for each in expr.exprs if each._name not in inner._inside)
            tasks = (inner._task(each, at if each.npartitions > 1 else 0) for each in members)
            return fused(tasks, key)
        return task_of(expr, at)

    def _is_only_for(self, expr: Any, user: Any) -> bool:
        return all(each._name == user._name for each in self._users[expr._name])

    def _is_side(self, side: Any, merge: Any) -> bool:
        if type(side) is not _expr.Projection or side.frame._name not in self._shuffles:
            return False
        users = self._users[side._name], self._users[side.frame._name]
        return [len(each) for each in users] == [1, 1] and side.npartitions == merge.npartitions

    def _add(self, merge: Any) -> None:
        sides = merge.left, merge.right
        if merge.npartitions == 1 or not all(self._is_side(each, merge) for each in sides):
            return
        if (on := _keys_of(merge)) is None:
            return
        steps = self._with_one_result({each._name: each for each in self._followers(merge)})
        *inside, last = members = [*sides, *steps.values()]
        tasks = {(each._name, 0): each._task((each._name, 0), 0) for each in members}
        shuffles = [(each.frame._name, 0) for each in sides]
        taken = (key for task in tasks.values() for key in task.dependencies)
        self._recipes[last._name] = sliced.Recipe(
            how=merge.how,
            on=on,
            shuffles=shuffles,
            scalars=sorted(set(taken) - tasks.keys() - set(shuffles), key=str),
            tasks=tasks,
            steps=[(name, 0) for name, each in steps.items() if not _is_total(each)],
            total=_by_columns(last) if _is_total(last) else None,
        )
        self._inside.update(each._name for each in inside)
        self.sides.update(name for name, _ in shuffles)

    def _followers(self, merge: Any) -> Iterator[Any]:
        """The merge, and the operations that can be part of its task, each after its inputs.

        Rows pass one filter at most, and are never aligned with others, so their index is known.
        """
        yield merge
        filters = {merge._name: ""}  # the one that each step's rows have passed
        found = {merge._name}
        waiting = list(self._users[merge._name])
        while waiting:
            expr = waiting.pop()
            if expr._name in found or not isinstance(expr, _expr.Blockwise):
                continue
            passed = {filters.get(e._name) for e in expr.dependencies() if not is_constant(e)}
            if len(passed) != 1 or (latest := passed.pop()) is None:
                continue
            if isinstance(expr, _FILTERS):
                if latest:
                    continue
                latest = getattr(expr, "predicate", expr)._name
            if _is_by_row(expr):
                filters[expr._name] = latest
                waiting += self._users[expr._name]
            elif not _is_total(expr):
                continue
            found.add(expr._name)
            yield expr

    def _with_one_result(self, steps: dict[str, Any]) -> dict[str, Any]:
        """The most of the first steps of which only the last is used elsewhere."""
        awaited: set[str] = set()  # the users of the steps so far
        count = 0
        for number, name in enumerate(steps, 1):
            awaited.discard(name)
            count = count if awaited else number
            awaited.update([each._name for each in self._users[name]] or ["the graph's caller"])
        return dict(list(steps.items())[:count])


def is_constant(expr: Any) -> bool:
    """A scalar, or the values that `isin` is given."""
    return type(expr) is _expr._DelayedExpr or (expr.npartitions == 1 and expr.ndim == 0)


def _keys_of(merge: Any) -> tuple[list[Any], list[Any]] | None:
    """Each side's. None unless all of one side's are columns, or both are indexes."""
    keys: list[list[Any]] = []
    has_columns = False
    for side, labels, by_index in (
        (merge.left, merge.left_on, merge.left_index),
        (merge.right, merge.right_on, merge.right_index),
    ):
        is_flat, names = side._meta.index.nlevels == 1, [*side._meta.index.names, *side.columns]
        listed = list(labels) if isinstance(labels, list | tuple) else [labels]
        if by_index and is_flat:
            keys.append([INDEX])
        elif not by_index and are_columns(labels, side):
            keys.append(listed)
            has_columns = True
        elif not by_index and all(type(each) is str and names.count(each) == 1 for each in listed):
            keys.append(listed)
    is_usual = len(keys) == 2 and has_columns
    return (keys[0], keys[1]) if is_usual or keys == [[INDEX], [INDEX]] else None


def _is_by_row(expr: Any) -> bool:
    if type(expr) is _expr.Index:
        return True
    if not isinstance(expr._meta, pd.DataFrame | pd.Series):
        return False
    if type(expr) is _accessor.FunctionMap:
        given = *expr.operand("args"), *expr.operand("kwargs").values()
        is_across = expr.attr in _ACROSS_ROWS or (expr.attr in _INTO_COLUMNS and expr.ndim == 2)
        return expr.accessor == "str" and not is_across and not any(map(callable, given))
    if type(expr) is _expr.AsType:  # how a time is written as text depends on the other times
        was, now = (each._meta for each in (expr.frame, expr))
        dtypes = zip(was.dtypes, now.dtypes, strict=True) if was.ndim == 2 else None
        return all(a == b or b.kind in "biuf" for a, b in dtypes or [(was.dtype, now.dtype)])
    if isinstance(expr, _expr.RenameSeries) and not is_scalar(expr.operand("index")):
        return False  # it changes the labels
    if isinstance(expr, _expr.Binop) and "pow" in expr._name:
        return False  # numexpr, which takes only long columns, rounds it otherwise
    return isinstance(expr, _BY_ROW) and not any(
        callable(each) or isinstance(each, _WHOLE_OPERANDS) for each in expr.operands
    )


def _is_total(expr: Any) -> bool:
    """pandas leaves a column out if it is in the same memory as a series that is grouped by."""
    if not isinstance(expr, _groupby.GroupByChunk):
        return isinstance(expr, _reductions.Chunk)
    series = (each._meta for each in expr.by if isinstance(each, _expr.Expr))
    names = (getattr(each, "name", None) for each in series)
    return expr.frame.ndim == 1 or set(expr.frame.columns).isdisjoint(names)


def _by_columns(expr: Any) -> Total | None:
    """None if it must take its input whole."""
    meta, options, key = expr.frame._meta, expr.chunk_kwargs or {}, (expr.frame._name, 0)
    if not isinstance(meta, pd.DataFrame | pd.Series):
        return None
    labels = list(meta.columns) if meta.ndim == 2 else []
    if len(set(labels)) < len(labels) or not all(map(is_scalar, labels)):
        return None
    if expr.kind in _TOTALS and options.get("axis", 0) == 0:
        dtypes = meta.dtypes if meta.ndim == 2 else [meta.dtype]
        are_numbers = all(isinstance(each, np.dtype) and each.kind in "iuf" for each in dtypes)
        return Total(key, labels if meta.ndim == 2 else None) if are_numbers else None
    if expr.kind not in _GROUP_TOTALS:
        return None
    by = [getattr(each, "_meta", each) for each in expr.by]
    by = [each for each in by if not isinstance(each, pd.Series)]
    steps = [own for _, _, own in options.get("funcs", ())]
    if not all(is_scalar(each) and each in labels for each in by) or not all(
        isinstance(each["func"], methodcaller) for each in steps if "func" in each
    ):
        return None  # a user's function could look at the keys
    if meta.ndim == 1:
        return Total(key, None)
    if steps:
        columns = list(dict.fromkeys(each["column"] for each in steps))
    elif (chosen := options.get("columns")) is not None:
        columns = list(chosen) if is_list_like(chosen) else [chosen]
    else:
        columns = [each for each in labels if each not in by]
    fits_together = len(columns) < 2 or (expr.ndim == 2 and expr._meta.columns.is_unique)
    return Total(key, columns) if fits_together and set(columns) <= set(labels) else None
