"""The sizes of results that are known before anything runs: those of an array's chunks."""

from __future__ import annotations

from collections.abc import Mapping
from itertools import repeat

import numpy as np
from numpy.typing import NDArray

from slackwater.graph.topology import Topology


def node_bytes(topology: Topology, chunks: Mapping[str, float]) -> NDArray[np.float64]:
    """NaN where it isn't known. A task that Dask has fused is found through its alias."""
    names = [key[0] if type(key) is tuple and key else "" for key in topology.keys]
    plain = {name: float(size) for name, size in chunks.items()}
    sizes = np.fromiter(map(plain.get, names, repeat(np.nan)), float, len(names))
    known = ~np.isnan(sizes)
    np.fmax.at(sizes, topology.target[known], sizes[known])
    return sizes
