"""Watches a set-up, to tell whether task processes can share it or must each repeat it."""

from __future__ import annotations

import contextlib
import dis
import importlib
import os
import sys
import threading
import traceback
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from types import CodeType
from typing import Any

from slackwater.protocol.plugins import LARGE_SET_UP
from slackwater.system.linux import trim_heap
from slackwater.task import descriptors, file_systems
from slackwater.task.gathering import named
from slackwater.task.stacks import current_frames
from slackwater.task.worker import folder, identity

# Threads that only wait, or that their libraries start again in a fork.
_IDLE = "threading", "concurrent.futures.thread", "tqdm._monitor"
_LOGGING = "print", "debug", "info", "warning", "error"
_ENDING = "POP_TOP", "POP_JUMP", "STORE_", "RETURN_"  # a statement, or its condition
_OF_PROCESS = "uuid1", "uuid4", "getpid", "token_hex"


@dataclass(slots=True)
class Remains:
    """What a set-up has left in its process."""

    size: int = 0  # without its imports, which a fork would not repeat
    connections: set[int] = field(default_factory=set)
    has_thread: bool = False  # whose work a fork would miss
    uses_folder: bool = False  # that all of the worker's processes share

    def needs_repeats(self, could_gather: bool) -> bool:
        """Whether each task process should set it up for itself, unless its plugin says."""
        gathers = could_gather and not self.uses_folder
        return self.has_thread or (bool(self.connections or gathers) and self.size <= LARGE_SET_UP)


@contextlib.contextmanager
def watching() -> Iterator[Remains]:
    remains, bootstrap = Remains(), importlib._bootstrap  # type: Remains, Any
    threads, connections = set(threading.enumerate()), descriptors.connections()
    load, importing = bootstrap._find_and_load, threading.Lock()

    def load_uncounted(*arguments: Any) -> Any:
        if not importing.acquire(blocking=False):
            return load(*arguments)
        before = resident()
        try:
            return load(*arguments)
        finally:
            remains.size -= resident() - before
            importing.release()

    trim_heap()
    uses = folder.uses
    remains.size, bootstrap._find_and_load = -resident(), load_uncounted
    try:
        yield remains
    finally:
        bootstrap._find_and_load = load
        trim_heap()
        remains.size = max(remains.size + resident(), 0)
        remains.connections = descriptors.connections() - connections - file_systems.connections()
        remains.uses_folder = folder.uses > uses
        remains.has_thread = any(map(_does_work, set(threading.enumerate()) - threads))


def log_handlers() -> list[tuple[Any, Any]]:
    """Each with its logger."""
    logging = sys.modules.get("logging")
    loggers = [logging.root, *logging.root.manager.loggerDict.values()] if logging else []
    return [(logger, each) for logger in loggers for each in getattr(logger, "handlers", ())]


@contextlib.contextmanager
def replacing(handlers: list[tuple[Any, Any]]) -> Iterator[None]:
    """For a repeat, whose handlers would write each line again beside those that it inherited."""
    for logger, handler in (present := [each for each in log_handlers() if each in handlers]):
        logger.removeHandler(handler)
    before = log_handlers()
    try:
        yield
    finally:
        served = [each[0] for each in log_handlers() if each not in before]
        for logger, handler in present:
            if logger not in served:
                logger.addHandler(handler)


def clears_shared_folder(plugin: Any, set_up: Any, teardown: Any) -> bool:
    """Whether its teardown removes a folder, and its set-up makes none with a new name."""
    removes = not {"rmtree", "rmdir"}.isdisjoint(named(plugin, teardown)[0])
    return removes and {"mkdtemp", "TemporaryDirectory"}.isdisjoint(named(plugin, set_up)[0])


class NameUse:
    """Whether a plugin reads what tells workers apart, and nothing that tells processes apart."""

    def __init__(self, plugin: Any = None, *hooks: Any) -> None:
        self._names = {name for hook in hooks for name in named(plugin, hook)[0]}
        self._readers: set[tuple[CodeType, int]] = set()
        self._is_possible = bool(hooks) and self._names.isdisjoint(_OF_PROCESS)

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        identity.readers = self._readers
        try:
            yield
        finally:
            identity.readers = None

    def is_seen(self) -> bool:
        is_read = not all(_is_logged(*each) for each in list(self._readers))
        return self._is_possible and (is_read or "gethostname" in self._names)


def _is_logged(code: CodeType, offset: int) -> bool:
    """Whether the instruction there is part of a statement that only prints or logs."""
    logs = False
    for step in dis.get_instructions(code):
        if step.opname.startswith(_ENDING):
            if step.offset > offset:
                return logs and step.opname == "POP_TOP"
            logs = False
        elif step.offset < offset and "CONST" not in step.opname:
            logs |= step.argval in _LOGGING
    return False


def _does_work(thread: threading.Thread) -> bool:
    if file_systems.is_own(thread):
        return False
    target = getattr(thread, "_target", None) or getattr(thread, "function", None)  # a Timer's
    modules = {type(thread).__module__, getattr(target, "__module__", None) or "threading"}
    with current_frames() as frames:
        if top := frames.get(thread.ident or 0):
            modules.update(each.f_globals.get("__name__") for each, _ in traceback.walk_stack(top))
    return not modules <= {*_IDLE, "time"}


def resident() -> int:
    _, pages, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (pages - shared) * os.sysconf("SC_PAGE_SIZE")
