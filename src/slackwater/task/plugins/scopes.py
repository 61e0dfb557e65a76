"""Measures what a set-up leaves in its process: memory, threads, connections and log handlers."""

from __future__ import annotations

import atexit
import contextlib
import importlib
import os
import sys
import threading
import traceback
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from slackwater.protocol.plugins import LARGE_SET_UP
from slackwater.system.linux import trim_heap
from slackwater.task.process import descriptors, file_systems
from slackwater.task.process.belongings import is_users_package
from slackwater.task.process.stacks import current_frames

# Threads that only wait, or that their libraries start again in a fork.
_IDLE = "threading", "concurrent.futures.thread", "tqdm._monitor"


@dataclass(slots=True)
class Remains:
    """What a set-up has left in its process."""

    size: int = 0  # without its imports, which a fork would not repeat
    connections: set[int] = field(default_factory=set)
    has_thread: bool = False  # whose work a fork would miss

    def tie(self) -> str:
        """What a fork would lack, or "". A large one is shared despite a connection."""
        if self.has_thread:
            return "has a thread"
        return "has a connection" if self.connections and self.size <= LARGE_SET_UP else ""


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
    remains.size, bootstrap._find_and_load = -resident(), load_uncounted
    try:
        yield remains
    finally:
        bootstrap._find_and_load = load
        trim_heap()
        remains.size = max(remains.size + resident(), 0)
        remains.connections = descriptors.connections() - connections - file_systems.connections()
        remains.has_thread = any(map(_does_work, set(threading.enumerate()) - threads))


@contextlib.contextmanager
def noting_exit_handlers() -> Iterator[list[Any]]:
    """Those that the user's own functions register. A repeat would not import a module again."""
    handlers, register = list[Any](), atexit.register

    def note_and_register(handler: Any, /, *args: Any, **kwargs: Any) -> Any:
        caller = sys._getframe(1)
        package = str(caller.f_globals.get("__name__")).partition(".")[0]
        if caller.f_locals is not caller.f_globals and is_users_package(package):
            handlers.append(handler)
        return register(handler, *args, **kwargs)

    atexit.register = note_and_register
    try:
        yield handlers
    finally:
        atexit.register = register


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
