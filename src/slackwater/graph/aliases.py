"""Gives each output a result of its own, so that it can be cancelled and counted by itself."""

from __future__ import annotations

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
from dask.task_spec import Task, TaskRef

from slackwater.graph.topology import Topology


def same(value: object) -> object:
    return value


def own_tasks(topology: Topology, keys: Sequence[Hashable]) -> dict[Hashable, Task]:
    """Tasks in place of the outputs that are other names for a future, or for one task."""
    targets = topology.outputs
    is_shared = (topology.asked != targets) & (np.bincount(targets)[targets] > 1)
    tasks: dict[Hashable, Task] = {}
    for at in np.flatnonzero(is_shared | ~topology.live[targets]).tolist():
        key, target = keys[at], int(targets[at])
        if (future := topology.constants.get(target)) is None:
            source: Any = topology.keys[target]
            tasks[key] = Task(key, same, TaskRef(source))
        elif future.key != key:
            tasks[key] = Task(key, same, future)
    return tasks
