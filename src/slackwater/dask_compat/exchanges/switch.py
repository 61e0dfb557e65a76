"""Whether the graph that Dask is building is for Slackwater."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from dask.base import get_scheduler

_declaring = ContextVar[bool | None]("declaring", default=None)


def is_on() -> bool:
    """True within `declaring`, and while Dask's scheduler is one that `runs_exchanges`."""
    return runs_exchanges(_scheduler()) if (is_set := _declaring.get()) is None else is_set


def slots() -> int:
    """How many tasks the cluster can run at once, or 0 unless Dask's scheduler is one of ours."""
    return _size()[2]


def slot_memory() -> int:
    """The least that any of those has, likewise."""
    return _size()[3]


def worker_memory() -> int:
    """At most the workers' mean cap, likewise."""
    workers, _, count, memory = _size()
    return memory * count // max(workers, 1)


def _size() -> list[int]:
    client: Any = getattr(_scheduler(), "__self__", None)
    return client.ask("size") if runs_exchanges(client) and hasattr(client, "ask") else [0] * 4


def _scheduler() -> Any:
    try:
        return get_scheduler()
    except RuntimeError:  # a cluster is asked for, and there is no client yet
        return None


def is_for_us(scheduler: object) -> bool:
    """Whether a call that may have named a scheduler is run by Slackwater."""
    return is_on() if scheduler is None else runs_exchanges(scheduler)


def runs_exchanges(scheduler: object) -> bool:
    """Of a client, or its `get`."""
    return getattr(getattr(scheduler, "__self__", scheduler), "runs_exchanges", False) is True


def plainly_if_local(original: Any, /, *args: Any, **options: Any) -> Any:
    """Routes Dask's `compute` and `persist` on a client that lacks the library of exchanges."""
    if runs_exchanges(get_scheduler(scheduler=options.get("scheduler"))):
        return original(*args, **options)
    with declaring(False):
        return original(*args, **options)


@contextmanager
def declaring(is_on: bool = True) -> Iterator[None]:
    token = _declaring.set(is_on)
    try:
        yield
    finally:
        _declaring.reset(token)
