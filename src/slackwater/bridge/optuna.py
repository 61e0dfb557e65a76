"""Runs Optuna's `DaskStorage`, which keeps its studies in an extension of Dask's scheduler.

Here that extension lives in the process beside the scheduler that all clients share.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from types import SimpleNamespace
from typing import Any

import slackwater

_scheduler = SimpleNamespace(extensions={}, handlers={})  # all that the extension uses of Dask's


def change_optuna(module: Any) -> None:
    find_client = module.DaskStorage.client.fget

    def client(storage: Any) -> Any:
        found = find_client(storage)
        is_ours = isinstance(found, slackwater.Client)
        return _StorageClient(found, storage.name) if is_ours else found

    module.DaskStorage.client = property(client)


class _StorageClient:
    """A client as one storage sees it."""

    def __init__(self, client: Any, name: str) -> None:
        self._client, self._name = client, name
        self.scheduler = _Handlers(self._call)

    def run_on_scheduler(self, function: Callable[..., Any], **options: Any) -> Any:
        return self._call(partial(_run, function), options)

    def _call(self, function: Callable[..., Any], options: dict[str, Any]) -> Any:
        from slackwater.client.asynchronous import in_thread

        call = partial(self._client.run_in_shared_sidecar, function, self._name, options)
        return in_thread(call) if self._client.asynchronous else call()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)


class _Handlers:
    def __init__(self, call: Callable[[Callable[..., Any], dict[str, Any]], Any]) -> None:
        self._call = call

    def __getattr__(self, handler: str) -> Callable[..., Any]:
        return lambda **options: self._call(partial(_handle, handler), options)


def _run(function: Callable[..., Any], name: str, options: dict[str, Any]) -> Any:
    if "storage" not in options:  # which only the call that makes it has
        _check_kept(name)
    return function(dask_scheduler=_scheduler, **options)


def _handle(handler: str, name: str, options: dict[str, Any]) -> Any:
    _check_kept(name)
    return _scheduler.handlers[handler](None, **options)


def _check_kept(name: str) -> None:
    if not _scheduler.extensions or name not in _scheduler.extensions["optuna"].storages:
        raise slackwater.DataLost(
            f"the DaskStorage {name!r} is not beside this scheduler, which may have restarted. "
            "Make it again: one that was given a database's URL still has its studies"
        )
