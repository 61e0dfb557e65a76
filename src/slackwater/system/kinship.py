"""How a process's end bears on its parent and its children."""

from __future__ import annotations

import contextlib
import ctypes
import os
import signal
from pathlib import Path

from slackwater.system.linux import libc

MOST_ZOMBIES = 100
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


def die_with_parent() -> None:
    libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def has_many_zombies() -> bool:
    """Adopted ones can't be told from those that user code will wait for, so none may be reaped."""
    ended, count = os.WEXITED | os.WNOHANG | os.WNOWAIT, 0
    with contextlib.suppress(OSError):
        if os.waitid(os.P_ALL, 0, ended):
            for child in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
                count += os.waitid(os.P_PID, int(child), ended) is not None
    return count > MOST_ZOMBIES


def adopt_orphans(adopt: bool = True) -> None:
    """Makes this process the parent of any descendant whose own parent ends."""
    libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(adopt))
