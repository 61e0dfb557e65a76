"""Answers processes that wait for memory, for their next inputs, or for room for a result."""

from __future__ import annotations

from math import inf

from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.paging import KEPT_BACK
from slackwater.core.worker.processes.process import Process, State, pinned_bytes
from slackwater.core.worker.processes.tree import FRESH_FORK
from slackwater.core.worker.reclaiming import (
    PATIENCE_SECONDS,
    When,
    reclaim,
    spare_heaps,
    take_back,
)
from slackwater.core.worker.records import Task
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol import slots as process
from slackwater.protocol.memory import LEAST_FREE_HEAP, Allow, NeedMemory, Stage

DISK_ROUND_TRIP_RATE = 512 << 20  # bytes a second, to write a result and read it back
# The first in line waits for running tasks about as long as ousting one would lose, within these.
LEAST_WAIT_SECONDS, MOST_WAIT_SECONDS = 6.0, 15.0
DEAR_SECONDS = 60.0  # a task that can't start again is paged, sooner than oust one so much older
SHRINKING_SECONDS = 2.0  # in which the worker itself gives back what it has freed
ASIDE_SECONDS = 2.0  # before memory is again freed for an idle process that could not have any
HEADROOM = 1 / 3  # of its growth so far, that is left for a task that is still growing
MOST_FORESEEN = 8  # or up to this many times that growth, if a similar task has needed so much


class Grants:
    """Results go first, since storing one ends a task. Then the oldest task goes first.

    Memory is freed only for the first in line, or for a result. The others get what is available
    while the first waits for a task to end, as that may let one of them end.

    No wait lasts, whatever else is running. The youngest task is ousted at once if the end of all
    that don't wait would let no waiting one go on, and otherwise within MOST_WAIT_SECONDS: they may
    be long, or be waiting for a lock. So the oldest always gets what it asks for or all there is.
    """

    def __init__(self, store: Store, slots: Slots, tasks: Tasks) -> None:
        self.waiting_since = 0.0  # of the first in line, if `advance` left it waiting
        self._ledger = store.ledger
        self._store = store
        self._slots = slots
        self._tasks = tasks
        self._endings = tasks.endings
        self._board = tasks.board

    def advance(self) -> When:
        """Returns what the first process that is left waiting waits for: NOW if there is none."""
        self._endings.paging.advance()
        while line := self._line():
            first = line[0]
            self.waiting_since = first.waiting_since or 0.0
            when = self._serve(first, line)
            if when is When.NOW or self._board.clear():
                continue
            served = [slot for slot in line[1:] if self._serve_out_of_turn(slot, when)]
            if when is When.NEVER:
                if not served:
                    self._break_deadlock(line, self._last(line) if len(line) > 1 else None)
            elif when is When.AFTER_TASKS and not served and (victim := self._victim(line)):
                self._break_deadlock(line, victim)
            else:
                return when
        return When.NOW

    def _last(self, line: list[Process]) -> Process:
        """The youngest, but ousting one that holds little would only start it again in vain."""
        large = [each for each in line[1:] if _weight(each) > self._ledger.usable // 16]
        return (line if line[-1].task is None else list(filter(_may_oust, large)) or line)[-1]

    def _victim(self, line: list[Process]) -> Process | None:
        """The task to oust, if the line should wait no longer for those that are working."""
        first, now = line[0], self._store.now
        first.stuck_since = first.stuck_since or now
        waited = now - first.stuck_since
        if waited <= PATIENCE_SECONDS or first.task is None:
            return first if waited > MOST_WAIT_SECONDS else None
        working, available = self._slots.working(), self._ledger.available
        short = min(s.request.least - s.allowance - available if s.request else 0 for s in line)
        last = self._last(line)
        # One that has run far longer than the victim is not likely to end in time.
        oldest = now - LEAST_WAIT_SECONDS - 2 * (now - last.started)
        coming = sum(_weight(each) for each in working if each.started > oldest)
        is_hopeless = last is not first and short > coming
        if is_hopeless and (last.task is None or _may_oust(last)):
            return last
        large = [each for each in working if _weight(each) > max(short, self._slots.share) // 2]
        victim = max(filter(_may_oust, [first, last, *large]), key=_age, default=None)
        may_page = first.task.is_tied and first.request and self._endings.paging.may_begin(first)
        if victim is None or (may_page and victim.started < first.started - DEAR_SECONDS):
            return first if may_page and waited > 2 * MOST_WAIT_SECONDS else None
        lost = first.stuck_since - victim.started
        return victim if waited > min(max(lost, LEAST_WAIT_SECONDS), MOST_WAIT_SECONDS) else None

    def _line(self) -> list[Process]:
        """Those that wait for memory. A task whose inputs are on their way is not among them."""
        line, store = [], self._store
        for slot in self._slots.all + self._slots.parents:
            task = slot.task
            if slot.request is not None and slot in self._slots.parents:
                self._pay_for_forks(slot, slot.request)
            if slot.request is not None and task is None and store.now < slot.aside_until:
                slot.waiting_since = slot.stuck_since = None
                self._grant(slot, slot.request)
                continue
            staged = task is not None and task.losses_when_staged == store.losses
            if task and staged and task.has_inputs(store):
                self._serve_inputs(slot, task)  # before anyone can push them out again
            if slot.request is None and (slot.need is None or staged):
                slot.waiting_since = None
            else:
                slot.waiting_since = slot.waiting_since or store.now
                line.append(slot)
        return line and sorted(line, key=_rank)

    def _pay_for_forks(self, parent: Process, need: NeedMemory) -> None:
        """A fork counts as its parent's for a moment, although its own slot has reserved for it."""
        forks = sum(s.origin is parent and s.state is State.STARTING for s in self._slots.everyone)
        if 0 < need.wanted - parent.allowance <= FRESH_FORK * forks:
            parent.charge(need.wanted)
            parent.note_growth(need, self._store.now)
            self._slots.tell(parent, Allow(parent.allowance, parent.denied))

    def _serve(self, slot: Process, line: list[Process]) -> When:
        if slot.request is not None:
            return self._serve_memory(slot, slot.request, line)
        assert slot.task is not None
        if isinstance(slot.need, process.NeedOutput):
            return self._serve_output(slot, slot.task, slot.need.size)
        if short := self._serve_inputs(slot, slot.task):
            if self._board.clear():
                return When.NOW
            inputs = [each.key for each in slot.next_inputs]
            return reclaim(self._store, self._slots, short, slot, inputs, self.waiting_since)
        return When.NOW

    def _serve_out_of_turn(self, slot: Process, first_waits: When) -> bool:
        if slot.request is not None:
            growth = slot.request.wanted - slot.allowance
            # Memory that is being freed for the first in line is not for others to use up.
            is_small = growth <= self._slots.small_grant and slot.request.exposed <= slot.exposed
            modest = first_waits is not When.SOON or is_small
            yields = first_waits is not When.NEVER and self._must_yield(slot, slot.request)
            return modest and not yields and self._grant(slot, slot.request)
        if slot.task is None or first_waits is When.SOON:
            return False
        if isinstance(slot.need, process.NeedOutput):
            return self._serve_output(slot, slot.task, slot.need.size) is When.NOW
        return not self._serve_inputs(slot, slot.task)

    def _serve_memory(self, slot: Process, need: NeedMemory, line: list[Process]) -> When:
        ledger = self._ledger
        if self._must_yield(slot, need):
            return When.AFTER_TASKS
        if need.exposed and self._clears_room_for_burst(slot, need):
            return When.SOON
        lacks_reserve = slot.denied and need.exposed > 0
        extra = self._extra(slot, need) if len(line) == 1 and not lacks_reserve else 0
        is_too_much = slot.pager and need.wanted > max(self._most_for(slot), slot.allowance)
        if (not is_too_much and self._grant(slot, need, extra)) or self._board.clear():
            return When.NOW
        if slot.denied and need.stage is not Stage.STORING and slot.output is not None:
            self._slots.drop_output(slot)  # a process that was denied asks for that space afresh
            return When.NOW
        if slot.pager and self._store.now < self.waiting_since + SHRINKING_SECONDS:
            return When.SOON  # one of its processes may have yet to page out
        if need.wanted > self._most_for(slot):  # so nothing is spilled or waited for in vain
            if need.free_heap >= LEAST_FREE_HEAP:
                self._slots.recount(slot, keep=0)
            if slot.recounting:  # it asks again afterwards, perhaps for less
                return When.SOON
            since = min(ledger.swelled_at, self.waiting_since + SHRINKING_SECONDS)
            if need.wanted < ledger.cap and self._store.now < since + SHRINKING_SECONDS:
                return When.SOON
            self._refuse(slot, need.wanted)
            return When.NOW
        short = need.wanted - slot.allowance - ledger.available
        when = reclaim(self._store, self._slots, short, slot, (), self.waiting_since)
        if when is When.AFTER_TASKS and self._store.now - self.waiting_since > PATIENCE_SECONDS:
            if not slot.denied and need.least <= slot.allowance + ledger.available:
                self._tighten(slot)
                return When.NOW
            if slot.task is None and slot.is_idle:  # a thread that outlived its task
                self._turn_away(slot)
                return When.NOW
        return when

    def _clears_room_for_burst(self, slot: Process, need: NeedMemory) -> bool:
        """That room is not granted, as idle pools would then keep other tasks from running."""
        others = self._slots.exposed - slot.exposed
        room = max(need.wanted - slot.allowance, 0) + need.exposed + others
        if (short := room - self._ledger.available) > 0:
            self._store.evict(short)
        self._ledger.settle(spare=room)
        return short > 0 and self._store.leaving > 0

    def _must_yield(self, slot: Process, need: NeedMemory) -> bool:
        """Whether to wait for an older task, because not all that are growing could go on.

        If all such tasks grew at one pace they would fill memory together, and one would be ousted.
        """
        wanted, now = need.wanted - need.free_heap, self._store.now
        if need.wanted <= slot.allowance or need.stage is Stage.STORING or slot.pager:
            return False
        waited = now - (slot.stuck_since or now)
        if waited >= MOST_WAIT_SECONDS:
            slot.in_vain_since = now - waited
        elif self._would_crowd(slot, wanted):
            return True
        if wanted <= slot.expected or waited > LEAST_WAIT_SECONDS / 2:
            return False
        own = max(wanted, _foreseen(slot, slot.peak))
        claims, is_worth_waiting = own + pinned_bytes(self._slots.all) + self._ledger.heap, False
        for each in self._slots.everyone:
            claim = max(each.held, each.expected) if each.task else each.held
            if each.task and _age(each) < _age(slot):
                if is_growing := each.is_growing(now):
                    grown = each.peak - each.base
                    claim = max(each.peak, _foreseen(each, each.grew_from))
                    if grown > each.task.run.most_scratch * 9 // 8:  # as no similar task has
                        claim += int(grown * HEADROOM)
                is_worth_waiting |= (is_growing or own > wanted) and each.waiting_since is None
            claims += claim * (each is not slot)
        return is_worth_waiting and claims > self._ledger.usable

    def _would_crowd(self, slot: Process, wanted: int) -> bool:
        """A task that has had effects can't give way, so it leaves older ones room to finish.

        But not one that has rested through a whole wait, or each step of growth would wait again.
        """
        ledger, slots = self._ledger, self._slots
        is_large = wanted - slot.base > ledger.usable // (4 * slots.count)
        if not (is_large and slot.task and slot.task.must_go_on) or self._may_meet(slot, wanted):
            return False
        to_come, taken = 0, wanted + pinned_bytes(slots.all) + ledger.heap
        for each in slots.everyone:
            is_going = each.task and not (each.is_blocked or each.has_seceded)
            if is_going and _age(each) < _age(slot):
                if each.request or max(each.started, each.rose_at) > slot.in_vain_since:
                    to_come += self._tasks.acting.to_come(each)
                taken += each.held
            elif each is not slot:
                taken += each.allowance
        taken += max(slots.free_slots, 0) * ledger.usable // (2 * slots.count)  # as may be lent
        return to_come > max(ledger.usable - taken, 0)

    def _may_meet(self, slot: Process, wanted: int) -> bool:
        """Whether a similar task has long stayed at about this size, which all of them could have.

        It may be waiting for the others, so they don't take turns on the way there. If they are
        known to need more, one must first have waited in vain.
        """
        tasks = {each: each.task.run.group for each in self._slots.all if each.task}
        similar = [each for each, group in tasks.items() if group == tasks.get(slot)]
        is_known = slot.task and self._tasks.acting.need_of(slot.task) > self._slots.small_grant
        if is_known and all(each.in_vain_since < each.started for each in similar):
            return False
        since = self._store.now - MOST_WAIT_SECONDS
        resting = (e for e in similar if not e.request and max(e.started, e.rose_at) <= since)
        level = max((each.held - each.base for each in resting), default=0)
        fits = sum(each.base + level for each in similar) <= self._ledger.usable
        return fits and wanted - slot.base <= level * 3 // 2

    def _extra(self, slot: Process, need: NeedMemory) -> int:
        """More than was asked for, so that a growing task asks seldom. It can be taken back."""
        if slot.pager or (slot.task is None and slot.is_idle):  # a parent stays charged for it
            return 0
        ledger, shares = self._ledger, 2 * self._slots.count
        growth = need.wanted - slot.allowance
        if slot.task and self._tasks.acting.is_in_turns(slot.task):
            return max(min(self._slots.small_grant, (ledger.available - growth) // 2), 0)
        likely = max(slot.expected - need.wanted, (need.wanted - need.free_heap - slot.base) // 4)
        kept = growth + (slot.task.surprise if slot.task else 0)
        cheap = (ledger.untouched - kept) // shares  # it takes no warm page from the arena
        if slot.task and slot.task.is_untried and self._slots.count > 1:
            cheap = 0  # after an effect, it could keep that from the other slots
        return max(cheap, min(likely, (ledger.available - growth) // 2), 0)

    def _most_for(self, slot: Process) -> int:
        """What a process could have with every result spilled and every other process ended."""
        others = self._slots.least_beside(slot)
        others += self._ledger.usable // (2 * KEPT_BACK) if slot.pager else 0
        return self._ledger.for_one_task - pinned_bytes([slot]) - others

    def _grant(self, slot: Process, need: NeedMemory, extra: int = 0) -> bool:
        if grows := need.wanted > slot.allowance:
            if not slot.grow(need.wanted + extra - slot.allowance):
                return False
            slot.counted_at = -inf
        if grows or need.exposed:
            slot.exposed = max(slot.exposed, need.exposed) if slot.task else 0
            self._slots.tell(slot, Allow(slot.allowance, slot.denied, need.exposed))
        slot.note_growth(need, self._store.now)
        if slot.need is None:
            slot.waiting_since = slot.stuck_since = None
        return True

    def _tighten(self, slot: Process) -> None:
        """The process gives back its free heap, and asks again for only what it must have."""
        slot.denied, slot.request = True, None
        self._slots.tell(slot, Allow(slot.allowance, denied=True))

    def _refuse(self, slot: Process, size: int) -> None:
        if slot.request is not None and not slot.denied:
            self._tighten(slot)
        elif slot.task is None and self._endings.paging.may_begin(slot):
            self._endings.paging.begin(slot)
        elif slot.task is None:
            self._turn_away(slot)
        else:
            self._endings.cannot_fit(slot, size)

    def _turn_away(self, slot: Process) -> None:
        """It has no task. One that keeps an actor, or the like, waits outside the line instead.

        Its next task is paged if need be. But it takes none while it is stuck in an order.
        """
        may_go_on = slot.is_idle or any(each.task for each in self._slots.everyone)
        if slot.kept and may_go_on:
            slot.aside_until = self._store.now + ASIDE_SECONDS
        else:
            self._slots.end(slot)

    def _break_deadlock(self, line: list[Process], victim: Process | None) -> None:
        """Nothing more can be freed. With no victim, the only running task does not fit."""
        if hopeful := [slot for slot in line if slot.request is not None and not slot.denied]:
            for slot in hopeful:
                self._tighten(slot)
        elif victim is None:
            self._refuse(line[0], line[0].request.wanted if line[0].request else 0)
        elif victim.task is None:
            self._turn_away(victim)
        else:
            if request := line[0].request:  # or else the victim might start again in that room
                line[0].expected = max(line[0].expected, request.wanted)
            if victim.pager:  # it may only be slow to page out, and can't be paged again
                others = (each for each in reversed(line) if each.task and each.task.is_tied)
                victim = next(filter(self._endings.paging.may_begin, others), victim)
            self._endings.oust(victim)

    def _serve_output(self, slot: Process, task: Task, size: int) -> When:
        ledger, store = self._ledger, self._store
        short = whole_pages(size) - ledger.available
        if short > 0 and (self._board.clear() or spare_heaps(store, self._slots, short)):
            return When.NOW
        if short > 0 and size + slot.held < self._most_for(slot):
            if take_back(self._slots, short, slot):
                return When.SOON
            if size > ledger.usable // 8 and self._others_may_free(size, short):
                return When.SOON
            if store.evict(short) and whole_pages(size) > ledger.available:
                return When.SOON
        if (offset := ledger.reserve_pages(size)) is not None:
            slot.output = Copy(task.run.key, size, 0, offset=offset)
            self._answer(slot, process.Granted(offset=offset))
        elif (offset := store.reserve_disk(size)) is not None:
            slot.output = Copy(task.run.key, size, 0, disk=offset)
            self._answer(slot, process.Granted(offset=offset, to_disk=True))
        else:
            self._endings.cannot_fit(slot, slot.allowance + size)
        return When.NOW

    def _others_may_free(self, size: int, short: int) -> bool:
        """Whether other processes may give back enough sooner than the disk could take a result."""
        slots, since = self._slots, self._store.now - size / DISK_ROUND_TRIP_RATE
        young = [s for s in slots.all if s.task and s.waiting_since is None and s.started > since]
        resting = [each for each in slots.all if not (each.task or each.shrunk or each.request)]
        scratch = sum(each.allowance - each.base for each in young)
        if may_free := scratch + sum(s.allowance - s.fresh_size for s in resting) >= short:
            slots.shrink_idle()
        return may_free

    def _serve_inputs(self, slot: Process, task: Task) -> int:
        """Stages the next step's inputs, and hands them over if they are there.

        Returns the bytes that are lacking.
        """
        inputs = slot.next_inputs
        short = task.stage(self._store, [each for each in inputs if each.data is None])
        if short is None:
            self._board.clear()
            self._endings.end(task)  # an input is out of date
        elif not short and task.has_inputs(self._store):
            task.losses_when_staged, task.is_crowded = -1, True
            placed = self._slots.pin(slot.pinned, task, inputs, are_asked_for=True)
            self._answer(slot, process.Granted(placed))
        return short or 0

    def _answer(self, slot: Process, granted: process.Granted) -> None:
        slot.need = slot.waiting_since = slot.stuck_since = None
        self._slots.tell(slot, granted)


def _foreseen(slot: Process, size: int) -> int:
    """What a task may come to hold, that has grown to this size and has then asked for more."""
    most = slot.task.run.most_scratch if slot.task else 0
    return slot.base + min(most, (size - slot.base) * MOST_FORESEEN)


def _may_oust(slot: Process) -> bool:
    task = slot.task
    return task is not None and not (task.is_tied or task.run.sets_up or slot.pager)


def _weight(slot: Process) -> int:
    """The most that its task's end could free."""
    return slot.allowance + pinned_bytes([slot]) + (slot.output.size if slot.output else 0)


def _age(slot: Process) -> tuple[bool, int, float, int]:
    """The oldest is least. Tasks that can't start again count as oldest, the largest first, as
    only its end frees its memory. Then come ousted ones."""
    task = slot.task
    if task and (task.is_tied or slot.pager):
        return False, slot.base - max(slot.peak, slot.held), slot.started, slot.index
    return task is not None, -task.ousted if task else 0, slot.started, slot.index


def _rank(slot: Process) -> tuple[bool, bool, tuple[bool, int, float, int]]:
    storing = isinstance(slot.need, process.NeedOutput) or (
        slot.request is not None and slot.request.stage is Stage.STORING
    )
    return slot.task is None, not storing, _age(slot)
