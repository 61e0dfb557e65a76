"""The arena as a task sees it: writable, but a write changes only the task's own view.

The map is private, so the kernel copies each page that is written to, and the gate charges for
the copy. Such pages are dropped once the task is over. The map lasts, because making a page's
entry again costs more than reading the page.
"""

from __future__ import annotations

import contextlib
import ctypes
import gc
import mmap
import os
import resource
import signal
import warnings
import weakref
from collections.abc import Collection
from pathlib import Path
from typing import Any

from slackwater.config.limits import MIB, PAGE
from slackwater.protocol.slots import Placed
from slackwater.serialization import is_plain_data
from slackwater.system import pages

LEAST_MADE_AHEAD = 16 * mmap.PAGESIZE
COSTLY_TO_CHECK = 4 * MIB  # looking for writes in this much takes as long as 10 page faults
_MAPPED_AT_ONCE = 1 << 16  # by a fault, as Linux is usually set
_PIECE_BYTES = 8 * MIB
_FORKS_ENDED = (
    "a process that a task forked was ended, as it outlived the task's use of a large input. "
    "Join it in the task, or start it with multiprocessing's 'spawn'"
)
# The last byte of an entry in pagemap is 0x80 if present, 0x40 if swapped, and 0x20 if a file's.
_NOT_COPIED = bytes(byte for byte in range(256) if byte & 0x20 or not byte & 0xC0)


class ArenaMap:
    def __init__(self, descriptor: int, span: int) -> None:
        self.descriptor = descriptor
        self._address = pages.map_file(descriptor, 0, span, mmap.MAP_PRIVATE)
        self._window_type = ctypes.c_ubyte * span
        self._bytes = pages.view_of(self._address, span)
        self._window: weakref.ref[Any] | None = None
        self._lent: dict[tuple[int, int], int] = {}  # with the faults when it was last unchanged
        self._elders: set[int] | None = None  # its children, when it first forked with a map in use
        self.is_spoilt = False
        os.register_at_fork(before=self._before_fork, after_in_child=self._forget_forks)

    @property
    def is_referred_to(self) -> bool:
        """Whether anything that was lent is still in use, or was left to a task."""
        return (
            self.is_spoilt or self._is_used_here or bool(self._elders is not None and self._forks())
        )

    @property
    def _is_used_here(self) -> bool:
        return self._window is not None and self._window() is not None

    def end_forks(self) -> None:
        """Ends the children that have an input mapped, as its space is about to be reused."""
        forks, self._elders = self._forks(), None
        for pid in forks:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        if forks:
            with contextlib.suppress(Warning):
                warnings.warn(_FORKS_ENDED, RuntimeWarning, stacklevel=1)

    def _before_fork(self) -> None:
        if self._elders is None and self._is_used_here and not self.is_spoilt:
            self._elders = _descendants(os.getpid())

    def _forget_forks(self) -> None:
        self._elders = None

    def _forks(self) -> list[int]:
        """Those that were made while an input was mapped, and have not become other programs."""
        if self._elders is None:
            return []
        found = []
        for pid in _descendants(os.getpid()) - self._elders:
            with contextlib.suppress(OSError):
                if b"\n%x-" % self._address in b"\n" + Path(f"/proc/{pid}/maps").read_bytes():
                    found.append(pid)
        return found

    def read(self, offset: int, size: int) -> memoryview:
        """The stored bytes, for the caller to copy."""
        if self._is_intact(offset, size):
            return self._bytes[offset : offset + size]
        return self._copy(offset, size)

    def prepare(self, inputs: Collection[Placed]) -> None:
        """Spares a task with a large input the look for writes, if it has no other faults."""
        for each in inputs:
            if each.shared and each.size >= COSTLY_TO_CHECK:
                break
        else:
            return
        for each in inputs:  # their faults are taken now, so that they are not mistaken for writes
            is_here = each.data is None and not (each.on_disk or each.is_absent)
            if is_here and each.size < COSTLY_TO_CHECK:
                stored = self._bytes[each.offset : each.offset + each.size]
                stored[::_MAPPED_AT_ONCE].tobytes()  # madvise takes 100 µs a MiB
                stored[-1]

    def open(self, placed: Placed, only_read: bool) -> tuple[memoryview, bool]:
        """Its bytes, and whether to copy them. If not, the task may change them until `restore`."""
        place = offset, size = placed.offset, placed.size
        is_lent = place in self._lent
        if (is_lent or self.is_spoilt) and not self._is_intact(offset, size):
            return self._copy(offset, size), False
        only_read = only_read and is_plain_data(self._bytes[offset : offset + size])
        if not (placed.shared or only_read):
            return self._bytes[offset : offset + size], True
        if not (only_read or is_lent):
            self._lent[place] = _faults()
        window = None if self._window is None else self._window()
        if window is None:
            window = self._window_type.from_address(self._address)
            self._window = weakref.ref(window)
        return memoryview(window).cast("B")[offset : offset + size], False

    def make_pages(self, offset: int, size: int) -> None:
        """For a result. A write would make them too, but while it kept all other writers out."""
        address, size = self._address + offset, size + -size % PAGE
        # The worker gives out space that has all of its pages, or none.
        if size >= LEAST_MADE_AHEAD and not pages.has_page(address + size - PAGE):
            pages.populate_for_reading(address, size)

    def unmap(self, offset: int, size: int) -> None:
        """For a range that is about to be mapped elsewhere too, since RSS would count both."""
        if self._is_intact(offset, size):
            pages.unmap_pages(self._address + offset, size)

    def let_go(self) -> bool:
        """False if something still refers to the arena, whose space is about to be reused."""
        if self._window is None and self._elders is None:
            return not self.is_spoilt
        generation = 0
        while self.is_referred_to:
            if generation == 3:
                return False
            gc.collect(generation)
            generation += 1
        self._window = self._elders = None
        self.restore()
        return True

    def restore(self) -> None:
        """Undoes every write. Nothing that was lent may still be in use."""
        for offset, size in self._lent:
            if not self._is_intact(offset, size):
                pages.unmap_pages(self._address + offset, size)
        self._lent.clear()

    def leave_to_task(self) -> None:
        """Copies all that is lent, so that its space can be reused. Later inputs are copied."""
        self.end_forks()
        for offset, size in self._lent:
            for start in range(offset, offset + size, mmap.PAGESIZE):
                self._bytes[start] = self._bytes[start]
        self._lent.clear()
        self.is_spoilt = True

    def _is_intact(self, offset: int, size: int) -> bool:
        before = self._lent.get((offset, size))
        if self.is_spoilt or before is None:
            return not self.is_spoilt
        # Copying a page is a fault, so a task that had none needs no look at its pages.
        if (faults := _faults()) != before and _has_copies(self._address + offset, size):
            return False
        self._lent[offset, size] = faults
        return True

    def _copy(self, offset: int, size: int) -> memoryview:
        copy = memoryview(bytearray(size))
        for at in range(0, size, _PIECE_BYTES):
            os.preadv(self.descriptor, [copy[at : at + _PIECE_BYTES]], offset + at)
        return copy


def _descendants(pid: int) -> set[int]:
    children: set[int] = set()
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                children.update(
                    map(int, Path(f"/proc/{pid}/task/{thread}/children").read_bytes().split())
                )
    return children.union(*map(_descendants, children))


def _faults() -> int:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_minflt + usage.ru_majflt


def _has_copies(address: int, size: int) -> bool:
    first, end = address // mmap.PAGESIZE, -(-(address + size) // mmap.PAGESIZE)
    with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
        for page in range(first, end, 8192):
            entries = os.pread(pagemap.fileno(), 8 * min(end - page, 8192), 8 * page)
            if entries[7::8].translate(None, _NOT_COPIED):
                return True
    return False
