"""The sizes of results that are known before anything runs: those of an array's chunks."""

from __future__ import annotations

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from slackwater.graph import native
from slackwater.graph.topology import READ_AT_ONCE, Topology


def node_bytes(topology: Topology, chunks: Mapping[str, float]) -> NDArray[np.float64]:
    """NaN where it isn't known. A task that Dask has fused is found through its alias."""
    plain = {name: float(size) for name, size in chunks.items()}
    sizes = np.full(len(topology.keys), np.nan)
    for at in range(0, len(sizes), READ_AT_ONCE):
        stop = min(at + READ_AT_ONCE, len(sizes))
        native.call("find_sizes", topology.keys, at, stop, plain, sizes)
    np.fmax.at(sizes, topology.target[topology.aliases], sizes[topology.aliases])
    return sizes
