"""Sets plugins and preloads up in one process, and tears them down."""

from __future__ import annotations

import contextlib
import functools
import importlib.util
import io
import os
import signal
import sys
import threading
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from slackwater.protocol.slots import OUTDATED_PLUGIN, PLUGIN_SUFFIX, TEARDOWN_SECONDS, Context
from slackwater.serialization import describe_exception, deserialize
from slackwater.task import descriptors
from slackwater.task.bequests import Attribute, Bequest, Bequests, load
from slackwater.task.rehearsal import in_fork
from slackwater.task.repeats import FailedRepeats
from slackwater.task.worker import Worker

_DEEPEST, _WIDEST = 3, 64  # of the search for what tasks have added to a plugin

errors: dict[str, Exception] = {}  # of the plugins whose set-up failed, by name


@dataclass(slots=True)
class _Applied:
    name: str
    plugin: Any = None
    teardown: str = ""  # the name of that hook, once set-up has succeeded
    inheritable: bool = True  # it left no thread or connection, which a fork would lack
    is_own: bool = True  # it was set up in this process
    contents: dict[Attribute, Any] = field(default_factory=dict)  # before any task ran
    bequests: Bequests | None = None  # if it has a teardown


class Plugins:
    """Each is set up before the first task that comes with it, unless it was inherited."""

    def __init__(self, folder: str, worker: Worker) -> None:
        self.opened: set[int] = set()  # connections
        self.serves_tasks = False  # or else this is the base, or may come to be
        self._folder, self._worker = folder, worker
        self._failed_repeats = FailedRepeats(folder)
        self._unrepeated: set[str] = set()  # as their repeats have failed, here or before
        self._is_half_set = False  # by one that has failed here
        self._latest: list[_Applied] = []  # those that the last `use` set up for the first time
        self._applied: dict[str, _Applied] = {}
        self._repeated: dict[str, _Applied] = {}  # a parent set these up well, for itself alone

    @property
    def have_teardown(self) -> bool:
        return any(hasattr(each.plugin, each.teardown) for each in self._applied.values())

    def use(self, context: Context) -> None:
        for source in self._repeated.keys() - context.plugins:
            self._worker.plugins.pop(self._repeated.pop(source).name, None)
        for source in [each for each in self._applied if each not in context.plugins]:
            applied = self._applied.pop(source)
            self._worker.plugins.pop(applied.name, None)
            errors.pop(applied.name, None)
            if source not in context.broken:
                self._tear_down(applied)
        missing = [each for each in context.plugins if each not in self._applied]
        if self.serves_tasks and not self._repeated.keys().isdisjoint(missing):
            self._unrepeated = self._failed_repeats.take()
        for source in missing:
            if source in self._unrepeated and source in self._repeated:
                self._applied[source] = self._repeated[source]
            else:
                self._apply(source, context)
        self._latest = [self._applied[each] for each in missing if each not in self._repeated]

    def must_give_way(self) -> bool:
        """Whether a repeat has just failed. If so the next new process goes without it."""
        is_half_set, self._is_half_set = self._is_half_set, False
        return is_half_set and self._failed_repeats.leave(self._unrepeated)

    def failure(self, sources: tuple[str, ...]) -> str:
        """What went wrong with the first of these that has failed, or ""."""
        for source in sources:
            if (name := _name(source)) in errors:
                kind = "plugin" if source.endswith(PLUGIN_SUFFIX) else "preload"
                return f"the {kind} {name} failed: {describe_exception(errors[name])}"
        return ""

    def require(self, context: Context) -> str:
        """Tries once more what a task needs, as its fault may have passed. Returns `failure`."""
        for source in context.needs if errors else ():
            if self.failure((source,)):
                self._apply(source, context)
        return self.failure(context.needs) if errors else ""

    def note_contents(self) -> None:
        for applied in self._applied.values():
            applied.contents = self._contents(applied)

    def hold_tasks_data(self) -> bool:
        """Whether tasks have added to a plugin that may write that out in its teardown."""
        return any(map(self._changes, self._applied.values()))

    def close(self, is_final: bool) -> None:
        """Unless the worker is ending, other processes go on using what this one inherited."""
        for applied in reversed(self._applied.values()):
            if is_final or applied.is_own or not self._bequeath(applied):
                self._tear_down(applied, is_early=not is_final and self.serves_tasks)
            self._flush(applied)

    def after_fork(self) -> None:
        self._unrepeated, self._is_half_set, self._latest = set(), False, []
        for source, applied in list(self._applied.items()):
            applied.is_own = False
            if not applied.inheritable:
                del self._applied[source]
                if applied.teardown:
                    self._repeated[source] = applied

    def _apply(self, source: str, context: Context) -> None:
        name = _name(source)
        applied = self._applied[source] = _Applied(name)
        threads, connections = set(threading.enumerate()), descriptors.connections()
        attributes = dict(vars(self._worker))

        def set_up() -> None:
            if source in context.broken:
                raise RuntimeError("its set-up ended the process that ran it, twice")
            if source.endswith(PLUGIN_SUFFIX):
                with open(os.path.join(self._folder, source), "rb") as file:
                    content = file.read()
                if content == OUTDATED_PLUGIN:
                    raise RuntimeError(
                        "it has changed since the copy of the state folder that the scheduler was "
                        "started from: register it again, or unregister it"
                    )
                applied.plugin = deserialize(memoryview(bytearray(content)))
                self._worker.plugins[name], prefix = applied.plugin, ""
            else:
                applied.plugin, prefix = _preload(source), "dask_"
            self._hook(applied.plugin, prefix + "setup")
            applied.teardown = prefix + "teardown"

        errors.pop(name, None)
        error = attempt(name, set_up)
        self.opened |= (opened := descriptors.connections() - connections)
        applied.inheritable = not (opened or set(threading.enumerate()) - threads)
        if error and (whole := self._repeated.get(source)):  # it can run only once, as to bind
            self._applied[source], self._is_half_set = whole, True
            self._unrepeated.add(source)
            vars(self._worker).update(attributes)
            if source.endswith(PLUGIN_SUFFIX):
                self._worker.plugins[name] = whole.plugin
        elif error:
            errors[name] = error
        elif hasattr(applied.plugin, applied.teardown):
            applied.bequests = Bequests(self._folder)
        self.note_contents()

    def _bequeath(self, applied: _Applied) -> bool:
        """False if what tasks have added would be lost without a teardown now."""
        if not (changed := self._changes(applied)):
            return True
        return bool(applied.bequests and applied.bequests.leave(self._attributes(applied), changed))

    def _tear_down(self, applied: _Applied, is_early: bool = False) -> None:
        """For the processes that have gone too, unless this one's tasks have added to it."""

        def tear_down(is_last: bool = False) -> None:
            with _time_limit(TEARDOWN_SECONDS):
                self._hook(applied.plugin, applied.teardown)

        def restore(attribute: Attribute, content: bytes) -> None:
            vars(self._worker if attribute[0] else applied.plugin)[attribute[1]] = load(content)

        def stand_in(bequest: Bequest) -> None:
            for each in bequest.items():
                attempt(applied.name, functools.partial(restore, *each))
            attempt(applied.name, tear_down)
            self._flush(applied)

        def settle(bequests: Bequests) -> None:
            originals = self._attributes(applied)  # whose finalisers must not run in the forks
            for bequest in bequests.take():
                in_fork(functools.partial(stand_in, bequest))
            bequests.discard()
            del originals

        if applied.bequests and (applied.is_own or not self._changes(applied)):
            attempt(applied.name, functools.partial(settle, applied.bequests))
        if hasattr(applied.plugin, applied.teardown):
            attempt(applied.name, functools.partial(tear_down, not self.serves_tasks))

    def _flush(self, applied: _Applied) -> None:
        for owner in applied.plugin, self._worker:
            for each in getattr(owner, "__dict__", {}).values():
                if isinstance(each, io.IOBase):
                    with contextlib.suppress(Exception):
                        each.flush()

    def _hook(self, plugin: Any, name: str) -> None:
        if hasattr(plugin, name):
            awaited(getattr(plugin, name)(self._worker))

    def _attributes(self, applied: _Applied) -> dict[Attribute, Any]:
        """Those that its teardown may write out."""
        if not hasattr(applied.plugin, applied.teardown):
            return {}
        own, usual = getattr(applied.plugin, "__dict__", {}), vars(Worker())
        found = {(False, name): each for name, each in own.items() if not name.startswith("__")}
        found |= {(True, n): each for n, each in vars(self._worker).items() if n not in usual}
        owners = {id(self._worker), id(applied.plugin)}
        return {at: each for at, each in found.items() if id(each) not in owners}

    def _contents(self, applied: _Applied) -> dict[Attribute, Any]:
        return {at: _outline(each, _DEEPEST - 1) for at, each in self._attributes(applied).items()}

    def _changes(self, applied: _Applied) -> set[Attribute]:
        before = applied.contents
        return {at for at, now in self._contents(applied).items() if now != before.get(at, ...)}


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


def awaited(result: Any) -> Any:
    if not hasattr(result, "cr_frame"):
        return result
    import asyncio  # few processes need it

    return asyncio.run(result)


def plugin_file(name: str) -> str:
    """The name under which a plugin is uploaded."""
    return name.replace("%", "%25").replace("/", "%2F") + PLUGIN_SUFFIX


def _name(source: str) -> str:
    if not source.endswith(PLUGIN_SUFFIX):
        return source
    stem = os.path.basename(source).removesuffix(PLUGIN_SUFFIX)
    return stem.replace("%2F", "/").replace("%25", "%")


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


def _outline(value: Any, depth: int) -> Any:
    """Differs once rows or counts have been added. It runs none of the value's own code."""
    kind = type(value)
    if kind in (int, float):
        return repr(value) if kind is float else value
    base: Any = next((b for b in (dict, list, set, deque, bytearray) if issubclass(kind, b)), None)
    if base is None:
        is_instance = kind.__dictoffset__ and not issubclass(kind, type | type(os))
        with contextlib.suppress(AttributeError):
            if is_instance and depth:
                return _outline(object.__getattribute__(value, "__dict__"), depth)
        return None
    if base.__len__(value) > _WIDEST or not depth:
        return base.__len__(value)
    members = list(dict.values(value) if base is dict else base.__iter__(value))
    return [_outline(each, depth - 1) for each in members]


@contextlib.contextmanager
def _time_limit(seconds: float) -> Iterator[None]:
    def expire(*_: object) -> None:
        raise TimeoutError(f"its teardown took over {seconds:g} s")

    former = signal.signal(signal.SIGALRM, expire)
    signal.setitimer(signal.ITIMER_REAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, former or signal.SIG_DFL)
