"""Runs code in a fork that is ended with it, and tells what finalisers would do."""

from __future__ import annotations

import contextlib
import os
import signal
import sys
import warnings
from collections.abc import Callable, Iterable
from types import FrameType

REHEARSAL_SECONDS = 10
_OUTWARD = ("open", "os.", "shutil.", "socket.", "subprocess.", "sqlite3.")  # audit events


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
    """Whether they run to their ends without reaching outside the process. None is let do so."""
    descriptors = list(map(int, os.listdir("/proc/self/fd")))
    descriptors = [each for each in descriptors if os.path.exists(f"/proc/self/fd/{each}")]
    process = os.getpid()

    def stop(event: str, _: object) -> None:
        if event.startswith(_OUTWARD):
            os._exit(0)

    def rehearse() -> None:
        nowhere = os.open(os.devnull, os.O_RDWR)
        for descriptor in descriptors:
            os.dup2(nowhere, descriptor)
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(REHEARSAL_SECONDS)
        _pose_as(process)
        sys.addaudithook(stop)
        for finaliser in finalisers:
            finaliser()

    try:
        return in_fork(rehearse)
    except OSError:
        return False


def _pose_as(process: int) -> None:
    """A finaliser that is safe to fork acts only in the process that made its object."""
    real, os.getpid = os.getpid, lambda: process

    def rebind(frame: FrameType, *_: object) -> None:  # for `from os import getpid`
        if frame.f_globals.get("getpid") is real:
            frame.f_globals["getpid"] = os.getpid

    sys.settrace(rebind)
