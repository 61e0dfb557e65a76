"""Keeps a dataframe's layers folded when its partitions become delayed values, as in `to_csv`."""

from __future__ import annotations

from typing import Any

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.expansion.folded import Graph, folding
from slackwater.dask_compat.expansion.rows import FoldedGraph, settled
from slackwater.system.collector import collector_paused

LEAST_SHARE = 1 / 16  # of its partitions, that a graph must be able to take to get all its layers


class Partitions(FoldedGraph):
    """The graph that a frame's delayed values share."""

    def __init__(self, tasks: Graph, layers: Graph, count: int) -> None:
        super().__init__(tasks, layers)
        self._count = count

    def is_worth_taking_whole(self, users: int) -> bool:
        """A loop that computes one partition at a time is better off with only that one's tasks."""
        return users >= LEAST_SHARE * self._count


def install(package: Any) -> None:
    divert(package._collection.FrameBase.to_delayed, _to_delayed)


def _to_delayed(original: Any, frame: Any, optimize_graph: bool = True) -> Any:
    if not is_on():
        return original(frame, optimize_graph)
    frame = frame.optimize() if optimize_graph else frame
    lowered = frame.expr.lower_completely()
    with folding(lowered), collector_paused(lowered.npartitions):
        parts = original(frame, False)
        for layer in parts[0].dask.layers.values() if parts else ():
            tasks, layers = settled(layer.mapping)
            layer.mapping = Partitions(tasks, layers, len(parts)) if layers else tasks
    return parts
