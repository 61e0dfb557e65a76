"""Makes one task of each source of rows, the steps that follow it row by row, and their sink."""

from __future__ import annotations

from collections.abc import Container, Hashable, Iterator
from dataclasses import dataclass
from functools import partial
from graphlib import TopologicalSorter
from operator import getitem
from typing import Any

import pandas as pd
from dask.dataframe.core import _concat
from dask.dataframe.dask_expr import _expr
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.dataframe.dask_expr._reductions import TreeReduce
from dask.dataframe.dask_expr._repartition import RepartitionToFewer
from dask.dataframe.dask_expr.io.parquet import ToParquetData
from dask.dataframe.io.parquet.arrow import ArrowDatasetEngine
from dask.task_spec import GraphNode, List, Task, TaskRef
from dask.tokenize import tokenize
from dask.utils import apply

from slackwater.dask_compat.batches import steps
from slackwater.dask_compat.batches.cutters import (
    cutter_of,
    is_pivot,
    is_total,
    join_of,
    of_reduction,
)
from slackwater.dask_compat.batches.grouping import Distinct, Groups
from slackwater.dask_compat.batches.lines import ToLines
from slackwater.dask_compat.batches.parquet import Engine
from slackwater.dask_compat.batches.parts import (
    PARTS,
    cut_output,
    cut_parts,
    in_turn,
    of_parts,
)
from slackwater.dask_compat.batches.pipeline import Cutter, Labels, Pipeline, as_table
from slackwater.dask_compat.batches.reading import Reading, reading_of
from slackwater.dask_compat.exchanges.indexes import users_of
from slackwater.dask_compat.exchanges.merges import is_constant
from slackwater.dask_compat.expansion.folded import Each
from slackwater.dask_compat.expansion.frames import (
    Irregular,
    by_partition,
    fused,
    layer_of,
    task_of,
)
from slackwater.dask_compat.lookups.planning import Indexes
from slackwater.dask_compat.lookups.stages import StageEnd
from slackwater.dask_compat.marks import Marked, same
from slackwater.exchange.chunks import has_arrows_floats
from slackwater.exchange.slices import frame_of

Layer = dict[Hashable, Any]
_OF_PARTS = RepartitionToFewer, TreeReduce


@dataclass(slots=True)
class _Plan:
    members: list[Any]  # the source first
    results: list[Any]  # those that are used elsewhere: one, or several totals
    reading: Reading | None
    sides: list[Any]  # the projections of a merge's two shuffles, if it takes them unopened


class Pipelines:
    """Those of a graph's expressions, or of a fused one's.

    Each of the `shuffles` is given with the name of its unopened outputs. The expressions that are
    `taken` have other layers, and `sinks` are exchanges whose sources may be left spooled.
    """

    def __init__(
        self,
        exprs: list[Any],
        shuffles: dict[str, str],
        taken: Container[str] = (),
        sinks: Container[str] = (),
    ) -> None:
        self.sides: set[str] = set()  # the names of the shuffles that are taken unopened
        self._shuffles, self._users, self._sinks = shuffles, users_of(exprs), sinks
        self._plans: dict[str, _Plan] = {}  # by the name of each member
        self._fused: dict[str, Pipelines] = {}
        self.renamed: dict[str, str] = {}  # partitions that may not be frames need other keys
        self._pipelines: dict[str, tuple[Pipeline, list[Any]]] = {}  # see `_pipeline`
        self._tables: set[str] = set()  # the names of lookup tables that may be large files
        self._parts: set[str] = set()  # the names of those that may be stored as batches
        self._inside: set[str] = set()  # the names of the expressions that have no tasks
        self._are_split = _split_ones(exprs)
        by_name = {each._name: each for each in exprs}
        by_name |= {
            e._name: e for each in exprs for e in each.dependencies() if e._name in shuffles
        }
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
        may_take = type(expr) in (ToParquetData, ToLines, Indexes, StageEnd)
        return is_ours or (may_take and expr.operands[0]._name in self.renamed)

    def _tasks(self, expr: Any, at: Any) -> Iterator[Any]:
        key = expr._name, at
        if plan := self._plans.get(expr._name):
            *firsts, last = self._planned(plan, expr, at)
            yield from firsts
            yield Task(last.key, as_table, last) if expr._name in self._tables else last
        elif inner := self._fused.get(expr._name):
            members = (each for each in expr.exprs if each._name not in inner._inside)
            tasks = (t for e in members for t in inner._tasks(e, at if e.npartitions > 1 else 0))
            yield fused(tasks, (self.renamed.get(expr._name, expr._name), at))
        elif self._is_changed(expr):
            user, taken = task_of(expr, at), TaskRef((self.renamed[expr.operands[0]._name], at))
            if type(expr) is ToParquetData:
                user.func.engine = Engine
            yield Task(key, user.func, taken, *user.args[1:])
        else:
            yield task_of(expr, at)

    def _planned(self, plan: _Plan, expr: Any, at: Any) -> Iterator[Any]:
        source, first = plan.members[0], plan.results[0]._name
        name = self.renamed.get(expr._name, expr._name)
        if len(plan.results) > 1:
            name = _other_name(first, *(each._name for each in plan.results))
            place = [each._name for each in plan.results].index(expr._name)
            yield Task((expr._name, at), getitem, TaskRef((name, at)), place)
            if place:
                return
        if plan.reading:
            is_alone = source._name == first
            yield plan.reading((name if is_alone else _other_name(source._name), at), at)
            if is_alone:
                return
        if first not in self._pipelines:
            self._pipelines[first] = self._pipeline(plan)
        pipeline, inputs = self._pipelines[first]
        keys = [TaskRef((each, at) if type(each) is str else each[0]) for each in inputs]
        if plan.reading or type(source) not in _OF_PARTS:
            yield Task((name, at), pipeline, *keys)
        elif type(source) is TreeReduce:
            *branches, (_, parts) = _tree(source)
            yield from _branches(source, branches)
            yield Task((name, at), in_turn, pipeline, _copies(source), *keys, *map(TaskRef, parts))
        elif type(at) is Each:
            raise Irregular
        else:
            parts = _parts(source, self.renamed.get(source.frame._name, source.frame._name), at)
            yield Task((name, at), in_turn, pipeline, _copies(source), *keys, *map(TaskRef, parts))

    def _pipeline(self, plan: _Plan) -> tuple[Pipeline, list[Any]]:
        """With its inputs: a name for each one's own partition, or a list of one key for all."""
        source, *members = plan.members
        tasks: dict[Any, Any] = {}
        cutters: dict[Any, Cutter | None] = {}
        names = {e._name: self.renamed.get(e._name, e._name) for e in source.dependencies()}
        shared = {each._name for each in source.dependencies() if each.npartitions == 1}
        if plan.reading:
            names[source._name] = _other_name(source._name)
        else:
            key = source._name, 0
            tasks[key], cutters[key] = self._head(source, plan.sides)
        for name in (source._name, *(each.frame._name for each in plan.sides)):
            if name in self._shuffles:
                names[self._shuffles[name] if name == source._name else name] = self._shuffles[name]
        for each in members:
            key = each._name, 0
            tasks[key], cutters[key] = steps.task_for(each, key), cutter_of(each)
        if len(plan.results) > 1:
            tasks["results"] = List(*(TaskRef((each._name, 0)) for each in plan.results))
        taken = {key for task in tasks.values() for key in task.dependencies} - tasks.keys()
        used = dict.fromkeys(key for task in tasks.values() for key in _keys_in(task))
        keys = [key for key in used if key in taken and key != PARTS]
        labels = {(each._name, 0): steps.labels_of(each) for each in members}
        by_row = {key: each for key, each in labels.items() if each is not None}

        def taken_as(key: Any) -> Any:
            if type(key) is not tuple or key[0] not in names:
                return [key]
            return [(names[key[0]], 0)] if key[0] in shared else names[key[0]]

        last = plan.results[0]._name
        pipeline = Pipeline(
            [*keys, *taken & {PARTS}],
            tasks,
            by_row,
            {key: each for key, each in cutters.items() if each is not None},
            may_spool=last in self.renamed and last not in self._parts,
            is_part=last in self._parts,
            is_written=last in self.renamed and ToParquetData in map(type, self._users[last]),
            light=tuple((each._name, 0) for each in members if type(each) in steps.LIGHT),
            checks={(e._name, 0): steps.check_of(e) for e in members if (e._name, 0) in by_row},
            splits=(source._name, 0) if any(map(steps.splits, members)) else None,
        )
        return pipeline, list(map(taken_as, keys))

    def _head(self, source: Any, sides: list[Any]) -> tuple[Any, Cutter | None]:
        """The first task of a pipeline, and its cutter."""
        key = source._name, 0
        if source._name in self._shuffles:
            return Task(key, frame_of, TaskRef((self._shuffles[source._name], 0))), cut_output
        if type(source) is RepartitionToFewer:
            return Task(key, of_parts, _concat, TaskRef(PARTS)), cut_parts
        if type(source) is TreeReduce:
            function = partial(source.aggregate, **source.aggregate_kwargs or {})
            return Task(key, of_parts, function, TaskRef(PARTS)), cutter_of(source)
        task = source._task(key, 0)
        if type(source) is not BlockwiseMerge:
            return task, cutter_of(source)
        task = task.substitute({(each._name, 0): each._task((each._name, 0), 0) for each in sides})
        return task, join_of(source, *[each.frame for each in sides] or (source.left, source.right))

    def _add(self, expr: Any) -> None:
        if type(expr) is _expr.Fused:
            own = {e._name for e in expr.dependencies() if self._is_only_for(e, expr)}
            inner = Pipelines(expr.exprs, {e: self._shuffles[e] for e in own & {*self._shuffles}})
            users, root = self._users[expr._name], expr.exprs[0]._name
            if len(users) == 1 and self._is_sink(users[0]) and inner._leave_spooled(root):
                self.renamed[expr._name] = _other_name(expr._name)
            if inner._plans or inner._fused:
                self._fused[expr._name] = inner
                self.sides |= inner.sides
            return
        reading, is_shuffle = reading_of(expr), expr._name in self._shuffles
        is_joined = type(expr) is RepartitionToFewer
        if is_joined and type(expr._meta) not in (pd.DataFrame, pd.Series):
            return
        is_given = not (reading or is_shuffle or is_joined or _has_cutter(expr))
        if is_given and expr._name not in self._are_split:
            return
        members, results = self._with_results({e._name: e for e in self._followers(expr)})
        if is_given and not any(map(steps.splits, members[1:])):
            return
        last = results[0]
        users = self._users[last._name]
        if merges := [each for each in users if type(each) is BlockwiseMerge]:
            indexes = {each._name for each in merges[0].dependencies() if type(each) is Indexes}
            users = [each for each in users if each._name not in indexes]
        may_spool = len(results) == len(users) == 1
        may_spool = may_spool and self._takes_spooled(users[0], last, is_read=bool(reading))
        is_written = may_spool and type(users[0]) is ToParquetData
        # A shuffle is always followed by a projection, which drops the outputs' numbers.
        is_alone = len(members) <= is_shuffle + (is_shuffle or is_joined or bool(reading))
        if is_alone and not (may_spool and reading and not is_written):
            return
        if is_joined and not is_written and has_arrows_floats(expr._meta):
            return
        plan = _Plan(members, results, reading, [] if is_given else self._sides_of(expr))
        if is_given:  # it keeps its own tasks
            plan.reading, members = partial(_given, expr._name), members[1:]
        self._plans |= dict.fromkeys((each._name for each in members), plan)
        self._inside |= {each._name for each in (*members, *plan.sides)}
        self._inside -= {each._name for each in results}
        self.sides.update([each.frame._name for each in plan.sides], [expr._name] * is_shuffle)
        if is_joined:
            self._take_in_batches(expr.frame, members[1])
        if may_spool and merges and merges[0].npartitions > last.npartitions:
            self._tables.add(last._name)
        if may_spool:
            self.renamed[last._name] = _other_name(last._name, self._shuffles.get(expr._name, ""))

    def _take_in_batches(self, parts: Any, next_step: Any) -> None:
        """The order of a concatenation's levels depends on where its parts end."""
        name, plan = parts._name, self._plans.get(parts._name)
        if not plan or len(plan.results) > 1 or len(users := self._users[name]) > 1:
            return
        is_reset = type(next_step) is _expr.ResetIndex and len(self._users[users[0]._name]) == 1
        if is_reset or parts._meta.index.nlevels == 1:
            self._parts.add(name)
            self.renamed[name] = _other_name(name, self._shuffles.get(name, ""), "stored")

    def _leave_spooled(self, name: str) -> bool:
        """Of a fused expression's last member, whose key is its own affair."""
        plan = self._plans.get(name)
        if is_result := bool(plan and [each._name for each in plan.results] == [name]):
            self.renamed[name] = name
        return is_result

    def _is_only_for(self, expr: Any, user: Any) -> bool:
        return all(each._name == user._name for each in self._users[expr._name])

    def _is_sink(self, user: Any) -> bool:
        is_stage = type(user) is StageEnd and user.in_batches
        return is_stage or user._name in self._sinks or type(user) is ToLines

    def _takes_spooled(self, user: Any, expr: Any, is_read: bool) -> bool:
        if type(user) is ToParquetData:
            return user.engine is ArrowDatasetEngine
        if self._is_sink(user):
            return True
        is_merged = type(user) is BlockwiseMerge and _has_cutter(user)
        return is_merged and (user.npartitions == expr.npartitions or is_read)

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
            labels = steps.labels_of(expr)
            cutter = cutter_of(expr) if labels is None else None
            if labels is not None or (cutter and (type(cutter) is Distinct or not is_total(expr))):
                if isinstance(expr, _expr.Filter):
                    latest = f"where {getattr(expr.predicate, '_name', expr._name)}"
                elif labels not in (Labels.KEPT, Labels.KEYED) or isinstance(expr, steps.FILTERS):
                    latest = expr._name
                rows[expr._name] = latest
                waiting += self._users[expr._name]
            elif not is_total(expr):
                continue
            found.add(expr._name)
            yield expr

    def _with_results(self, found: dict[str, Any]) -> tuple[list[Any], list[Any]]:
        """The most steps of which only the last, or only totals, are used elsewhere."""
        members = list(found.values())
        inner = {e._name for each in members[1:] for e in each.dependencies()}
        totals = [each for each in members if is_total(each) and each._name not in inner]
        others = (self._users[e._name] for e in members if e._name in inner or not is_total(e))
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


def _split_ones(exprs: list[Any]) -> set[str]:
    """The names of those whose text, after steps that work row by row, is made into lists."""
    found, waiting = set[str](), list(filter(steps.splits, exprs))
    while waiting:
        inputs = [each for each in waiting.pop().dependencies() if each._name not in found]
        found.update(each._name for each in inputs)
        waiting += (each for each in inputs if steps.labels_of(each) is not None)
    return found


def _given(name: str, key: Any, at: Any) -> Any:
    return Task(key, same, TaskRef((name, at)))


def _is_marked(expr: Any) -> bool:
    return Marked in map(type, expr.operands)


def _keys_in(node: Any) -> Iterator[Any]:
    """In an order that no token has a say in, so that equal pipelines have equal names."""
    if isinstance(node, TaskRef):
        yield node.key
    elif isinstance(node, Task):
        for each in (*node.args, *node.kwargs.values()):
            yield from _keys_in(each)
    yield from sorted(node.dependencies, key=str) if isinstance(node, GraphNode) else ()


def _has_cutter(expr: Any) -> bool:
    """And can be the first of a pipeline. The first step of a reduction makes too few rows."""
    if type(expr) is BlockwiseMerge:
        return join_of(expr, expr.left, expr.right) is not None
    may_grow = is_pivot(expr) or not (is_total(expr) or type(expr) is _expr.BlockwiseHead)
    return may_grow and not _is_marked(expr) and cutter_of(expr) is not None


def _tree(tree: Any) -> list[tuple[Any, list[Any]]]:
    """Each task's key and parts. The last is the root.

    A branch may be stored as batches, so Dask's own root in another graph must not find it.
    """
    calls, name = tree._layer(), _other_name(tree._name, "stored")

    def renamed(key: Any) -> Any:
        return (name, *key[1:]) if key in calls else key

    parts = (call[2][0] if call[0] is apply else call[1] for call in calls.values())
    return [(renamed(key), [*map(renamed, own)]) for key, own in zip(calls, parts, strict=True)]


def _branches(tree: Any, branches: list[tuple[Any, list[Any]]]) -> Iterator[Any]:
    options = tree.combine_kwargs or {}
    task = Task("branch", of_parts, partial(tree.combine, **options), TaskRef(PARTS))
    cutter = of_reduction(tree, options)
    is_cut = type(cutter) is Groups and not cutter.counts_distinct
    if type(cutter) is Distinct:  # whose branches only concatenate
        meta, cutter = tree.frame._meta, cut_parts
        is_cut = meta.index.nlevels == 1 and not has_arrows_floats(meta)
    cutters: dict[Any, Any] = {task.key: cutter} if is_cut else {}
    pipeline = Pipeline([PARTS], {task.key: task}, {}, cutters, is_part=is_cut)
    for key, parts in branches:
        copies = _copies(tree) if is_cut else 0
        yield Task(key, in_turn, pipeline, copies, *map(TaskRef, parts))


def _copies(expr: Any) -> int:
    """About how many of its parts' it takes. pandas unites levels of text as Python's objects."""
    return 10 if expr.frame._meta.index.nlevels > 1 else 6 if type(expr) is TreeReduce else 2


def _parts(concatenation: Any, name: str, at: int) -> list[Any]:
    start, stop = concatenation._partitions_boundaries[at : at + 2]
    return [(name, each) for each in range(start, stop)]
