"""Sets plugins and preloads up in one process, and tears them down.

Each teardown follows one set-up, in the same process. A base runs both, and its forks either
inherit what it did or each run both again: docs/reference/plugins.md has the rule.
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
from slackwater.task import claims, descriptors, inherited_files, patches, scopes, worker_locks
from slackwater.task.gathering import Outline
from slackwater.task.live.watch import Watch
from slackwater.task.loops import Loop
from slackwater.task.stopping import time_limit
from slackwater.task.worker import Worker

_SCOPES = "worker", "process"
_ADVICE = "Each task process repeats its set-up: scope = 'worker' runs it once for a worker"
_TAKEN = re.compile("(?i)already (exists|open|in use|registered)|duplicate")
_OVERWRITES = (
    "Each task process has a teardown, and this one would have overwritten another's rows. Append "
    "to the file, or give it a name of its own, as with uuid4()"
)
_SHARES_NAME = (
    "each task process has a teardown, which reads the worker's name and talks to a server. They "
    "share that name, so rows that are stored under it replace each other. If each only adds its "
    "rows, none is lost. Either way, add os.getpid() to the name, and declare scope = 'process'"
)
_MAY_OVERWRITE = (
    "each task process has a teardown, and several have sent rows to a server or a database in a "
    "way that could replace each other's, as under one key. If each only adds its rows, none is "
    "lost. Make sure of that, as with uuid4() in the key, and then declare scope = 'process'"
)
_TOO_LATE = (
    "it is set up once for a worker, and this task must run in an older process, as with an input "
    "that can't be pickled. Register the plugin first, or make that input again"
)

errors: dict[str, Exception] = {}  # of the plugins whose set-up failed, by source
current: dict[str, str] = {}  # the source of the plugin that has each name


@dataclass(slots=True, eq=False)
class _Applied:
    source: str
    plugin: Any = None
    teardown: Any = None  # that hook, once set-up has succeeded
    scope: str = ""  # as declared
    clears_folder: bool = False  # which its repeats would share
    name_use: scopes.NameUse = field(default_factory=scopes.NameUse)
    is_repeated: bool = False  # by each task process
    is_own: bool = True  # this process is to tear it down
    size: int = 0
    has_rows: bool = False  # tasks were seen to add to it in this process
    loop: Loop = field(default_factory=Loop)
    # What its set-up changed, so that a repeat undoes no later set-up's change.
    variables: dict[bytes, bytes] = field(default_factory=dict)
    attributes: dict[str, int] = field(default_factory=dict)  # the worker's, with their ids
    handlers: list[tuple[Any, Any]] = field(default_factory=list)  # of logging, that it added
    may_patch: bool = True  # a search would cost each repeat a copy of its modules' pages
    patched: list[patches.Patch] = field(default_factory=list)
    # What its outline leaves out. A base watches that, since a fork would have to copy its pages.
    bulk: list[tuple[str, Watch]] = field(default_factory=list)
    changed_bulk: str = ""  # the name of a watch that has seen a change, and can't be asked again

    def doubt(self) -> str:
        """Why what its teardown tells a server may replace what another told it, or ""."""
        return _SHARES_NAME if self.name_use.is_seen() else "" if self.scope else _MAY_OVERWRITE


class Plugins:
    def __init__(self, folder: str, worker: Worker, link: int) -> None:
        self.own_connections = {link, *descriptors.connections()}  # with any pipes to logs
        self.opened: set[int] = set()  # connections
        self.shares_connections = False  # some are of a set-up that is not repeated
        self.serves_tasks = False  # or else this is a base, or may come to be
        self._folder, self._worker = folder, worker
        self._applied: dict[str, _Applied] = {}
        self._latest: list[_Applied] = []  # that the last `use` set up
        self._inherited: list[Any] = []  # kept, as its finalisers and its pages are the parent's
        self._told = Applied([])
        self._watched: dict[_Applied, Outline] = {}  # for what tasks add
        self._gathering: list[str] = []
        self._failed: dict[str, str] = {}
        self._taken: list[str] = []

    def use(self, context: Context, before_set_up: Callable[[], object]) -> None:
        self._adopt(context.owes)
        for source in [each for each in reversed(self._applied) if each not in context.plugins]:
            self._remove(source, tears_down=source not in context.broken)
        self._latest = []
        for source in context.plugins:
            applied = self._applied.get(source)
            is_due = self.serves_tasks and applied and applied.is_repeated and not applied.is_own
            if (is_due or not applied) and source not in context.once:
                before_set_up()
                self._apply(source, context)
            elif not applied:
                self._applied[source] = _Applied(source)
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
        report.sizes = {each.source: each.size for each in self._latest}
        report.repeated = [each.source for each in self._latest if each.is_repeated]
        report.once = [each.source for each in self._latest if each.scope == "worker"]
        # Every task process holds a copy of its own, so one more would be wasted.
        is_wasted = any(each.is_repeated and each.size > LARGE_SET_UP for each in self._latest)
        if is_wasted or not report.is_forkable:
            report.is_forkable, report.repeated, report.once = False, list(report.sizes), []
            for each in self._latest:
                self._remove(each.source)
        self._latest = []
        self._watch_bulk()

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
        for source in [it for it in context.needs if it in errors and it not in context.once]:
            self._apply(source, context)
        self._watch()
        return self.failure(context.needs)

    @property
    def is_watching(self) -> bool:
        return bool(self._watched)

    def look_for_rows(self) -> str:
        """After a task. Says why it must fail, if no teardown will see what it has added."""
        for applied, outline in list(self._watched.items()):
            changed = outline.changed() or _changed_bulk(applied)
            if applied.is_own and (changed or outline.may_miss_changes()):
                del self._watched[applied]
                applied.has_rows = True
                self._gathering.append(applied.source)
            elif changed:
                return f"this task changed `{changed}`, but {_why_unseen(applied)}"
        return ""

    def advice_on_read_only(self) -> str:
        """For a task that could not write to an array."""
        shared = next((each for each in self._watched if not each.is_own), None)
        return f"If this task wrote to a plugin's array, {_why_unseen(shared)}" if shared else ""

    def advice_on_missing(self) -> str:
        """For a task that has not found a file, a table or a server."""
        if names := ", ".join(map(plugin_name, self._told.owes)):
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
            applied.is_own = False
            for _, watch in applied.bulk:
                watch.inherit()

    def _watch_bulk(self) -> None:
        """After each step of a base, which may itself have changed an earlier plugin's."""
        for each in self._applied.values():
            is_watched = each.bulk and not _changed_bulk(each)
            if each.teardown and not (each.scope or each.is_repeated or is_watched):
                outline = Outline(each.plugin, each.teardown, self._worker)
                each.bulk = [(name, Watch(parts)) for name, parts in outline.left_out()]
                each.changed_bulk = ""

    def _adopt(self, sources: list[str]) -> None:
        """A fork that takes a base's place takes its teardowns too."""
        for applied in filter(None, map(self._applied.get, sources)):
            applied.is_own = True

    def _watch(self) -> None:
        found = [each for each in self._applied.values() if each.teardown and self.serves_tasks]
        self._watched = {
            each: Outline(each.plugin, each.teardown, self._worker)
            for each in found
            if each.is_own or each.scope != "worker"
        }
        for each, outline in self._watched.items():
            if not each.is_own:
                outline.bar_unseen(_why_unseen(each), inherited_files.bars_any())

    def _apply(self, source: str, context: Context) -> None:
        earlier, worker = self._applied.get(source), vars(self._worker)
        applied = self._applied[source] = _Applied(source)
        variables, attributes = dict(os.environb), dict(worker)
        errors.pop(source, None)
        current[plugin_name(source)] = source
        guard = inherited_files.sparing_others if self.serves_tasks else contextlib.nullcontext
        applied.patched = list(earlier.patched) if earlier else []
        applied.may_patch = not (earlier and earlier.is_repeated and not earlier.patched)
        lifted = patches.lifting(applied.patched)
        with guard(), scopes.replacing(earlier.handlers if earlier else []), lifted:
            handlers = scopes.log_handlers()
            with scopes.watching() as remains:
                error = attempt(plugin_name(source), lambda: self._set_up(applied, context))
            added = [each for each in scopes.log_handlers() if each not in handlers]
        applied.handlers = added + (earlier.handlers if earlier else [])
        self.opened |= remains.connections
        applied.size = remains.size
        if self.serves_tasks:
            self._inherited += earlier, attributes
            applied.is_repeated = source in context.repeated and applied.scope != "worker"
            inherited_files.note_streams()
        elif not error:
            remains.uses_folder |= applied.clears_folder
            outline = applied.teardown and Outline(applied.plugin, applied.teardown, self._worker)
            could_gather = bool(outline) and outline.could_gather()
            by_default = not applied.scope and remains.needs_repeats(could_gather)
            applied.is_repeated = by_default or applied.scope == "process"
            self.shares_connections |= bool(remains.connections) and not applied.is_repeated
            self._latest.append(applied)
        if earlier:
            for variable in earlier.variables.keys() & variables.keys():
                if variables[variable] != earlier.variables[variable]:
                    os.environb[variable] = variables[variable]
            for name in earlier.attributes.keys() & attributes.keys():
                if id(attributes[name]) != earlier.attributes[name]:
                    worker[name] = attributes[name]
        if not error:
            worker_locks.share([applied.plugin, self._worker], source)
        applied.variables = dict(os.environb.items() - variables.items())
        applied.attributes = {n: id(v) for n, v in worker.items() if v is not attributes.get(n)}
        if error is None:
            return
        if isinstance(error, MemoryError):
            error = RuntimeError(
                f"the set-up of the plugin {plugin_name(source)} does not fit a worker's cap of "
                f"{context.identity.memory_limit / MIB:g} MiB ({describe_exception(error)})"
            )
        is_taken = getattr(error, "errno", 0) in (errno.EEXIST, errno.EADDRINUSE)
        is_taken = is_taken or bool(_TAKEN.search(describe_exception(error)))
        if is_taken and source in context.shareable and applied.scope != "process":
            self._taken.append(source)
            errors[source], applied.is_repeated = RuntimeError(_TOO_LATE), False
        else:
            errors[source] = error

    def _set_up(self, applied: _Applied, context: Context) -> None:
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
        if applied.scope == "worker" and source in context.repeated:
            raise RuntimeError(
                "it starts native threads that can't be forked, so it can't have scope = 'worker'"
            )
        set_up = getattr(plugin, prefix + "setup", None)
        if applied.scope != "worker":
            hooks = set_up, getattr(plugin, prefix + "teardown", None)
            applied.name_use = scopes.NameUse(plugin, *hooks)
        if set_up:
            is_searched = applied.may_patch and applied.scope != "worker"
            noting = patches.noting(plugin, set_up, applied.patched)
            with noting if is_searched else contextlib.nullcontext(), applied.name_use.noting():
                applied.loop.set_up(set_up(self._worker))
        teardown = getattr(plugin, prefix + "teardown", None)
        is_empty = getattr(teardown, "__qualname__", "") == "WorkerPlugin.teardown"
        applied.teardown = None if is_empty else teardown
        applied.clears_folder = scopes.clears_shared_folder(plugin, set_up, teardown)

    def _remove(self, source: str, tears_down: bool = True) -> None:
        def tear_down() -> None:
            outline = applied.has_rows and Outline(applied.plugin, applied.teardown, self._worker)
            doubt = str if outline and not outline.passes_rows_on() else applied.doubt
            claiming = claims.claiming(prefix, applied.has_rows, doubt, self.own_connections)
            limit = time_limit(TEARDOWN_SECONDS, f"its teardown took over {TEARDOWN_SECONDS:g} s")
            with limit, claiming, applied.name_use.noting():
                applied.loop.tear_down(applied.teardown(self._worker))
            inherited_files.flush()

        applied = self._applied[source]
        prefix = os.path.join(self._folder, source if source.endswith(PLUGIN_SUFFIX) else "preload")
        if not applied.is_own:
            self._inherited.append(applied)
        elif tears_down and applied.teardown and (error := attempt(plugin_name(source), tear_down)):
            why = f"its teardown raised {describe_exception(error)}"
            has_met_claim, has_removed = claims.met_a_claim()
            if isinstance(error, claims.Unchecked):
                self._failed[source] = str(error)
            elif not has_met_claim:
                self._failed[source] = why
            elif applied.has_rows or has_removed:
                self._failed[source] = f"{why}. {_OVERWRITES}"
        if applied.is_own:
            attempt(plugin_name(source), applied.loop.close)
        del self._applied[source]
        errors.pop(source, None)
        self._show(plugin_name(source))

    def _show(self, name: str) -> None:
        """A user's plugin hides an operator's of the same name."""
        self._worker.plugins.pop(name, None)
        current.pop(name, None)
        for source, applied in self._applied.items():
            if source.endswith(PLUGIN_SUFFIX) and plugin_name(source) == name:
                self._worker.plugins[name], current[name] = applied.plugin, source


def _changed_bulk(applied: _Applied) -> str:
    changed = (name for name, watch in applied.bulk if not watch.is_intact())
    applied.changed_bulk = applied.changed_bulk or next(changed, "")
    return applied.changed_bulk


def _why_unseen(applied: _Applied) -> str:
    return (
        f"the teardown of the plugin {plugin_name(applied.source)} would not see that. The plugin "
        "is set up once for its worker, as it holds much, or has a file, folder or port. Give it "
        "scope = 'process', or gather rows in a plugin of their own. If teardown does not need "
        "what tasks do to it, give it scope = 'worker'"
    )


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
