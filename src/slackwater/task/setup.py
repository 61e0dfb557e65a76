"""Brings a process up to date with its worker's code, plugins and preloads."""

from __future__ import annotations

import importlib
import os
import pickle
import sys
import threading
import traceback
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from slackwater import program
from slackwater.protocol.slots import PLUGIN_SUFFIX, Context, Unforkable
from slackwater.serialization import deserialize
from slackwater.task import forking
from slackwater.task import worker as current_worker
from slackwater.task.code import Code
from slackwater.task.seeds import Seeds
from slackwater.task.worker import Worker, get_worker

errors: dict[str, Exception] = {}  # of the plugins whose set-up failed, by name


@dataclass(slots=True)
class _Applied:
    name: str
    plugin: Any
    inheritable: bool  # it left no thread or connection, which a fork would lack


class Callback:
    """A plugin that only calls a function."""

    def __init__(self, function: Callable[..., Any], with_worker: bool) -> None:
        self._call = function, with_worker

    def setup(self, worker: Worker) -> None:
        call(*self._call)


class SetUp:
    """A plugin is set up before the first task that comes with it, unless it was inherited."""

    def __init__(self, folder: str) -> None:
        self._folder = os.path.abspath(folder)
        self.code = Code(folder)
        self.seeds = Seeds()
        self._applied: dict[str, _Applied] = {}
        self._repeated = 0
        self._connections: set[int] = set()  # that set-up opened
        self._connected_before: set[int] = set()
        self._worker = current_worker.current = Worker()
        self._worker.local_directory = self._folder

    def use(self, context: Context) -> None:
        self._worker.describe(context.identity)
        self.code.use(context.code)
        for source in [each for each in self._applied if each not in context.plugins]:
            applied = self._applied.pop(source)
            self._worker.plugins.pop(applied.name, None)
            self._call(applied.name, lambda plugin=applied.plugin: _hook(plugin, "teardown"))
        for source in context.plugins:
            if source not in self._applied:
                self._apply(source)
        for repeat in context.repeats[self._repeated :]:
            self._call("client.run", lambda repeat=repeat: _repeat(*pickle.loads(repeat)))
        self._repeated = len(context.repeats)
        program.keep_class_attributes()

    def begin(self) -> None:
        """Comes before set-up in a parent."""
        self.seeds.before_set_up()
        self._connected_before = forking.connections()

    def finish(self, call: Callable[[], bytes] | None) -> Unforkable | None:
        """Comes after it. `call` gives the call that it made, for processes to repeat."""
        program.keep_class_attributes()
        self.seeds.after_set_up()
        now = forking.connections()
        opened = now - self._connected_before if self._worker.nthreads > 1 else set()
        self._connections = self._connections & now | opened
        if call and opened:
            _warn("left a connection open, which task processes can't share: they find it closed")
        forking.prepare_libraries()
        if not (pool := forking.foreign_pool()):
            return None
        if call and (repeat := call()):
            _warn(f"started threads ({pool}) that can't be forked, so each task process repeats it")
            return Unforkable(repeat)
        if call:
            _warn(f"started threads ({pool}) that can't be forked, so tasks won't see what it did")
        return Unforkable()

    def after_fork(self, in_child: bool) -> None:
        self.seeds.after_fork(in_child)
        if in_child:
            self.code.after_fork()
            forking.disconnect(self._connections)
            self._connections = set()
            self._applied = {s: each for s, each in self._applied.items() if each.inheritable}

    def _apply(self, source: str) -> None:
        uploaded = source.endswith(PLUGIN_SUFFIX)
        name = plugin_name(source) if uploaded else source
        applied = self._applied[source] = _Applied(name, None, inheritable=True)
        threads, connections = set(threading.enumerate()), forking.connections()

        def set_up() -> None:
            if uploaded:
                with open(os.path.join(self._folder, source), "rb") as file:
                    applied.plugin = deserialize(memoryview(bytearray(file.read())))
                self._worker.plugins[name] = applied.plugin
                _hook(applied.plugin, "setup")
            else:
                _hook(_preload(source), "dask_setup")

        self._call(name, set_up)
        opened = forking.connections() - connections
        applied.inheritable = not (opened or set(threading.enumerate()) - threads)
        self._connections |= opened
        self._connected_before |= opened

    def _call(self, name: str, action: Callable[..., None]) -> None:
        """One user's broken set-up must not fail other users' tasks."""
        errors.pop(name, None)
        try:
            action()
        except Exception as error:
            errors[name] = error
            print(f"set-up failed ({name}):\n{traceback.format_exc()}", file=sys.__stderr__)


def plugin_file(name: str) -> str:
    """The name under which a plugin is uploaded."""
    return name.replace("%", "%25").replace("/", "%2F") + PLUGIN_SUFFIX


def plugin_name(file: str) -> str:
    stem = os.path.basename(file).removesuffix(PLUGIN_SUFFIX)
    return stem.replace("%2F", "/").replace("%25", "%")


def has_plugin(name: str) -> bool:
    return name in get_worker().plugins


def check_plugin(name: str) -> dict[str, str]:
    """Run by `register_plugin` on each worker."""
    if name in errors:
        raise errors[name]
    return {"status": "OK"}


def call(function: Callable[..., Any], with_worker: bool, /, *args: Any, **kwargs: Any) -> Any:
    """Run by `client.run`."""
    if with_worker:
        kwargs["dask_worker"] = get_worker()
    return _awaited(function(*args, **kwargs))


def _preload(source: str) -> Any:
    """Imports a module by its name, or a script by its path."""
    if source.endswith(".py"):
        sys.path.append(os.path.dirname(os.path.abspath(source)))
        source = os.path.basename(source).removesuffix(".py")
    return importlib.import_module(source)


def _hook(plugin: Any, name: str) -> None:
    if hasattr(plugin, name):
        _awaited(getattr(plugin, name)(get_worker()))


def _awaited(result: Any) -> Any:
    if not hasattr(result, "cr_frame"):
        return result
    import asyncio  # few processes need it

    return asyncio.run(result)


def _repeat(payload: bytes, inputs: list[bytes]) -> None:
    values = {at: deserialize(memoryview(bytearray(data))) for at, data in enumerate(inputs)}
    for step in program.load(payload):
        step.run(None, values)


def _warn(what: str) -> None:
    advice = "A WorkerPlugin sets such things up in every process"
    warnings.warn(f"the function given to client.run {what}. {advice}", stacklevel=1)
