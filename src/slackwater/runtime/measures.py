"""What processes hold, as /proc tells it."""

from __future__ import annotations

import contextlib
import os
import stat
from collections import Counter
from collections.abc import Iterable, Iterator

from slackwater.config.limits import PAGE

OURS = "/memfd:slackwater-"  # the ledger has these already
_SHARED_MEMORY = ("/dev/shm/", "/memfd:", "/dev/zero", "/SYSV")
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


def process_tree(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            for child in _read(f"/proc/{pid}/task/{thread}/children").split():
                yield from process_tree(int(child))


def shared_memory(pids: Iterable[int], in_maps: bool) -> int:
    """The shared memory that these processes have open for writing or, if `in_maps`, mapped so."""
    sizes: Counter[tuple[int, int]] = Counter()
    for pid in pids:
        sizes |= _open_shared_memory(pid)
        if in_maps:
            sizes |= _mapped_shared_memory(pid)
    return sizes.total()


def ancestors(pid: int) -> Iterator[int]:
    while (fields := _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()) and int(fields[1]):
        yield (pid := int(fields[1]))


def _is_shared_memory(path: str) -> bool:
    return path.startswith(_SHARED_MEMORY) and not path.startswith(OURS)


def _open_shared_memory(pid: int) -> Counter[tuple[int, int]]:
    sizes: Counter[tuple[int, int]] = Counter()
    with contextlib.suppress(OSError):
        for entry in list(os.scandir(f"/proc/{pid}/fd")):
            with contextlib.suppress(OSError):
                name = os.readlink(entry.path)
                if _is_shared_memory(name) and os.lstat(entry.path).st_mode & stat.S_IWUSR:
                    status = entry.stat()
                    sizes[status.st_dev, status.st_ino] = 512 * status.st_blocks
    return sizes


def _mapped_shared_memory(pid: int) -> Counter[tuple[int, int]]:
    sizes: Counter[tuple[int, int]] = Counter()
    with contextlib.suppress(OSError), open(f"/proc/{pid}/maps", errors="replace") as maps:
        for line in maps:
            if " rw-s " in line and _is_shared_memory(line[line.find("/") :]):
                span, _, _, device, inode = line.split()[:5]
                start, end = (int(each, 16) for each in span.split("-"))
                major, minor = (int(each, 16) for each in device.split(":"))
                sizes[os.makedev(major, minor), int(inode)] += end - start
    return sizes
