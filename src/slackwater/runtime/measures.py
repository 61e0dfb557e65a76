"""What processes hold, as /proc tells it."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable, Iterator

from slackwater.config.limits import MIB, PAGE

REACTION_BYTES = 24 * MIB  # what a task may fill between two looks of the watchdog and the kill
SHARED_MEMORY_FILES = ("/dev/shm/", "/memfd:")
ARENA_NAME = "slackwater-arena"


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


def shared_memory(pid: int) -> int:
    found = _read(f"/proc/{pid}/status").partition(b"RssShmem:")[2].split(None, 1)
    return int(found[0]) << 10 if found else 0


def process_tree(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            for child in _read(f"/proc/{pid}/task/{thread}/children").split():
                yield from process_tree(int(child))


def shared_files(pids: Iterable[int]) -> int:
    """The size of the files in memory that these processes have open, but for the arena."""
    sizes = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for entry in list(os.scandir(f"/proc/{pid}/fd")):
                with contextlib.suppress(OSError):
                    name = os.readlink(entry.path)
                    if name.startswith(SHARED_MEMORY_FILES) and ARENA_NAME not in name:
                        status = entry.stat()
                        sizes[status.st_dev, status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


def shared_maps(pid: int) -> int:
    """The extent of the shared memory that a process has mapped, but for the arena."""
    total = 0
    with contextlib.suppress(OSError), open(f"/proc/{pid}/maps", errors="replace") as maps:
        for line in maps:
            name = line[line.find("/") :]
            if name.startswith((*SHARED_MEMORY_FILES, "/dev/zero")) and ARENA_NAME not in name:
                start, end = line.split()[0].split("-")
                total += int(end, 16) - int(start, 16)
    return total
