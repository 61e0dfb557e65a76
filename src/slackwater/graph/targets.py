"""Finds the files, folders and tables that a graph's writers write to: see `writing.targets`."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from slackwater.dask_compat import job_stores
from slackwater.dask_compat.writing.inputs import Inputs
from slackwater.dask_compat.writing.places import Places
from slackwater.dask_compat.writing.servers import check_is_the_tasks_store
from slackwater.graph.topology import Topology
from slackwater.protocol.clients import Options


def targets_of(
    topology: Topology, writers: Iterable[int], choices: Sequence[Options | None], kinds: Any
) -> list[str]:
    """Raises if the graph was planned on another store than its tasks would use.

    A writer that can't start again is not among `writers`, but its options say `once`.
    """
    numbers = np.fromiter(writers, np.int64)
    if (is_once := np.array([bool(each and each.once) for each in choices])).any():
        is_once = is_once[0 if kinds is None else kinds]
        numbers = np.union1d(numbers, np.flatnonzero(is_once & topology.live))
    firsts = np.unique(topology.firsts(numbers)).tolist() if len(numbers) else ()
    places = Places(topology.nodes[first] for first in firsts)
    if job_stores.variables():
        planned = [*places.paths.values(), *(fs for fs, _ in Inputs(topology.nodes).files)]
        for fs in {id(each): each for each in planned}.values():
            check_is_the_tasks_store(fs)
    return places.targets()
