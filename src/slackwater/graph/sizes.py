"""The sizes of results that are known before anything runs: those of an array's chunks."""

from __future__ import annotations

from collections.abc import Mapping
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slackwater.graph.expressions import layered_parts
from slackwater.graph.topology import Topology


def chunk_bytes(expr: Any) -> dict[str, float]:
    """The bytes in the largest chunk of each array in an expression, by the array's name."""
    found = {}
    for part in layered_parts(expr):
        for name, layer in part.hlg.layers.items():
            notes = layer.collection_annotations or {}
            if "chunksize" in notes and not notes["dtype"].hasobject:
                found[name] = float(prod(notes["chunksize"]) * notes["dtype"].itemsize)
    return found


def node_bytes(topology: Topology, chunks: Mapping[str, float]) -> NDArray[np.float64]:
    """NaN where it isn't known. A task that Dask has fused is found through its alias."""
    names = (key[0] if type(key) is tuple and key else "" for key in topology.keys)
    sizes = np.fromiter((chunks.get(name, np.nan) for name in names), float, len(topology.keys))
    known = ~np.isnan(sizes)
    sizes[topology.target[known]] = sizes[known]
    return sizes
