"""Optimises Dask collections into one graph, for `compute` and `persist`."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from dask._collections import new_collection
from dask._expr import CompositeExpr, Expr, FinalizeCompute, HLGExpr, _ExprSequence
from dask.base import _rebuild_composite_collection, collections_to_expr
from dask.core import flatten

Futures = Mapping[Hashable, Any]


@dataclass
class Plan:
    graph: Any
    keys: list[Hashable]
    builders: list[Callable[[Futures], Any]]  # each makes one collection's return value


class _Union(Expr):
    """Optimised expressions side by side. Dask's own sequence would optimise them again."""

    def __dask_graph__(self) -> dict[Any, Any]:
        return {key: task for part in self.operands for key, task in part.__dask_graph__().items()}


def plan(collections: list[Any], optimize_graph: bool, persist: bool) -> Plan:
    """Collections are optimised together where Dask can, so that they share their work."""
    families: dict[bool, dict[int, Any]] = {}
    for index, collection in enumerate(collections):
        expr = collections_to_expr(collection, optimize_graph)
        families.setdefault(isinstance(expr, HLGExpr), {})[index] = expr
    parts, all_keys = [], []
    builders: dict[int, Callable[[Futures], Any]] = {}
    for layered, family in families.items():
        together = _ExprSequence(*family.values())
        part = (together if persist else FinalizeCompute(together)).optimize()
        parts.append(part)
        for place, (index, nested) in enumerate(zip(family, part.__dask_keys__(), strict=True)):
            keys = list(flatten(nested))
            all_keys += keys
            if not persist:
                builders[index] = partial(_only, keys)
            elif layered:
                builders[index] = partial(_rebuild, collections[index], keys)
            elif isinstance(expr := part.operands[place], CompositeExpr):
                builders[index] = partial(
                    _rebuild_composite_collection, collections[index], expr, cull_to_child_keys=True
                )
            else:  # optimising may have changed its partitions
                builders[index] = partial(_rebuild, new_collection(expr), keys)
    graph = parts[0] if len(parts) == 1 else _Union(*parts)  # type: ignore[no-untyped-call]
    return Plan(graph, list(dict.fromkeys(all_keys)), [builders[i] for i in sorted(builders)])


def _only(keys: list[Hashable], futures: Futures) -> Any:
    (key,) = keys
    return futures[key]


def _rebuild(collection: Any, keys: list[Hashable], futures: Futures) -> Any:
    rebuild, arguments = collection.__dask_postpersist__()
    return rebuild({key: futures[key] for key in keys}, *arguments)
