"""Runs Optuna's `DaskStorage`, which keeps its studies in an extension of Dask's scheduler.

Here each storage has a log in the state folder, whose first entry says what it was given. If that
was nothing, the rest is the log of Optuna's own `JournalStorage`, and each client runs the
extension over that. Otherwise the extension is in the process beside the scheduler, since a
database's URL or an object of the user's means what it does there.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import partial
from importlib import import_module
from types import SimpleNamespace
from typing import Any

import slackwater

_IN_LOG, _IN_MEMORY, _AN_OBJECT = "in this log", "in memory", "an object"  # or else a URL


def _new_scheduler() -> Any:
    return SimpleNamespace(extensions={}, handlers={})  # all that the extension uses of Dask's


_beside_scheduler = _new_scheduler()


def change_optuna(module: Any) -> None:
    find_client = module.DaskStorage.client.fget

    def client(storage: Any) -> Any:
        found = find_client(storage)
        if not isinstance(found, slackwater.Client):
            return found
        if "_ours" not in vars(storage):
            storage._ours = _StorageClient(found, storage.name)
        return storage._ours

    module.DaskStorage.client = property(client)


class _StorageClient:
    """A client as one storage sees it."""

    def __init__(self, client: Any, name: str) -> None:
        from slackwater.client.log import Log

        self._client, self._name = client, name
        self._log = Log(f"optuna {name}", client)
        self._given = ""
        self._local = _new_scheduler()
        self.scheduler = _Handlers(self._call)

    def run_on_scheduler(self, function: Callable[..., Any], **options: Any) -> Any:
        return self._call(partial(_run, function), options)

    def _call(self, function: Callable[..., Any], options: dict[str, Any]) -> Any:
        from slackwater.client.asynchronous import in_thread

        call = partial(self._call_and_wait, function, options)
        return in_thread(call) if self._client.asynchronous else call()

    def _call_and_wait(self, function: Callable[..., Any], options: dict[str, Any]) -> Any:
        if is_new := "storage" in options:  # which only the call that makes it has
            self._log.begin(_described(options["storage"]))
        self._given = self._given or self._open()
        if self._given == _IN_LOG:
            return function(self._local, options)
        url = None if is_new or self._given in (_IN_MEMORY, _AN_OBJECT) else self._given
        return self._call_beside_scheduler(function, url, options)

    def _call_beside_scheduler(
        self, function: Callable[..., Any], url: str | None, options: dict[str, Any]
    ) -> Any:
        from slackwater.client.errors import SidecarEnded

        run = partial(self._client.run_in_shared_sidecar, in_memory=self._given == _IN_MEMORY)
        attempt = function
        while True:
            try:
                return run(_in_sidecar, attempt, self._name, url, options)
            except SidecarEnded:
                attempt = partial(_again, function)

    def _open(self) -> str:
        if not isinstance(given := next(self._log.read(0), None), str):
            raise slackwater.DataLost(f"this cluster has no DaskStorage called {self._name!r}")
        if given == _IN_LOG:
            journal = import_module("optuna.storages").JournalStorage(_Backend(self._log))
            _register(self._local, journal, self._name)
        return given

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)


class _Backend:
    """Optuna's `BaseJournalBackend`."""

    def __init__(self, log: Any) -> None:
        self._log = log

    def read_logs(self, log_number_from: int) -> Iterator[dict[str, Any]]:
        return iter(list(self._log.read(1 + log_number_from)))

    def append_logs(self, logs: list[dict[str, Any]]) -> None:
        for each in logs:
            self._log.append(each)


class _Handlers:
    def __init__(self, call: Callable[[Callable[..., Any], dict[str, Any]], Any]) -> None:
        self._call = call

    def __getattr__(self, handler: str) -> Callable[..., Any]:
        return lambda **options: self._call(partial(_handle, handler), options)


def _described(storage: Any) -> str:
    if storage is None:
        return _IN_LOG
    if type(storage) is import_module("optuna.storages").InMemoryStorage:
        return _IN_MEMORY
    return storage if isinstance(storage, str) else _AN_OBJECT


def _register(scheduler: Any, storage: Any, name: str) -> None:
    import_module("optuna_integration.dask.dask")._register_with_scheduler(scheduler, storage, name)


def _run(function: Callable[..., Any], scheduler: Any, options: dict[str, Any]) -> Any:
    return function(dask_scheduler=scheduler, **options)


def _handle(handler: str, scheduler: Any, options: dict[str, Any]) -> Any:
    return scheduler.handlers[handler](None, **options)


def _storage(scheduler: Any, options: dict[str, Any]) -> Any:
    return scheduler.extensions["optuna"].get_storage(options["storage_name"])


def _again(function: Any, scheduler: Any, options: dict[str, Any]) -> Any:
    """An earlier scheduler may have made this call. A spare new trial stays running, unused."""
    handler = function.args[0]
    is_unsure = handler == "optuna_create_new_trial" and options.get("template_trial") is not None
    if handler == "optuna_create_new_study":
        studies = _storage(scheduler, options).get_all_studies()
        is_unsure = options["study_name"] in (each.study_name for each in studies)
    elif handler == "optuna_delete_study":
        studies = _storage(scheduler, options).get_all_studies()
        if options["study_id"] not in (each._study_id for each in studies):
            return None
        is_unsure = True  # SQLite may have given its number to another
    elif handler == "optuna_set_trial_state_values":
        state = _storage(scheduler, options).get_trial(options["trial_id"]).state.name
        if state == options["state"]:
            if state != "RUNNING":
                return True
            is_unsure = True  # another client may have taken that trial
    if is_unsure:
        raise slackwater.ClusterError(
            f"the scheduler was replaced during {handler}, which may have taken effect. "
            "Look at the study before you repeat the call"
        )
    return function(scheduler, options)


def _in_sidecar(
    function: Callable[..., Any], name: str, url: str | None, options: dict[str, Any]
) -> Any:
    scheduler = _beside_scheduler
    if url is not None:
        _register(scheduler, url, name)  # again, if the scheduler has restarted
    is_there = scheduler.extensions and name in scheduler.extensions["optuna"].storages
    if not (is_there or "storage" in options):
        raise slackwater.DataLost(
            f"the DaskStorage {name!r} was given an object, which ended with an earlier "
            "scheduler or the cluster's first user. Make it again: with a database's URL, or "
            "nothing, it outlasts a restart"
        )
    return function(scheduler, options)
