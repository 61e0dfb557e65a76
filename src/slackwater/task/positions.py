"""Gives a fork its own position for reading files, while rows that forks add follow each other."""

from __future__ import annotations

import ctypes
import fcntl
import os
import stat

from slackwater.task.descriptors import survey

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_DIRECT | os.O_NONBLOCK | os.O_SYNC

_gate = ctypes.PyDLL(None)


def part_offsets() -> None:
    """Files that are only written keep one position, so that forks don't overwrite each other.

    The gate looks after those that are read and written: see native/gate/positions.c.
    """
    for descriptor, (status, flags) in survey().items():
        is_seekable = stat.S_ISREG(status.st_mode) or stat.S_ISBLK(status.st_mode)
        if descriptor <= 2 or not is_seekable or flags & os.O_WRONLY:
            continue
        is_two_way = flags & os.O_RDWR and not flags & os.O_APPEND
        if not is_two_way or _gate.slackwater_share_position(descriptor):
            _part(descriptor)


def _part(descriptor: int) -> None:
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        own = os.open(f"/proc/self/fd/{descriptor}", flags & _KEPT_FLAGS)
        os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
    except OSError:  # reading it then fails, which is better than reading the wrong place
        own = os.open("/", os.O_PATH)
    os.dup2(own, descriptor, inheritable=os.get_inheritable(descriptor))
    os.close(own)
