"""Gives each lookup table a task of its own, and another that builds its index.

Other expressions are given quicker functions with the same results. They keep their names, since
Dask seeds its sampling with them.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Sized
from functools import cached_property, partial
from typing import Any, ClassVar

import pandas as pd
from dask.dataframe.dask_expr._expr import Expr, Fused, Isin, Map, _DelayedExpr
from dask.dataframe.dask_expr._merge import BlockwiseMerge, BroadcastJoin
from dask.dataframe.dask_expr._shuffle import AssignPartitioningIndex
from dask.task_spec import DataNode, Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.cached_frames import with_cache
from slackwater.dask_compat.expansion.frames import uniform
from slackwater.dask_compat.lookups import labels, merging, series
from slackwater.dask_compat.lookups.broadcasts import broadcast_layer
from slackwater.dask_compat.lookups.exprs import Constant, changed, new
from slackwater.dask_compat.lookups.sifting import sifted_sides
from slackwater.dask_compat.lookups.stages import first_steps, staged
from slackwater.exchange.index import LEFT, RIGHT

Layer = dict[Hashable, Any]


def expressions(top: Any) -> list[Any]:
    """In place of `top.walk()`: those whose layers make up its graph."""
    found: dict[str, Any] = {}
    waiting, sifted = [top], sifted_sides(top)
    firsts = first_steps(top)
    while waiting:
        if (expr := waiting.pop())._name not in found:
            stand_in = with_cache(expr)  # whose steps are staged in their turn
            stand_in = staged(expr, firsts) if stand_in is expr else stand_in
            expr = found[expr._name] = _planned(stand_in, sifted)
            waiting += expr.dependencies()
    return list(found.values())


class Indexes(Constant):
    """One for each partition of the table."""

    _parameters: ClassVar[list[str]] = ["table", "function", "arguments"]

    @cached_property
    def _name(self) -> str:
        return f"lookup_index-{tokenize(self.table._name, self.function.__name__, self.arguments)}"

    def _divisions(self) -> Any:
        return (None,) * (self.table.npartitions + 1)

    def _task(self, name: Any, index: int) -> Task:
        return Task(name, self.function, TaskRef((self.table._name, index)), *self.arguments)


class Mapper(Constant):
    """A series that would otherwise be an argument of each task."""

    _parameters: ClassVar[list[str]] = ["value", "user"]

    @cached_property
    def _name(self) -> str:
        return f"lookup_table-{tokenize(self.user)}"

    def _task(self, name: Any, index: int) -> Any:
        return DataNode(name, self.value)


def _planned(expr: Any, sifted: dict[str, Any]) -> Any:
    if type(expr) is Fused:
        return _fused(expr, sifted)
    if type(expr) is BlockwiseMerge:
        sides = (sifted.get(each._name, each) for each in expr.operands[:2])
        return _merge(changed(expr, [*sides, *expr.operands[2:]]))
    plan = _PLANS.get(type(expr))
    return plan(expr) if plan else expr


def _fused(fused: Any, sifted: dict[str, Any]) -> Any:
    """Dask would make a member that has one partition again in every task."""
    wide = (each for each in fused.exprs if each.npartitions > 1 or fused.npartitions == 1)
    members = [_planned(sifted.get(each._name, each), sifted) for each in wide]
    inside = {each._name for each in members}
    taken = (other for each in members for other in each.dependencies())
    return changed(fused, [members, *(each for each in taken if each._name not in inside)])


def _merge(merge: Any) -> Any:
    sides = merge.left, merge.right
    table = LEFT if merge.left.npartitions < merge.right.npartitions else RIGHT
    is_lookup = sides[table].npartitions == 1 < merge.npartitions
    options = merge.kwargs | {"result_meta": merge._meta}
    indexes: list[Any] = []
    if is_lookup and merging.can_be_table(table, merge.kwargs):
        options["table"] = table
        indexes.append(_index_of(sides[table], table, options))
    function = merging.merge if indexes else merging.merge_partitions

    @uniform
    def task(name: Any, at: int) -> Task:
        inputs = (merge._blockwise_arg(each, at) for each in (*sides, *indexes))
        return Task(name, function, *inputs, **options)

    return changed(merge, [*merge.operands, *indexes], _task=task)


def _broadcast(join: Any) -> Any:
    table = LEFT if join.broadcast_side == "left" else RIGHT
    if not merging.can_be_table(table, join.kwargs):
        return join
    indexes = _index_of((join.left, join.right)[table], table, join.kwargs)
    layer = partial(broadcast_layer, join, table, indexes._name)
    return changed(join, [*join.operands, indexes], _layer=layer)


def _index_of(frame: Any, side: int, options: dict[str, Any]) -> Any:
    return new(Indexes, frame, merging.index_of, [merging.labels_of(side, options)])


def _labels(assign: Any) -> Any:
    return changed(assign, assign.operands, operation=labels.assign_labels)


def _isin(isin: Any) -> Any:
    values = isin.operand("values")
    if not (_is_wide_series(isin.frame) and isinstance(values, Expr) and values.npartitions == 1):
        return isin
    given = type(values) is _DelayedExpr and getattr(values.obj, "_obj", None)
    if isinstance(given, Sized) and len(given) < series.LEAST_VALUES:
        return isin
    operands = [isin.frame, values, new(Indexes, values, series.index_of_values, [])]
    return changed(isin, operands, operation=series.isin)


def _map(mapped: Any) -> Any:
    frame, mapper, *options = mapped.operands
    if not _is_wide_series(frame):
        return mapped
    if type(mapper) in (dict, pd.Series) and len(mapper) >= series.LEAST_VALUES:
        if type(mapper) is dict and set(map(type, mapper)) not in ({int}, {str}):
            return mapped
        mapper = new(Mapper, pd.Series(mapper), mapped._name)  # as pandas would, in each task
    elif not isinstance(mapper, Expr) or mapper.npartitions > 1:
        return mapped
    index = new(Indexes, mapper, series.index_of_mapper, [])
    arguments = [frame, mapper, mapped.operand("na_action"), index]
    operands = [frame, mapper, *options, index]
    own = {"operation": series.map_values, "_args": arguments, "_meta": mapped._meta}
    return changed(mapped, operands, **own)


def _is_wide_series(expr: Any) -> bool:
    return type(expr._meta) is pd.Series and expr.npartitions > 1


_PLANS: dict[type, Callable[[Any], Any]] = {
    AssignPartitioningIndex: _labels,
    BroadcastJoin: _broadcast,
    Isin: _isin,
    Map: _map,
}
