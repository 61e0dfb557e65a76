"""Stops a local scheduler from taking a persisted collection's futures for its partitions."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import Any

from dask import local
from dask.task_spec import DataNode, Task

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.names import Remote


def install(_: Any) -> None:
    divert(local.start_state_from_dask, _start)


def _start(original: Callable[..., Any], dsk: Any, *args: Any, **kwargs: Any) -> Any:
    state = original(dsk, *args, **kwargs)
    values, tasks = state["cache"].values(), map(dsk.get, state["dependencies"])
    if any(isinstance(each, Remote) for each in values) or _has_futures(tasks):
        raise ValueError(
            "this collection is persisted on the cluster, so a local scheduler can't compute it. "
            "If its client is closed, use the collection from before `persist`. "
            "Otherwise leave out `scheduler=`"
        )
    return state


def _has_futures(nodes: Iterable[Any]) -> bool:
    for each in nodes:
        if isinstance(each, DataNode) and isinstance(each.value, Remote):
            return True
        if isinstance(each, Task) and each.has_subgraph() and _has_futures(each.args[0].values()):
            return True
    return False
