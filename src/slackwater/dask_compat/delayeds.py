"""Builds delayed calls in time proportional to their number, while a client is the default.

Dask copies every earlier layer for each call, and optimises a graph for each item of a list that
is passed to a call or to `compute`. The tasks and their keys are the same either way.
"""

from __future__ import annotations

import sys
from collections.abc import Sequence
from types import FunctionType
from typing import Any

import dask
from dask._expr import HLGExpr
from dask.base import get_scheduler, is_dask_collection
from dask.delayed import Delayed, DelayedAttr, DelayedLeaf, optimize
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.task_spec import TaskRef
from dask.utils import shorten_traceback

from slackwater.dask_compat import local_config
from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import plainly_if_local
from slackwater.dask_compat.expansion import as_layer, culled, is_expanding
from slackwater.system.collector import collector_paused
from slackwater.system.portable import IS_LINUX

_DELAYED = frozenset({Delayed, DelayedAttr, DelayedLeaf})
_ATOMS = frozenset({int, float, bool, str, type(None)})


def optimise_delayed(graph: Any, keys: Any, **options: Any) -> Any:
    """Plain calls leave nothing to cull, and Dask's culling costs each layer all the keys."""
    if isinstance(graph, HighLevelGraph) and not dask.config.get("optimization.fuse.delayed"):
        if all(len(layer) == 1 for layer in graph.layers.values()):
            return graph
        if is_expanding.get():
            return HighLevelGraph.merge(as_layer(culled(graph, keys)))
    return optimize(graph, keys, **options)


def is_collection(value: Any) -> bool:
    """Dask asks a delayed value for its `expr`, which makes another delayed value."""
    return type(value) in _DELAYED or is_dask_collection(value)


def are_plain(items: Any) -> bool:
    """Whether there are items, and all are delayed values that need nothing done to them."""
    return bool(items) and _DELAYED.issuperset(map(type, items)) and _is_on()


def expression_of(values: Sequence[Delayed]) -> Any:
    """One expression for them all, whose keys are theirs."""
    with collector_paused():
        graph = _merged([_graph_of(value) for value in values])
    keys = [value.key for value in values]
    return HLGExpr(dsk=graph, low_level_optimizer=optimise_delayed, output_keys=keys)


def install(_: Any) -> None:
    module = sys.modules["dask.delayed"]  # the package's own `delayed` is the function
    divert(vars(HighLevelGraph)["from_collections"].__func__, _link)
    divert(Delayed.__init__, _init)
    divert(module.unpack_collections, _unpack)
    divert(module._finalize_args_collections, _finalize)
    divert(dask.base.compute, _compute)
    for function in () if IS_LINUX else (dask.base.compute, dask.base.persist):
        divert(function, plainly_if_local)
    finder = dask.base.unpack_collections
    names = vars(dask.base) | {"simple_get": _repack, "is_dask_collection": is_collection}
    ours = FunctionType(finder.__code__, names)
    ours.__kwdefaults__ = finder.__kwdefaults__
    divert(finder, lambda dasks, *args, **kw: (ours if _is_on() else dasks)(*args, **kw))


def _repack(graph: dict[Any, Any], key: Any) -> Any:
    """Puts results back in their containers. Dask would copy every key for each of these tasks.

    Each was added after its inputs, but for the last, which has the results.
    """
    values: dict[Any, Any] = {}
    for name, node in (graph.popitem(), *graph.items()):
        values[name] = node({each: values[each] for each in node.dependencies})
    return values[key]


def _is_on() -> bool:
    """`dask.config.get` would add a quarter to the time of a call."""
    return local_config.top_level("delayed_optimize") is optimise_delayed


class _Linked(HighLevelGraph):
    """One layer and the graphs beneath it, which are merged when their layers are first read."""

    link: tuple[Any, Any, set[Any], list[HighLevelGraph]]  # name, layer, its needs, their graphs

    def __getattr__(self, name: str) -> Any:
        if name not in ("layers", "dependencies", "key_dependencies"):
            raise AttributeError(name)
        with collector_paused():
            for each, value in vars(_merged([self])).items():
                vars(self).setdefault(each, value)
        return vars(self)[name]

    def __reduce__(self) -> Any:
        return HighLevelGraph, (self.layers, self.dependencies)


def _merged(graphs: list[HighLevelGraph]) -> HighLevelGraph:
    """Of two layers with one name, the later graph's is kept, as in Dask."""
    stack, seen, found = list(graphs), set(), []
    while stack:
        if id(graph := stack.pop()) not in seen:
            seen.add(id(graph))
            found.append(graph)
            if "layers" not in vars(graph):
                stack += vars(graph)["link"][-1]
    layers: dict[Any, Any] = {}
    needs: dict[Any, Any] = {}
    for graph in reversed(found):
        if "layers" in vars(graph):
            layers.update(graph.layers)
            needs.update(graph.dependencies)
        else:
            name, layers[name], needs[name], _ = vars(graph)["link"]
    whole = HighLevelGraph({}, needs)
    whole.layers = layers
    return whole


def _graph_of(value: Delayed) -> HighLevelGraph:
    graph = value.dask
    if type(graph) is _Linked or isinstance(graph, HighLevelGraph):
        return graph
    return HighLevelGraph({value._layer: graph}, {value._layer: set()})


def _link(original: Any, cls: Any, name: Any, layer: Any, dependencies: Any = ()) -> Any:
    is_plain = type(layer) is dict and type(dependencies) in (list, tuple)
    if not (is_plain and cls is HighLevelGraph and are_plain(dependencies)):
        return original(cls, name, layer, dependencies)
    graph = object.__new__(_Linked)
    needs = {each._layer for each in dependencies}
    graph.link = name, MaterializedLayer(layer), needs, list(map(_graph_of, dependencies))
    return graph


def _init(
    original: Any, self: Any, key: Any, dsk: Any, length: Any = None, layer: Any = None
) -> None:
    """Dask would look for the layer among all the others."""
    if type(dsk) is _Linked and dsk.link[0] == (layer or key):
        for slot, value in (
            ("_key", key),
            ("_dask", dsk),
            ("_length", length),
            ("_layer", layer or key),
        ):
            object.__setattr__(self, slot, value)
    else:
        original(self, key, dsk, length, layer)


def _unpack(original: Any, expr: Any, _return_collections: bool = True) -> Any:
    kind = type(expr)
    if kind in _ATOMS or (kind is dict and not expr):
        return expr, ()
    if kind in _DELAYED and (_return_collections or _is_on()):
        return TaskRef(expr.key), (expr,)
    return original(expr, _return_collections)


def _finalize(original: Any, args: Any, collections: Any) -> Any:
    """`_unpack` leaves delayed values as they are, where Dask would have made expressions."""
    values = tuple(each for each in collections if type(each) in _DELAYED)
    others = tuple(each for each in collections if type(each) not in _DELAYED)
    if others or not values:
        args, others = original(args, others)
    return args, others + values


def _compute(original: Any, /, *args: Any, **options: Any) -> Any:
    is_nested = len(args) == 1 and type(args[0]) in (list, tuple) and options.get("traverse", True)
    values = args[0] if is_nested else args
    if not are_plain(values) or "get" in options:
        return original(*args, **options)
    options.pop("traverse", None)
    options.pop("optimize_graph", None)
    get = get_scheduler(scheduler=options.pop("scheduler", None), collections=values)
    expr = expression_of(values)
    with shorten_traceback():
        results = get(expr, expr.output_keys, **options)
    return (type(values)(results),) if is_nested else tuple(results)
