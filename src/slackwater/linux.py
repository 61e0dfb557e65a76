"""System calls that Python lacks, or that conda's build for old systems leaves out of `os`."""

from __future__ import annotations

import ctypes
import mmap
import os

from slackwater.limits import MIB

HUGE_PAGE = 2 * MIB

_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25  # since Linux 6.1
_MADV_POPULATE_WRITE = 23  # since Linux 5.14
_MFD_CLOEXEC = 1
_SYS_PIDFD_OPEN = 434  # since Linux 5.3; glibc has wrapped it only since 2.36

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = [ctypes.c_size_t, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.madvise.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int]


def memfd_create(name: str) -> int:
    """A file that lives in memory and has no path."""
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def pidfd_open(pid: int) -> int:
    """A descriptor that becomes readable when the process ends."""
    return _checked(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def map_shared(descriptor: int, size: int, protection: int) -> int:
    """Maps a file for good, at an address that lets its huge pages be mapped as such."""
    room = _checked(_libc.mmap(0, size + HUGE_PAGE, 0, mmap.MAP_PRIVATE | mmap.MAP_ANON, -1, 0))
    address, flags = room + -room % HUGE_PAGE, mmap.MAP_SHARED | _MAP_FIXED
    return _checked(_libc.mmap(address, size, protection, flags, descriptor, 0))


def make_huge_pages(address: int, size: int) -> None:
    """Backs an aligned range of shared memory, keeping what it holds.

    A kernel that is too old, or has no huge page to spare, refuses. That only costs speed.
    """
    for page in range(address, address + size, HUGE_PAGE):
        ctypes.string_at(page, 1)  # a range with no page at all is not collapsed
    _libc.madvise(address, size, _MADV_COLLAPSE)
    _libc.madvise(address, size, _MADV_POPULATE_WRITE)


def remove_pages(address: int, size: int) -> None:
    _checked(_libc.madvise(address, size, mmap.MADV_REMOVE))


def _checked(outcome: int) -> int:
    if outcome < 0:
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))
    return outcome
