"""How a process's end bears on its parent and its children."""

from __future__ import annotations

import ctypes
import signal

from slackwater.system.linux import libc

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


def die_with_parent() -> None:
    libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def adopt_orphans(adopt: bool = True) -> None:
    """Makes this process the parent of any descendant whose own parent ends."""
    libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(adopt))
