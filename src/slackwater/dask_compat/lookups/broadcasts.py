"""A merge with a table of several partitions, each of which has an index."""

from __future__ import annotations

from operator import getitem
from typing import Any

from dask.dataframe.multi import _concat_wrapper
from dask.task_spec import List, Task, TaskRef

from slackwater.dask_compat.expansion.folded import Graph, each_of
from slackwater.dask_compat.lookups import labels, merging
from slackwater.exchange.index import LEFT


def broadcast_layer(join: Any, table: int, indexes: str) -> Graph:
    """As in Dask, a task for each pair of partitions, so no task needs all of the table."""
    small, large = (join.left, join.right) if table == LEFT else (join.right, join.left)
    options, name = join.kwargs | {"result_meta": join._meta, "table": table}, join._name
    layer: Graph = {}
    for at in join._partitions if join._filtered else each_of(join.npartitions):
        rows: list[Any] = [TaskRef((large._name, at))] * small.npartitions
        if join.how != "inner":
            split, on = (f"split-{name}", at), join.right_on if table == LEFT else join.left_on
            layer[split] = Task(split, labels.split_partition, rows[0], on, len(rows))
            rows = [Task(None, getitem, TaskRef(split), piece) for piece in range(len(rows))]
        pairs = [(f"inter-{name}", at, piece) for piece in range(len(rows))]
        for piece, key in enumerate(pairs):
            own = TaskRef((small._name, piece))
            sides = (own, rows[piece]) if table == LEFT else (rows[piece], own)
            layer[key] = Task(key, merging.merge, *sides, TaskRef((indexes, piece)), **options)
        layer[name, at] = Task((name, at), _concat_wrapper, List(*map(TaskRef, pairs)))
    return layer
