"""Ends an idle task process as Python would, so that what finished tasks wrote is not lost.

It undoes nothing that it has inherited, which its parent and its siblings still use.
"""

from __future__ import annotations

import atexit
import contextlib
import ctypes
import gc
import io
import logging
import os
import sys
import threading
import weakref
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any

from slackwater.task.process import descriptors, removals
from slackwater.task.process.stopping import time_limit

THREAD_SECONDS = HANDLER_SECONDS = 10.0
_INNERMOST_LAST = io.TextIOBase, io.IOBase, io.BufferedWriter | io.BufferedRandom, io.RawIOBase
_THREADS_KILLED = (
    f"slackwater: a task process has waited {THREAD_SECONDS:g} s for threads that finished tasks "
    "left running, and kills them. Have a task wait for the work that it starts"
)

_finalize: Any = weakref.finalize
_logging: Any = logging
_threading: Any = threading


class Ending:
    def __init__(self) -> None:
        self._inherited = _open_files()

    def after_fork(self) -> None:
        self._inherited = _open_files()
        atexit._clear()
        for each in list(_finalize._registry):
            each.atexit = False
        _finalize._registered_with_atexit = False
        atexit.register(_close_log_handlers, list(_logging._handlerList))

    def run(self) -> None:
        try:
            with time_limit(THREAD_SECONDS, _THREADS_KILLED):
                _threading._shutdown()
        except Exception as error:
            print(error, file=sys.__stderr__, flush=True)
        removals.spare_files()
        with time_limit(HANDLER_SECONDS, f"exit handlers took over {HANDLER_SECONDS:g} s"):
            atexit._run_exitfuncs()
        if own := dict(_open_files() - self._inherited):
            _close_streams(own)


def _close_log_handlers(inherited: list[Any]) -> None:
    logging.shutdown([each for each in _logging._handlerList if each not in inherited])


def _open_files() -> set[tuple[int, int]]:
    """The descriptor and inode of each that is open to write."""
    return {(at, status.st_ino) for at, status in descriptors.written().items()}


def _close_streams(own: dict[int, int]) -> None:
    def depth(stream: io.IOBase) -> int:
        matches = [at for at, kind in enumerate(_INNERMOST_LAST) if isinstance(stream, kind)]
        return matches[0] and matches[-1]

    def is_own(stream: io.IOBase) -> bool:
        with contextlib.suppress(Exception):  # it is closed, or is no file
            return stream.fileno() in own
        return False

    gc.unfreeze()
    mortal = _with_finalisers(gc.get_objects())
    native = io.IOBase.__mro__[1]  # which is quicker to ask than an abstract class
    streams = [each for each in mortal if issubclass(type(each), native) and is_own(each)]
    for each in _owners(streams, set(own.values()), mortal) + sorted(streams, key=depth):
        try:
            with contextlib.suppress(ValueError):  # what lies under it is closed
                each.close() if issubclass(type(each), native) else each.__del__()
        except Exception as error:
            print(f"slackwater: can't close {each}: {error!r}", file=sys.__stderr__, flush=True)
    ctypes.CDLL(None).fflush(None)


def _with_finalisers(objects: list[Any]) -> list[Any]:
    """Asks each class once, and runs no metaclass's code."""
    kinds = {id(kind): kind for kind in map(type, objects)}
    able = {at for at, kind in kinds.items() if any("__del__" in vars(it) for it in kind.__mro__)}
    return [each for each in objects if id(type(each)) in able]


def _owners(streams: list[Any], inodes: set[int], mortal: list[Any]) -> list[Any]:
    """Those whose finalisers may yet write to the files, such as archives. Outermost first."""

    def leads_to_file(value: Any) -> bool:
        if issubclass(type(value), str | PurePath):  # a native writer shows only its path
            with contextlib.suppress(OSError, ValueError):
                return os.stat(value).st_ino in inodes
        return id(value) in seen

    def is_owner(each: object) -> bool:
        return id(each) not in seen and any(map(leads_to_file, _held_by(each)))

    found, seen = list[Any](), set(map(id, streams))
    among = [each for each in mortal if not issubclass(type(each), io.IOBase)]
    while layer := list(filter(is_owner, among)):
        found, among = layer + found, mortal
        seen.update(map(id, layer))
    return found


def _held_by(owner: object) -> Iterator[Any]:
    for each in gc.get_referents(owner):
        yield from list(each.values()) if type(each) is dict else [each]
