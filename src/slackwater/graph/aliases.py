"""Gives outputs that are one result under several names a result each.

They can then be cancelled and counted one by one. The first other name for an earlier future needs
none: the client gives it a future that can't cancel that result.
"""

from __future__ import annotations

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
from dask.task_spec import Task, TaskRef

from slackwater.graph.topology import Topology


def same(value: object) -> object:
    return value


def own_tasks(topology: Topology, keys: Sequence[Hashable]) -> dict[Hashable, Task]:
    """Tasks in place of the outputs that would share a result with another."""
    targets = topology.outputs
    is_shared = (topology.asked != targets) & (np.bincount(targets)[targets] > 1)
    tasks: dict[Hashable, Task] = {}
    named: set[int] = set()
    for at in np.flatnonzero(is_shared | ~topology.live[targets]).tolist():
        key, target = keys[at], int(targets[at])
        if (future := topology.constants.get(target)) is None:
            source: Any = topology.key(target)
            tasks[key] = Task(key, same, TaskRef(source))
        elif future.id in named:
            tasks[key] = Task(key, same, future)
        else:
            named.add(future.id)
    return tasks
