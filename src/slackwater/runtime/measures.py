"""What processes hold, as /proc tells it."""

from __future__ import annotations

import contextlib
import os
import stat
from collections.abc import Iterable, Iterator

from slackwater.config.limits import PAGE
from slackwater.system.linux import cached_status

CLOCK_SECONDS = 2.0  # by which a file's time may be behind
ARENA_NAME = "slackwater-arena"  # surveys leave out memory files that are named like this


def is_uninterruptible(pid: int) -> bool:
    """Whether it is waiting for a disk or another device."""
    return _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()[:1] == [b"D"]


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
    logs = {inode for _, inode in _outputs(os.getpid(), ("1", "2"))}
    for pid in process_tree(root):
        with contextlib.suppress(OSError):
            for changed, inode in _outputs(pid, os.listdir(f"/proc/{pid}/fd")):
                if changed > since - CLOCK_SECONDS and inode not in logs:
                    return True
    return False


def _outputs(pid: int, descriptors: Iterable[str]) -> Iterator[tuple[int, int]]:
    for path in (f"/proc/{pid}/fd/{each}" for each in descriptors):
        with contextlib.suppress(OSError):
            if os.lstat(path).st_mode & stat.S_IWUSR:
                links, mode, inode, changed = cached_status(path)
                if links and stat.S_ISREG(mode):
                    yield changed, inode


def ancestors(pid: int) -> Iterator[int]:
    while (fields := _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()) and int(fields[1]):
        yield (pid := int(fields[1]))
