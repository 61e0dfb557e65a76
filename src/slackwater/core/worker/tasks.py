"""A worker's tasks from arrival to result. For other ways of ending, see endings.py."""

from __future__ import annotations

from collections.abc import Callable
from itertools import zip_longest

from slackwater.config.limits import MIB
from slackwater.core.worker.acting import Acting
from slackwater.core.worker.board import Board, Cards
from slackwater.core.worker.effects import Copy, Cull
from slackwater.core.worker.endings import Endings
from slackwater.core.worker.extents import footprint
from slackwater.core.worker.lending import Lending
from slackwater.core.worker.lingering import Lingering
from slackwater.core.worker.pausing import Pausing
from slackwater.core.worker.printing import Printing
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.queueing import Queueing
from slackwater.core.worker.records import Task
from slackwater.core.worker.refusals import Refusals
from slackwater.core.worker.reports import Reports
from slackwater.core.worker.restarts import (
    Reason,
)
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol import tasks as link
from slackwater.protocol.base import Output, ScriptEnded, basis_of
from slackwater.protocol.libraries import Importing
from slackwater.protocol.live import Costly, Loaded, Stale
from slackwater.protocol.memory import FromGate, Holding, NeedMemory, Paged
from slackwater.protocol.plugins import Applied
from slackwater.protocol.workers import Source

# The most that a stopped run is left to finish: after a cancellation, and when nobody is in a hurry
# or its process keeps results.
BRIEF_SECONDS, PATIENT_SECONDS = 5.0, 60.0
REWRITING_SECONDS = 3_600.0  # for a deserted second run, which may be refilling a table
LONG_TASK_SECONDS = 1.0  # between looks at what such a task holds


class Tasks:
    """Reports each task that it accepts exactly once, as Done, Erred or Returned."""

    def __init__(
        self, store: Store, slots: Slots, pausing: Pausing, cards: Cards, renew: Callable[[], None]
    ) -> None:
        self.assigned: dict[int, Task] = {}
        self.reports = Reports()
        self.printing = Printing(store)
        self.acting = Acting(store, slots)
        self.lingering = Lingering()
        self.board = Board(store, slots, cards, self.finish)
        self.lending = Lending(store, slots)
        self._queueing = Queueing(slots.queue)
        self.endings = Endings(
            store, slots, pausing, self.assigned, self._queueing, self.reports, self.printing
        )
        self._refusals = Refusals(store, slots, self.assigned, self.endings)
        self._ledger = store.ledger
        self._store = store
        self._slots = slots
        self._pausing = pausing
        self._renew = renew
        self._doubts: list[tuple[float, Process, Task | None]] = []  # see MayGoOn
        self._outbox = store.outbox

    def slot_said(self, index: int, message: process.FromSlot | process.Outcome | FromGate) -> None:
        slot = self._slots.at(index)
        if slot.is_ending and not isinstance(message, Applied | Output | ScriptEnded):
            return
        if slot.task and isinstance(message, Holding | NeedMemory):
            slot.task.had_effect = message.had_effect
        match message:
            case Holding():
                slot.note(message, self._store.now)
            case Paged():
                self.endings.paged(slot, message)
            case process.Result():
                self.finish(slot, message, goes_on=False)
            case process.Idle():
                self._slots.became_idle(slot)
            case process.Raised(is_refusal=True) if task := slot.task:
                self.endings.leave(slot, message.tainted)
                self._refusals.add(task, message.failure)
            case process.Raised():
                self.endings.raised(slot, message)
            case process.Raising():
                slot.raising = message.failure
                self._slots.tell(slot, process.Granted())
            case Output() if (task := self.assigned.get(message.key)) and not task.abandoned:
                self.printing.say(message)
            case ScriptEnded():
                self.reports.add_script_end(message)
                self._outbox.append(message)
            case NeedMemory():
                slot.request = message
            case process.NeedOutput():
                slot.need = message
                self._slots.drop_output(slot)
            case process.NeedDisk() if slot.task:
                self.endings.lend_disk(slot, slot.task, message.size)
            case process.NeedInputs():
                slot.need = message
                self._slots.unpin(slot)
            case Importing():
                self._slots.importing(slot, message.module)
            case Loaded():
                if (task := slot.task) and not self._slots.loaded(slot, task, message):
                    self.endings.restart(task, Reason.MOVED, has_run=False)
            case Costly():
                self._slots.sharing.note_costly(message)
            case Stale():
                self._slots.sharing.went_stale(slot, message)
                self.endings.stop(slot, Reason.MOVED)
            case process.InputsCopied():
                self._slots.unpin(slot)
            case process.Prepared() | Applied():
                self._slots.setup.heard(slot, message)
            case process.Secede():
                self._slots.secede(slot, message)
                if message.waits and slot.suit in self._slots.suits:  # it has no slot to go on in
                    self.board.clear()
            case process.NeedAccess() if slot.task:
                slot.task.has_client = True
            case process.SettingsChanged():
                self._slots.reserve_for_client(slot)
                self.board.clear()  # or it would go on to other clients' tasks
            case process.Away():
                self.lending.away(slot, message.for_good)
            case process.Back():
                self.lending.back(slot)
            case process.MayGoOn():
                self._doubts.append((self._store.now, slot, slot.task))
                self._renew()

    def settle_doubts(self, asked: float) -> None:
        """Any order to stop that the scheduler had given by then has arrived."""
        while self._doubts and self._doubts[0][0] <= asked:
            _, slot, task = self._doubts.pop(0)
            if task is None or slot not in self.endings.processes_of(task):
                continue
            if task.abandoned:
                self.endings.end(task)
            else:
                self._slots.tell(slot, process.MayGoOn())

    def tick(self) -> None:
        """Ends stopped runs in time, and keeps up with what long ones hold."""
        now = self._store.now
        self.printing.tick()
        self._refusals.tick()
        for slot in self._slots.all + self._slots.parents:
            if (task := slot.task) is None:
                continue
            if task.abandoned:
                self._wind_up(slot, task)
            elif now > slot.started + LONG_TASK_SECONDS and slot.waiting_since is None:
                self._slots.recount(slot, older_than=LONG_TASK_SECONDS)

    def accept(self, run: link.Run) -> None:
        self._store.eviction.owned(run.key, run.user, run.weight)
        self.reports.sent_again(run.key)
        known, description = self.assigned.get(run.key), 0
        if run.bulk and not run.outline:
            if known is None or not (known.run.outline and known.description):
                return  # it was given back meanwhile
            self._slots.queue.remove(self.assigned.pop(run.key))
            description, known = known.description, None
        if known is not None:
            return
        if self._pausing.health.paused and not (description or run.sets_up):
            self._outbox.append(link.Returned([run.key], runs=[run.number]))
            return
        stored, size, usable, is_current = [], 0, self._ledger.usable, True
        for each in run.inputs:
            if each.data is None:
                stored.append(each)
                size += footprint(each.size)
                is_current &= self._store.use(each)
        stepwise = run.steps > 1 and size > usable // 2
        # Sections that take over half of it leave no room for what is made from them.
        has_large_sections = size > usable // 2 < sum(e.size for e in stored if e.is_section)
        need = run.scratch + (0 if stepwise and not has_large_sections else size)
        copies = run.writes_inputs and size <= usable // 3
        task = Task(run, stored, stepwise, run.scratch, copies, False, description)
        task.submitted = self._store.now - run.age
        if stored:
            task.is_crowded = task.cold_bytes > usable // (8 * self._slots.count)
        self.assigned[run.key] = task
        if stored:
            self._slots.sharing.partitions.add_to(task)
        if task.reused:
            self._slots.sharing.strike_cheap(task)
        if not is_current:
            self.endings.end(task)
        elif need > self._ledger.for_one_task and self.endings.moves(task, need):
            return
        elif has_large_sections and self.endings.read_from_disk(task):
            self._queueing.add(task)
        elif usable < size < self._ledger.cap and not stepwise and self.endings.obstacle():
            self.endings.refuse(task)
        elif size > usable * 7 // 8 and not stepwise and self.endings.read_from_disk(task):
            self._queueing.add(task)
        elif size > usable and not stepwise:
            self.endings.end(task, self.endings.too_large(f"has {size / MIB:.0f} MiB of inputs"))
        elif run.bulk > usable * 2 // 3:
            self.endings.end(task, self.endings.too_large("has too many inputs"))
        elif description:
            self._queueing.put_first(task)
        else:
            self._queueing.add(task)

    def recall(self, recall: link.Recall) -> None:
        if (recall.stop or recall.at_once) and not self.assigned.keys().isdisjoint(recall.keys):
            self.board.clear()
        for key, number in zip_longest(recall.keys, recall.runs, fillvalue=0):
            if (task := self.assigned.get(key)) is None or number not in (task.run.number, 0):
                continue
            if recall.stop and not task.abandoned:
                task.abandoned, task.stopped_at = True, self._store.now
                task.is_deserted = recall.deserted
            elif recall.stop and task.is_deserted and not recall.deserted:  # and is cancelled now
                task.is_deserted, task.stopped_at = False, self._store.now
            if not self.board.withdraw(task):
                continue
            is_waiting = task in self._slots.queue or key in self.endings.restarting
            if is_waiting or self._is_superseded(recall, task):
                self.endings.end(task)
            elif recall.stop:
                for slot in self.endings.processes_of(task):
                    self._wind_up(slot, task)

    def _is_superseded(self, recall: link.Recall, task: Task) -> bool:
        """Set-up never is, as it is for this worker alone."""
        return recall.at_once and not task.run.sets_up

    def _wind_up(self, slot: Process, task: Task) -> None:
        """A stopped run finishes or is killed. An exception would have its `with` blocks commit.

        It is left to finish only for a while, and only if killing it would lose or spoil something.
        """
        keeps_results = slot.is_home or any(self._store.has(it) and it.number for it in slot.kept)
        seconds = PATIENT_SECONDS if keeps_results or task.is_deserted else BRIEF_SECONDS
        is_dear = keeps_results or task.run.sets_up or bool(slot.owes)
        if task.is_deserted and task.run.repeats:
            seconds, is_dear = REWRITING_SECONDS, True
        if self._store.now > task.stopped_at + seconds:
            self.endings.end(task)
        elif slot.is_blocked or not is_dear:  # or it would take a lock, or a value from a queue
            self._store.effects.append(Cull(slot.index))

    def source(self, source: Source) -> None:
        """If there is none, the tasks that wait for that input go back."""
        self._store.source(source)
        if (key := source.key) not in self._store.uses or key in self._store.copies:
            return
        for task in [t for t in self._slots.queue if any(each.key == key for each in t.stored)]:
            if self.board.withdraw(task) and task in self._slots.queue:
                self.endings.end(task)
        for task in [slot.task for slot in self._slots.all if slot.task and slot.next_inputs]:
            if any(each.key == key for each in task.awaited):
                self.board.clear()
                self.endings.end(task)

    def finish(self, slot: Process, result: process.Result, goes_on: bool) -> None:
        task = slot.task
        assert task is not None
        run = task.run
        if (held := self._store.copies.get(run.key)) is not None and held.number:
            # It may be the last copy, and these bytes may differ.
            self.endings.leave(slot, result.tainted, goes_on)
            self.endings.forget(task)
            report = link.Returned([run.key], 0, result.checksum, result.had_effect, [run.number])
            return self._outbox.append(report)
        if result.data is None:
            copy = self._slots.take_output(slot, result.size)
        else:
            copy = Copy(run.key, result.size, 0, data=result.data)
        copy.checksum, copy.ready, copy.next_use = result.checksum, copy.disk < 0, run.next_use
        if run.inputs:
            copy.basis = basis_of([each.checksum for each in run.inputs])
        copy.meaning = result.meaning
        task.copies_inputs |= result.tainted and not slot.pager
        # What the process keeps, such as a cached model, is not the task's.
        scratch = slot.pager.size if slot.pager else slot.peak - slot.held
        paged = slot.pager.cost(self._store.now) if slot.pager else None
        if (result.had_effect or task.had_effect) and not run.may_start_again:
            scratch = self.acting.learn(slot, run.group, scratch, copy.size)
        if result.keeps:  # before its process is idle, when it could be replaced
            copy.stays = result.stays
            slot.kept.append(copy)
        self.board.note_time(result.seconds)
        if self.lending.is_on:
            self.lending.finished(task, result.seconds)
        self.endings.leave(slot, result.tainted, goes_on)
        self.endings.forget(task)
        self._store.add(copy)
        if not run.next_use and result.data is None:
            self._store.eviction.made_early(run.group, run.key)
        if run.overflow:
            copy.is_new = run.next_use > 0
            if copy.is_new:
                self._store.eviction.foresee(run.group, copy, self._store.copies)
            self._store.write_ahead(run.group, run.overflow, copy.size)
        done = link.Done(
            run.key,
            copy.number,
            copy.size,
            copy.checksum,
            copy.basis,
            result.seconds,
            None if result.keeps else result.data,  # so that it is lost with its process
            scratch if scratch > 0 and scratch > self._slots.small_grant else 0,
            task.copies_inputs,
            restarts=task.restarts,
            meaning=result.meaning,
            stays=result.stays,
            drew=result.drew,
            run=run.number,
            progress=result.progress,
            had_effect=result.had_effect,
            read_later_output=result.read_later_output,
            is_unique=result.is_unique,
            left_files=result.left_files,
            sent=result.sent,
            paged=paged,
            cut=result.cut,
            wrote=result.wrote,
            uncovered=result.uncovered,
            imported=result.imported,
            read=result.read,
        )
        self.reports.add_finish(done)
        self._outbox.append(done)
        if run.linger_ms:
            self.lingering.finished(run, done, self._store.now)
        if run.once:
            self.endings.begun.append(run.key)

    def hand_back(self, keep: int = 0) -> None:
        """Set-up stays, as it is for this worker alone."""
        queue = self._slots.queue
        self.board.clear()
        for task in list(self.endings.restarting.values()):
            self.endings.end(task)
        while len(queue) > keep and not (queue[-1].run.sets_up and self._store.connected):
            self.endings.end(queue.pop())
