"""The worker's side of the gate: the page that it shares with one task process's tree."""

from __future__ import annotations

import asyncio
import contextlib
import ctypes
import mmap
import os
from collections.abc import Callable

from slackwater.config.limits import MIB
from slackwater.protocol.memory import LEAST_LOOSE, Holding, NeedMemory, Stage
from slackwater.runtime.measures import anonymous_memory, process_tree, shared_memory
from slackwater.system.gate_page import Member, Page
from slackwater.system.linux import memfd_create, wake_sleepers

SPARE = MIB  # left to a process whose limit is lowered, so that reading an order needs no grant
TRIM_LOOKS = 100  # a millisecond apart; a thread that waits for memory may hold malloc's lock
_UNLIMITED = 1 << 62


class Gate:
    """Whatever the tree does, it holds no more than the limit last set here.

    `bell` becomes readable when a process begins to wait, and now and then while it does.
    """

    def __init__(self, cap: int, limit: int, arena: int) -> None:
        self._file = memfd_create("slackwater-gate")
        os.ftruncate(self._file, ctypes.sizeof(Page))
        self._map = mmap.mmap(self._file, 0)
        self.bell, self._bell_write_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._page = page = Page.from_buffer(self._map)
        self._answers = ctypes.addressof(page) + Page.answers.offset
        self._surveyed = 0  # page.shared, when shared memory was last looked for
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"
        page.bell = f"/proc/{os.getpid()}/fd/{self.bell}".encode()
        page.limit, page.largest = limit, cap
        page.memfd_device, page.arena_inode = os.fstat(arena).st_dev, os.fstat(arena).st_ino
        with contextlib.suppress(FileNotFoundError):
            page.shm_device = os.stat("/dev/shm").st_dev

    @property
    def limit(self) -> int:
        return int(self._page.limit)

    @property
    def is_over(self) -> bool:
        return bool(self._total(self._page.tight) > self._page.limit)

    @property
    def was_refused(self) -> bool:
        return bool(self._page.refused)

    @property
    def touched(self) -> int:
        page = self._page
        own = sum(max(member.touched - _freed(member), 0) for member in self._members())
        return int(own + page.shared + page.correction + page.foreign)

    def close(self) -> None:
        """Lets go of any process that is spared, such as one that removes shared memory."""
        self.allow(_UNLIMITED, tight=False)
        for descriptor in (self._file, self.bell, self._bell_write_end):
            os.close(descriptor)

    def begin_task(self, limit: int) -> None:
        page = self._page
        page.refused = page.peak = page.waited = page.stage = page.tight = 0
        page.limit = limit

    def allow(self, limit: int, tight: bool) -> None:
        page = self._page
        page.limit, page.tight = limit, tight
        page.answers += 1
        wake_sleepers(self._answers)  # also a memory barrier

    def need(self, pid: int) -> NeedMemory:
        page = self._page
        with contextlib.suppress(BlockingIOError):
            os.read(self.bell, 4096)
        self._correct(pid, thoroughly=False)
        need = NeedMemory(self._total(page.tight), self._total(True), Stage(page.stage), page.loose)
        if need.wanted <= page.limit:
            self.allow(page.limit, page.tight)
        return need

    def lower(self, pid: int, thoroughly: bool = False) -> Holding:
        """Takes back what the tree does not use. Unless `thoroughly`, the root has just rested."""
        page = self._page
        self._correct(pid, thoroughly)
        old = page.limit
        self.allow(min(self._total(page.tight) + SPARE, old), page.tight)
        # A process writes its figure and then reads the limit, so one of us sees the other's.
        if (taken := min(self._total(page.tight), old)) > page.limit:
            self.allow(taken, page.tight)
        return Holding(page.limit, page.peak, min(page.loose, page.limit))

    def trim(self, keep: int | None, then: Callable[[], None]) -> None:
        """Has the root give back its loose heap, if the tree holds more than `keep`."""
        page, loop = self._page, asyncio.get_running_loop()

        def look(looks_left: int) -> None:
            if page.untidy and looks_left:
                wake_sleepers(ctypes.addressof(page) + Page.spawns.offset)
                loop.call_later(0.001, look, looks_left - 1)
                return
            if page.untidy:
                page.loose = 0  # or it would be asked for again and again
            loop.call_soon(then)

        if keep is not None and min(page.loose, self.touched - keep) >= LEAST_LOOSE:
            page.untidy = 1
        look(TRIM_LOOKS)

    def _members(self) -> list[Member]:
        page = self._page
        return [member for member in page.members[: page.count] if member.pid]

    def _total(self, tight: bool) -> int:
        page = self._page
        total: int = page.shared + page.correction + page.foreign
        for member in self._members():
            total += (member.least if tight else member.wanted) - _freed(member)
        return total

    def _correct(self, pid: int, thoroughly: bool) -> None:
        """A process can't report what it frees before it sleeps, or that it has ended."""
        page = self._page
        if thoroughly or page.count > 1:
            for member in self._members():
                _measure(member)
        made = page.shared
        if thoroughly or made != self._surveyed or made + page.correction > MIB:
            in_maps = made != self._surveyed or made + page.correction > 0
            page.correction = shared_memory(list(process_tree(pid)), in_maps) - made
            self._surveyed = made


def _measure(member: Member) -> None:
    """Notes how a process differs from its latest report. Its next report makes that void."""
    turn, reported = member.turn, member.resident
    if not (resident := anonymous_memory(member.pid)):
        member.wanted = member.least = member.touched = member.freed = member.pid = 0
    elif turn % 2 == 0:
        freed = reported - resident
        if freed < 0:  # growth counts if it was not announced, as when it is the kernel's doing
            member.freed = min(freed + member.least - member.touched, 0)
        else:
            member.freed = min(max(freed - member.lent, 0), member.touched)
        member.freed_in = turn


def _freed(member: Member) -> int:
    """To be read after the figure that it corrects."""
    return member.freed if member.freed_in == member.turn else 0
