"""Optimises Dask collections into one graph, for `compute` and `persist`."""

from __future__ import annotations

import inspect
import secrets
from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from dask._collections import new_collection
from dask._expr import CompositeExpr, Expr, FinalizeCompute, HLGExpr, _ExprSequence
from dask.base import collections_to_expr, get_name_from_key, replace_name_in_key
from dask.core import flatten
from dask.task_spec import Alias
from dask.utils import key_split

from slackwater.dask_compat import delayeds, seeds
from slackwater.dask_compat.names import mark_for, unmarked
from slackwater.system.collector import collector_paused

Futures = Mapping[Any, Any]
Builder = Callable[[Futures], Any]


@dataclass
class Plan:
    graph: Any
    keys: list[Hashable]
    builders: list[Builder]  # each makes one collection's return value from the keys' futures


@dataclass
class _Outputs:
    """The keys to ask for. A persisted collection gets new ones.

    Dask takes equal keys to mean equal data. But another run of the same graph, by this client or
    in a published dataset, may have read a newer file or drawn other numbers.
    """

    sources: dict[Any, Any] = field(default_factory=dict)  # by key: the graph's own key
    run: str = field(default_factory=lambda: secrets.token_hex(16))

    def computed(self, keys: list[Any]) -> Builder:
        (key,) = keys
        self.sources[key] = key
        return lambda futures: futures[key]

    def persisted(self, collection: Any, keys: list[Any], label: str = "") -> Builder:
        rebuild, arguments = collection.__dask_postpersist__()
        if label and arguments and type(arguments[-1]) is str:
            arguments = *arguments[:-1], label
        try:
            names = {name: self._renamed(name) for name in map(get_name_from_key, keys)}
            renamed = [replace_name_in_key(key, names) for key in keys]
            if delayeds.are_plain([collection]):
                rebuild = partial(rebuild, rename=names)
            elif isinstance(getattr(collection, "expr", None), Expr):  # it is told its keys
                arguments = [renamed if type(a) is list and a == keys else a for a in arguments]
            else:
                inspect.signature(rebuild).bind({}, *arguments, rename=names)
                rebuild = partial(_rebuilt, rebuild, names, keys)
        except TypeError:  # a home-made collection, which can't be renamed
            renamed = keys
        self.sources.update(zip(renamed, keys, strict=True))

        def build(futures: Any) -> Any:
            own = {key: futures[key] for key in renamed}
            if isinstance(label, seeds.Label):
                label.follow(own.values())
            return rebuild(own, *arguments)

        return build

    def plan(self, parts: list[Any], builders: list[Builder]) -> Plan:
        graph = _Union(*parts)  # type: ignore[no-untyped-call]
        vars(graph)["sources"] = self.sources  # as an operand, it would be hashed
        return Plan(graph, list(self.sources), builders)

    def _renamed(self, name: str) -> str:
        return f"{unmarked(name)}-{mark_for(name + self.run)}"

    def persisted_parts(self, collection: Any, expr: Any) -> Builder:
        parts = [
            self.persisted(new_collection(part), list(flatten(part.__dask_keys__())))
            for part in expr.exprs
        ]
        return lambda futures: collection.__dask_rebuild_from_exprs__(
            [build(futures).expr for build in parts]
        )


def _rebuilt(
    rebuild: Callable[..., Any], names: dict[str, str], keys: list[Any], own: Futures, *state: Any
) -> Any:
    try:
        return rebuild(own, *state, rename=names)
    except TypeError as error:
        if "unexpected keyword argument 'rename'" not in str(error):
            raise
    # xarray passes `rename` on to arrays of expressions, which name themselves after their futures.
    return rebuild({key: own[replace_name_in_key(key, names)] for key in keys}, *state)


def _to_rebuild(collection: Any, expr: Any) -> Any:
    """A rebuilder that is a method may carry a frame's own state, which is of its partitions."""
    optimised = new_collection(expr)
    has_state = hasattr(expr, "divisions") and inspect.ismethod(optimised.__dask_postpersist__()[0])
    return collection if has_state and collection.divisions == expr.divisions else optimised


class _Union(Expr):
    """Optimised expressions side by side. Dask's own sequence would optimise them again."""

    sources: dict[Any, Any]

    def __dask_graph__(self) -> dict[Any, Any]:
        graph: dict[Any, Any] = {}
        for part in self.operands:
            graph.update(part.__dask_graph__())
        graph.update({new: Alias(new, old) for new, old in self.sources.items() if new != old})
        return graph


def parts_of(expr: Any) -> list[Any]:
    """The expressions whose graphs go into its own as they are."""
    return list(expr.operands) if type(expr) is _Union else [expr]


def plan(collections: list[Any], optimize_graph: bool, persist: bool) -> Plan:
    """Collections are optimised together where Dask can, so that they share their work."""
    if delayeds.are_plain(collections):
        outputs = _Outputs()
        with collector_paused():
            made = [
                outputs.persisted(each, [each.key]) if persist else outputs.computed([each.key])
                for each in collections
            ]
        return outputs.plan([delayeds.expression_of(collections)], made)
    families: dict[bool, dict[int, Any]] = {}
    for index, collection in enumerate(collections):
        expr = collections_to_expr(collection, optimize_graph)
        families.setdefault(isinstance(expr, HLGExpr), {})[index] = expr
    parts, outputs = [], _Outputs()
    builders: dict[int, Builder] = {}
    for layered, family in families.items():
        together = _ExprSequence(*family.values())
        part = (together if persist else FinalizeCompute(together)).optimize()
        parts.append(part)
        for place, (index, nested) in enumerate(zip(family, part.__dask_keys__(), strict=True)):
            keys = list(flatten(nested))
            if not persist:
                builders[index] = outputs.computed(keys)
            elif layered:
                builders[index] = outputs.persisted(collections[index], keys)
            elif isinstance(expr := part.operands[place], CompositeExpr):
                builders[index] = outputs.persisted_parts(collections[index], expr)
            else:  # optimising may have changed its partitions, but Dask keeps its old label
                label = seeds.label_for(expr, key_split(collections[index].expr._name))
                model = _to_rebuild(collections[index], expr)
                builders[index] = outputs.persisted(model, keys, label)
    return outputs.plan(parts, [builders[index] for index in sorted(builders)])
