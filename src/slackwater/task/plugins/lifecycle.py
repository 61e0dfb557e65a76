"""Sets plugins and preloads up in one process, and tears them down.

A base runs both hooks. Its forks inherit what it did, or each run both again if the plugin's scope
is the process. A plugin with no scope that has more than a fork can inherit is *tied* to the base,
which then runs the tasks itself, as Dask's worker does. See docs/guides/worker-setup.md.
"""

from __future__ import annotations

import contextlib
import errno
import functools
import importlib.util
import os
import re
import sys
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from slackwater.config.limits import MIB
from slackwater.protocol.plugins import LARGE_SET_UP, PLUGIN_SUFFIX, Applied, plugin_name
from slackwater.protocol.slots import OUTDATED_PLUGIN, TEARDOWN_SECONDS, Context, Prepared
from slackwater.serialization import describe_exception, deserialize
from slackwater.task.plugins import claims, patches, rows, scopes
from slackwater.task.process import descriptors, inherited_files, worker_locks
from slackwater.task.process.loops import Loop
from slackwater.task.process.stopping import time_limit
from slackwater.task.worker import ProcessWorker, Worker, acting_as

_SCOPES = "worker", "process"
_ADVICE = (
    "Each task process repeats its set-up, so name its files after worker.name, or keep them in "
    "worker.local_directory. If its teardown needs nothing that tasks do to it, scope = 'worker' "
    "runs both once for a worker"
)
_TAKEN = re.compile("(?i)already (exists|open|in use|registered)|duplicate")
_OVERWRITES = (
    "Each task process has a teardown, and this one would have overwritten another's rows. Append "
    "to the file, or put worker.name or uuid4() in its name. If one "
    "teardown for each worker is enough, declare scope = 'worker'"
)
_TIED = (
    "The {} {} {} and no scope, so each worker runs one task at a time, in the process that set "
    "it up. To use every slot, declare {}scope = 'worker' if tasks only read it, or 'process' if "
    "each task process may set it up and tear it down"
)
_TOO_LATE = (
    "it is set up once for a worker, and this task must run in an older process, as with an input "
    "that can't be pickled. Register the plugin first, or make that input again"
)
_CHANGED_LATER = (
    "later set-up has changed its `{}` in place, which a task process's own set-up would undo. "
    "Assign a new value instead"
)

errors: dict[str, Exception] = {}  # of the plugins whose set-up failed, by source
current: dict[str, str] = {}  # the source of the plugin that has each name
notes: dict[str, str] = {}  # for the owners of tied plugins, by source

_Attributes = dict[str, tuple[int, int | None]]  # each value's id, and its digest if it has one


@dataclass(slots=True, eq=False)
class _Applied:
    source: str
    worker: Worker  # as its hooks see it
    plugin: Any = None
    teardown: Any = None  # that hook, unless set-up has failed
    scope: str = ""  # as declared
    is_repeated: bool = False  # by each task process
    tie: str = ""  # why its tasks must run in the process that set it up
    is_own: bool = True  # this process is to tear it down
    size: int = 0
    has_rows: bool = False  # tasks may have added to it in this process
    loop: Loop = field(default_factory=Loop)
    # What its set-up changed, so that a repeat undoes no later set-up's change.
    variables: dict[bytes, bytes] = field(default_factory=dict)
    former_variables: dict[bytes, bytes | None] = field(default_factory=dict)
    attributes: _Attributes = field(default_factory=dict)  # the worker's
    own_attributes: _Attributes = field(default_factory=dict)
    handlers: list[tuple[Any, Any]] = field(default_factory=list)  # of logging, that it added
    patched: patches.Patches = field(default_factory=patches.Patches)
    has_thread: bool = False
    is_set_up: bool = False


class Plugins:
    def __init__(self, folder: str, worker: Worker, link: int) -> None:
        self.watching: Callable[[str | int], Any] = (
            contextlib.nullcontext
        )  # notes what set-up reads
        self.own_connections = {link, *descriptors.connections()}  # with any pipes to logs
        self.opened: set[int] = set()  # connections
        self.shares_connections = False  # some are of a set-up that is not repeated
        self.serves_tasks = False  # or else this is a base, or may come to be
        self.is_home = False  # it is a base that serves tasks
        self._folder, self._worker = folder, worker
        self._applied: dict[str, _Applied] = {}
        self._latest: list[_Applied] = []  # that the last `use` set up
        self._inherited: list[Any] = []  # kept, as its finalisers and its pages are the parent's
        self._told = Applied([])
        self._watched: dict[_Applied, rows.Rows] = {}
        self._own_worker: Worker | None = None  # of a task process
        self._shared_files: set[str] = set()  # in the worker's folder, from set-up that ran once
        self._files_seen: set[str] = set()
        self._gathering: list[str] = []
        self._failed: dict[str, str] = {}
        self._taken: list[str] = []

    def use(self, context: Context, before_set_up: Callable[[], object]) -> None:
        self.is_home = context.is_home
        self._adopt(context.owes)
        for source in [each for each in reversed(self._applied) if each not in context.plugins]:
            self._remove(source, tears_down=source not in context.broken)
        self._latest = []
        for source in context.plugins:
            applied = self._applied.get(source)
            is_due = self._is_fork and applied and applied.is_repeated and not applied.is_own
            if (is_due or not applied) and source not in context.once:
                before_set_up()
                self._apply(source, context)
            elif not applied:
                self._applied[source] = _Applied(source, self._worker)
                errors[source] = RuntimeError(_TOO_LATE)
        self._watch()

    def news(self) -> Applied | None:
        """What the worker has yet to be told."""
        owes = [source for source, each in self._applied.items() if each.is_own and each.teardown]
        news = Applied(owes, self._failed, self._taken, self._gathering)
        is_new = news != self._told
        self._told, self._failed, self._taken, self._gathering = Applied(owes), {}, [], []
        return news if is_new else None

    def describe(self, report: Prepared) -> None:
        """Tears down at once what a base can't keep, as it is about to be replaced."""
        for each in self._latest if not report.is_forkable else ():
            if not each.is_repeated:
                each.has_thread = True
                self._tie(each, "has native threads that can't be forked")
        report.sizes = {each.source: each.size for each in self._latest}
        report.repeated = [each.source for each in self._latest if each.is_repeated]
        report.tied = self.tied
        report.once = [each.source for each in self._latest if each.scope == "worker"] + report.tied
        # Every task process holds a copy of its own, and one more must not cost a slot.
        most = max(LARGE_SET_UP, self._worker.memory_limit // (2 * self._worker.nthreads + 2))
        is_wasted = any(each.is_repeated and each.size > most for each in self._latest)
        if (is_wasted or not report.is_forkable) and not report.tied:
            report.is_forkable, report.repeated, report.once = False, list(report.sizes), []
            for each in self._latest:
                self._remove(each.source)
        self._latest = []

    @property
    def tied(self) -> list[str]:
        """To this process."""
        return [source for source, each in self._applied.items() if each.tie and each.is_own]

    @property
    def can_replay(self) -> bool:
        """A replay needs a copy that it may spoil, and could wait for ever for a missing thread."""
        tied = (each for each in self._applied.values() if each.tie)
        return not (self.is_home or any(each.has_thread for each in tied))

    @property
    def _is_fork(self) -> bool:
        return self.serves_tasks and not self.is_home

    def _tie(self, applied: _Applied, why: str) -> None:
        applied.tie, source = applied.tie or why, applied.source
        if applied.tie and self._worker.nthreads > 1 and not applied.scope:
            is_plugin = source.endswith(PLUGIN_SUFFIX)
            kind, prefix = ("plugin", "") if is_plugin else ("preload", "dask_")
            notes[source] = _TIED.format(kind, plugin_name(source), applied.tie, prefix)
            if not is_plugin:  # so no client will say it
                print(notes[source], file=sys.stderr, flush=True)

    def failure(self, sources: tuple[str, ...]) -> str:
        """What went wrong with the first of these that has failed, or ""."""
        for source in sources:
            if source in errors:
                kind = "plugin" if source.endswith(PLUGIN_SUFFIX) else "preload"
                text = describe_exception(errors[source])
                is_repeat = self._applied[source].is_repeated
                return (
                    f"the {kind} {plugin_name(source)} failed: {text}" + f". {_ADVICE}" * is_repeat
                )
        return ""

    def require(self, context: Context) -> str:
        """Tries once more what a task needs, as its fault may have passed. Returns `failure`."""
        if not errors:
            return ""
        for source in filter(errors.__contains__, context.needs):
            if source not in context.once or source in self.tied:
                self._apply(source, context)
        self._watch()
        return self.failure(context.needs)

    @property
    def is_watching(self) -> bool:
        return bool(self._watched)

    def look_for_rows(self) -> None:
        """After a task."""
        for applied in [each for each, it in self._watched.items() if it.may_have_changed()]:
            del self._watched[applied]
            self._gathering.append(applied.source)
            applied.has_rows = True

    def advice_on_missing(self) -> str:
        """For a task that has not found a file, a table or a server."""
        if self._is_fork and (names := ", ".join(map(plugin_name, self._told.owes))):
            return (
                f"Each task process tears the plugin {names} down as it ends. If that removed "
                "what this task wanted, give the plugin scope = 'worker'"
            )
        return ""

    def close(self, owes: list[str]) -> Applied:
        self._adopt(owes)
        for source in reversed(list(self._applied)):
            self._remove(source)
        return Applied([], self._failed)

    def after_fork(self) -> None:
        self._told, self._latest = Applied([]), []
        for applied in self._applied.values():
            applied.is_own = applied.has_rows = False
        self._watched, self._own_worker = {}, None

    def _adopt(self, sources: list[str]) -> None:
        """A fork that takes a base's place takes its teardowns too."""
        for applied in filter(None, map(self._applied.get, sources)):
            applied.is_own = True

    def _watch(self) -> None:
        found = [each for each in self._applied.values() if each.teardown and self.serves_tasks]
        self._watched = {
            each: self._watched.get(each) or self._rows_of(each)
            for each in found
            if each.is_own and not each.has_rows
        }

    def _rows_of(self, applied: _Applied) -> rows.Rows:
        def attributes() -> list[Any]:
            return [value for name, value in list(worker.items()) if name not in others]

        others = (worker := vars(self._worker)).keys() - applied.attributes.keys()
        return rows.Rows(applied.plugin, applied.teardown, attributes)

    def _process_worker(self) -> Worker:
        self._own_worker = self._own_worker or ProcessWorker(self._worker, self._shared_files)
        return self._own_worker

    def _apply(self, source: str, context: Context) -> None:
        earlier, worker = self._applied.get(source), vars(self._worker)
        applied = self._applied[source] = _Applied(source, self._worker)
        variables, attributes, name = dict(os.environb), dict(worker), plugin_name(source)
        errors.pop(source, None)
        current[name] = source
        self._note_files(are_shared=True)
        _set_variables(earlier.former_variables if earlier else {})  # or it would add to its own
        lifted = dict(os.environb)
        applied.patched = earlier.patched if earlier else applied.patched
        with scopes.replacing(earlier.handlers if earlier else []):
            handlers = scopes.log_handlers()
            is_preload = not source.endswith(PLUGIN_SUFFIX)  # which is part of the worker
            reading = contextlib.nullcontext() if is_preload else self.watching(source)
            with reading, scopes.watching() as remains:
                error = attempt(name, lambda: self._set_up(applied, earlier, context))
            added = [each for each in scopes.log_handlers() if each not in handlers]
        applied.handlers = added + (earlier.handlers if earlier else [])
        self.opened |= remains.connections
        applied.size, applied.has_thread = remains.size, remains.has_thread
        if self._is_fork:
            self._inherited += earlier, attributes
            applied.is_repeated = source in context.repeated and applied.scope != "worker"
            inherited_files.note_streams()
        else:
            if not applied.scope:
                self._tie(applied, "has a teardown" if applied.teardown else remains.tie())
            applied.is_repeated = applied.scope == "process" and not error
            is_inherited = not (applied.is_repeated or applied.tie or error)
            self.shares_connections |= bool(remains.connections) and is_inherited
            self._latest += [] if error else [applied]
        self._note_files(are_shared=not applied.is_repeated)
        if earlier:
            for variable, value in earlier.variables.items():
                is_made_again = os.environb.get(variable) != lifted.get(variable)
                if variables.get(variable) != value or not is_made_again:
                    _set_variables({variable: variables.get(variable)})
            worker.update(_replaced(attributes, earlier.attributes))
        if not error:
            worker_locks.share([applied.plugin, self._worker], source)
        applied.variables = dict(os.environb.items() - lifted.items())
        applied.former_variables = {name: lifted.get(name) for name in applied.variables}
        applied.attributes = _noted({n: v for n, v in worker.items() if v is not attributes.get(n)})
        applied.own_attributes = _noted(_own_attributes(applied))
        if error is None:
            return
        if isinstance(error, MemoryError):
            error = RuntimeError(
                f"the set-up of the plugin {plugin_name(source)} does not fit a worker's cap of "
                f"{context.identity.memory_limit / MIB:g} MiB ({describe_exception(error)})"
            )
        is_taken = getattr(error, "errno", 0) in (errno.EEXIST, errno.EADDRINUSE)
        is_taken = is_taken or bool(_TAKEN.search(describe_exception(error)))
        if is_taken and source in context.shareable and not (applied.scope or applied.teardown):
            self._taken.append(source)
            errors[source], applied.is_repeated = RuntimeError(_TOO_LATE), False
        else:
            errors[source], applied.teardown = error, None

    def _set_up(self, applied: _Applied, earlier: _Applied | None, context: Context) -> None:
        source = applied.source
        if source in context.broken:
            raise RuntimeError(context.broken[source])
        if source.endswith(PLUGIN_SUFFIX):
            with open(os.path.join(self._folder, source), "rb") as file:
                content = file.read()
            if content == OUTDATED_PLUGIN:
                raise RuntimeError(
                    "it has changed since the copy of the state folder that the scheduler was "
                    "started from: register it again, or unregister it"
                )
            plugin, prefix = deserialize(memoryview(bytearray(content))), ""
            applied.plugin = plugin
            self._show(plugin_name(source))
        else:
            applied.plugin = plugin = _preload(source)
            prefix = "dask_"
        scope = getattr(plugin, prefix + "scope", "")
        applied.scope = scope if isinstance(scope, str) and scope in _SCOPES else ""
        teardown = getattr(plugin, prefix + "teardown", None)
        is_empty = getattr(teardown, "__qualname__", "") == "WorkerPlugin.teardown"
        applied.teardown = None if is_empty else teardown
        if hasattr(type(plugin), "__del__") or (earlier and earlier.teardown):
            applied.teardown = applied.teardown or _leave_to_python
        later = self._later_changes(earlier) if earlier and self._is_fork else {}
        with contextlib.ExitStack() as stack:
            stack.enter_context(claims.keeping(plugin))
            if self._is_fork:
                if applied.teardown or applied.scope == "process":
                    applied.worker = self._process_worker()
                stack.enter_context(inherited_files.sparing_others())
                if not applied.scope:  # this process is older, or tries a failed set-up again
                    stack.enter_context(claims.repeating(self._prefix(source)))
            if earlier:
                stack.enter_context(patches.lifting(applied.patched))
            elif applied.scope == "process":
                stack.enter_context(patches.noting(applied.patched))
            if set_up := getattr(plugin, prefix + "setup", None):
                with acting_as(applied.worker), scopes.noting_exit_handlers() as handlers:
                    applied.loop.set_up(set_up(applied.worker))
                applied.teardown = applied.teardown or (_leave_to_python if handlers else None)
        _own_attributes(applied).update(later)
        applied.is_set_up = True

    def _note_files(self, are_shared: bool) -> None:
        """Those that are new in the worker's folder."""
        with contextlib.suppress(OSError):  # the disk was too full for it
            found = set(() if self._is_fork else os.listdir(self._worker.local_directory))
            self._shared_files |= found - self._files_seen if are_shared else set()
            self._files_seen |= found

    def _later_changes(self, earlier: _Applied) -> dict[str, Any]:
        """The attributes that later set-up has given to the inherited copy of a plugin."""
        if earlier.has_thread or not earlier.is_set_up:
            return {}
        own, workers = _own_attributes(earlier), vars(self._worker)
        for values, noted in (own, earlier.own_attributes), (workers, earlier.attributes):
            for name, (identity, digest) in noted.items():
                value = values.get(name)
                if digest is not None and id(value) == identity and rows.digest([value]) != digest:
                    self._applied[earlier.source] = earlier  # so that another try fails too
                    raise RuntimeError(_CHANGED_LATER.format(name))
        added = {name: own[name] for name in own.keys() - earlier.own_attributes.keys()}
        return _replaced(own, earlier.own_attributes) | added

    def _remove(self, source: str, tears_down: bool = True) -> None:
        def tear_down() -> None:
            limit = time_limit(TEARDOWN_SECONDS, f"its teardown took over {TEARDOWN_SECONDS:g} s")
            claiming = claims.claiming(self._prefix(source), applied.has_rows)
            checks = claiming if applied.is_repeated else contextlib.nullcontext()
            with limit, checks, acting_as(applied.worker):
                applied.loop.tear_down(applied.teardown(applied.worker))
            inherited_files.flush()

        applied = self._applied[source]
        if not applied.is_own:
            self._inherited.append(applied)
        elif tears_down and applied.teardown and (error := attempt(plugin_name(source), tear_down)):
            why = f"its teardown raised {describe_exception(error)}"
            has_met_claim, has_removed = claims.met_a_claim()
            if not (applied.is_repeated and has_met_claim):
                self._failed[source] = why
            elif applied.has_rows or has_removed:
                self._failed[source] = f"{why}. {_OVERWRITES}"
        if applied.is_own:
            attempt(plugin_name(source), applied.loop.close)
        self._note_files(are_shared=not applied.is_repeated)
        self._watched.pop(applied, None)
        del self._applied[source]
        errors.pop(source, None)
        notes.pop(source, None)
        self._show(plugin_name(source))

    def _prefix(self, source: str) -> str:
        """Of the files by which a plugin's processes tell each other what they have done."""
        return os.path.join(self._folder, source if source.endswith(PLUGIN_SUFFIX) else "preload")

    def _show(self, name: str) -> None:
        """A user's plugin hides an operator's of the same name."""
        self._worker.plugins.pop(name, None)
        current.pop(name, None)
        for source, applied in self._applied.items():
            if source.endswith(PLUGIN_SUFFIX) and plugin_name(source) == name:
                self._worker.plugins[name], current[name] = applied.plugin, source


def _leave_to_python(_: Worker) -> None:
    """The teardown of a plugin that has only a `__del__` or an exit handler."""


def _set_variables(values: dict[bytes, bytes | None]) -> None:
    for name, value in values.items():
        if value is None:
            os.environb.pop(name, None)
        else:
            os.environb[name] = value


def _own_attributes(applied: _Applied) -> dict[str, Any]:
    """A preload has none: its module is inherited."""
    return getattr(applied.plugin, "__dict__", {}) if applied.source.endswith(PLUGIN_SUFFIX) else {}


def _noted(values: dict[str, Any]) -> _Attributes:
    return {
        name: (id(value), rows.digest([value]) if type(value) in (dict, list, set) else None)
        for name, value in list(values.items())
    }


def _replaced(values: dict[str, Any], noted: _Attributes) -> dict[str, Any]:
    return {n: values[n] for n in noted.keys() & values.keys() if id(values[n]) != noted[n][0]}


def attempt(name: str, action: Callable[[], object]) -> Exception | None:
    """One user's broken set-up must not fail other users' tasks, or end their process."""
    try:
        action()
    except BaseException as error:
        with contextlib.suppress(OSError):
            text = f"set-up failed ({name}):\n{traceback.format_exc()}"
            os.write(2, text.encode(errors="backslashreplace"))
        if isinstance(error, Exception):
            return error
        return RuntimeError(f"its set-up raised {describe_exception(error)}")
    return None


@functools.cache
def _preload(source: str) -> Any:
    """Imports a module by its name, or a script by its path, whatever else has that name."""
    if not (source.endswith(".py") or os.sep in source):
        return importlib.import_module(source)
    path = os.path.abspath(source)
    sys.path.append(os.path.dirname(path))
    name = os.path.basename(path).removesuffix(".py").replace(".", "_")
    with contextlib.suppress(ValueError):  # for a module that has no spec
        if (found := importlib.util.find_spec(name)) and found.origin == path:
            return importlib.import_module(name)
    while (name := name + "_preload") in sys.modules:
        pass
    loader = importlib.machinery.SourceFileLoader(name, path)
    spec: Any = importlib.util.spec_from_file_location(name, path, loader=loader)
    module = sys.modules[name] = importlib.util.module_from_spec(spec)
    loader.exec_module(module)
    return module
