"""Remembers how to build what Dask would have built, wherever Slackwater builds something else.

A dataframe that is made from an array or a bag is named after every task beneath it, and `seeds`
needs that name. The twin is built only then, and is never run.
"""

from __future__ import annotations

from collections.abc import Callable
from copy import copy
from functools import partial
from types import NoneType
from typing import Any, TypeVar

from dask.highlevelgraph import HighLevelGraph

Collection = TypeVar("Collection", bound=Any)

_BUILDER = "slackwater_twin"  # an attribute of a layer


class Builder(partial[Any]):
    def __reduce__(self) -> Any:
        return NoneType, ()  # a pickled collection goes without its twin


def stands_for(ours: Collection, build_twin: Callable[[], Any]) -> Collection:
    """`build_twin` gives Dask's own array or bag, which has the same name and values as `ours`."""
    setattr(ours.dask.layers[ours.name], _BUILDER, Builder(build_twin))
    return ours


def has_twin(collection: Any) -> bool:
    layers = getattr(getattr(collection, "dask", None), "layers", {})
    return any(getattr(layer, _BUILDER, None) for layer in layers.values())


def twin_of(collection: Any) -> Any:
    ours = collection.dask
    layers, needs = dict(ours.layers), dict(ours.dependencies)
    for name, layer in ours.layers.items():
        if build := getattr(layer, _BUILDER, None):
            theirs = build().dask
            for each in [name, *theirs.layers.keys() - layers.keys()]:
                layers[each], needs[each] = theirs.layers[each], theirs.dependencies[each]
    twin = copy(collection)
    twin.dask = HighLevelGraph(layers, needs)
    return twin
