"""Decides when each queued task starts.

A task starts once it has a process, its inputs are in memory, and the memory that it is expected
to need fits beside what the running tasks are expected to need. It is granted only what is
available then. If it grows past that, it waits while room is made: see grants.py.
"""

from __future__ import annotations

from itertools import islice

from slackwater.config.limits import MIB, PAGE
from slackwater.core.worker.effects import GATHER_WINDOW, Copy
from slackwater.core.worker.grants import Grants
from slackwater.core.worker.processes.process import Process, State
from slackwater.core.worker.reclaiming import (
    PATIENCE_SECONDS,
    When,
    reclaim,
    spare_heaps,
    take_back,
)
from slackwater.core.worker.records import Task
from slackwater.core.worker.restarts import Reason
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol.tasks import Describe

LEAST_GRANT = 2 * MIB  # enough to receive a task and begin it
LOOKAHEAD = 32  # queued tasks whose inputs may be brought in early
OUSTED_BEFORE_ALONE = 2  # a task that has been ousted this often is expected to need everything
HELD_BACK_SECONDS = 2.0  # after which a task starts if it may fit, though it is not expected to
SETTLED_SECONDS = 10.0  # a task that has run this long is then taken to need what it holds
# One that has run this long, and this many times as long as the large ones did, is not like them.
OVERDUE_SECONDS, OVERDUE_TIMES = 100.0, 10
BORNE_OUT_TIMES = 20  # as long, that a task waits beside a similar one which is as large as guessed


class Admission:
    """Running tasks are served first, and then the queue, in order.

    Only the first task that lacks memory may use all of `reclaim`'s means. The next few may
    take back unused grants, and evict results that no task wants. They pass the first only while
    it must wait for an older task anyway, so nothing starves. While any task waits for memory, the
    others' inputs are not brought in a second time: it would only push them out again.

    The methods that work on the queue return True if something has changed, so that another pass
    may get further.
    """

    def __init__(self, store: Store, slots: Slots, tasks: Tasks, reserve_share: float) -> None:
        """Inputs that are brought in early leave `reserve_share` of usable memory free."""
        self.blocked = False  # a task waits for memory to be freed
        self.holding_back = False  # a task has a slot, but is not expected to fit beside the others
        self._grants = Grants(store, slots, tasks)
        self._ledger = store.ledger
        self._store = store
        self._slots = slots
        self._tasks = tasks
        self._endings = tasks.endings
        self._board = tasks.board
        self._reserve_share = reserve_share

    def advance(self, count: int | None = None) -> None:
        """Answers running tasks, then works on the first `count` queued ones (default: all)."""
        when = self._grants.advance()
        contended = self.blocked or when is not When.NOW
        self.blocked, self.holding_back = when is not When.NOW, False
        if self.blocked:
            since = self._grants.waiting_since
            waited_long = self._store.now - since > PATIENCE_SECONDS
            if not (when is When.AFTER_TASKS and waited_long and self._runs_older_task(since)):
                return
        may_reclaim = not self.blocked
        beyond = 0 if count is None else max(len(self._slots.queue) - count, 0)
        while (left := len(self._slots.queue) - beyond) > 0:
            most = LOOKAHEAD + len(self._board.offered)
            if self._store.stalled:
                most += sum(self._store.is_stalled(task.stored) for task in self._slots.queue)
            if not self._pass_over_queue(min(left, most), may_reclaim, contended):
                return

    def _pass_over_queue(self, count: int, may_reclaim: bool, contended: bool) -> bool:
        """`may_reclaim` holds while no earlier task is waiting for memory.

        `contended` says that some task, earlier or later, was waiting when it was last served.
        """
        store, slots = self._store, self._slots
        free = slots.free_slots
        may_start = True  # no earlier task keeps this one from an idle process
        for place, task in enumerate(islice(slots.queue, count)):
            if store.stalled and store.is_stalled(task.stored):
                continue
            if free <= 0 and task.fits_card:  # so it can only have its inputs brought in
                is_staged = task.losses_when_staged == store.losses and not task.reused
                if is_staged or task.card is not None or not task.stored:
                    continue
            if task.reused and task.card is None:
                slots.sharing.note_holders(task)
            has_slot = may_start and (free > 0 or task.run.sets_up)
            slot = slots.idle_for(task) if has_slot else None
            if has_slot and slots.short and may_reclaim:
                return self._make_room(task, None, slots.short)
            if task.card is not None:
                if slot is None:
                    continue
                if not self._board.withdraw(task) or task.reused:
                    return True
            if slot is not None and not self._fits_beside_running(task, slot):
                task.waiting_since = task.waiting_since or store.now
                self.holding_back, may_reclaim, slot = True, False, None
                may_start = self._runs_older_task(task.waiting_since)
            first_in_line = slot if may_reclaim else None
            if task.run.outline:
                return first_in_line is not None and self._describe(task, first_in_line)
            if task.from_disk:
                return first_in_line is not None and self._start_from_disk(task, first_in_line)
            if task.losses_when_staged != store.losses and not task.stepwise:
                if store.is_swamped and task.lacks_input(store):
                    may_reclaim = False
                    continue
                gives_way = contended and task.losses_when_staged >= 0
                share = 1.0 if gives_way else self._reserve_share
                keep_free = 0 if first_in_line else int(self._ledger.usable * share)
                short = task.stage(store, task.resident_inputs, keep_free)
                if short is None:
                    self._endings.end(task)
                    return True
                if short > 0 and first_in_line is not None:
                    return self._make_room(task, first_in_line, short)
                if short > 0 and gives_way:
                    continue
                if short > 0:
                    if place <= slots.count and not self.holding_back:
                        self._make_way(short, slot)
                    return False
            if slot is not None and (task.stepwise or task.has_inputs(store)):
                return self._start(task, slot, may_reclaim)
            if slot is not None and task.lost_inputs:
                # A task that took the last free slot could push those inputs out once more.
                may_start = free > 1
            may_reclaim = may_reclaim and slot is None
        return False

    def _runs_older_task(self, since: float) -> bool:
        return any(
            s.task and s.waiting_since is None and s.started < since for s in self._slots.all
        )

    def _fits_beside_running(self, task: Task, slot: Process) -> bool:
        """Whether this task and the running ones could all reach their expected peaks at once."""
        slots, usable, now = self._slots, self._ledger.usable, self._store.now
        if self.blocked and task.surprise > slots.share:
            return False  # it might only join those that wait, and hold memory meanwhile
        expected = task.expected_growth()
        expected += slots.sharing.foreseen(task, slot) if task.reused else 0
        expected += usable if task.reasons and task.ousted >= OUSTED_BEFORE_ALONE else 0
        if expected <= slots.small_grant or not (running := [s for s in slots.all if s.task]):
            return True
        inputs = {copy.key: copy.size for each in running for copy in each.pinned}
        inputs.update((each.key, each.size) for each in task.resident_inputs)
        room = usable - self._ledger.heap - sum(inputs.values()) - slot.held
        room -= sum(each.fresh_size for each in slots.all if not each.task and each is not slot)
        claims = sum(max(each.held, each.expected) for each in running)
        if claims + sum(each.held for each in slots.parents) + expected <= room:
            return True
        if now - (task.waiting_since or now) < HELD_BACK_SECONDS:
            return False
        # What is expected is a guess, which must not keep it waiting for a long task's end.
        settled = [each for each in running if now - each.started > SETTLED_SECONDS]
        claims -= sum(max(each.expected - each.held, 0) for each in settled)
        is_worth_trying = claims <= usable // 8 or 0 < task.ousted <= OUSTED_BEFORE_ALONE
        is_worth_trying |= len(settled) == len(running) and _is_overdue(task, running, now)
        return is_worth_trying and claims + task.least <= room

    def _make_room(self, task: Task, slot: Process | None, short: int) -> bool:
        if self._board.clear():
            return True
        task.waiting_since = task.waiting_since or self._store.now
        inputs = {each.key for each in task.resident_inputs}
        when = reclaim(self._store, self._slots, short, slot, inputs, task.waiting_since)
        if when is When.NEVER:
            self._endings.refuse(task)
            return True
        self.blocked = when is not When.NOW
        return when is When.NOW

    def _make_way(self, short: int, slot: Process | None) -> None:
        """For a task that is not first in line, so only by means that cost others little."""
        store, slots = self._store, self._slots
        if not (spare_heaps(store, slots, short) or take_back(slots, short, slot)):
            store.evict(short)

    def _describe(self, task: Task, slot: Process) -> bool:
        """Makes room for the whole of a Run that came in outline, and asks for it."""
        if not task.description:
            if not self._ledger.reserve(heap=task.run.bulk):
                return self._make_room(task, slot, task.run.bulk - self._ledger.available)
            task.description = task.run.bulk
            self._store.outbox.append(Describe(task.run.key))
        return False

    def _start_from_disk(self, task: Task, slot: Process) -> bool:
        """Modest inputs that other workers have pass through memory, a few at a time."""
        store, waiting, absent = self._store, False, []
        for each in task.stored:
            copy = store.copies.get(each.key)
            if copy and copy.assembled and not copy.window and store.disk.takes_pages:
                store.delete(copy)  # gathering it again is as quick as spilling it
                copy = None
            if copy is None:
                absent.append(each)
                continue
            if copy.checksum != each.checksum:
                self._endings.end(task)
                return True
            if not store.put_on_disk(copy):
                self._endings.refuse(task)
                return True
            is_doubted = Reason.CRASHED in task.reasons and (store.doubted or copy in store.loans)
            waiting |= bool(copy.busy) or copy.packed >= 0 or bool(is_doubted)
        for each in absent:
            is_large = each.size > self._ledger.usable // 2
            if (each.is_section or is_large) and store.disk.takes_pages:
                if (lacking := GATHER_WINDOW + PAGE - self._ledger.available) > 0:
                    return self._make_room(task, slot, lacking)
                if not store.bring_to_disk(each):
                    self._endings.refuse(task)
                    return True
                waiting = True
                continue
            if (short := task.stage(store, [each], self._ledger.usable // 16)) and not waiting:
                return self._make_room(task, slot, short)
            waiting = True
            if short:
                break
        self.blocked = waiting
        return not waiting and self._start(task, slot, may_reclaim=True)

    def _start(self, task: Task, slot: Process, may_reclaim: bool) -> bool:
        ledger, slots, run = self._ledger, self._slots, task.run
        expected = task.expected_growth()
        is_in_turns = self._tasks.acting.is_in_turns(task)
        has_free_heap = slot.free_heap > slots.small_grant and not slot.shrunk
        if (is_in_turns and has_free_heap) or slots.is_cramped(slot, task, expected):
            slots.clear(slot)
            return True
        least = LEAST_GRANT + run.bulk // 2
        if Reason.OUTGREW in task.reasons:  # it can't wait, so all that can be is spilled first
            inputs = sum(each.size for each in task.resident_inputs)
            least = max(least, ledger.usable * 15 // 16 - ledger.heap - inputs - slots.held)
        hint = run.size_hint
        output = task.output_size(slots.largest_output)
        if (short := max(least, self._tasks.acting.needed_to_finish(task)) - ledger.available) > 0:
            if may_reclaim:
                return self._make_room(task, slot, short)
            self._make_way(short, slot)
            return False
        if (short := least + output - ledger.available) > 0:
            self._make_way(short, slot)
        offset = ledger.reserve_pages(output) if 0 < output <= ledger.available - least else None
        slot.move(State.RUNNING)
        slots.begin(slot, task, expected)
        slot.output = None if offset is None else Copy(run.key, output, 0, offset=offset)
        # Memory that nothing else wants is lent too, so that few tasks ever have to ask.
        spare = (ledger.untouched if hint else ledger.available) - task.surprise
        # One that has an effect may keep what it is lent from the other slots.
        shares = 4 if task.is_untried and slots.count > 1 else 2
        spare = 0 if run.overflow else spare // (shares * slots.count)
        planned = expected + slots.small_grant - slot.free_heap
        if is_in_turns:
            planned = spare = 0
        slot.grow(min(max(planned, least, spare), ledger.available))
        slots.deal(slot, task)
        return True


def _is_overdue(task: Task, running: list[Process], now: float) -> bool:
    """Whether a running task has taken so long that it may be waiting for this one to start."""
    patience = max(OVERDUE_SECONDS, OVERDUE_TIMES * max(task.longest, task.run.longest))

    def is_overdue(slot: Process) -> bool:
        if not (slot.task and slot.task.run.group == task.run.group):
            return now - (task.waiting_since or now) > patience
        is_borne_out = max(slot.peak, slot.held) - slot.base >= task.scratch // 2
        return now - slot.started > patience * (BORNE_OUT_TIMES if is_borne_out else 1)

    return not task.reasons and any(map(is_overdue, running))
