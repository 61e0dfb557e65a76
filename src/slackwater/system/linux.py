"""System calls that conda's Python leaves out of `os`, because it is built for old systems."""

from __future__ import annotations

import ctypes
import os
import struct
from functools import cache
from pathlib import Path
from typing import Any

from slackwater.system.portable import IS_LINUX

_MFD_CLOEXEC = 1
_SYS_PIDFD_OPEN = 434  # since Linux 5.3; glibc has wrapped it only since 2.36

_AT_FDCWD, _AT_STATX_DONT_SYNC, _STATX_BASIC_STATS = -100, 0x4000, 0x7FF
_STATX = struct.Struct(
    "16xI8xH2xQ72xq136x"
)  # links, mode, inode, and the second of its last change

_SYS_FUTEX = 202 if IS_LINUX and os.uname().machine == "x86_64" else 98
_FUTEX_WAKE = 1
_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -2, -3, -8
_START_BRK = 44  # among the fields of /proc/PID/stat that follow the command's name
_LARGEST_OPTION = (1 << 31) - 1

libc: Any = ctypes.CDLL(None, use_errno=True) if IS_LINUX else None  # any client may import this


def memfd_create(name: str) -> int:
    """A file that lives in memory and has no path."""
    return checked(libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def pidfd_open(pid: int) -> int:
    """A descriptor that becomes readable when the process ends."""
    return checked(libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def cached_status(path: str) -> tuple[int, int, int, int]:
    """See `_STATX`. Unlike `os.stat`, it never waits for a file server."""
    status = ctypes.create_string_buffer(_STATX.size)
    how = _AT_STATX_DONT_SYNC, _STATX_BASIC_STATS
    checked(libc.statx(_AT_FDCWD, os.fsencode(path), *how, status))
    return _STATX.unpack(status.raw)


def wake_sleepers(address: int) -> None:
    """Wakes every thread, in any process, that waits on the futex at this address."""
    libc.syscall(_SYS_FUTEX, ctypes.c_void_p(address), _FUTEX_WAKE, (1 << 31) - 1)


def checked(outcome: int) -> int:
    if outcome < 0:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return outcome


def use_one_heap() -> None:
    """Or malloc reserves 64 MiB of address space for each thread, and can't trim all of it."""
    libc.mallopt(_M_ARENA_MAX, 1)


def keep_heap(largest_block: int, most_free: int, step: int) -> None:
    """Has malloc take blocks from a heap that grows by `step`, and keep what is freed at its end.

    Before glibc 2.35, a `largest_block` above 32 MiB is ignored.
    """
    libc.mallopt(_M_MMAP_THRESHOLD, min(largest_block, _LARGEST_OPTION))
    libc.mallopt(_M_TRIM_THRESHOLD, min(most_free, _LARGEST_OPTION))
    libc.mallopt(_M_TOP_PAD, step)


@cache
def _heap_start() -> int:
    return int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[_START_BRK])


def is_in_heap(address: int) -> bool:
    """Maps can lie on either side of the heap."""
    libc.sbrk.restype = ctypes.c_size_t
    return bool(_heap_start() <= address < libc.sbrk(ctypes.c_ssize_t(0)))


def trim_heap() -> None:
    """Gives malloc's free memory back to the system."""
    libc.malloc_trim(ctypes.c_size_t(0))
