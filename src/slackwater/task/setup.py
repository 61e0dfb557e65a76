"""Brings a process up to date with its worker's code, plugins and calls of `client.run`."""

from __future__ import annotations

import contextlib
import os
import pickle
import warnings
from collections.abc import Callable
from functools import partial
from typing import Any

from slackwater import program
from slackwater.protocol.slots import PLUGIN_SUFFIX, Context, Identity, Prepared
from slackwater.serialization import deserialize
from slackwater.task import descriptors, forking
from slackwater.task import worker as current_worker
from slackwater.task.code import Code
from slackwater.task.plugins import Plugins, attempt, awaited, errors
from slackwater.task.seeds import Seeds
from slackwater.task.worker import Worker, get_worker

_has_called = False  # since set-up began, it has run a function given to `client.run`


class Callback:
    """A plugin that only calls a function."""

    def __init__(self, function: Callable[..., Any], with_worker: bool) -> None:
        self._call = function, with_worker

    def setup(self, worker: Worker) -> None:
        call(*self._call)


class SetUp:
    def __init__(self, folder: str) -> None:
        self.code = Code(folder)
        self.seeds = Seeds()
        self._worker = current_worker.current = Worker()
        self._worker.local_directory = self.code.local_directory
        self.plugins = Plugins(os.path.abspath(folder), self._worker)
        self._context = Context(Identity())
        self._repeated = 0
        self._connections: set[int] = set()  # that set-up opened
        self._connected_before: set[int] = set()
        self._environment_before: dict[bytes, bytes] = {}

    def use(self, context: Context) -> None:
        self._worker.describe(context.identity)
        self.code.use(context.code)
        self.plugins.use(context)
        for repeat in context.repeats[self._repeated :]:
            attempt("client.run", partial(_repeat, repeat))
        self._repeated = len(context.repeats)
        for name, value in context.environment.items():
            if self._context.environment.get(name, False) == value:
                continue
            if value is None:
                os.environb.pop(name, None)
            else:
                os.environb[name] = value
        self._context = context
        program.keep_class_attributes()

    def obstacle(self) -> str:
        """Why the next task would lack set-up that it needs, or ""."""
        context = self._context
        return context.refusal or self.code.obstacle() or self.plugins.require(context)

    def begin(self) -> None:
        """Comes before set-up in a parent."""
        global _has_called
        _has_called = False
        self.seeds.before_set_up()
        self._connected_before = descriptors.connections()
        self._environment_before = dict(os.environb)

    def finish(self, call: Callable[[], bytes] | None) -> Prepared:
        """Comes after it. `call` gives the call that it made, for processes to repeat."""
        program.keep_class_attributes()
        self.seeds.after_set_up()
        self.plugins.note_contents()
        now, of_plugins = descriptors.connections(), self.plugins.opened
        opened = now - self._connected_before - of_plugins if self._worker.nthreads > 1 else set()
        self._connections = (self._connections | of_plugins) & now | opened
        of_plugins.clear()
        if call and opened:
            _warn(
                "left a connection or a pipe open, which task processes can't share: "
                "they find it closed"
            )
        changed = dict(os.environb.items() ^ self._environment_before.items())
        preloads = tuple(p for p in self._context.plugins if not p.endswith(PLUGIN_SUFFIX))
        report = Prepared(
            {name: os.environb.get(name) for name in changed},
            self.plugins.have_teardown,
            bool(call and _has_called),
            self.plugins.failure(preloads),
        )
        forking.prepare_libraries()
        if pool := forking.foreign_pool():
            report.is_forkable, report.repeat = False, call() if call else b""
            what = (
                "each task process repeats it" if report.repeat else "tasks won't see what it did"
            )
            if call:
                _warn(f"started threads ({pool}) that can't be forked, so {what}")
        return report

    def after_fork(self, in_child: bool) -> None:
        self.seeds.after_fork(in_child)
        if in_child:
            self.code.after_fork()
            descriptors.disconnect(
                self._connections | self.plugins.opened & descriptors.connections()
            )
            self._connections, self.plugins.opened = set(), set()
            self.plugins.after_fork()


def has_plugin(name: str) -> bool:
    return name in get_worker().plugins


def check_plugin(name: str) -> dict[str, str]:
    """Run by `register_plugin` on each worker."""
    if name in errors:
        raise errors[name]
    return {"status": "OK"}


def call(function: Callable[..., Any], with_worker: bool, /, *args: Any, **kwargs: Any) -> Any:
    """Run by `client.run`."""
    global _has_called
    if with_worker:
        kwargs["dask_worker"] = get_worker()
    task = current_worker.task
    _has_called = function is not has_plugin and function is not check_plugin
    if task and task.has_elders and _has_called:
        _warn(
            "is not seen, but for its environment variables, by tasks that take a result that "
            "can't be pickled, or by other users' tasks on a large value that is loaded already"
        )
    return awaited(function(*args, **kwargs))


def _repeat(pickled: bytes) -> None:
    payload, inputs = pickle.loads(pickled)
    values = {at: deserialize(memoryview(bytearray(data))) for at, data in enumerate(inputs)}
    for step in program.load(payload):
        step.run(None, values)


def _warn(what: str) -> None:
    advice = "A WorkerPlugin sets such things up in every process"
    with contextlib.suppress(Warning):  # set-up may have turned warnings into errors
        warnings.warn(f"the function given to client.run {what}. {advice}", stacklevel=1)
