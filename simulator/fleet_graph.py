"""The nightly job at the fleet's sizes, fused and ordered by the code that a client uses."""

from __future__ import annotations

from array import array
from collections.abc import Callable
from random import Random
from typing import Any

import numpy as np
from dask.task_spec import TaskRef

from simulator.client import Client
from simulator.work import Habits, Task
from slackwater.bench import kernels
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import FAN_IN, GraphBuilder, Nightly
from slackwater.graph.edges import Edges, compact
from slackwater.graph.fusion import fuse
from slackwater.graph.ordering import order

TASKS_A_PART = 10 + 2 / (FAN_IN - 1)  # with its share of the two trees of totals
PART_BYTES = int(40e12 / (3e6 / TASKS_A_PART))
HOT_BYTES = 2 * 10**9
SUMMARY_BYTES = 256
SECONDS = (10.0, 20.0)  # the range of one task's time


class _Outline(GraphBuilder):
    """Records only a graph's shape. A task's key is its number."""

    def __init__(self) -> None:
        super().__init__(pace=0.0)
        self.groups: list[str] = []
        self.sizes: list[int] = []
        self.owners, self.needed = array("i"), array("i")

    def add(self, group: str, index: int, function: Callable[..., Any], *args: Any) -> TaskRef:
        number = len(self.groups)
        self.groups.append(group)
        if function in (kernels.summary, kernels.total):
            self.sizes.append(SUMMARY_BYTES)
        else:
            self.sizes.append(HOT_BYTES if group in ("table", "model") else PART_BYTES)
        for argument in args:
            if isinstance(argument, TaskRef):
                self.owners.append(number)
                self.needed.append(argument.key)  # type: ignore[arg-type]
        return TaskRef(number)


def nightly(client: Client, tasks: int, random: Random) -> list[Task]:
    """About `tasks` of the user's tasks, as fused chains in running order. The answer is last."""
    outline = _Outline()
    Nightly(Size(nodes=max(round(tasks / TASKS_A_PART), 2), keep_mib=1)).build(outline)
    count = len(outline.groups)
    edges = Edges(count, np.asarray(outline.owners), np.asarray(outline.needed)).distinct()
    answer = np.array([count - 1], dtype=np.int32)
    chains = fuse(edges, np.ones(count, dtype=np.bool_), answer, None)
    starts, needed = chains.edges.by_owner()
    lasts, previous = compact(chains.last), compact(chains.previous)
    made: dict[int, Task] = {}
    for chain in order(chains.edges, compact(chains.chain[answer])):
        members = [lasts[chain]]
        while previous[members[-1]] >= 0:
            members.append(previous[members[-1]])
        made[chain] = client.task(
            outline.groups[members[0]],
            [made[each] for each in needed[starts[chain] : starts[chain + 1]]],
            outline.sizes[members[0]],
            sum(random.uniform(*SECONDS) for _ in members),
            Habits(scratch=PART_BYTES, steps=len(members)),
        )
    return list(made.values())
