"""Makes the newest open default client Dask's scheduler."""

from __future__ import annotations

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any
from weakref import WeakSet

import dask

from slackwater.dask_compat.delayeds import optimise_delayed
from slackwater.graph import DASK_CONFIG
from slackwater.task import worker

_lock = threading.RLock()
_clients: list[Any] = []
everyone: WeakSet[Any] = WeakSet()  # default or not
_fetching: ContextVar[object] = ContextVar("fetching", default=None)
_first_change: list[dask.config.set] = []  # undoing it undoes the later ones too


def current() -> Any:
    with _lock:
        return _clients[-1] if _clients else None


def require() -> Any:
    if (client := current()) is not None:
        return client
    if (task := worker.task) is None:
        raise ValueError("there is no default client: make one with Client()")
    from slackwater.client.inside import lend_client

    return lend_client(task)


def for_key(id: int) -> Any:
    """The client for a future that is being unpickled."""
    if worker.task is not None:
        return require()
    running = [client for client in everyone if client.status != "closed"]
    holders = [client for client in running if client.link.session.holds.with_id(id)]
    fetchers = [client for client in running if client.link is _fetching.get()]
    return next(filter(None, [*holders, *fetchers, current(), *running]), None) or require()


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
def using(client: Any) -> Iterator[None]:
    """For optimising, which picks shuffle methods and may itself compute."""
    if current() is client:
        yield
        return
    add(client)
    try:
        yield
    finally:
        remove(client)


def _apply() -> None:
    if _clients:
        settings = {**DASK_CONFIG, "scheduler": _clients[-1].get}
        settings["delayed_optimize"] = dask.config.get("delayed_optimize", optimise_delayed)
        change = dask.config.set(settings)
        if not _first_change:
            _first_change.append(change)
    else:
        _first_change.pop().__exit__(None, None, None)
