"""Has a task that takes both a block and its transpose make the transpose itself.

NumPy multiplies a matrix by a view of itself in another way than by a copy, and rounds otherwise.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
from dask.task_spec import Task

from slackwater.dask_compat.expansion.templates import Template
from slackwater.graph.topology import Change, Topology


def inlined(topology: Topology, stands_apart: Callable[[int], bool]) -> list[Change]:
    """The users of such transposes, with those inside."""
    if not (functions := {id(each) for each in topology.functions if _transposes(each)}):
        return []
    edges = topology.edges
    is_view = topology.by_node(lambda each: id(getattr(each, "func", None)) in functions) > 0
    is_view &= edges.reversed().uses() == 1
    made, taken = edges.where(edges.at_owners(is_view)), edges.where(edges.at_needed(is_view))
    source = np.zeros(edges.size, np.int64)
    source[made.owners] = made.needed
    size = np.int64(edges.size)
    wanted = taken.owners.astype(np.int64) * size + source[taken.needed]
    taken = taken.where(np.isin(wanted, edges.owners.astype(np.int64) * size + edges.needed))
    changed: dict[int, Any] = {}
    for user, view in zip(taken.owners.tolist(), taken.needed.tolist(), strict=True):
        task = changed[user] if user in changed else topology.task(user)
        if type(task) is Task and not stands_apart(view):
            names = (e for e in task.dependencies if topology.target[topology.number(e)] == view)
            changed[user] = task.substitute(dict.fromkeys(names, topology.task(view)))
    return [(user, topology.key(user), task) for user, task in changed.items()]


def _transposes(function: Any) -> bool:
    if type(function) is Template:
        return all(_transposes(getattr(each, "func", None)) for each in function.graph.values())
    return function is np.transpose or function is np.swapaxes
