"""A worker's tasks from arrival to report: their order, and what follows each way of ending."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from itertools import zip_longest

from slackwater.config.limits import MIB
from slackwater.core.worker.acting import Acting
from slackwater.core.worker.board import Board, Cards
from slackwater.core.worker.effects import Copy, Cull
from slackwater.core.worker.events import SlotDied
from slackwater.core.worker.extents import footprint
from slackwater.core.worker.lending import Lending
from slackwater.core.worker.lingering import Lingering
from slackwater.core.worker.pausing import Pausing
from slackwater.core.worker.printing import Printing
from slackwater.core.worker.processes.process import Process, pinned_bytes
from slackwater.core.worker.queueing import Queueing
from slackwater.core.worker.records import Task
from slackwater.core.worker.reports import RECENT_RESULTS, Reports
from slackwater.core.worker.restarts import (
    OVERREACHED,
    Reason,
    effect_not_repeated,
    not_started_again,
)
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol import tasks as link
from slackwater.protocol.base import Cause, Failure, Output, ScriptEnded, basis_of
from slackwater.protocol.libraries import Importing
from slackwater.protocol.live import Costly, Loaded, Stale
from slackwater.protocol.memory import FromGate, Holding, NeedMemory, Stage
from slackwater.protocol.plugins import Applied
from slackwater.protocol.workers import Source

# The most that a stopped run is left to finish: after a cancellation, and when nobody is in a hurry
# or its process keeps results.
BRIEF_SECONDS, PATIENT_SECONDS = 5.0, 60.0
REWRITING_SECONDS = 3_600.0  # for a deserted second run, which may have taken a whole file apart
LONG_TASK_SECONDS = 1.0  # between looks at what such a task holds


def may_run_again(slot: Process) -> bool:
    """Whether ending this process costs only the work of its task."""
    task = slot.task
    return task is not None and not (task.run.once or task.run.sets_up or slot.kept)


class Tasks:
    """Reports each task that it accepts exactly once, as Done, Erred or Returned."""

    def __init__(
        self, store: Store, slots: Slots, pausing: Pausing, cards: Cards, renew: Callable[[], None]
    ) -> None:
        self.assigned: dict[int, Task] = {}
        self.reports = Reports()
        self.begun: deque[int] = deque(maxlen=RECENT_RESULTS)  # see Register.begun
        self.printing = Printing(store)
        self.acting = Acting(store, slots)
        self.lingering = Lingering()
        self.board = Board(store, slots, cards, self.finish)
        self.lending = Lending(store, slots)
        self._queueing = Queueing(slots.queue)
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
            case process.Result():
                self.finish(slot, message, goes_on=False)
            case process.Idle():
                self._slots.became_idle(slot)
            case process.Raised():
                self.raised(slot, message)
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
            case process.NeedInputs():
                slot.need = message
                self._slots.unpin(slot)
            case Importing():
                self._slots.importing(slot, message.module)
            case Loaded():
                if (task := slot.task) and not self._slots.loaded(slot, task, message):
                    self.restart(task, Reason.MOVED, has_run=False)
            case Costly():
                self._slots.sharing.partitions.note_costly(message)
            case Stale():
                self._slots.sharing.went_stale(slot, message)
                self._stop(slot, Reason.MOVED)
            case process.InputsCopied():
                self._slots.unpin(slot)
            case process.Prepared() | Applied():
                self._slots.setup.heard(slot, message)
            case process.Secede():
                self._slots.secede(slot, message)
                if message.waits and slot.suit in self._slots.suits:  # it has no slot to go on in
                    self.board.clear()
            case process.SettingsChanged():
                self._slots.reserve_for_client(slot)
                self.board.clear()  # or it would go on to other clients' tasks
            case process.Away():
                self.lending.away(slot)
            case process.Back():
                self.lending.back(slot)
            case process.MayGoOn():
                self._doubts.append((self._store.now, slot, slot.task))
                self._renew()

    def settle_doubts(self, asked: float) -> None:
        """Any order to stop that the scheduler had given by then has arrived."""
        while self._doubts and self._doubts[0][0] <= asked:
            _, slot, task = self._doubts.pop(0)
            if task is None or slot not in self._processes_of(task):
                continue
            if task.abandoned:
                self.end(task)
            else:
                self._slots.tell(slot, process.MayGoOn())

    def tick(self) -> None:
        """Ends stopped runs in time, and keeps up with what long ones hold."""
        now = self._store.now
        self.printing.tick()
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
        copies = run.writes_inputs and size <= usable // 3
        task = Task(run, stored, stepwise, run.scratch, copies, False, description)
        if stored:
            task.is_crowded = task.cold_bytes > usable // (8 * self._slots.count)
        self.assigned[run.key] = task
        if stored:
            self._slots.sharing.partitions.add_to(task)
        if task.reused:
            self._slots.sharing.strike_cheap(task)
        if not is_current:
            self.end(task)
        elif usable < size < self._ledger.cap and not stepwise and self._obstacle():
            self.refuse(task)
        elif size > usable and not stepwise:
            self.end(task, self._too_large(f"has {size / MIB:.0f} MiB of inputs"))
        elif run.bulk > usable * 2 // 3:
            self.end(task, self._too_large("has too many inputs"))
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
            if task in self._slots.queue or self._is_superseded(recall, task):
                self.end(task)
            elif recall.stop:
                for slot in self._processes_of(task):
                    self._wind_up(slot, task)

    def _is_superseded(self, recall: link.Recall, task: Task) -> bool:
        """Set-up never is, as it is for this worker alone."""
        return recall.at_once and not task.run.sets_up

    def _wind_up(self, slot: Process, task: Task) -> None:
        """A stopped run finishes or is killed. An exception would have its `with` blocks commit.

        It is left to finish only for a while, and only if killing it would lose or spoil something.
        """
        keeps_results = any(self._store.has(each) and each.number for each in slot.kept)
        seconds = PATIENT_SECONDS if keeps_results or task.is_deserted else BRIEF_SECONDS
        is_dear = keeps_results or task.run.sets_up or bool(slot.owes)
        if task.is_deserted and task.run.repeats:
            seconds, is_dear = REWRITING_SECONDS, True
        if self._store.now > task.stopped_at + seconds:
            self.end(task)
        elif slot.is_blocked or not is_dear:  # or it would take a lock, or a value from a queue
            self._store.effects.append(Cull(slot.index))

    def source(self, source: Source) -> None:
        """If there is none, the tasks that wait for that input go back."""
        self._store.source(source)
        if (key := source.key) not in self._store.uses or key in self._store.copies:
            return
        for task in [t for t in self._slots.queue if any(each.key == key for each in t.stored)]:
            if self.board.withdraw(task) and task in self._slots.queue:
                self.end(task)
        for task in [slot.task for slot in self._slots.all if slot.task and slot.next_inputs]:
            if any(each.key == key for each in task.awaited):
                self.board.clear()
                self.end(task)

    def finish(self, slot: Process, result: process.Result, goes_on: bool) -> None:
        task = slot.task
        assert task is not None
        run = task.run
        if (held := self._store.copies.get(run.key)) is not None and held.number:
            # It may be the last copy, and these bytes may differ.
            self._leave(slot, result.tainted, goes_on)
            self._forget(task)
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
        task.copies_inputs |= result.tainted
        # What the process keeps, such as a cached model, is not the task's.
        scratch = slot.peak - slot.held
        if result.had_effect and not run.may_start_again:
            scratch = self.acting.learn(slot, run.group, scratch, copy.size)
        if result.keeps:  # before its process is idle, when it could be replaced
            copy.stays = result.stays
            slot.kept.append(copy)
        self.board.note_time(result.seconds)
        if self.lending.is_on:
            self.lending.finished(task, result.seconds)
        self._leave(slot, result.tainted, goes_on)
        self._forget(task)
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
            own_files=result.own_files,
            read_later_output=result.read_later_output,
            is_unique=result.is_unique,
        )
        self.reports.add_finish(done)
        self._outbox.append(done)
        if run.linger_ms:
            self.lingering.finished(run, done, self._store.now)
        if run.once:
            self.begun.append(run.key)

    def raised(self, slot: Process, raised: process.Raised) -> None:
        task = slot.task
        assert task is not None
        spent = [stub for stub in slot.kept if stub.key in raised.spent]
        self._leave(slot, raised.tainted)
        if raised.spent:
            for stub in filter(self._store.has, spent):
                self._store.damaged(stub)
            task.has_begun = False
            return self.end(task)
        self._fail(slot, task, raised.failure)

    def _fail(self, slot: Process, task: Task, failure: Failure) -> None:
        if failure.cause is Cause.MEMORY:
            too_large = self._too_large(f"ran out of memory ({failure.text})")
            too_large.task = failure.task
            self.end(task, too_large)
        else:
            self.end(task, failure)

    def died(self, event: SlotDied) -> None:
        slot, code = self._slots.at(event.slot), event.code
        if slot.is_ending:
            return
        task = slot.task
        to_disk = slot.output is not None and slot.output.disk >= 0
        self._slots.end(slot)
        if task is None:
            return
        how = f"signal {-code}" if code < 0 else f"exit code {code}"
        if code == process.DISK_FAILED_EXIT and to_disk:
            self._store.disk.failed("a result could not be written", self._store.now)
            self.refuse(task)
        elif event.overreached:
            self.end(task, Failure(Cause.LOST, OVERREACHED))
        elif event.overheld:
            self.restart(task, Reason.OVERHELD)
        elif event.outgrew:
            task.scratch, task.had_effect = self._ledger.usable, event.had_effect
            self.restart(task, Reason.OUTGREW)
        elif event.was_refused:
            self.end(task, self._too_large("asked for one huge block of memory"))
        else:
            task.from_disk = False  # an input may be damaged, which an ordinary load reports
            times = task.reasons.count(Reason.CRASHED) + 1
            text = f"ended its process {f'{times} times, last ' if times > 1 else ''}with {how}"
            self.restart(task, Reason.CRASHED, last_words=text)

    def restart(
        self, task: Task, reason: Reason, has_run: bool = True, last_words: str = ""
    ) -> None:
        """Queues a task that has left its process, or fails it if it may not start again."""
        task.has_begun = has_run
        is_barred = task.run.once or (task.must_go_on and reason.is_for_memory)
        if not task.may_restart(reason) or (has_run and is_barred):
            text = last_words or f"was stopped, because {reason.words}"
            if reason.cause is Cause.MEMORY:
                text += f". Its worker has a cap of {self._ledger.cap / MIB:g} MiB"
            return self.end(task, Failure(reason.cause, text))
        task.reasons += (reason,)
        task.losses_when_staged, task.had_effect = -1, False
        if has_run and not task.abandoned:
            task.restarts += reason.is_for_memory
            self._warn(task, f"will start again, because {reason.words}")
        lost_input = any(e.stays and e.key not in self._store.copies for e in task.stored)
        if task.abandoned or lost_input or not self._store.connected:
            self.end(task)
        else:
            self._queueing.put_first(task)

    def _warn(self, task: Task, what_next: str) -> None:
        text = f"RuntimeWarning: a task was stopped and {what_next}"
        self.printing.say(Output(task.run.key, "warning", text))

    def leave_hung_disk(self, slot: Process) -> None:
        if may_run_again(slot):
            self._stop(slot, Reason.HUNG_DISK)

    def oust(self, slot: Process, reason: Reason = Reason.OUSTED) -> None:
        """Its task must give way to others, and start again later."""
        task = slot.task
        assert task is not None
        wanted = slot.request.wanted if slot.request else slot.held
        task.least = max(task.least, wanted - slot.base)
        task.scratch = max(task.scratch, 2 * task.least)  # it had not finished growing
        self._stop(slot, reason)

    def cannot_fit(self, slot: Process, size: int) -> None:
        """Its task needs this much in all, and there would be less even with no other running.

        It starts again without one more thing that was in its way, if there is one.
        """
        task, slots, usable, cap = slot.task, self._slots, self._ledger.usable, self._ledger.cap
        assert task is not None
        left, pinned = slot.left_behind, pinned_bytes([slot])
        hopeless = self._obstacle() or task.run.once
        may = [each for each in Reason if task.may_restart(each) and not hopeless]
        # What was left behind is a low estimate, so the rest is held against the whole cap.
        if Reason.LEFT_BEHIND in may and left > usable // 32 and size - left + pinned < cap:
            self._stop(slot, Reason.LEFT_BEHIND)
        elif Reason.SHARED_VALUE in may and size < usable and slots.evict_holder(slot):
            self._stop(slot, Reason.SHARED_VALUE)
        elif Reason.LIBRARIES in may and size + pinned < usable and slots.evict_libraries():
            self._stop(slot, Reason.LIBRARIES)
        elif Reason.STORED_INPUTS in may and size < usable < 16 * pinned and not task.stepwise:
            task.from_disk = True
            self._stop(slot, Reason.STORED_INPUTS)
        elif slot.raising:
            slots.end(slot)
            self._fail(slot, task, slot.raising)
        else:
            self.refuse(task, size and size + pinned)

    def hand_back(self, keep: int = 0) -> None:
        """Set-up stays, as it is for this worker alone."""
        queue = self._slots.queue
        self.board.clear()
        while len(queue) > keep and not (queue[-1].run.sets_up and self._store.connected):
            self.end(queue.pop())

    def _stop(self, slot: Process, reason: Reason) -> None:
        task, is_loading = slot.task, slot.request and slot.request.stage is Stage.LOADING
        self._slots.end(slot)
        if task is not None:
            self.restart(task, reason, has_run=not (is_loading or reason is Reason.MOVED))

    def _leave(self, slot: Process, is_tainted: bool, goes_on: bool = False) -> None:
        """A process that keeps results has made its own copy of any input that it refers to."""
        slot.is_spent |= is_tainted
        if goes_on:
            self._slots.part(slot, slot.task)
        elif is_tainted and not slot.kept:
            self._slots.end(slot)
        else:
            self._slots.vacate(slot)

    def _obstacle(self) -> str:
        """What is in a task's way that can't be spilled, or "" if only its own size is."""
        ledger = self._ledger
        descriptions = sum(task.description for task in self.assigned.values())
        if ledger.overhead > ledger.cap // 2:
            return "half of it is no task's or result's, such as files left in /dev/shm"
        fair_heap = ledger.usable // (4 if self._store.unclaimed else 2)
        if self._store.disk.error or ledger.heap - descriptions <= fair_heap:
            return self._store.disk.error
        return "holds too many results"

    def _too_large(self, what: str) -> Failure:
        cap = self._ledger.cap / MIB
        return Failure(Cause.MEMORY, f"{what}, and does not fit a worker's cap of {cap:g} MiB")

    def refuse(self, task: Task, size: int = 0) -> None:
        """Fails a task for want of memory. `size` is what it needs, if that is known."""
        self._withdraw(task)
        if obstacle := self._obstacle():
            reason = f"memory is full, and {obstacle}"
            self._pausing.out_of_room(reason)
            self.end(task, Failure(Cause.NO_ROOM, self._store.explain(reason)))
        else:
            needs = f"{-(-size // MIB):,} MiB or more" if size else "more memory than there is"
            self.end(task, self._too_large(f"needs {needs}"))

    def end(self, task: Task, failure: Failure | None = None) -> None:
        """With no failure it goes back to the scheduler."""
        self._withdraw(task)
        self._forget(task)
        key, crashes = task.run.key, task.reasons.count(Reason.CRASHED)
        if task.run.once and task.has_begun:
            self.begun.append(key)
            if not (failure and failure.cause is Cause.RAISED):
                failure = not_started_again(failure or Failure(Cause.LOST, "lost an input"))
        if failure and not task.abandoned:
            self._report_error(task, failure)
        else:
            crashes *= not task.abandoned
            self._outbox.append(link.Returned([key], crashes, runs=[task.run.number]))

    def _report_error(self, task: Task, failure: Failure) -> None:
        is_final = task.must_go_on and failure.cause in (Cause.MEMORY, Cause.NO_ROOM)
        failure = effect_not_repeated(failure) if is_final else failure
        report = link.Erred(task.run.key, failure, task.run.number, is_final)
        if failure.cause is Cause.NO_ROOM and not is_final:  # which is no outcome, but a refusal
            if task.has_begun:
                self._warn(task, "may start again elsewhere, because its worker had no room")
        elif not task.run.sets_up:
            self.reports.add_error(report)
        self._outbox.append(report)

    def _withdraw(self, task: Task) -> None:
        """Takes it off the queue, or ends its process."""
        assert task.card is None
        if task in self._slots.queue:
            self._slots.queue.remove(task)
        for slot in self._processes_of(task):
            self._slots.end(slot)

    def _processes_of(self, task: Task) -> list[Process]:
        return [each for each in self._slots.everyone if each.task is task]

    def _forget(self, task: Task) -> None:
        del self.assigned[task.run.key]
        if task.description:
            self._ledger.charge(heap=-task.description)
        for each in task.stored:
            self._store.unuse(each.key)
