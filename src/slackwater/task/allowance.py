"""Keeps the kernel's limit on this process in step with the worker's allowance.

RLIMIT_DATA counts address space that is reserved, and the allowance counts memory that is
touched. The gap between them is what libraries reserve on import and barely use, so only imports
may widen it. Heap that a task has reserved and not yet touched stays charged.
"""

from __future__ import annotations

import contextlib
import mmap
import os
import resource
import time
from collections.abc import Callable, Iterator

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.slots import FromSlot, Granted, NeedMemory, Usage
from slackwater.task import libc
from slackwater.task.link import Link

ELBOW_ROOM = 3 * MIB  # address space for our own messages when a task has used up the rest
SPARE_BYTES = 64 * KIB  # of heap, given up when even raising the limit finds no memory
HEAP_SURVEY_SECONDS = 0.05


class Allowance:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._open_statistics()
        self._hard_limit = resource.getrlimit(resource.RLIMIT_DATA)[1]
        self._soft_limit = self._hard_limit
        self._lifts = 0
        self._spare = bytes(SPARE_BYTES)
        self._untouched = 0  # what was charged but not touched when the limit was lifted
        self._survey = (0, 0.0, 0)  # resident bytes, time and free heap at the last look
        reserved, touched = self._measure()
        self._gap = reserved - touched
        self.bytes = touched
        os.register_at_fork(after_in_child=self._leave_to_the_watchdog)

    @property
    def is_lifted(self) -> bool:
        return self._lifts > 0

    @property
    def is_busy(self) -> bool:
        """Whether an exception thrown in from outside could break an import or the link."""
        return self.is_lifted or self._link.in_use > 0

    @property
    def is_answered(self) -> bool:
        """False between tasks and in forked children, where there is nobody to ask."""
        return self._link.task is not None

    @property
    def last_reported(self) -> int:
        return self._survey[0]

    def resident(self) -> int:
        reserved, touched = self._measure()
        gap = reserved - touched
        self._gap = gap - self._untouched if self._lifts else min(self._gap, gap)
        return reserved - self._gap

    def glance(self) -> tuple[int, int]:
        """What is charged, and what is touched. Any thread may ask: it changes nothing."""
        reserved, touched = self._measure()
        return touched if self._lifts else reserved - self._gap, touched

    def headroom(self) -> int:
        return self.bytes - self.resident()

    def usage(self, *, exact: bool = False) -> Usage:
        resident, now = self.resident(), time.monotonic()
        surveyed, when, free = self._survey
        if exact or resident != surveyed or now - when > HEAP_SURVEY_SECONDS:
            free = min(libc.free_heap_bytes(), resident)
            self._survey = (resident, now, free)
        return Usage(resident, free)

    def enforce(self, extra: int = 0) -> None:
        limit = self._hard_limit
        if not self._lifts:
            wanted = max(self.bytes + self._gap + extra, 1)  # the kernel ignores a limit of 0
            limit = wanted if limit == resource.RLIM_INFINITY else min(wanted, limit)
        if limit != self._soft_limit:
            resource.setrlimit(resource.RLIMIT_DATA, (limit, self._hard_limit))
            self._soft_limit = limit

    def relax(self, frame_bytes: int = 0) -> None:
        """Makes sure that a message can be built or read, until the next `enforce`."""
        try:
            self.enforce(ELBOW_ROOM + (8 * frame_bytes if frame_bytes > mmap.PAGESIZE else 0))
        except MemoryError:
            if not self._spare:
                raise
            self._spare = b""
            self.relax(frame_bytes)
            self._spare = bytes(SPARE_BYTES)

    def ask(self, need: Callable[[Usage], FromSlot]) -> Granted:
        with self._link.lock:
            self.relax()
            granted = self._link.ask(need(self.usage(exact=True)), self.relax)
            self.bytes = granted.allowance
            self.enforce()
        return granted

    def grow(self, wanted: int, *, failed: bool = False, unguarded: bool = False) -> bool:
        """Asks for more, from any thread. False if there is no more to be had."""
        with self._link.lock:
            before = self.bytes
            if self.is_answered:
                self.ask(lambda usage: NeedMemory(usage, wanted, failed, unguarded))
            return self.bytes > before

    @contextlib.contextmanager
    def lifted(self) -> Iterator[None]:
        """No allocation fails in here, and only what is touched gets charged."""
        with self._link.lock:
            if not self._lifts:
                self._untouched = max(self.resident() - self._measure()[1], 0)
            self._lifts += 1
            self.enforce()
        try:
            yield
        finally:
            with self._link.lock:
                self.resident()
                self._lifts -= 1
                self.enforce()

    def _leave_to_the_watchdog(self) -> None:
        """A child can't ask for more, so a limit would only make it fail where it need not."""
        self._open_statistics()
        self._lifts += 1
        self.enforce()

    def _open_statistics(self) -> None:
        self._statistics = os.open("/proc/self/statm", os.O_RDONLY)

    def _measure(self) -> tuple[int, int]:
        """VmData (with the main stack) and RssAnon."""
        _, resident, shared, _, _, data, _ = os.pread(self._statistics, 128, 0).split()
        return int(data) * mmap.PAGESIZE, (int(resident) - int(shared)) * mmap.PAGESIZE
