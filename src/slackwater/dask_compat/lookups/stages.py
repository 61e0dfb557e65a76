"""Ends a task before a step whose table may not fit in memory beside those of the steps before.

Each stage can then run for many partitions in a row. See journal/several-tables.md.
"""

from __future__ import annotations

from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cached_property
from graphlib import TopologicalSorter
from math import inf
from typing import Any, ClassVar

import numpy as np
import pandas as pd
from dask.bytes.core import read_block_from_file
from dask.dataframe.dask_expr._expr import Blockwise, Expr, Fused, MapPartitions, _DelayedExpr
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.dataframe.dask_expr.io.io import FromMapProjectable, FromPandas, FusedIO
from dask.dataframe.dask_expr.io.parquet import ReadParquetFSSpec
from dask.sizeof import sizeof
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize
from pandas.core.dtypes.dtypes import BaseMaskedDtype

from slackwater.dask_compat.cached_frames import Cached
from slackwater.dask_compat.exchanges import switch
from slackwater.dask_compat.exchanges.indexes import users_of
from slackwater.dask_compat.expansion.frames import uniform
from slackwater.dask_compat.lookups.exprs import changed, new
from slackwater.dask_compat.stage_ends import UNKNOWN_SHARE, end_of_stage, room_for_tables

LEAST_PARTITIONS = 16  # with fewer, the scheduler does not group tasks by their tables
MOST_FILES = 16  # of one source, whose sizes are asked for
WITH_INDEX = 2  # times a table's bytes
DECODED = 4  # times a file's
_EXACT_DTYPES = BaseMaskedDtype, pd.ArrowDtype, pd.DatetimeTZDtype, pd.PeriodDtype, pd.StringDtype


class StageEnd(Expr):
    _parameters: ClassVar[list[str]] = ["frame", "in_batches"]

    @cached_property
    def _name(self) -> str:
        return f"stage-{tokenize(self.frame._name, self.in_batches)}"

    @cached_property
    def _meta(self) -> Any:
        return self.frame._meta

    def _divisions(self) -> Any:
        return self.frame.divisions

    @uniform
    def _task(self, name: Any, index: Any) -> Task:
        return Task(name, end_of_stage, TaskRef((self.frame._name, index)), self.in_batches)


def first_steps(top: Any) -> set[str]:
    """The names of the steps that begin a later stage."""
    exprs = {each._name: each for expr in top.walk() for each in _within(expr)}
    tables = {name: found for name, each in exprs.items() if (found := _tables_of(each))}
    if len(tables) < 2:
        return set()
    room = room_for_tables(switch.worker_memory())
    shares = {e._name: _bytes(e) / room for each in tables.values() for e in each}
    shares = {name: UNKNOWN_SHARE if it == inf else it for name, it in shares.items()}
    inputs = {name: [e._name for e in _rows_of(each)] for name, each in exprs.items()}
    users = users_of([each for each in exprs.values() if type(each) is not Fused])
    firsts, taken = set[str](), dict[str, set[str]]()  # by the steps of each one's task so far
    for name in TopologicalSorter(inputs).static_order():
        earlier = {table for each in inputs.get(name, ()) for table in taken[each]}
        own = {each._name for each in tables.get(name, ())}
        is_over = earlier and own - earlier and sum(shares[each] for each in earlier | own) > 1
        if is_over and len(users[side := inputs[name][0]]) == 1 and _is_exact(exprs[side]._meta):
            firsts.add(name)
            earlier = set()
        taken[name] = earlier | own
    return firsts


def staged(expr: Any, firsts: set[str]) -> Any:
    """What stands for it in a graph. Of fused steps, that has only the last stage."""
    if expr._name in firsts:
        return _after(expr, *_rows_of(expr))
    if type(expr) is not Fused or not _has_any(expr, firsts):
        return expr
    members = {each._name: each for each in _opened(expr, firsts) if each.npartitions > 1}
    users = users_of(list(members.values()))
    begun = {name: _leading_to(each, members) for name, each in members.items() if name in firsts}
    for name in sorted(begun, key=lambda each: -len(begun[each])):
        _, *before = own = begun[name]
        if name in members and all(e._name in own for each in before for e in users[each]):
            (side,), steps = _rows_of(members[name]), [members.pop(each) for each in before]
            label = f"{side._name.rpartition('-')[0]}-fused-{tokenize(*before)}"
            members[name] = _after(members[name], _fused(steps, label) if steps else side)
    return _fused(list(members.values()), expr._name)


def _is_exact(meta: Any) -> bool:
    """Whether a stored partition loses nothing. A user's object may leave parts out of a pickle."""
    if type(meta) not in (pd.DataFrame, pd.Series) or meta.attrs:
        return False
    columns = list(meta.dtypes) if meta.ndim == 2 else [meta.dtype]
    levels = (each.dtype for each in getattr(meta.index, "levels", [meta.index]))
    return all(map(_is_exact_dtype, [*columns, *levels]))


def _is_exact_dtype(dtype: Any) -> bool:
    if isinstance(dtype, pd.CategoricalDtype):
        return dtype.categories.inferred_type == "string" or _is_exact_dtype(dtype.categories.dtype)
    return not dtype.hasobject if isinstance(dtype, np.dtype) else isinstance(dtype, _EXACT_DTYPES)


def _within(expr: Any) -> Iterator[Any]:
    yield expr
    for member in expr.exprs if type(expr) is Fused else ():
        yield from _within(member)


def _has_any(expr: Any, names: set[str]) -> bool:
    return any(each._name in names for each in _within(expr))


def _opened(fused: Any, firsts: set[str]) -> Iterator[Any]:
    """Its members, the result first. Dask may fuse again what it has fused."""
    for at, each in enumerate(fused.exprs):
        if type(each) is not Fused or not _has_any(each, firsts):
            yield each
            continue
        result, *others = _opened(each, firsts)
        if at:  # other members take it by its name
            yield new(Cached, result, 0, _name=each._name)
        yield from (result, *others)


def _fused(members: list[Any], name: str) -> Any:
    inside = {each._name for each in members}
    taken = (other for each in members for other in each.dependencies())
    return new(Fused, members, *(each for each in taken if each._name not in inside), _name=name)


def _leading_to(last: Any, members: dict[str, Any]) -> dict[str, None]:
    """The names of a step, and then of the members that it needs."""
    found = [last]
    names = {last._name: None}
    for step in found:  # grows as we go
        for each in step.dependencies():
            if each._name in members and each._name not in names:
                names[each._name] = None
                found.append(members[each._name])
    return names


def _after(step: Any, stage: Any) -> Any:
    from slackwater.dask_compat.batches.cutters import join_of

    (side,) = _rows_of(step)
    in_batches = type(step) is BlockwiseMerge and join_of(step, step.left, step.right) is not None
    end = new(StageEnd, stage, in_batches)
    is_side = (isinstance(each, Expr) and each._name == side._name for each in step.operands)
    copy = changed(step, [end if it else e for it, e in zip(is_side, step.operands, strict=True)])
    vars(copy).pop("args", None)  # which `map_partitions` caches
    return copy


def _rows_of(expr: Any) -> list[Any]:
    """Its inputs that may be made in the same task."""
    if type(expr) is Fused:
        return [expr.exprs[0]]
    inputs = expr.dependencies() if isinstance(expr, Blockwise) else ()
    return [each for each in inputs if each.npartitions > 1]


def _tables_of(step: Any) -> list[Any]:
    if type(step) not in (BlockwiseMerge, MapPartitions) or step.npartitions < LEAST_PARTITIONS:
        return []
    whole = (each for each in step.dependencies() if each.npartitions == 1)
    tables = [each for each in whole if type(each) is _DelayedExpr or each.ndim]
    return tables if len(_rows_of(step)) == 1 else []


def _bytes(table: Any) -> float:
    """Judged by its sources. Infinite if one of them shows no size."""
    exprs = {each._name: each for expr in table.walk() for each in _within(expr)}
    sources = (e for e in exprs.values() if type(e) is not Fused and not e.dependencies())
    return WITH_INDEX * sum(map(_source_bytes, sources))


def _source_bytes(source: Any) -> float:
    source = source.operand("_expr") if type(source) is FusedIO else source
    if type(source) is FromPandas:
        return float(sizeof(source.operand("frame")._data))
    files: Collection[tuple[Any, str]] = ()
    if type(source) is ReadParquetFSSpec:
        info = source._dataset_info
        files = [(info["fs"], path) for path in info["ds"].files[: MOST_FILES + 1]]
    elif type(source) is FromMapProjectable and source.npartitions <= MOST_FILES:
        reads = (e for e in source.iterables[0] if getattr(e, "func", 0) is read_block_from_file)
        files = {(each.args[0].fs, each.args[0].path) for each in reads}
    with suppress(OSError):
        if 0 < len(files) <= MOST_FILES:
            return DECODED * float(sum(system.size(path) for system, path in files))
    return inf
