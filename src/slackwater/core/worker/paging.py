"""Pages a running task's own memory to disk, when it can have no more. See journal/paging.md.

Its process keeps within a *window* by itself (system/native/gate/paging.c). What is decided here is
how large that is, how much a fault brings back, and when to give up.
"""

from __future__ import annotations

import errno

from msgspec.structs import replace

from slackwater.config.limits import HUGE_PAGE, MIB, MOST_CAPS, PAGE
from slackwater.core.worker.disk import AT_LIMIT, NO_LIMIT, Disk
from slackwater.core.worker.processes.accounts import Pager
from slackwater.core.worker.processes.process import Process, pinned_bytes
from slackwater.core.worker.reclaiming import RECOUNT_SECONDS, take_back
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.memory import Allow, Paged, Window

LEAST_WINDOW = 32 * MIB
KEPT_BACK = 16  # one part in so many of usable memory is for transfers and small tasks
FILL_A_TICK = 10 * MIB  # by one thread, in the millisecond between two of its looks
COARSE = HUGE_PAGE if HUGE_PAGE == 2 * MIB else PAGE
LEAST_SPAN, MOST_SPAN = 8 * PAGE, 128 * PAGE
LEAST_SEEN = 64  # faults that have mostly gone on with old streams, after which those are known
# A task is judged whenever it has paged in this many windows, or for this long.
TRIAL_WINDOWS, TRIAL_SECONDS = 2, 4.0
STEADY_SECONDS = 15.0  # for which its streams, once known, are taken to stay the same
# Seconds of computing for each fault, below which it is idle. Adding up 2 MiB takes 100 µs.
LEAST_COARSE_WORK, LEAST_FINE_WORK = 60e-6, 15e-6
MOST_IDLE_SWEEPS = 20
MOST_SLOW_SWEEPS, MOST_SLOWDOWN = 100, 10
# One that has shown this many streams uses little of what it sweeps, and is given less time.
MANY_STREAMS, CRAWLING_SLOWDOWN, CRAWLING_SECONDS = 64, 7, 100.0
THRASHING_SECONDS = 20.0  # with faults of either size. It then fails, once that is half of its time
# A busy machine may take far longer than this, which is not the task's fault.
QUIET_BYTES_A_SECOND, QUIET_FAULT_SECONDS = 500e6, 250e-6

DISK_FAILS = "the spill disk is full or failing"
_THRASHES = "it uses that memory in no order, and did next to nothing but wait for the disk"
_OBSTACLES = {
    errno.ENOSPC: "the spill disk is full",
    errno.EDQUOT: "the spill disk is full",
    errno.EBUSY: "one of its threads could not be stopped",
    errno.EBADF: "it has closed the file that it was paged to",
    errno.EMFILE: "it has so many files open that none is left for that",
    errno.EMSGSIZE: "another wrote into the midst of an append that was too large for one call",
    errno.EIO: DISK_FAILS,
    errno.EROFS: DISK_FAILS,
    errno.ENODEV: "a device may be using its memory",
}


def most_paged(cap: int, disk: Disk) -> int:
    """For one task. One that never stops growing must not fill a disk that others may share."""
    return MOST_CAPS * cap if disk.limit == NO_LIMIT else disk.limit


class Paging:
    def __init__(self, store: Store, slots: Slots) -> None:
        self._store = store
        self._ledger = store.ledger
        self._slots = slots
        self._pagers: list[Process] = []

    @property
    def on_disk(self) -> int:
        return sum(each.pager.latest.on_disk for each in self._pagers if each.pager)

    def may_begin(self, slot: Process) -> bool:
        """Set-up is never paged, as every later process would inherit that.

        One with no task is, if it keeps an actor or the like, until its next task ends.
        """
        task, disk = slot.task, self._store.disk
        is_of_use = not task.run.sets_up if task else slot.kept
        if not is_of_use or slot.pager or slot not in self._slots.all:
            return False
        if slot.request and slot.request.unpageable > self._ledger.usable * 7 // 8 - LEAST_WINDOW:
            return False
        return disk.takes_pages and disk.room > max(slot.held, LEAST_WINDOW)

    def begin(self, slot: Process) -> None:
        slot.pager = Pager(Window(0, COARSE, FILL_A_TICK), self._store.now)
        slot.is_spent, slot.request = not slot.is_home, None
        slot.waiting_since = slot.stuck_since = None
        self._pagers = [*(each for each in self._pagers if each is not slot), slot]
        self.advance()

    def end(self, slot: Process) -> None:
        """Its task has ended. If the process goes on, it asks for memory as any other does."""
        if slot.pager:
            self._slots.tell(slot, Window(0, COARSE, 0))
            self._slots.recount(slot)
            slot.pager = None

    def advance(self) -> None:
        """Shares among paged tasks all that others don't need."""
        if not self._pagers:
            return
        self._pagers = [each for each in self._pagers if each.pager and each in self._slots.all]
        slots = self._slots
        has_others = slots.queue or any(each.task and not _waits(each) for each in slots.all)
        hosts = {e.task.run.host for e in slots.all if e.task and not e.has_seceded}  # at work
        busy = [e for e in self._pagers if e.task and (e.task.run.key in hosts or not _waits(e))]
        running = busy if has_others else [each for each in self._pagers if each.task]
        share = self._room(running) // max(len(running), 1)
        for slot in self._pagers:
            slot.expected = self._ledger.usable if slot in running else LEAST_WINDOW
            self._resize(slot, max(share * (slot in running), LEAST_WINDOW))

    def _room(self, running: list[Process]) -> int:
        slots, ledger = self._slots, self._ledger
        taken = ledger.usable // KEPT_BACK + ledger.heap + pinned_bytes(slots.all)
        for each in slots.everyone:
            taken += sum(wanted.size for wanted in each.next_inputs)
            if each.pager:
                taken += LEAST_WINDOW * (each not in running)
            else:  # one that can start again later is left to wait
                is_tied = each.task.is_tied if each.task else bool(each.kept)
                taken += each.request.wanted if is_tied and each.request else each.allowance
        return ledger.usable - taken

    def _resize(self, slot: Process, size: int) -> None:
        assert slot.pager is not None
        window, step = slot.pager.window, size // 16
        if (short := size - slot.allowance) > 0 and not slot.recounting:
            if (growth := min(short, self._ledger.available)) > step and slot.grow(growth):
                self._slots.tell(slot, Allow(slot.allowance, slot.denied))
            elif short > step and not take_back(self._slots, short, slot):
                self._slots.shrink_idle()
                self._store.evict(short - self._ledger.available, self._kept_beside(slot))
        if abs((size := min(size, slot.allowance)) - window.size) > step or not window.size:
            slot.pager.window = replace(window, size=size)
            self._slots.tell(slot, slot.pager.window)
        elif slot.allowance > window.size + 2 * step and not slot.request:
            self._slots.recount(slot, older_than=RECOUNT_SECONDS)

    def _kept_beside(self, slot: Process) -> set[int] | None:
        """The inputs that stay in memory: all but those that only it takes, and has let go of."""
        uses, inputs = self._store.uses, slot.task.stored if slot.task else ()
        own = {each.key for each in inputs if uses.get(each.key) == 1}
        own -= {each.key for each in slot.next_inputs}
        return uses.keys() - own if own else None

    def note(self, slot: Process, paged: Paged) -> str:
        """Returns why its task can't go on, if it can't."""
        pager, disk = slot.pager, self._store.disk
        assert pager is not None
        last, pager.latest = pager.latest, paged
        pager.most_on_disk = max(pager.most_on_disk, paged.on_disk)
        pager.most_streams = max(pager.most_streams, paged.streams)
        pager.disk_seconds += _disk_seconds(pager.window, last, paged)
        if paged.error:
            return (
                _OBSTACLES.get(paged.error) or f"paging failed ({errno.errorcode.get(paged.error)})"
            )
        in_all = self.on_disk
        if disk.used + disk.lent + in_all > disk.limit:
            return AT_LIMIT
        if disk.free_space < min(self._ledger.cap, in_all):  # which results will need
            return _OBSTACLES[errno.ENOSPC]
        if paged.on_disk > most_paged(self._ledger.cap, disk):
            return f"that is over {MOST_CAPS} caps, which is allowed only with a spill limit"
        self._judge(slot, pager, last, paged)
        return _THRASHES if self._thrashes(slot, pager) else ""

    def _thrashes(self, slot: Process, pager: Pager) -> bool:
        """It reads pages in no order, or sweeps its memory many times for a few bytes of each."""
        now, paged, before = self._store.now, pager.latest, pager.useful
        size = paged.read - before.read
        is_alone = not any(each.task for each in self._slots.all if each is not slot)
        is_useful = paged.worked - before.worked > size // COARSE * LEAST_COARSE_WORK
        if not is_alone or (size > pager.size and is_useful):  # with others gone, it gets more
            pager.useful, pager.useful_at = paged, now
        if not is_alone:
            pager.thrashed = 0.0
        sweeps = (paged.read - pager.useful.read) // pager.size
        wasted = max(pager.thrashed, now - pager.useful_at if sweeps >= MOST_IDLE_SWEEPS else 0)
        seconds = now - pager.began
        quiet = min(seconds, paged.worked + pager.disk_seconds)  # as on a machine of its own
        if is_alone and paged.read > MOST_SLOW_SWEEPS * pager.size and quiet:
            wasted = max(wasted, seconds * (1 - MOST_SLOWDOWN * paged.worked / quiet))
        if is_alone and _crawls(pager, quiet):
            wasted = seconds
        is_long = wasted * quiet >= THRASHING_SECONDS * seconds > 0
        return is_long and wasted >= (now - slot.started) / 2

    def _judge(self, slot: Process, pager: Pager, last: Paged, paged: Paged) -> None:
        """Large faults are many times as quick in order, and small ones waste less out of order.

        So a task that computes little with large ones is given small ones, which show how many
        *streams* it reads from. Large ones are tried again after a while, as that may change.
        """
        now, window, before = self._store.now, pager.window, pager.judged
        size, seconds = paged.read - before.read, now - pager.judged_at
        work, span = paged.worked - before.worked, window.span
        if not span:
            if size < TRIAL_WINDOWS * window.size and seconds < TRIAL_SECONDS:
                return
            is_idle = work < min(size // COARSE * LEAST_COARSE_WORK, seconds / 8)
            span = PAGE if is_idle and now > pager.trusted and not paged.has_children else 0
            pager.thrashed = pager.thrashed + seconds if span else 0.0
        elif span == PAGE and (span := _span(window.size, last, paged)) != PAGE:
            pager.thrashed, pager.trusted = 0.0, 0.0 if span else now + STEADY_SECONDS
        elif seconds < (TRIAL_SECONDS if span == PAGE else STEADY_SECONDS):
            return
        elif span == PAGE or size < window.size or paged.streams * COARSE < window.size:
            is_idle = span == PAGE and work < min(size // PAGE * LEAST_FINE_WORK, seconds / 8)
            span, pager.thrashed = 0, pager.thrashed + seconds if is_idle else 0.0
        pager.judged, pager.judged_at = paged, now
        if span != window.span:
            pager.window = replace(window, granule=PAGE if span else COARSE, span=span)
            self._slots.tell(slot, pager.window)


def _disk_seconds(window: Window, last: Paged, paged: Paged) -> float:
    read, written = max(paged.read - last.read, 0), max(paged.written - last.written, 0)
    faults = read / (window.span or COARSE)
    return faults * QUIET_FAULT_SECONDS + (read + written) / QUIET_BYTES_A_SECOND


def _crawls(pager: Pager, seconds: float) -> bool:
    """Picking a few bytes from each page takes as much CPU as a sum, and so passes for work."""
    is_slow = seconds > max(CRAWLING_SECONDS, CRAWLING_SLOWDOWN * pager.latest.worked)
    has_swept = pager.latest.read > MOST_IDLE_SWEEPS * pager.size
    return is_slow and has_swept and pager.most_streams >= MANY_STREAMS


def _span(window: int, last: Paged, paged: Paged) -> int:
    """What each stream has room for: 0 for a large fault, and a page until they are known."""
    faults, new = (paged.read - last.read) // PAGE, abs(paged.streams - last.streams)
    if not (last.streams and paged.streams) or faults < max(3 * new, LEAST_SEEN):
        return PAGE
    if (room := window * 7 // 8 // paged.streams) >= 2 * COARSE:
        return 0
    return min(1 << room.bit_length() - 1, MOST_SPAN) if room >= LEAST_SPAN else PAGE


def _waits(slot: Process) -> bool:
    return slot.has_seceded or slot.is_blocked
