"""What a worker needs of its machine, checked once so that nothing fails obscurely later."""

from __future__ import annotations

import mmap
import os
import platform
import resource
import subprocess
from pathlib import Path

from slackwater.config.limits import ARENA_SPAN, MIB
from slackwater.system.build import library
from slackwater.system.linux import pidfd_open

LEAST_SPAN = 1.25  # of the arena, in caps: with less, a few pinned results leave no room for more
LIBRARIES = 192 * MIB  # the address space of Python with NumPy and its BLAS, and a few threads

_LIMITS = {
    resource.RLIMIT_AS: "ulimit -v",
    resource.RLIMIT_DATA: "ulimit -d",
    resource.RLIMIT_FSIZE: "ulimit -f",
}
_PROC_FILES = {
    "self/statm": "a mounted /proc",
    "self/pagemap": "a kernel with CONFIG_PROC_PAGE_MONITOR",
    "thread-self/children": "a kernel with CONFIG_PROC_CHILDREN",
}


class Unsupported(Exception):
    """Names what a worker can't work under."""


def arena_span(cap: int) -> int:
    """The arena's address space: as wide as is useful, or as this process's limits allow."""
    span, least = cap * ARENA_SPAN, int(cap * LEAST_SPAN)
    for which, name in _LIMITS.items():
        if (limit := resource.getrlimit(which)[0]) == resource.RLIM_INFINITY:
            continue
        libraries = 0 if which == resource.RLIMIT_FSIZE else LIBRARIES
        if limit < least + libraries:
            raise Unsupported(
                f"{name} is {limit >> 10:,} KiB, and a memory limit of {cap // MIB:,} MiB "
                f"needs at least {(least + libraries) >> 10:,} KiB"
            )
        # A task process maps the arena too, and most of what is left is for the task's own use.
        span = min(span, least + max(limit - least - libraries - cap, 0) // 4)
    if Path("/proc/sys/vm/overcommit_memory").read_text().strip() == "2":
        span = min(span, 2 * cap)  # every task process's map of it counts as committed
    return span & -mmap.PAGESIZE


def check_machine(proc: Path = Path("/proc")) -> None:
    if (machine := platform.machine()) not in ("x86_64", "aarch64"):
        raise Unsupported(f"workers run on x86_64 and aarch64, not on {machine}")
    if "CS_GNU_LIBC_VERSION" not in os.confstr_names:
        raise Unsupported("workers need glibc, and this Python was built for another C library")
    for name, needed in _PROC_FILES.items():
        if not os.access(proc / name, os.R_OK):
            raise Unsupported(f"workers need {needed}: {proc / name} can't be read")
    try:
        os.close(pidfd_open(os.getpid()))
    except OSError as error:
        raise Unsupported(f"workers need pidfd_open, of Linux 5.3: {error.strerror}") from None
    if not resource.getrusage(resource.RUSAGE_SELF).ru_minflt:
        raise Unsupported("workers need a kernel that counts page faults, which gVisor does not")
    if not resource.getrlimit(resource.RLIMIT_SIGPENDING)[0]:
        raise Unsupported("ulimit -i is 0, and each thread of a task needs a timer")
    try:
        with library("gate").open("rb") as file:
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ | mmap.PROT_EXEC).close()
    except (OSError, subprocess.CalledProcessError) as error:
        raise Unsupported(
            f"Slackwater's native library can't be built or run ({error}): "
            "install Slackwater with pip, on a file system that is not mounted noexec"
        ) from None
