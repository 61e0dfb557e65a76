"""Spares Dask some work while a user builds a graph of delayed calls."""

from __future__ import annotations

from typing import Any

import dask
from dask.delayed import optimize
from dask.highlevelgraph import HighLevelGraph


def optimise_delayed(graph: Any, keys: Any, **options: Any) -> Any:
    """Dask calls this for every list of delayed values that is passed to a delayed function.

    Plain calls leave nothing to cull, and finding that out takes a fifth of building the graph.
    """
    plain = isinstance(graph, HighLevelGraph) and not dask.config.get("optimization.fuse.delayed")
    if plain and all(len(layer) == 1 for layer in graph.layers.values()):
        return graph
    return optimize(graph, keys, **options)
