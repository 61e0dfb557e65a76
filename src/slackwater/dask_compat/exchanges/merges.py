"""Hands a merge its two shuffled sides unopened, so that it can slice one that is too large.

The operations after it that can work on a slice become part of the merge's task.
"""

from __future__ import annotations

from collections.abc import Hashable, Iterator, Sequence
from typing import Any

from dask.dataframe.dask_expr import _expr, _groupby, _reductions
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.task_spec import Task, TaskRef

from slackwater.dask_compat.exchanges import sliced
from slackwater.dask_compat.exchanges.indexes import users_of

# Each row of their results depends on that row alone, provided that slices' types agree.
_BY_ROW = (
    *(_expr.Projection, _expr.Assign, _expr.Drop, _expr.RenameFrame, _expr.RenameSeries),
    *(_expr.ToFrame, _expr.Filter, _expr.DropnaFrame, _expr.Fillna, _expr.Where, _expr.Mask),
    *(_expr.Binop, _expr.Unaryop, _expr.IsNa, _expr.NotNull, _expr.Isin, _expr.Between),
    *(_expr.Abs, _expr.Round, _expr.Clip),
)
# Their results don't depend on where partitions end, but for rounding.
_TOTALS = (
    *(_reductions.Sum, _reductions.Prod, _reductions.Min, _reductions.Max, _reductions.Count),
    *(_reductions.Len, _reductions.Size, _reductions.Any, _reductions.All),
)
_GROUP_TOTALS = (
    *(_groupby.Sum, _groupby.Prod, _groupby.Min, _groupby.Max, _groupby.Count, _groupby.Size),
    *(_groupby.First, _groupby.Last, _groupby.Mean, _groupby.Var, _groupby.Std),
    _groupby.DecomposableGroupbyAggregation,
)
_Step = tuple[Any, sliced.Gather]
SIDE = "side-"  # before the name of a shuffle whose outputs are left unopened


class Merges:
    """Those of a graph's merges that are the only users of two of its `shuffles`."""

    def __init__(self, exprs: list[Any], shuffles: set[str], later: Sequence[Any] = ()) -> None:
        """`later` are the users of the first expression that are not among the others."""
        self.sides: set[str] = set()  # the names of the shuffles that they take
        self._shuffles, self._users = shuffles, users_of(exprs)
        self._last_users = later
        self._recipes: dict[str, sliced.Recipe] = {}  # by the name of the last operation
        self._inside: set[str] = set()  # the names of the others
        self._fused: dict[str, Merges] = {}
        for expr in exprs:
            if type(expr) is BlockwiseMerge:
                self._add(expr)
            elif type(expr) is _expr.Fused:
                own = {e._name for e in expr.dependencies() if self._is_only_for(e, expr)}
                if len(own := own & shuffles) > 1:
                    inner = Merges(expr.exprs, own, self._users[expr._name])
                    self._fused[expr._name] = inner
                    self.sides |= inner.sides

    def layer(self, expr: Any) -> dict[Hashable, Any]:
        """Any expression's tasks."""
        if expr._name in self._inside:
            return {}
        if expr._name in self._recipes or expr._name in self._fused:
            return {key: self._task(expr, key[1]) for key in expr.__dask_keys__()}
        layer: dict[Hashable, Any] = expr._layer()
        return layer

    def _task(self, expr: Any, at: int) -> Any:
        key = expr._name, at
        if recipe := self._recipes.get(expr._name):
            sides = (TaskRef((SIDE + name, at)) for name, _ in recipe.shuffles)
            return Task(key, recipe, *sides, *map(TaskRef, recipe.scalars))
        if inner := self._fused.get(expr._name):
            members = (each for each in expr.exprs if each._name not in inner._inside)
            tasks = (inner._task(each, at if each.npartitions > 1 else 0) for each in members)
            return Task.fuse(*tasks, key=key)
        return expr._task(key, at)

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
        steps = self._with_one_result(dict(self._followers(merge)))
        *inside, last = members = [*sides, *(expr for expr, _ in steps.values())]
        tasks = {(each._name, 0): each._task((each._name, 0), 0) for each in members}
        shuffles = [(each.frame._name, 0) for each in sides]
        taken = (key for task in tasks.values() for key in task.dependencies)
        self._recipes[last._name] = sliced.Recipe(
            how=merge.how,
            on=(_listed(merge.left_on), _listed(merge.right_on)),
            shuffles=shuffles,
            scalars=sorted(set(taken) - tasks.keys() - set(shuffles), key=str),
            tasks=tasks,
            steps={(name, 0): gather for name, (_, gather) in steps.items()},
        )
        self._inside.update(each._name for each in inside)
        self.sides.update(name for name, _ in shuffles)

    def _followers(self, merge: Any) -> Iterator[tuple[str, _Step]]:
        """The merge, and the operations that can follow it on a slice, each after its inputs."""
        yield merge._name, (merge, sliced.ROWS)
        found: dict[str, sliced.Gather] = {merge._name: sliced.ROWS}
        waiting = list(self._users[merge._name])
        while waiting:
            expr = waiting.pop()
            if expr._name in found or not isinstance(expr, _expr.Blockwise):
                continue
            inputs = (each for each in expr.dependencies() if not _is_constant(each))
            if any(found.get(each._name) != sliced.ROWS for each in inputs):
                continue
            if gather := _gather(expr, self._users[expr._name] or self._last_users):
                found[expr._name] = gather
                waiting += self._users[expr._name]
                yield expr._name, (expr, gather)

    def _with_one_result(self, steps: dict[str, _Step]) -> dict[str, _Step]:
        """The most of the first steps of which only the last is used elsewhere."""
        awaited: set[str] = set()  # the users of the steps so far
        count = 0
        for number, name in enumerate(steps, 1):
            awaited.discard(name)
            count = count if awaited else number
            awaited.update(each._name for each in self._users[name])
        return dict(list(steps.items())[:count])


def _is_constant(expr: Any) -> bool:
    """A scalar, or the values that `isin` is given."""
    return type(expr) is _expr._DelayedExpr or (expr.npartitions == 1 and expr.ndim == 0)


def _listed(labels: Any) -> list[Any]:
    return list(labels) if isinstance(labels, list | tuple) else [labels]


def _gather(expr: Any, users: Sequence[Any]) -> sliced.Gather | None:
    if isinstance(expr, _groupby.GroupByChunk):
        if expr.kind not in _GROUP_TOTALS:
            return None
        return sliced.SORTED_GROUPS if expr.chunk_kwargs.get("sort", True) else sliced.GROUPS
    if isinstance(expr, _reductions.Chunk):
        if expr.kind in _TOTALS and [type(each) for each in users] == [_reductions.TreeReduce]:
            return users[0].combine, users[0].combine_kwargs or {}
        return None
    if type(expr) is _expr.AsType:  # how a time is written as text depends on the other times
        was, now = (each._meta for each in (expr.frame, expr))
        dtypes = zip(was.dtypes, now.dtypes, strict=True) if was.ndim == 2 else None
        by_row = all(a == b or b.kind in "biuf" for a, b in dtypes or [(was.dtype, now.dtype)])
    else:
        by_row = isinstance(expr, _BY_ROW) or type(expr) is _expr.Index
    return sliced.ROWS if by_row else None
