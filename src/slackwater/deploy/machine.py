"""What this machine offers a cluster: memory, cores, open files and a real disk."""

from __future__ import annotations

import contextlib
import os
import resource
from pathlib import Path

from slackwater.config.limits import MIB, MIN_MEMORY_LIMIT
from slackwater.system import cgroups

PROC = Path("/proc/self")
LEAST_HEADROOM = 32 * MIB
MOST_OPEN_FILES = 1 << 20


def memory_limit(proc: Path = PROC) -> int:
    """The tightest limit on this process's cgroup or its ancestors, else the machine's memory."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for folder in cgroups.folders("memory", proc):
        for name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
            with contextlib.suppress(OSError, ValueError):  # absent, or "max"
                limits.append(int((folder / name).read_text()))
    return min(limits)


def default_cap(proc: Path = PROC) -> int:
    """Short of that limit, which kills, by room for an overshoot and for the kernel's memory."""
    limit = memory_limit(proc)
    return max(limit - max(LEAST_HEADROOM, limit // 32), min(limit, MIN_MEMORY_LIMIT))


def cores() -> int:
    return cgroups.usable_cores()


def raise_file_limit() -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, MOST_OPEN_FILES)), hard))
