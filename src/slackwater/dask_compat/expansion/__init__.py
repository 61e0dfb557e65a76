"""Folds the layers of a collection, in place of Dask's culling and fusion of tasks.

Dask still fuses an array's layers. The tasks call what Dask's would, and once they are unfolded
any of Dask's schedulers can run them. See journal/cost-of-collections.md.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import dask
from dask.blockwise import optimize_blockwise
from dask.core import flatten
from dask.highlevelgraph import HighLevelGraph, Layer
from dask.utils import ensure_dict

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.expansion import takes
from slackwater.dask_compat.expansion.culling import is_known, needed_tasks
from slackwater.dask_compat.expansion.fusing import fuse_roots, fuse_slices
from slackwater.dask_compat.expansion.joining import joined
from slackwater.dask_compat.expansion.reductions import partial_reduce
from slackwater.dask_compat.expansion.renaming import renamed
from slackwater.dask_compat.expansion.templates import Graph
from slackwater.system.collector import collector_paused

# Elsewhere Dask may name things after the tasks that it gets, so they must be its own.
is_expanding = ContextVar("is_expanding", default=False)


class _Tasks(dict[Any, Any], Layer):
    """A layer that Dask merges as fast as a dict, rather than key by key."""

    def is_materialized(self) -> bool:
        return True

    def get_output_keys(self) -> Any:
        return self.keys()


@contextmanager
def expanding() -> Iterator[None]:
    token = is_expanding.set(True)
    try:
        yield
    finally:
        is_expanding.reset(token)


def culled(graph: HighLevelGraph, keys: Any) -> Graph:
    """The tasks that `keys` need, as they were written."""
    wanted = list(flatten([keys]))
    if is_known(graph):
        return needed_tasks(graph, wanted, {})
    return ensure_dict(graph.cull(set(wanted)))


def as_layer(tasks: Graph) -> Layer:
    Layer.__init__(layer := _Tasks(tasks))
    return layer


def install_for_arrays(module: Any) -> None:
    divert(module.optimize, _optimise_array)


def install_for_reductions(module: Any) -> None:
    divert(module.partial_reduce, partial_reduce)


def install_for_takes(module: Any) -> None:
    divert(module._shuffle, takes.shuffle)


def install_for_expressions(module: Any) -> None:
    divert(module.ProhibitReuse.__dask_graph__, _rename)


def _optimise_array(original: Any, dsk: Any, keys: Any, **options: Any) -> Any:
    fuses = dask.config.get("optimization.fuse.active", None) is not False
    if not (is_expanding.get() and fuses and is_known(dsk)):
        return original(dsk, keys, **options)
    wanted = list(flatten([list(keys) if isinstance(keys, set) else keys]))
    graph = optimize_blockwise(dsk, keys=wanted)
    tasks = needed_tasks(graph, wanted, joined(graph))
    fuse_roots(graph, tasks, wanted)
    fuse_slices(tasks, wanted)
    return as_layer(tasks)


def _rename(original: Any, expr: Any) -> Any:
    if not is_on():
        return original(expr)
    with expanding(), collector_paused():
        return renamed(expr)
