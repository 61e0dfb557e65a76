"""The worker's side of the gate: the page that it shares with one task process's tree."""

from __future__ import annotations

import asyncio
import contextlib
import ctypes
import errno
import mmap
import os
import re
import secrets
import signal
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path

from slackwater.config.limits import HOLD_SECONDS, MIB
from slackwater.protocol.memory import (
    LEAST_FREE_HEAP,
    SPARE,
    Holding,
    NeedMemory,
    Paged,
    Stage,
    Window,
)
from slackwater.runtime.measures import process_tree
from slackwater.runtime.worker.crowds import Crowd
from slackwater.runtime.worker.guard import the_guard
from slackwater.runtime.worker.hindrances import may_have_commanded
from slackwater.system.build import NATIVE, library
from slackwater.system.folders import memory_devices
from slackwater.system.gate_page import MOST_DEVICES, Page, SizedFile
from slackwater.system.linux import memfd_create, wake_sleepers

TRIM_LOOKS = 100  # a millisecond apart; a thread that waits for memory may hold malloc's lock
# A killed read still fills up to 31 huge pages, and the guard may have waited 30 ms for a core.
MOST_REACH = 128 * MIB
_UNLIMITED = 1 << 62
# The maps of a GPU, an RDMA card or a ring of the kernel's. Those write to pages, not to addresses.
_DEVICE = re.compile(rb" (/dev/(?!shm/|zero)|/\[aio\])")
_SYSTEMS = b"/etc/", b"/usr/", bytes(NATIVE.resolve())  # files there are read by libraries
_RING = b"anon_inode:[io_uring]"  # uvloop, as in a task's client, has one that only changes epoll


class Gate:
    """Whatever the tree does, it holds no more than the limit last set here.

    `bell` becomes readable when a process begins to wait, and now and then while it does.
    """

    def __init__(
        self, cap: int, limit: int, arena: int, ties: bytes = b"", room: Callable[[], int] = int
    ) -> None:
        """`room` gives the node's free memory that this tree's uncounted threads may count on."""
        devices = [os.fstat(arena).st_dev, *sorted(memory_devices())][:MOST_DEVICES]
        self._file = memfd_create("slackwater-gate")
        try:
            os.ftruncate(self._file, ctypes.sizeof(Page))
            self._map = mmap.mmap(self._file, 0)
            self.bell, self._bell_write_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        except OSError:
            os.close(self._file)
            raise
        self._page = page = Page.from_buffer(self._map)
        self._answers = ctypes.addressof(page) + Page.answers.offset
        self._address = ctypes.c_void_p(ctypes.addressof(page))
        self._native = _native()
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"
        page.bell = f"/proc/{os.getpid()}/fd/{self.bell}".encode()
        page.ties = ties
        page.limit, page.largest, page.longest_hold = limit, cap, int(HOLD_SECONDS * 1e6)
        page.reach = min(cap // 4, MOST_REACH)
        page.mark = _UNLIMITED + secrets.randbits(61)
        page.arena, page.arena_inode = arena, os.fstat(arena).st_ino
        page.memory_devices[: len(devices)] = devices
        for at, log in enumerate(map(os.fstat, (1, 2))):  # which tasks inherit
            page.paid_for[at] = SizedFile(log.st_dev, log.st_ino, _UNLIMITED)
        self.crowd, self._room = Crowd(page), room
        the_guard().watch(self._file)

    @property
    def limit(self) -> int:
        return int(self._page.limit)

    @property
    def is_over(self) -> bool:
        return bool(self._total(self._page.denied) > self._page.limit)

    @property
    def was_refused(self) -> bool:
        return bool(self._page.refused)

    @property
    def outgrew(self) -> int:
        """What the tree held when the guard killed it to keep the cap, or 0."""
        return int(self._page.outgrew)

    @property
    def was_overheld(self) -> bool:
        """Whether the guard killed the tree, as its lease had lapsed."""
        return bool(self._page.overheld)

    @property
    def overreached(self) -> bool:
        """Whether the tree killed itself, as it was about to remove a file that it must spare."""
        return bool(self._page.overreached)

    @property
    def lacked_disk(self) -> bool:
        """Whether that was only because the disk refused a replay's private file."""
        return bool(self._page.lacked_disk)

    @property
    def disk_call(self) -> int:
        """The number of the root's call to the spill disk, or 0 if it is in none or is stopped."""
        page = self._page
        return int(page.disk_calls) if page.disk_calls % 2 and not page.stopped else 0

    @property
    def touched(self) -> int:
        return int(self._native.slackwater_held(self._address))

    def end_family(self) -> bool:
        """Kills all that the process has started, wherever that has gone. True if any was alive."""
        return bool(self._native.slackwater_end_family(self._address))

    def close(self) -> None:
        """Lets go of any process that is spared, such as one that removes shared memory."""
        self.allow(_UNLIMITED, denied=False)
        self._page.closed = 1
        the_guard().forget(self._file)
        for descriptor in (self._file, self.bell, self._bell_write_end):
            os.close(descriptor)

    def begin_task(self, limit: int) -> None:
        page = self._page
        page.refused = page.peak = page.waited = page.stage = page.denied = page.cleared = 0
        page.limit, page.in_task = limit, 1
        self.wake_guard()

    def wake_guard(self) -> None:
        if self._page.dozing:
            self._page.dozing = 0
            the_guard().wake()

    def renew(self, until: float) -> None:
        """Tasks may run until that time on CLOCK_BOOTTIME, unless they are due to be killed."""
        page, now = self._page, time.clock_gettime(time.CLOCK_BOOTTIME)
        if page.fenced and now * 1e6 > page.lease + page.longest_hold:
            return  # the guard may have been frozen too, and not have seen that yet
        page.lease = int(until * 1e6)
        page.answers += 1
        wake_sleepers(self._answers)

    def allow(self, limit: int, denied: bool, cleared: int = 0) -> None:
        page = self._page
        page.limit, page.denied, page.cleared = limit, denied, max(cleared, page.cleared)
        page.answers += 1
        wake_sleepers(self._answers)  # also a memory barrier

    def fit_crowd(self, room: int) -> None:
        if self.crowd.fit(room):
            self._wake_trimmer()  # which sets the timers of threads that sleep

    def may_page(self, size: int) -> None:
        """A block that passes the cap by more than this is refused at once."""
        self._page.pageable = size

    def page(self, window: Window, folder: Path) -> None:
        page = self._page
        if not page.window:
            page.paged_in = page.paged_out = page.worked = 0
            if window.size and _has_device(page.root):
                page.paging_error = errno.ENODEV
                return
        page.page_folder, page.granule = bytes(folder), window.granule
        page.reserve, page.span, page.window = window.reserve, window.span, window.size
        self._wake_trimmer()
        self.allow(page.limit, page.denied)

    def rouse_sleepers(self) -> None:
        """Only the root has a thread that pages it. Others do so at a tick."""
        page = self._page
        if not page.window or self._total(page.denied) + page.reserve <= page.window:
            return
        for each in page.members[: page.count]:
            is_large = each.resident + each.cached > page.window // 32
            if (pid := each.pid) > 0 and pid != page.root and is_large and not each.paging_out:
                with contextlib.suppress(OSError):  # it has ended, or is another user's
                    os.kill(pid, signal.SIGURG)

    def paged(self) -> Paged | None:
        page = self._page
        if not (page.window or page.paging_error):
            return None
        members = page.members[: page.count]
        on_disk = sum(each.on_disk for each in members)
        has_children = any(each.granule and each.pid != page.root for each in members)
        paths = (each for each in reversed(page.read.listed()) if not each.startswith(_SYSTEMS))
        source = next(paths, b"").decode(errors="replace")
        sums = page.paged_in, page.paged_out, page.worked / 1e6
        return Paged(*sums, on_disk, page.paging_error, page.streams, source, has_children)

    @property
    def shared(self) -> Page:
        return self._page

    @property
    def had_effect(self) -> bool:
        """While a task is loading, the count may still be its predecessor's."""
        has_acted = self._page.effects or self._page.is_changing
        return bool(has_acted) and self._page.stage != Stage.LOADING

    @property
    def may_have_acted(self) -> bool:
        """What every optional restart goes by. It also counts connections that no hook reads."""
        is_loading = self._page.stage == Stage.LOADING
        return self.had_effect or (not is_loading and may_have_commanded(self._page))

    @property
    def has_taken_task(self) -> bool:
        return bool(self._page.task) or self._page.stage != Stage.LOADING

    def need(self) -> NeedMemory | None:
        """None if it has been denied and has yet to trim its heap. It rings again after that."""
        page = self._page
        tidying = page.tidying
        with contextlib.suppress(BlockingIOError):
            os.read(self.bell, 4096)
        # The page's total also has the maps made since this survey began, which may be of memory
        # that is counted already. Their makers wait on that total, and ring for another survey.
        shared = self._native.slackwater_survey(self._address, False)
        if self.crowd.is_waiting:
            self.fit_crowd(self._room())
        wanted = shared + self._native.slackwater_private(self._address, page.denied)
        least = shared + self._native.slackwater_private(self._address, True)
        exposed = page.exposed if page.in_task and not page.window else 0
        members = page.members[: page.count] if page.window and not page.stopped else ()
        if any(each.paging_out for each in members):  # so it will soon want less
            wanted = least = min(wanted, page.limit)
        need = NeedMemory(
            wanted, least, Stage(page.stage), page.free_heap, exposed, self.may_have_acted
        )
        need.unpageable = shared + page.foreign
        if need.wanted <= page.limit:
            if exposed <= page.cleared:
                self.allow(page.limit, page.denied)
        elif page.denied and (tidying % 2 or tidying != page.tidying) and not page.stopped:
            return None
        return need

    def lower(self, thoroughly: bool = False) -> Holding:
        """Takes back what the tree does not use. Unless `thoroughly`, the root has just rested."""
        page = self._page
        self._native.slackwater_survey(self._address, thoroughly)
        old = page.limit
        self.allow(min(max(self._total(page.denied) + SPARE, page.window), old), page.denied)
        # A process writes its figure and then reads the limit, so one of us sees the other's.
        if (taken := min(self._total(page.denied), old)) > page.limit:
            self.allow(taken, page.denied)
        return Holding(page.limit, page.peak, min(page.free_heap, page.limit), self.may_have_acted)

    def trim(self, keep: int | None, then: Callable[[], None]) -> None:
        """Has the root give back free heap, at least until the tree holds no more than `keep`."""
        page, loop = self._page, asyncio.get_running_loop()

        def look(looks_left: int) -> None:
            if page.untidy and looks_left:
                self._wake_trimmer()
                loop.call_later(0.001, look, looks_left - 1)
                return
            if page.untidy:
                page.free_heap = 0  # or it would be asked for again and again
            loop.call_soon(then)

        excess = 0 if keep is None else self._total(page.denied) - keep
        if min(page.free_heap, excess) >= LEAST_FREE_HEAP:
            page.untidy = excess
        look(TRIM_LOOKS)

    def _wake_trimmer(self) -> None:
        self._page.trims += 1
        wake_sleepers(ctypes.addressof(self._page) + Page.trims.offset)

    def _total(self, denied: bool) -> int:
        total: int = self._native.slackwater_total(self._address, denied)
        return total


def _has_device(root: int) -> bool:
    for pid in process_tree(root):
        with contextlib.suppress(OSError):
            maps = Path(f"/proc/{pid}/maps").read_bytes()
            if _DEVICE.search(maps) or (_RING in maps and b"/uvloop/" not in maps):
                return True
    return False


@cache
def _native() -> ctypes.PyDLL:
    """The gate's library, for its sums and surveys. Loaded like this, it wraps no call."""
    native = ctypes.PyDLL(str(library("gate")))
    native.slackwater_total.restype = native.slackwater_held.restype = ctypes.c_int64
    native.slackwater_survey.restype = native.slackwater_private.restype = ctypes.c_int64
    return native
