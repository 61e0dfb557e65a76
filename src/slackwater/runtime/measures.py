"""What processes hold, as /proc tells it."""

from __future__ import annotations

import contextlib
import os
import stat
from collections.abc import Iterator

from slackwater.config.limits import PAGE

CLOCK_SECONDS = 1.0  # by which a file's time may be behind
ARENA_NAME = "slackwater-arena"  # surveys leave out memory files that are named like this


def _read(path: str) -> bytes:
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read(1 << 16)
    except OSError:  # the process has ended
        return b""


def command_line(pid: int) -> bytes:
    return _read(f"/proc/{pid}/cmdline")


def anonymous_memory(pid: int) -> int:
    pages = _read(f"/proc/{pid}/statm").split()
    return (int(pages[1]) - int(pages[2])) * PAGE if pages else 0


def process_tree(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            for child in _read(f"/proc/{pid}/task/{thread}/children").split():
                yield from process_tree(int(child))


def has_changed_open_file(root: int, since: float) -> bool:
    """Whether this tree has a file open to write that has changed since that time of day.

    Nameless files and this process's own log don't count.
    """
    for pid in process_tree(root):
        with contextlib.suppress(OSError):
            logs = {_identity(f"/proc/self/fd/{each}") for each in (1, 2)}
            for entry in list(os.scandir(f"/proc/{pid}/fd")):
                with contextlib.suppress(OSError):
                    file, mode = entry.stat(), entry.stat(follow_symlinks=False).st_mode
                    is_output = mode & stat.S_IWUSR and stat.S_ISREG(file.st_mode) and file.st_nlink
                    is_log = (file.st_dev, file.st_ino) in logs
                    if is_output and not is_log and file.st_mtime > since - CLOCK_SECONDS:
                        return True
    return False


def _identity(path: str) -> tuple[int, int]:
    file = os.stat(path)
    return file.st_dev, file.st_ino


def ancestors(pid: int) -> Iterator[int]:
    while (fields := _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()) and int(fields[1]):
        yield (pid := int(fields[1]))
