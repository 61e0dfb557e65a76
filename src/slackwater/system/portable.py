"""What a client needs of the system, on any that it runs on. The rest of `system` is for Linux."""

from __future__ import annotations

import ctypes
import errno
import os
import sys
from collections.abc import Callable
from functools import cache
from typing import IO, Any

from slackwater.system import build

IS_LINUX = sys.platform == "linux" and hasattr(os, "sched_getaffinity")
NEEDS_LINUX = (
    "{} needs Linux, as every scheduler and worker does. On this system, connect to a cluster "
    "that runs elsewhere, or use WSL or a container"
)


@cache
def speed_up(name: str) -> ctypes.PyDLL | None:
    """A native library that a client can do without. A worker has built them all as it started."""
    try:
        return ctypes.PyDLL(str(build.library(name))) if IS_LINUX else None
    except (OSError, IndexError):  # there is no compiler, or not even a source
        return None


def after_fork(in_child: Callable[[], object]) -> None:
    if hasattr(os, "register_at_fork"):  # Windows can't fork
        os.register_at_fork(after_in_child=in_child)


def lock_file(file: IO[Any], wait: bool = True) -> None:
    """Until it is closed. Raises BlockingIOError if another has it, and this must not wait."""
    try:
        import fcntl
    except ImportError:
        raise OSError(errno.ENOSYS, "this system has no flock") from None
    fcntl.flock(file, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))


def login_name() -> str:
    try:
        import pwd

        return pwd.getpwuid(os.getuid()).pw_name
    except KeyError:  # containers often run under an id that has no name
        return str(os.getuid())
    except ImportError:
        return os.environ.get("USERNAME", "unknown")
