"""What this machine offers a cluster: memory, cores, open files and a real disk."""

from __future__ import annotations

import contextlib
import os
import re
import resource
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PROC = Path("/proc/self")
MOST_OPEN_FILES = 1 << 20


class Mount(NamedTuple):
    device: str
    root: Path
    point: Path
    kind: str
    options: list[str]


def memory_limit(proc: Path = PROC) -> int:
    """The tightest limit on this process's cgroup or its ancestors, else the machine's memory."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for folder in _cgroup_folders(proc):
        for name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
            with contextlib.suppress(OSError, ValueError):  # absent, or "max"
                limits.append(int((folder / name).read_text()))
    return min(limits)


def cores() -> int:
    return len(os.sched_getaffinity(0))


def raise_file_limit() -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, MOST_OPEN_FILES)), hard))


def reachable_name(host: str) -> str:
    """A name by which others can reach a server that listens on `host`."""
    return os.uname().nodename if host in ("0.0.0.0", "::") else host


def is_in_memory(folder: str | Path) -> bool:
    """Whether files written to this folder stay in memory."""
    number = os.stat(folder).st_dev
    device = f"{os.major(number)}:{os.minor(number)}"
    kinds = {mount.kind for mount in _mounts(PROC) if mount.device == device}
    return bool(kinds & {"tmpfs", "ramfs", "devtmpfs"})


def _mounts(proc: Path) -> Iterator[Mount]:
    for line in (proc / "mountinfo").read_text(errors="surrogateescape").splitlines():
        before, after = (half.split(" ") for half in line.split(" - ", 1))
        root, point = (
            Path(re.sub(r"\\([0-7]{3})", lambda octal: chr(int(octal[1], 8)), path))
            for path in before[3:5]
        )
        yield Mount(before[2], root, point, after[0], after[2].split(","))


def _cgroup_folders(proc: Path) -> Iterator[Path]:
    groups = {}
    with contextlib.suppress(FileNotFoundError):  # a kernel without cgroups
        for line in (proc / "cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or "memory" in controllers.split(","):
                groups["cgroup" if controllers else "cgroup2"] = Path(path)
    for mount in _mounts(proc):
        group = groups.get(mount.kind)
        if group and (mount.kind == "cgroup2" or "memory" in mount.options):
            # A container may see only its own part of the hierarchy, mounted as the top.
            inside = group.relative_to(mount.root) if group.is_relative_to(mount.root) else Path()
            yield from (mount.point / level for level in (inside, *inside.parents))
