"""Gives a fork its own position for reading files, while rows that forks add follow each other."""

from __future__ import annotations

import fcntl
import gc
import io
import os
import stat
from functools import partial
from typing import Any

from slackwater.task.descriptors import survey

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_DIRECT | os.O_NONBLOCK | os.O_SYNC

_switches: dict[int, _Switch] = {}  # by the descriptor that keeps the shared position
_searched: set[tuple[int, int]] = set()  # descriptors with no file object, and their inodes


def part_offsets() -> None:
    """Files that are only written keep one position, so that forks don't overwrite each other."""
    two_way: dict[int, tuple[int, int]] = {}
    switched = {s.file.fileno(): s for s in _switches.values() if not s.file.closed}
    for descriptor, (status, flags) in survey().items():
        is_seekable = stat.S_ISREG(status.st_mode) or stat.S_ISBLK(status.st_mode)
        if descriptor <= 2 or not is_seekable or flags & os.O_WRONLY or descriptor in _switches:
            continue
        if descriptor in switched:
            if switched[descriptor].is_own:
                _part(descriptor)
        elif flags & os.O_RDWR and not flags & os.O_APPEND:
            two_way[descriptor] = descriptor, status.st_ino
        else:
            _part(descriptor)
    files = {} if _searched.issuperset(two_way.values()) else _files()
    for descriptor, identity in two_way.items():
        if descriptor in files:
            shared = os.dup(descriptor)
            _switches[shared] = _Switch(files[descriptor], shared)
            continue
        _searched.add(identity)
        if os.fstat(descriptor).st_size > os.lseek(descriptor, 0, os.SEEK_CUR):
            _part(descriptor)  # as it is not being added to


class _Switch:
    """A file that is read and written shares its position until this process seeks or reads.

    It shares it again to write at the end. Buffered and text files call these methods too.
    """

    def __init__(self, file: io.FileIO, shared: int) -> None:
        self.file, self._shared = file, shared
        self.is_own = self._is_at_end = False
        vars(file).update(seek=self._seek, write=self._write)
        for name in "read", "readall", "readinto":
            vars(file)[name] = partial(self._read, getattr(file, name))

    def _seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        size = os.fstat(self.file.fileno()).st_size
        is_to_size = (offset, whence) == (size, os.SEEK_SET)
        # NumPy writes through another descriptor, and then seeks past what it wrote.
        if (offset, whence) != (0, os.SEEK_CUR) and (self.is_own or not is_to_size):
            self._own()
            self._is_at_end = (offset, whence) == (0, os.SEEK_END)
        if self.is_own and is_to_size:  # so that later processes begin there
            os.lseek(self._shared, 0, os.SEEK_END)
        return io.FileIO.seek(self.file, offset, whence)

    def _read(self, method: Any, *arguments: Any) -> Any:
        self._own()
        found = method(*arguments)
        self._is_at_end = not (found and arguments)
        return found

    def _write(self, data: Any) -> int:
        descriptor = self.file.fileno()
        place = os.lseek(descriptor, 0, os.SEEK_CUR)
        if self.is_own and (self._is_at_end or place == os.fstat(descriptor).st_size):
            self.is_own = False
            os.dup2(self._shared, descriptor, inheritable=os.get_inheritable(descriptor))
            os.lseek(descriptor, *((0, os.SEEK_END) if self._is_at_end else (place, os.SEEK_SET)))
        return io.FileIO.write(self.file, data)

    def _own(self) -> None:
        if not self.is_own:
            _part(self.file.fileno())
            self.is_own = True


def _part(descriptor: int) -> None:
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        own = os.open(f"/proc/self/fd/{descriptor}", flags & _KEPT_FLAGS)
        os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
    except OSError:  # reading it then fails, which is better than reading the wrong place
        own = os.open("/", os.O_PATH)
    os.dup2(own, descriptor, inheritable=os.get_inheritable(descriptor))
    os.close(own)


def _files() -> dict[int, io.FileIO]:
    """By descriptor. Looking at the collector's objects writes to them, which copies pages."""
    gc.unfreeze()
    files = [each for each in gc.get_objects() if type(each) is io.FileIO and not each.closed]
    gc.freeze()
    return {each.fileno(): each for each in files}
