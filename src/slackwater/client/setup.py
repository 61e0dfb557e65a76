"""The client's methods for running set-up on workers."""

from __future__ import annotations

import contextlib
import inspect
import logging
import os
from collections.abc import Callable
from typing import Any

from dask.utils import funcname
from msgspec import convert

from slackwater.client import work
from slackwater.client.arguments import Workers, refuse
from slackwater.client.asynchronous import start_thread
from slackwater.client.errors import (
    ClusterError,
    ClusterFull,
    EnvironmentMismatch,
    LimitExceeded,
    TeardownError,
    complain_of_losses,
)
from slackwater.client.futures import Future, await_ends
from slackwater.client.kits import unchecked
from slackwater.client.naming import unique_token
from slackwater.client.operations import Operations
from slackwater.client.recall import replay, set_up
from slackwater.client.remote import Remote
from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.client.waiting import fire_and_forget
from slackwater.config.limits import MAX_FILE_BYTES
from slackwater.protocol.clients import Options, UploadFile
from slackwater.protocol.plugins import plugin_file
from slackwater.protocol.slots import NO_SUCH_PLUGIN
from slackwater.protocol.views import PluginView
from slackwater.serialization import serialize
from slackwater.system import writes

ROLL_CALL_SECONDS = 2.0  # how often `run` checks that the workers it waits for are still there
CLOSING_SECONDS = 3.0  # for which `close` waits to hear of lost teardowns
ON_ERROR = ("raise", "return", "ignore")
_CALL, _HAS_PLUGIN, _CHECK_PLUGIN, _WAIT_FOR_PLUGINS, _CALLBACK = (
    Remote(f"slackwater.task.setup:{name}")
    for name in ("call", "has_plugin", "check_plugin", "wait_for_plugins", "Callback")
)
_WITH_KEPT = Remote("slackwater.task.effects.kept_work:with_kept")

log = logging.getLogger(__name__)


class Callback:
    """It is unpickled as the workers' class of this name."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.setup = function

    def __reduce__(self) -> Any:
        return _CALLBACK, (self.setup, _takes_worker(self.setup))


class _WithKept:
    """Is loaded as that plugin or function, which may not change what `digests` stand for."""

    def __init__(self, set_up: Any, digests: bytes, workers: list[str]) -> None:
        self._arguments = set_up, digests, workers

    def __reduce__(self) -> Any:
        return _WITH_KEPT, self._arguments


class SettingUp(Operations):
    _registered: frozenset[str] = frozenset()  # the plugins that this client has registered

    def run(
        self,
        function: Callable[..., Any],
        /,
        *args: Any,
        workers: Workers = None,
        wait: bool = True,
        on_error: str = "raise",
        **kwargs: Any,
    ) -> dict[str, Any]:
        """Calls a function once on each worker, even a busy one. Later tasks see what it did."""
        refuse("run", kwargs, ["nanny"])
        if on_error not in ON_ERROR:
            raise ValueError(f"on_error must be one of {ON_ERROR}, not {on_error!r}")
        writes.changes_shared_state()
        arguments = (function, _takes_worker(function) and "dask_worker" not in kwargs, *args)
        if type(function) is not Remote:
            replay.note_set_up((arguments, kwargs))
            set_up.note_run(self.session, (arguments, kwargs))
            arguments = self._guarded(function), *arguments[1:]
        name = f"{funcname(function)}-{unique_token()}"
        futures: dict[str, Future[Any]] = {}
        for index, address in enumerate(self._addresses(workers)):
            options = Options(workers=[address], urgent=True, sets_up=True)
            call = (f"{name}-{index}", arguments, kwargs)
            (futures[f"tcp://{address}"],) = work.submit_calls(self, _CALL, [call], options)
        if not wait:
            fire_and_forget(futures)
            return dict.fromkeys(futures)
        self._await_present(futures)
        results = {}
        for url, future in futures.items():
            try:
                if not future.done():
                    raise ClusterError(f"the worker {url} left before it ran {funcname(function)}")
                results[url] = future.result()
            except Exception as error:
                if type(function) is not Remote:
                    replay.note_set_up_error(error)
                if on_error == "raise":
                    raise
                if on_error == "return":
                    results[url] = error
        return results

    def register_plugin(
        self, plugin: Any, name: str | None = None, idempotent: bool | None = None
    ) -> dict[str, Any]:
        """Sets a WorkerPlugin up on every worker, present and future.

        It reaches every user's tasks, or only your own if you have a token of your own.

        If its set-up raises, it is withdrawn, and this raises too.
        """
        _check(plugin)
        self.kits.check_sources()
        name = name or getattr(plugin, "name", None) or f"{type(plugin).__name__}-{unique_token()}"
        replay.note_set_up(plugin)
        once = getattr(plugin, "idempotent", False) if idempotent is None else idempotent
        if once and any(self._run_on_those_that_stay(_HAS_PLUGIN, name).values()):
            return {}
        content = serialize(self._guarded(plugin)).tobytes()
        if len(content) > MAX_FILE_BYTES:
            raise LimitExceeded(
                f"the plugin {name} pickles to {len(content):,} bytes, and the limit is "
                f"{MAX_FILE_BYTES:,}; have its setup method load the data"
            )
        writes.changes_shared_state()
        self.session.commit(UploadFile(UNNUMBERED, plugin_file(name), content))
        try:
            outcomes = self._run_on_those_that_stay(_CHECK_PLUGIN, name)
        except (Exception, KeyboardInterrupt) as error:
            with contextlib.suppress(ClusterError, ValueError):
                self._withdraw(name)
            replay.note_set_up_error(error)
            raise
        self._registered |= {name}
        for note in {each.pop("note", "") for each in outcomes.values()} - {""}:
            log.warning(note)
        return outcomes

    def register_worker_plugin(self, plugin: Any, name: str | None = None) -> dict[str, Any]:
        return self.register_plugin(plugin, name)

    def register_worker_callbacks(self, setup: Callable[..., Any]) -> dict[str, Any]:
        """Has every worker, present and future, call a function."""
        return self.register_plugin(Callback(setup))

    def unregister_worker_plugin(self, name: str, owner: str = "") -> dict[str, Any]:
        """Waits for its teardowns, but for those of processes that are running a task.

        Raises TeardownError, once it is gone, if one has failed or its process was killed.
        An operator names the `owner` if several users have a plugin of that name.
        """
        self._withdraw(name, owner)
        with unchecked():
            outcomes = self._run_on_those_that_stay(_WAIT_FOR_PLUGINS)
        self._registered -= {name}
        for plugin in self._with_losses(owner):
            if plugin.name == name and not plugin.is_registered:
                raise TeardownError.of(name, plugin.lost_teardowns)
        return outcomes

    def _guarded(self, set_up: Any) -> Any:
        digests = replay.at_risk(self.session)
        return _WithKept(set_up, digests, self._addresses(None)) if digests else set_up

    def _run_on_those_that_stay(self, function: Callable[..., Any], *args: Any) -> dict[str, Any]:
        """A worker that leaves meanwhile is no fault of a plugin's, which it gets if it returns."""
        outcomes = self.run(function, *args, on_error="return")
        errors = {url: each for url, each in outcomes.items() if isinstance(each, Exception)}
        for error in errors.values():
            is_refused = isinstance(error, EnvironmentMismatch) and function is _CHECK_PLUGIN
            is_refused |= isinstance(error, LimitExceeded)
            is_nowhere = function is _CHECK_PLUGIN and len(errors) == len(outcomes)
            is_refused |= is_nowhere and isinstance(error, ClusterFull)
            if is_refused or not isinstance(error, ClusterError):
                raise error
            if isinstance(error, ClusterFull):  # it runs no task until it has the plugin
                log.warning("a worker is left out for now: %s", error)
        return {url: each for url, each in outcomes.items() if url not in errors}

    def _before_closing(self) -> None:
        names, self._registered = self._registered, frozenset()
        if not (names and self.status == "running" and os.getpid() == self.link.pid):
            return
        try:
            plugins = start_thread(self._with_losses).result(CLOSING_SECONDS)
        except Exception:  # the scheduler is away
            return
        own = (each for each in plugins if each.name in names)
        complain_of_losses((each.name, each.lost_teardowns, each.has_rows) for each in own)

    def _with_losses(self, owner: str = "") -> list[PluginView]:
        while (status := self.ask("status"))["recovering"]:
            self.ask("workers")  # which is answered once it is known who is lost
        plugins = convert(status["plugins"], list[PluginView])
        return [it for it in plugins if it.lost_teardowns and it.owner == (owner or self.name)]

    def _withdraw(self, name: str, owner: str = "") -> None:
        """Asks no worker, as its set-up may be hanging."""
        writes.changes_shared_state()
        replay.note_set_up(None)
        try:
            self.session.commit(UploadFile(UNNUMBERED, plugin_file(name, owner), b""))
        except LimitExceeded as error:
            if NO_SUCH_PLUGIN in str(error):
                raise ValueError(f"there is no worker plugin called {name!r}") from None
            raise

    def _await_present(self, futures: dict[str, Future[Any]]) -> None:
        while futures:
            try:
                return await_ends(list(futures.values()), ROLL_CALL_SECONDS)
            except TimeoutError:
                present = self._workers()
                futures = {url: future for url, future in futures.items() if url in present}


def _takes_worker(function: Callable[..., Any]) -> bool:
    try:
        return "dask_worker" in inspect.signature(function).parameters
    except (TypeError, ValueError):  # some builtins have no signature
        return False


def _check(plugin: Any) -> None:
    if isinstance(plugin, type):
        raise TypeError(f"register_plugin takes an instance, not the class {plugin.__name__}")
    bases = type(plugin).__mro__
    for kind in ("SchedulerPlugin", "NannyPlugin"):
        if any(base.__name__ == kind for base in bases):
            raise TypeError(f"Slackwater does not support a {kind}; use a WorkerPlugin")
    if any("transition" in vars(base) and base.__name__ != "WorkerPlugin" for base in bases):
        raise TypeError("Slackwater does not support a plugin's method 'transition'")
    if not (hasattr(plugin, "setup") or hasattr(plugin, "teardown")):
        raise TypeError(f"a plugin needs a method 'setup' or 'teardown', and {plugin!r} has none")
