"""Runs code in a fork that is ended with it, and tells what finalisers would do."""

from __future__ import annotations

import builtins
import contextlib
import errno
import io
import os
import signal
import sys
import warnings
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any

from slackwater.task import removals

REHEARSAL_SECONDS = 10
_OUTWARD = ("os.", "shutil.", "socket.", "subprocess.", "sqlite3.")  # audit events
_LOOKING = ("os.listdir", "os.scandir", "os.walk", "os.fwalk", "os.chdir", "socket.gethostname")
_INWARD = (*_LOOKING, "os.putenv", "os.unsetenv", "socket.__new__")
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT


def in_fork(action: Callable[[], object]) -> bool:
    """Whether it returned."""
    reading, writing = os.pipe()
    with open(reading, "rb", buffering=0) as verdict:
        try:
            with warnings.catch_warnings(action="ignore"):  # of threads, which it does without
                child = os.fork()
            if not child:
                try:
                    action()
                    os.write(writing, b"1")
                finally:
                    os._exit(0)
        finally:
            os.close(writing)
        with contextlib.suppress(ChildProcessError):  # user code ignores SIGCHLD, or reaps
            os.waitpid(child, 0)
        os.set_blocking(reading, False)
        return bool(verdict.read(1))


def are_harmless(finalisers: Iterable[Callable[[], object]]) -> bool:
    """Whether they end without changing anything outside the process. None is let do so.

    They may read, and what they write to files, such as a log, goes nowhere.
    """
    descriptors = list(map(int, os.listdir("/proc/self/fd")))
    descriptors = [each for each in descriptors if os.path.exists(f"/proc/self/fd/{each}")]
    process = os.getpid()

    def stop(event: str, details: tuple[Any, ...]) -> None:
        if event == "open" and details[2] & _WRITING and details[0] != os.devnull:
            os._exit(0)
        if event.startswith(_OUTWARD) and event not in _INWARD:
            os._exit(0)

    def rehearse() -> None:
        nowhere = os.open(os.devnull, os.O_RDWR)
        for descriptor in descriptors:
            os.dup2(nowhere, descriptor)
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(REHEARSAL_SECONDS)
        _pose_as(process)
        _write_nowhere()
        removals.watch(removals.Mode.FATAL)  # for native code
        sys.addaudithook(stop)
        for finaliser in finalisers:
            try:
                finaliser()
            except Exception as error:  # which the collector would only print
                if getattr(error, "errno", 0) in (errno.ENOTSOCK, errno.EINVAL):
                    raise  # as it has lost its descriptors, so the rest of it is unknown

    try:
        return in_fork(rehearse)
    except OSError:
        return False


def _write_nowhere() -> None:
    real = io.open

    def open_nowhere(file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if set(mode) <= set("rbt"):
            return real(file, mode, *args, **options)
        return real(os.devnull, mode.replace("x", "w"), *args, **options)

    sys.dont_write_bytecode = True
    vars(builtins)["open"] = vars(io)["open"] = open_nowhere


def _pose_as(process: int) -> None:
    """A finaliser that is safe to fork acts only in the process that made its object."""
    real, os.getpid = os.getpid, lambda: process

    def rebind(frame: FrameType, *_: object) -> None:  # for `from os import getpid`
        if frame.f_globals.get("getpid") is real:
            frame.f_globals["getpid"] = os.getpid

    sys.settrace(rebind)
