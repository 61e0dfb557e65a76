"""Watches a set-up, to tell whether task processes can share it or must each repeat it."""

from __future__ import annotations

import contextlib
import importlib
import io
import os
import queue
import sys
import threading
import traceback
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from slackwater.protocol.plugins import LARGE_SET_UP
from slackwater.system.linux import trim_heap
from slackwater.task import descriptors, file_systems
from slackwater.task.worker import folder

# Threads that only wait, or that their libraries start again in a fork.
_IDLE = "threading", "concurrent.futures.thread", "tqdm._monitor"
_CONTAINERS = dict, list, set, deque, bytearray
_BUFFERS = list, deque, bytearray, queue.Queue, io.StringIO, io.BytesIO
_DEEPEST, _WIDEST = 2, 64  # of the search for what tasks have added


@dataclass(slots=True)
class Remains:
    """What a set-up has left in its process."""

    size: int = 0  # without its imports, which a fork would not repeat
    connections: set[int] = field(default_factory=set)
    has_thread: bool = False  # whose work a fork would miss
    uses_folder: bool = False  # that all of the worker's processes share

    def needs_repeats(self, has_teardown: bool) -> bool:
        """Whether each task process should set it up for itself, unless its plugin says."""
        gathers = has_teardown and not self.uses_folder
        return self.has_thread or (bool(self.connections or gathers) and self.size <= LARGE_SET_UP)


@contextlib.contextmanager
def watching() -> Iterator[Remains]:
    remains, bootstrap = Remains(), importlib._bootstrap  # type: Remains, Any
    threads, connections = set(threading.enumerate()), descriptors.connections()
    load, importing = bootstrap._find_and_load, threading.Lock()

    def load_uncounted(*arguments: Any) -> Any:
        if not importing.acquire(blocking=False):
            return load(*arguments)
        before = _resident()
        try:
            return load(*arguments)
        finally:
            remains.size -= _resident() - before
            importing.release()

    trim_heap()
    uses = folder.uses
    remains.size, bootstrap._find_and_load = -_resident(), load_uncounted
    try:
        yield remains
    finally:
        bootstrap._find_and_load = load
        trim_heap()
        remains.size = max(remains.size + _resident(), 0)
        remains.connections = descriptors.connections() - connections - file_systems.connections()
        remains.uses_folder = folder.uses > uses
        remains.has_thread = any(map(_does_work, set(threading.enumerate()) - threads))


class Outline:
    """The sizes of what a teardown's code names, which differ once tasks have added to that."""

    def __init__(self, plugin: Any, teardown: Any, worker: Any) -> None:
        names, spaces = _named(plugin, teardown, worker)
        self._places = [(name, space) for name in sorted(names) for space in spaces]
        self._home = type(plugin).__module__
        self._last = self._take()

    def changed(self) -> str:
        """The name of something that has, since the last call, or ""."""
        before, self._last = self._last, self._take()
        return next(
            (self._places[at][0] for at, it in self._last.items() if it != before.get(at)), ""
        )

    def _take(self) -> dict[int, Any]:
        found = (
            (at, space[name]) for at, (name, space) in enumerate(self._places) if name in space
        )
        return {at: _outline(value, _DEEPEST, self._home) for at, value in found}


def clears_shared_folder(plugin: Any, set_up: Any, teardown: Any) -> bool:
    """Whether its teardown removes a folder, and its set-up makes none with a new name."""
    removes = not {"rmtree", "rmdir"}.isdisjoint(_named(plugin, teardown)[0])
    return removes and {"mkdtemp", "TemporaryDirectory"}.isdisjoint(_named(plugin, set_up)[0])


def _named(plugin: Any, hook: Any, worker: Any = None) -> tuple[set[str], list[Any]]:
    """The names in a hook's code and in the functions that it names, and where to look them up."""
    names: set[str] = set()
    spaces = [vars(each) for each in (worker, plugin, *type(plugin).__mro__) if _has_vars(each)]
    functions = [getattr(hook, "__func__", hook)]
    for function in functions:
        if isinstance(function, FunctionType) and not _is_pythons(function):
            if not any(each is function.__globals__ for each in spaces):
                spaces.append(function.__globals__)
            names |= (new := set(_names(function.__code__)) - names)
            functions += [space[name] for space in spaces for name in new if name in space]
    return names, spaces


def _is_pythons(function: FunctionType) -> bool:
    return str(function.__module__).partition(".")[0] in sys.stdlib_module_names


def _has_vars(value: Any) -> bool:
    return hasattr(value, "__dict__")


def _names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from _names(each)


def _outline(value: Any, depth: int, home: str) -> Any:
    """Of an object whose class is not from the module `home` it skips dicts, as they are caches."""
    kind = type(value)
    if kind in (int, float):
        return repr(value)
    if issubclass(kind, queue.Queue | queue.SimpleQueue):
        return value.qsize()
    if issubclass(kind, io.StringIO | io.BytesIO):
        return value.closed or value.tell()
    base: Any = next((each for each in _CONTAINERS if issubclass(kind, each)), None)
    if base is None:
        if not (depth and kind.__dictoffset__) or issubclass(kind, type | ModuleType):
            return id(value)
        try:
            state = object.__getattribute__(value, "__dict__")
        except AttributeError:
            return id(value)
        if kind.__module__ == home:
            return _outline(state, depth, home)
        buffers = (each for each in list(state.values()) if issubclass(type(each), _BUFFERS))
        return id(value), [_outline(each, 0, home) for each in buffers]
    if base.__len__(value) > _WIDEST or not depth:
        return base.__len__(value)
    members = list(dict.values(value) if base is dict else base.__iter__(value))
    return [_outline(each, depth - 1, home) for each in members]


def _does_work(thread: threading.Thread) -> bool:
    if file_systems.is_own(thread):
        return False
    target = getattr(thread, "_target", None) or getattr(thread, "function", None)  # a Timer's
    modules = {type(thread).__module__, getattr(target, "__module__", None) or "threading"}
    if frame := sys._current_frames().get(thread.ident or 0):
        modules.update(each.f_globals.get("__name__") for each, _ in traceback.walk_stack(frame))
    return not modules <= {*_IDLE, "time"}


def _resident() -> int:
    _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE")
