"""What processes hold, as /proc tells it."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator

from slackwater.config.limits import PAGE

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


def ancestors(pid: int) -> Iterator[int]:
    while (fields := _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()) and int(fields[1]):
        yield (pid := int(fields[1]))
