"""Remembers how to build what Dask would have built, wherever Slackwater builds something else.

A dataframe that is made from an array or a bag is named after every task beneath it, and `seeds`
needs that name. The twin is built only then, and is never run.
"""

from __future__ import annotations

from collections.abc import Callable
from copy import copy
from typing import Any, TypeVar

from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

Collection = TypeVar("Collection", bound=Any)


class _Replacing(MaterializedLayer):
    build_twin: Callable[[], Any]

    def __reduce__(self) -> Any:
        return MaterializedLayer, (self.mapping, self.annotations, self.collection_annotations)


def stands_for(ours: Collection, build_twin: Callable[[], Any]) -> Collection:
    """`build_twin` gives Dask's own array or bag, which has the same name and values as `ours`."""
    layer = ours.dask.layers[ours.name]
    ours.dask.layers[ours.name] = noted = _Replacing(
        layer.mapping, layer.annotations, layer.collection_annotations
    )
    noted.build_twin = build_twin
    return ours


def has_twin(collection: Any) -> bool:
    layers = getattr(collection.dask, "layers", {})
    return any(type(layer) is _Replacing for layer in layers.values())


def twin_of(collection: Any) -> Any:
    ours = collection.dask
    layers, needs = dict(ours.layers), dict(ours.dependencies)
    for name, layer in ours.layers.items():
        if type(layer) is _Replacing:
            theirs = layer.build_twin().dask
            for each in [name, *theirs.layers.keys() - layers.keys()]:
                layers[each], needs[each] = theirs.layers[each], theirs.dependencies[each]
    twin = copy(collection)
    twin.dask = HighLevelGraph(layers, needs)
    return twin
