"""Says which client is meant where none is named, and makes it Dask's scheduler.

That is the one which this thread or coroutine is `using`, or else the newest open default client.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import dask

from slackwater.dask_compat.delayeds import optimise_delayed
from slackwater.dask_compat.local_config import overriding
from slackwater.graph import DASK_CONFIG
from slackwater.system.portable import after_fork
from slackwater.task import worker

_lock = threading.RLock()
_clients: list[Any] = []
everyone: WeakSet[Any] = WeakSet()  # default or not
_fetching: ContextVar[object] = ContextVar("fetching", default=None)
_first_change: list[dask.config.set] = []  # undoing it undoes the later ones too
_in_use: ContextVar[Any] = ContextVar("in_use", default=None)
_bound: WeakKeyDictionary[Any, Any] = WeakKeyDictionary()  # the clients of locks, queues and so on
lend_client: Callable[[worker.Task | None], Any] | None = None  # set from `inside`


def _renew_lock() -> None:
    global _lock
    _lock = threading.RLock()


after_fork(_renew_lock)


def current() -> Any:
    return _in_use.get() or next(iter(_clients[-1:]), None)


def require() -> Any:
    if (client := current()) is not None:
        return client
    task = worker.task
    if lend_client is None or not (task or worker.actors_access):
        raise ValueError("there is no default client: make one with Client()")
    return lend_client(task)


def for_key(id: int) -> Any:
    """The client for a future that is being unpickled."""
    if worker.task is not None:
        return require()
    running = list(filter(_is_usable, everyone))
    holders = [client for client in running if client.link.session.holds.with_id(id)]
    return next(filter(None, [*holders, _fetcher(), current(), *running]), None) or require()


def bind(shared: object, client: Any = None) -> Any:
    """Ties a lock, a queue or the like to a client, until that is closed or the task ends."""
    if (client := client or _fetcher() or current()) is not None:
        _bound[shared] = client
        if (task := worker.task) is not None and _bound.clear not in task.at_end:
            task.at_end.append(_bound.clear)
    return client


def bound_to(shared: object) -> Any:
    client = _bound.get(shared)
    return client if client is not None and _is_usable(client) else None


def _is_usable(client: Any) -> bool:
    return bool(client.status != "closed" and client.link.pid == os.getpid())


def _fetcher() -> Any:
    link = _fetching.get()
    return link and next((client for client in list(everyone) if client.link is link), None)


class fetched_through:
    """The futures in what is unpickled meanwhile are of that link's cluster."""

    def __init__(self, link: object) -> None:
        self._link = link

    def __enter__(self) -> None:
        self._token = _fetching.set(self._link)

    def __exit__(self, *_: object) -> None:
        _fetching.reset(self._token)


def add(client: Any) -> None:
    with _lock:
        _clients.append(client)
        _apply()
    if worker.task is not None:  # the process's next task may be another user's
        worker.task.at_end.append(partial(remove, client))


def remove(client: Any) -> None:
    """Clients may be closed in any order. After the last, Dask's settings are as they were."""
    with _lock:
        if client in _clients:
            del _clients[-1 - _clients[::-1].index(client)]
            _apply()


@contextmanager
def using(client: Any, insist: bool = False) -> Iterator[None]:
    """Makes it the current client of this thread or coroutine, and of no other.

    If it is that already, the user's own Dask settings stand, but for the scheduler if we `insist`.
    So do those that are made within the block.
    """
    if _in_use.get() is client and not insist:
        yield
        return
    settings = _settings(client)
    replaced = settings if current() is not client else ["scheduler"] * insist
    before = {key: dask.config.get(key, None) for key in replaced}

    def choose(key: str, value: Any) -> Any:
        is_a_default = getattr(value, "__self__", None) in _clients
        is_passed_over = value is None or value is before.get(key) or is_a_default
        return settings[key] if is_passed_over else value

    token = _in_use.set(client)
    try:
        with overriding({key: partial(choose, key) for key in settings}):
            yield
    finally:
        _in_use.reset(token)


def _settings(client: Any) -> dict[str, Any]:
    optimise = dask.config.get("delayed_optimize", optimise_delayed)
    return {**DASK_CONFIG, "scheduler": client.get, "delayed_optimize": optimise}


def _apply() -> None:
    if _clients:
        change = dask.config.set(_settings(_clients[-1]))
        if not _first_change:
            _first_change.append(change)
    else:
        _first_change.pop().__exit__(None, None, None)
