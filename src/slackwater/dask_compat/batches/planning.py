"""Makes one task of each source of rows, the steps that follow it row by row, and their sink."""

from __future__ import annotations

from collections.abc import Container, Hashable, Iterator
from dataclasses import dataclass
from functools import partial
from graphlib import TopologicalSorter
from operator import getitem
from typing import Any

import pandas as pd
from dask.dataframe.dask_expr import _expr
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.dataframe.dask_expr.io.parquet import ToParquetData
from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
from dask.task_spec import List, Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.batches import steps
from slackwater.dask_compat.batches.explosions import Explosion
from slackwater.dask_compat.batches.joins import Join
from slackwater.dask_compat.batches.parquet import Engine
from slackwater.dask_compat.batches.pipeline import Cutter, Labels, Pipeline
from slackwater.dask_compat.batches.reading import Reading, reading_of
from slackwater.dask_compat.exchanges.indexes import users_of
from slackwater.dask_compat.exchanges.merges import is_constant, keys_of
from slackwater.dask_compat.expansion.frames import by_partition, fused, layer_of, task_of
from slackwater.dask_compat.marks import Marked

Layer = dict[Hashable, Any]
_EXPLOSIONS = {_expr.ExplodeFrame: pd.DataFrame, _expr.ExplodeSeries: pd.Series}


@dataclass(slots=True)
class _Plan:
    members: list[Any]  # the source first
    results: list[Any]  # those that are used elsewhere: one, or several totals
    reading: Reading | None
    sides: list[Any]  # the projections of a merge's two shuffles, if it takes them unopened


class Pipelines:
    """Those of a graph's expressions, or of a fused one's.

    Each of the `shuffles` is given with the name of its unopened outputs. The expressions that are
    `taken` have other layers.
    """

    def __init__(
        self, exprs: list[Any], shuffles: dict[str, str], taken: Container[str] = ()
    ) -> None:
        self.sides: set[str] = set()  # the names of the shuffles that are taken unopened
        self._shuffles, self._users = shuffles, users_of(exprs)
        self._plans: dict[str, _Plan] = {}  # by the name of each member
        self._fused: dict[str, Pipelines] = {}
        self._renamed: dict[str, str] = {}  # partitions that may not be frames need other keys
        self._pipelines: dict[str, tuple[Pipeline, list[Any]]] = {}  # see `_pipeline`
        self._inside: set[str] = set()  # the names of the expressions that have no tasks
        by_name = {each._name: each for each in exprs}
        inputs = {name: [e._name for e in each.dependencies()] for name, each in by_name.items()}
        for name in TopologicalSorter(inputs).static_order():
            if name in by_name and name not in self._plans and name not in taken:
                self._add(by_name[name])

    def layer(self, expr: Any) -> Layer:
        """Any expression's tasks."""
        if expr._name in self._inside:
            return {}
        if not self._is_changed(expr):
            return layer_of(expr)
        return by_partition(expr.npartitions, partial(self._tasks, expr))

    def inputs_of(self, expr: Any) -> list[Any]:
        """The expressions whose partitions its tasks may take."""
        members = plan.members if (plan := self._plans.get(expr._name)) else [expr]
        return [other for each in members for other in each.dependencies()]

    def _is_changed(self, expr: Any) -> bool:
        is_ours = expr._name in self._plans or expr._name in self._fused
        return is_ours or (type(expr) is ToParquetData and expr.frame._name in self._renamed)

    def _tasks(self, expr: Any, at: Any) -> Iterator[Any]:
        key = expr._name, at
        if plan := self._plans.get(expr._name):
            yield from self._planned(plan, expr, at)
        elif inner := self._fused.get(expr._name):
            members = (each for each in expr.exprs if each._name not in inner._inside)
            tasks = (t for e in members for t in inner._tasks(e, at if e.npartitions > 1 else 0))
            yield fused(tasks, key)
        elif self._is_changed(expr):
            writer, taken = task_of(expr, at), TaskRef((self._renamed[expr.frame._name], at))
            writer.func.engine = Engine
            yield Task(key, writer.func, taken, *writer.args[1:])
        else:
            yield task_of(expr, at)

    def _planned(self, plan: _Plan, expr: Any, at: Any) -> Iterator[Any]:
        name, first = self._renamed.get(expr._name, expr._name), plan.results[0]._name
        if len(plan.results) > 1:
            name = _other_name(first, *(each._name for each in plan.results))
            place = [each._name for each in plan.results].index(expr._name)
            yield Task((expr._name, at), getitem, TaskRef((name, at)), place)
            if place:
                return
        if plan.reading:
            source = plan.members[0]._name
            yield plan.reading((name if source == first else _other_name(source), at), at)
            if source == first:
                return
        if first not in self._pipelines:
            self._pipelines[first] = self._pipeline(plan)
        pipeline, inputs = self._pipelines[first]
        keys = (TaskRef((each, at) if type(each) is str else each[0]) for each in inputs)
        yield Task((name, at), pipeline, *keys)

    def _pipeline(self, plan: _Plan) -> tuple[Pipeline, list[Any]]:
        """With its inputs: a name for each one's own partition, or a list of one key for all."""
        source, members = plan.members[0], plan.members[bool(plan.reading) :]
        tasks: dict[Any, Any] = {(e._name, 0): e._task((e._name, 0), 0) for e in members}
        cutters = {(e._name, 0): cutter for e in members if (cutter := _cutter(e, plan.sides))}
        aligned = {each._name: each.npartitions > 1 for each in source.dependencies()}
        names = {name: self._renamed.get(name, name) for name in aligned}
        if plan.reading:
            names[source._name] = _other_name(source._name)
        for side in plan.sides:
            key, merge = (side._name, 0), (source._name, 0)
            tasks[merge] = tasks[merge].substitute({key: side._task(key, 0)})
            names[side.frame._name] = self._shuffles[side.frame._name]
        if len(plan.results) > 1:
            tasks["results"] = List(*(TaskRef((each._name, 0)) for each in plan.results))
        taken = {key for task in tasks.values() for key in task.dependencies} - tasks.keys()
        keys = sorted(taken, key=str)
        labels = (((each._name, 0), steps.labels_of(each)) for each in members)
        by_row = {key: each for key, each in labels if each is not None}
        may_spool = plan.results[0]._name in self._renamed

        def taken_as(key: Any) -> Any:
            if type(key) is not tuple or key[0] not in names:
                return [key]
            return names[key[0]] if aligned.get(key[0], True) else [(names[key[0]], 0)]

        return Pipeline(keys, tasks, by_row, cutters, may_spool), list(map(taken_as, keys))

    def _add(self, expr: Any) -> None:
        if type(expr) is _expr.Fused:
            own = {e._name for e in expr.dependencies() if self._is_only_for(e, expr)}
            inner = Pipelines(expr.exprs, {e: self._shuffles[e] for e in own & {*self._shuffles}})
            if inner._plans or inner._fused:
                self._fused[expr._name] = inner
                self.sides |= inner.sides
            return
        if not (reading := reading_of(expr)) and not _is_source(expr):
            return
        members, results = self._with_results({e._name: e for e in self._followers(expr)})
        last = results[0]
        users = self._users[last._name]
        may_spool = len(results) == len(users) == 1 and self._takes_spooled(users[0], last)
        if reading and len(members) == 1 and not (may_spool and type(users[0]) is BlockwiseMerge):
            return
        plan = _Plan(members, results, reading, self._sides_of(expr))
        self._plans |= dict.fromkeys((each._name for each in members), plan)
        self._inside |= {each._name for each in (*members, *plan.sides)}
        self._inside -= {each._name for each in results}
        self.sides.update(each.frame._name for each in plan.sides)
        if may_spool:
            self._renamed[last._name] = _other_name(last._name)

    def _is_only_for(self, expr: Any, user: Any) -> bool:
        return all(each._name == user._name for each in self._users[expr._name])

    def _takes_spooled(self, user: Any, expr: Any) -> bool:
        if type(user) is ToParquetData:
            return user.engine is ArrowDatasetEngine and not user.partition_on
        return (
            type(user) is BlockwiseMerge
            and _is_source(user)
            and user.npartitions == expr.npartitions
        )

    def _sides_of(self, merge: Any) -> list[Any]:
        def is_side(side: Any) -> bool:
            if type(side) is not _expr.Projection or side.frame._name not in self._shuffles:
                return False
            users = self._users[side._name], self._users[side.frame._name]
            return [len(each) for each in users] == [1, 1] and side.npartitions == merge.npartitions

        if type(merge) is not BlockwiseMerge or merge.npartitions == 1:
            return []
        return [merge.left, merge.right] if is_side(merge.left) and is_side(merge.right) else []

    def _followers(self, source: Any) -> Iterator[Any]:
        """The source, and the operations that can be part of its task, each after its inputs.

        Their rows are never aligned with others, so each batch has all that it needs.
        """
        yield source
        rows = {source._name: source._name}  # the source, or the latest filter, of each one's
        found = {source._name}
        waiting = list(self._users[source._name])
        while waiting:
            expr = waiting.pop()
            if expr._name in found or not isinstance(expr, _expr.Blockwise) or _is_marked(expr):
                continue
            inputs = (each for each in expr.dependencies() if not is_constant(each))
            if len(taken := {rows.get(each._name) for each in inputs}) != 1:
                continue
            if (latest := taken.pop()) is None:
                continue
            if (labels := steps.labels_of(expr)) is not None or _is_explosion(expr):
                if isinstance(expr, _expr.Filter):
                    latest = f"where {getattr(expr.predicate, '_name', expr._name)}"
                elif labels is not Labels.KEPT or isinstance(expr, steps.FILTERS):
                    latest = expr._name
                rows[expr._name] = latest
                waiting += self._users[expr._name]
            elif not steps.is_total(expr):
                continue
            found.add(expr._name)
            yield expr

    def _with_results(self, found: dict[str, Any]) -> tuple[list[Any], list[Any]]:
        """The most steps of which only the last, or only totals, are used elsewhere."""
        members = list(found.values())
        totals = [each for each in members if steps.is_total(each)]
        others = (self._users[e._name] for e in members if not steps.is_total(e))
        if len(totals) > 1 and all(e and all(u._name in found for u in e) for e in others):
            taken = (e for each in members[1:] for e in each.dependencies() if e._name not in found)
            if not any(each._name in found for constant in taken for each in constant.walk()):
                return members, totals
        awaited: set[str] = set()  # the users of the steps so far
        count = 0
        for number, name in enumerate(found, 1):
            awaited.discard(name)
            count = count if awaited else number
            awaited.update([each._name for each in self._users[name]] or ["the graph's caller"])
        return members[:count], [members[count - 1]]


def _other_name(name: str, *more: str) -> str:
    """Of the same group in reports."""
    return f"{name.rpartition('-')[0]}-{tokenize(name, *more, 'in batches')}"


def _is_marked(expr: Any) -> bool:
    return Marked in map(type, expr.operands)


def _is_source(expr: Any) -> bool:
    if type(expr) is BlockwiseMerge:
        are_frames = all(type(each._meta) is pd.DataFrame for each in (expr.left, expr.right))
        return are_frames and expr.left._name != expr.right._name and keys_of(expr) is not None
    return _is_explosion(expr)


def _is_explosion(expr: Any) -> bool:
    """Dask may give a frame's to a series, which takes the column for `ignore_index`."""
    return type(expr) in _EXPLOSIONS and type(expr.frame._meta) is _EXPLOSIONS[type(expr)]


def _cutter(expr: Any, sides: list[Any]) -> Cutter | None:
    if type(expr) is BlockwiseMerge and (on := keys_of(expr)):
        left, right = (each.frame for each in sides) if sides else (expr.left, expr.right)
        index = (each.key for each in expr._task("", 0).args[2:])
        return Join(expr.how, on, ((left._name, 0), (right._name, 0)), next(index, None))
    if type(expr) is _expr.ExplodeFrame:
        return Explosion(expr.column if type(expr.column) is list else [expr.column])
    if type(expr) is _expr.ExplodeSeries:
        return Explosion(None)
    return steps.by_columns(expr) if steps.is_total(expr) else None
