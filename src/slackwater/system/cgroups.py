"""The limits and counters of this process's control groups, of either version."""

from __future__ import annotations

import contextlib
import math
import os
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

PROC = Path("/proc/self")
FIRST_PID_NAMESPACE = "pid:[4026531836]"  # the kernel's PROC_PID_INIT_INO


class Mount(NamedTuple):
    device: str
    root: Path
    point: Path
    kind: str
    options: list[str]
    source: str


def mounts(proc: Path = PROC) -> Iterator[Mount]:
    for line in (proc / "mountinfo").read_text(errors="surrogateescape").splitlines():
        before, after = (half.split(" ") for half in line.split(" - ", 1))
        root, point = (
            Path(re.sub(r"\\([0-7]{3})", lambda octal: chr(int(octal[1], 8)), path))
            for path in before[3:5]
        )
        yield Mount(before[2], root, point, after[0], after[2].split(","), after[1])


def folders(controller: str, proc: Path = PROC) -> Iterator[Path]:
    """Of this process's groups, each followed by its ancestors."""
    groups = {}
    with contextlib.suppress(FileNotFoundError):  # a kernel without cgroups
        for line in (proc / "cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                groups["cgroup" if controllers else "cgroup2"] = Path(path)
    for mount in mounts(proc):
        group = groups.get(mount.kind)
        if group and (mount.kind == "cgroup2" or controller in mount.options):
            # A container may see only its own part of the hierarchy, mounted as the top.
            inside = group.relative_to(mount.root) if group.is_relative_to(mount.root) else Path()
            yield from (mount.point / level for level in (inside, *inside.parents))


@cache
def usable_cores(proc: Path = PROC) -> int:
    """The cores that this process may run on, or fewer if a quota allows it less time."""
    counts = [len(os.sched_getaffinity(0))]
    for folder in folders("cpu", proc):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            with contextlib.suppress(OSError, ValueError):  # absent, or "max"
                quota, period = map(int, " ".join((folder / n).read_text() for n in names).split())
                if quota > 0:
                    counts.append(math.ceil(quota / period))
    return min(counts)


def memory_folder(proc: Path = PROC) -> Path | None:
    """Of the innermost group that counts this process's memory."""
    return next((each for each in folders("memory", proc) if (each / "memory.stat").exists()), None)


def members(folder: Path, proc: Path = PROC) -> set[int] | None:
    """None if the group may count the memory of others than those that it lists.

    Version 2 lists a process of another namespace as 0. Version 1 leaves it out, so there a
    namespace believes only its container's own group, which is the top of what is mounted.
    """
    if any(each.is_dir() for each in folder.iterdir()):
        return None
    is_inner_of_version_1 = (folder.parent / "tasks").exists()
    if is_inner_of_version_1 and os.readlink(proc / "ns" / "pid") != FIRST_PID_NAMESPACE:
        return None
    return set(map(int, (folder / "cgroup.procs").read_text().split()))


def unreclaimable(folder: Path) -> int:
    """The anonymous and shared memory that is charged to a group."""
    counters = dict(line.split() for line in (folder / "memory.stat").read_text().splitlines())
    return sum(int(counters.get(name, 0)) for name in ("anon", "rss", "shmem"))  # rss: version 1
