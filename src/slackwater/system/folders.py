"""What kind of storage a folder is on."""

from __future__ import annotations

import mmap
import os
import tempfile
from functools import cache
from pathlib import Path

from slackwater.system import cgroups, pages

_IN_MEMORY = ("tmpfs", "ramfs", "devtmpfs", "hugetlbfs")


def is_in_memory(folder: str | Path) -> bool:
    """Whether files written to this folder, which must be writable, stay in memory."""
    device = os.stat(folder).st_dev
    if device in _devices("overlay"):  # its upper layer may be out of sight, as in a container
        return _keeps_pages(folder)
    return device in _devices(*_IN_MEMORY)


def memory_devices() -> set[int]:
    """The file systems that are in memory. Of overlays, only the temporary folder's is tried."""
    return _devices(*_IN_MEMORY) | _temporary_device()


@cache
def _temporary_device() -> frozenset[int]:
    try:
        folder = tempfile.gettempdir()
        return frozenset([os.stat(folder).st_dev] if is_in_memory(folder) else [])
    except OSError:  # tasks can't write there either
        return frozenset()


def _devices(*kinds: str) -> set[int]:
    found = (mount.device for mount in cgroups.mounts(cgroups.PROC) if mount.kind in kinds)
    return {os.makedev(*map(int, device.split(":"))) for device in found}


def _keeps_pages(folder: str | Path) -> bool:
    """Whether a new file's pages all stay in memory once they are synced and dropped."""
    size = 16 * mmap.PAGESIZE
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(os.urandom(size))
        os.fdatasync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with mmap.mmap(file.fileno(), size) as mapped, memoryview(mapped) as view:
            return pages.is_present(pages.address_of(view), size)


def sync_folder(folder: str | Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
