"""Brings a process up to date with its worker's code, plugins and calls of `client.run`."""

from __future__ import annotations

import contextlib
import os
import pickle
import re
import sys
import warnings
from collections.abc import Callable
from functools import partial
from typing import Any

from slackwater import program
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.plugins import LARGE_SET_UP, PLUGIN_SUFFIX, Applied, plugin_name
from slackwater.protocol.slots import Context, Identity, Prepared, Raised, Result
from slackwater.serialization import deserialize, pack_exception, unpack_exception
from slackwater.system.imports import after_import
from slackwater.task import worker as current_worker
from slackwater.task.plugins import claims, scopes
from slackwater.task.plugins.arrow_datasets import claim_datasets
from slackwater.task.plugins.lifecycle import Plugins, attempt, current, errors, notes
from slackwater.task.process import (
    descriptors,
    file_systems,
    forking,
    inherited_files,
    thread_ids,
    worker_locks,
)
from slackwater.task.process.belongings import users_modules
from slackwater.task.process.loops import awaited
from slackwater.task.process.seeds import Seeds
from slackwater.task.process.variables import Variables
from slackwater.task.uploads.code import Code
from slackwater.task.worker import Worker, get_worker

_CLOSED = re.compile("(?i)connection|broken pipe|closed|EOF")
_GONE = re.compile("(?i)no such|does(n't| not) exist|refused")
_RECONNECT = (
    "Set-up that ran once for this worker left a connection open, which task processes find "
    "closed. If this task used that, open it in a small plugin of its own"
)
_MISSED = (
    "may have had an effect, or holds much, so it is not made again for users whose own set-up is "
    "in use or came from client.run. Their tasks see only its environment variables"
)
_CLASH = (
    "it takes a result that can't be pickled, and in the process that keeps it, the installed "
    "module {} has read another job's {} on import. Make that result once for each set of variables"
)
_TIED_CLASH = (
    "a plugin with no scope has all tasks share one process, where the installed module {} has "
    "read another job's {} on import. Declare the scope of {}"
)
_REPLACING = (
    "your upload would replace the installed module {0} in the process that every user's tasks "
    "come from, and what it registers would reach them. Make this call from a client of another "
    "name, which has not uploaded {0}, or install your version on the workers. To try a version "
    "out, use a user's token"
)

_refusal = ""  # why set-up must not call a function here
_has_called = False  # since set-up began, it has run a function given to `client.run`


class Callback:
    """A plugin that only calls a function."""

    def __init__(self, function: Callable[..., Any], with_worker: bool) -> None:
        self._call = function, with_worker
        self.scope = getattr(function, "scope", None)

    def setup(self, worker: Worker) -> None:
        call(*self._call)


class SetUp:
    def __init__(self, folder: str, link: int, tell: Callable[[Applied], None]) -> None:
        self._tell = tell
        after_import("fsspec.asyn", file_systems.survive_forks, needed_by="fsspec")
        after_import("sqlalchemy", descriptors.reconnect_pools, needed_by="sqlalchemy")
        after_import("botocore.validate", claims.claim_objects, needed_by="botocore")
        after_import("fsspec.spec", claims.claim_remote_files, needed_by="fsspec")
        after_import("pyarrow._s3fs", claims.claim_arrows_objects, needed_by="pyarrow.fs")
        after_import("pyarrow.dataset", claim_datasets, needed_by="pyarrow.dataset")
        self.code = Code(folder)
        self.variables = Variables()
        self.seeds = Seeds()
        self._worker = current_worker.current = Worker()
        current_worker.folder.path = self.code.local_directory
        self.plugins = Plugins(os.path.abspath(folder), self._worker, link)
        self.context = Context(Identity())
        self._repeated = 0
        self._clash = ""  # between this job's variables and an earlier one's
        self._hidden: list[str] = []  # installed modules, by the uploads that set-up sees
        self._connections: set[int] = set()  # that set-up opened
        self._shares_connections = False  # that no repeat opens again
        self._connected_before: set[int] = set()
        self._connects_before = self._size_before = 0
        self._own_files = self._files_before = descriptors.writable_files()  # such as its logs
        self._environment_before: dict[bytes, bytes] = {}

    def use(self, context: Context) -> bool:
        """False if a repeat has left this process half set up, and a new fork would be whole."""
        global _refusal
        self._worker.describe(context.identity)
        kit, kit_path = self.code.kit_of(context.code)
        outdated: dict[str, str] = {}
        if not current_worker.has_actor:  # which keeps the variables that it was made with
            self.variables.lift()
            outdated = self.variables.outdated_by(kit)
        installed = (each for each in outdated.items() if not self.code.has(each[0]))
        clash, tied = (
            _TIED_CLASH if context.is_home else _CLASH,
            map(plugin_name, self.plugins.tied),
        )
        self._clash = next((clash.format(*each, ", ".join(tied)) for each in installed), "")
        self._hidden, _refusal = [], ""
        if self.plugins.serves_tasks:
            self.code.use(context.code, for_task=True, afresh=bool(outdated))
        elif not context.keeps_installed:
            self._hidden = self.code.use_for_set_up(context, bool(outdated))
        elif (hidden := self.code.use_for_set_up(context, bool(outdated))) and context.is_for_call:
            _refusal = _REPLACING.format(hidden[0])
        with self.code.setting_up():
            self.plugins.use(context, self.code.reload)
            for repeat in context.repeats[self._repeated :]:
                self.code.reload()
                with self.plugins.watching(0):  # whose call it was is not known
                    attempt("client.run", partial(_repeat, repeat))
        self._repeated = max(self._repeated, len(context.repeats))
        for name, value in context.environment.items():
            if self.context.environment.get(name, False) == value:
                continue
            if value is None:
                os.environb.pop(name, None)
                self._environment_before.pop(name, None)
            else:
                os.environb[name] = self._environment_before[name] = value
        if self.plugins.serves_tasks and not current_worker.has_actor:
            self.variables.apply(kit, kit_path, self.code.own_path)
        self.context = context
        program.keep_class_attributes()
        return self._report()

    def follow(self, calls: tuple[bytes, ...]) -> None:
        """Makes an operator's calls in a user's base. Their variables come with its context."""
        variables = dict(os.environb)
        for each in calls:
            self.code.reload()
            attempt("client.run", partial(_repeat, each))
        for name in os.environb.keys() - variables.keys():
            del os.environb[name]
        os.environb.update(variables.items() - os.environb.items())

    def _report(self) -> bool:
        if news := self.plugins.news():
            self._tell(news)
        return not (news and news.taken)

    def obstacle(self) -> str:
        """Why the next task would lack set-up that it needs, or ""."""
        context = self.context
        is_retry = bool(errors)
        obstacle = context.refusal or self._clash or self.code.obstacle()
        obstacle = obstacle or self.code.on_disk.follow_restart(bool(context.plugins))
        obstacle = obstacle or self.plugins.require(context)
        if is_retry:
            self._report()
        return obstacle

    def after_task(self, outcome: Result | Raised | None) -> Result | Raised | None:
        """Fails a task whose rows can't be flushed, and explains one that set-up has made fail."""
        if self.plugins.is_watching:
            self.plugins.look_for_rows()
            self._report()
        try:
            inherited_files.flush()
        except OSError as error:
            outcome = _raised(error) if isinstance(outcome, Result) else outcome
            if outcome:
                outcome.tainted = True  # or the next task would fail with what is left to flush
        if not isinstance(outcome, Raised):
            return outcome
        failure = outcome.failure
        advice = inherited_files.advice(failure.text)
        is_fork = self.plugins.serves_tasks and not self.plugins.is_home
        if self._shares_connections and is_fork and _CLOSED.search(failure.text):
            advice = _RECONNECT
        elif self.context.repeated and _GONE.search(failure.text):
            advice = self.plugins.advice_on_missing()
        if advice and failure.cause is Cause.RAISED and failure.exception:
            cause = unpack_exception(failure.exception, failure.text)
            vars(cause).setdefault("__notes__", []).append(advice)
            failure.exception = pack_exception(cause)
        return outcome

    def begin(self) -> None:
        """Comes before set-up in a parent."""
        global _has_called
        _has_called = False
        if self.plugins.is_home:  # its forks must not share what tasks have opened
            self.variables.lift()
            self._connections |= descriptors.connections() - self.plugins.own_connections
        self.seeds.before_set_up()
        thread_ids.before_set_up()
        self._connected_before = descriptors.connections()
        self._files_before = descriptors.writable_files()
        self._connects_before, self._size_before = descriptors.connects(), scopes.resident()
        self._environment_before = dict(os.environb)

    def finish(
        self, call: Callable[[], bytes] | None, is_missed: bool = False, had_effect: bool = False
    ) -> Prepared:
        """Comes after it. `call` gives the call that it made, for processes to repeat."""
        program.keep_class_attributes()
        self.seeds.after_set_up()
        inherited_files.note_streams()
        worker_locks.share([self._worker, *self._worker.plugins.values(), *users_modules()])
        now = descriptors.connections() - file_systems.connections()
        of_plugins = self.plugins.opened
        opened = now - self._connected_before - of_plugins if self._worker.nthreads > 1 else set()
        self._connections = (self._connections | of_plugins) & now | opened
        of_plugins.clear()
        self._shares_connections |= bool(opened) or self.plugins.shares_connections
        is_tied = bool(self.plugins.tied)  # so tasks will run in this process
        if call and opened and not is_tied:
            _warn(
                "left a connection or a pipe open, which task processes can't share: "
                "they find it closed"
            )
        changed = dict(os.environb.items() ^ self._environment_before.items())
        preloads = tuple(p for p in self.context.plugins if not p.endswith(PLUGIN_SUFFIX))
        report = Prepared(
            {name: os.environb.get(name) for name in changed},
            bool(call and _has_called),
            self.plugins.failure(preloads),
        )
        report.replaced = [each for each in self._hidden if call or each in sys.modules]
        forking.prepare_libraries()
        if pool := forking.foreign_pool():
            report.is_forkable, report.repeat = False, call() if call and not is_tied else b""
            what = (
                "each task process repeats it" if report.repeat else "tasks won't see what it did"
            )
            if call and not is_tied:
                _warn(f"started threads ({pool}) that can't be forked, so {what}")
        if report.has_called:
            self.code.on_disk.note_call()
        if call and report.has_called:  # a user's line may have begun meanwhile
            is_harmless = report.is_forkable and not had_effect and self._kept_to_itself()
            report.again = call() if is_harmless else b""
            if is_missed and not report.again:
                _warn(_MISSED)
        self.plugins.describe(report)
        self._report()
        return report

    def _kept_to_itself(self) -> bool:
        """Whether this set-up holds little, and can have changed no server and no open file.

        The gate sees a file only as it is closed, and SQLite's `with` block leaves it open.
        """
        has_connected = descriptors.connects() > self._connects_before
        was_connected = self._connected_before - self.plugins.own_connections
        changed = dict(descriptors.writable_files().items() - self._files_before.items())
        is_large = scopes.resident() - self._size_before > LARGE_SET_UP
        return not (has_connected or was_connected or changed.keys() - self._own_files or is_large)

    def after_fork(self, in_child: bool) -> None:
        global _refusal
        self.seeds.after_fork(in_child)
        if in_child:
            _refusal = ""
            thread_ids.after_fork()
            worker_locks.after_fork()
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
    if error := errors.get(current.get(name, "")):
        raise error
    return {"status": "OK", "note": notes.get(current.get(name, ""), "")}


def wait_for_plugins() -> dict[str, str]:
    """Run by `unregister_worker_plugin`. A worker starts it once it has carried that out."""
    return {"status": "OK"}


def call(function: Callable[..., Any], with_worker: bool, /, *args: Any, **kwargs: Any) -> Any:
    """Run by `client.run`."""
    global _has_called
    if _refusal and function is not has_plugin and function is not wait_for_plugins:
        raise RuntimeError(_refusal)
    if with_worker:
        kwargs["dask_worker"] = get_worker()
    task = current_worker.task
    _has_called = not any(function is each for each in (has_plugin, check_plugin, wait_for_plugins))
    if task and task.has_elders and _has_called:
        _warn(
            "is not seen, but for its environment variables, by tasks that take a result that "
            "can't be pickled, or by other users' tasks on a large value that is loaded already"
        )
    with claims.keeping(function):
        return awaited(function(*args, **kwargs))


def _raised(error: Exception) -> Raised:
    text = f"{type(error).__name__}: {error}"
    return Raised(Failure(Cause.RAISED, text, pack_exception(error)))


def _repeat(pickled: bytes) -> None:
    payload, inputs = pickle.loads(pickled)
    values = {at: deserialize(memoryview(bytearray(data))) for at, data in enumerate(inputs)}
    for step in program.load(payload):
        step.run(None, values)


def _warn(what: str) -> None:
    advice = "A WorkerPlugin sets such things up in every process"
    with contextlib.suppress(Warning):  # set-up may have turned warnings into errors
        warnings.warn(f"the function given to client.run {what}. {advice}", stacklevel=1)
