"""What follows when a task has no result: it starts again, fails, or goes back."""

from __future__ import annotations

import signal
from collections import deque

from slackwater.config.limits import MIB
from slackwater.core.worker.disk import AT_LIMIT
from slackwater.core.worker.events import Acted, SlotDied
from slackwater.core.worker.paging import DISK_FAILS, Paging
from slackwater.core.worker.pausing import Pausing
from slackwater.core.worker.printing import Printing
from slackwater.core.worker.processes.process import Process, pinned_bytes
from slackwater.core.worker.queueing import Queueing
from slackwater.core.worker.records import Task
from slackwater.core.worker.reports import RECENT_RESULTS, Reports
from slackwater.core.worker.restarts import (
    OVERREACHED,
    Reason,
    not_started_again,
)
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol import tasks as link
from slackwater.protocol.base import Cause, Failure, Output
from slackwater.protocol.memory import Paged, Stage


def may_run_again(slot: Process) -> bool:
    """Whether ending this process costs only the work of its task."""
    task = slot.task
    return task is not None and not (task.run.once or task.run.sets_up or slot.is_irreplaceable)


def _advice(obstacle: str) -> str:
    lacking = "disk or memory" if "spill" in obstacle else "memory"
    return f"Give it smaller files, partitions or chunks, or a worker with more {lacking}"


class Endings:
    """Takes a task from its process or off the queue, and reports it if it leaves the worker."""

    def __init__(
        self,
        store: Store,
        slots: Slots,
        pausing: Pausing,
        assigned: dict[int, Task],
        queueing: Queueing,
        reports: Reports,
        printing: Printing,
    ) -> None:
        self.begun: deque[int] = deque(maxlen=RECENT_RESULTS)  # see Register.begun
        self.restarting: dict[int, Task] = {}  # in no queue or process: see Restarting
        self.paging = Paging(store, slots)
        self._ledger = store.ledger
        self._store = store
        self._slots = slots
        self._pausing = pausing
        self._assigned = assigned
        self._queueing = queueing
        self._reports = reports
        self._printing = printing
        self._outbox = store.outbox

    def raised(self, slot: Process, raised: process.Raised) -> None:
        task = slot.task
        assert task is not None
        spent = [stub for stub in slot.kept if stub.key in raised.spent]
        self.leave(slot, raised.tainted)
        if raised.is_outstayed and not slot.is_ending:
            self._slots.end(slot)
        if raised.spent:
            for stub in filter(self._store.has, spent):
                self._store.damaged(stub)
            task.has_begun = False
            return self.end(task)
        self._fail(task, raised.failure, raised)

    def _fail(self, task: Task, failure: Failure, raised: process.Raised | None = None) -> None:
        if failure.cause is Cause.MEMORY:
            refusal = self._unpageable(f"ran out of memory ({failure.text})")
            refusal.task, failure = failure.task, refusal
        self.end(task, failure, raised)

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
        elif slot.pager and code == -signal.SIGBUS:
            self._cannot_page(slot, task, DISK_FAILS)
        elif event.lacked_disk:
            self.end(task, Failure(Cause.NO_ROOM, process.NO_STAND_INS))
        elif event.overreached:
            self.end(task, Failure(Cause.LOST, OVERREACHED))
        elif event.overheld:
            self.restart(task, Reason.OVERHELD)
        elif event.outgrew:
            task.scratch, task.had_effect = self._ledger.usable, event.had_effect
            self.restart(task, Reason.OUTGREW)
        elif event.was_refused:
            self.end(task, self._unpageable("asked for one huge block of memory"))
        elif code == -signal.SIGKILL and not event.had_begun:  # as all idle ones may be at once
            self.restart(task, Reason.FORESTALLED)
        else:
            # An input may be damaged. An ordinary load or a check reports that.
            copies = list(filter(None, (self._store.copies.get(each.key) for each in task.stored)))
            must_stay = sum(each.size for each in copies) > self._ledger.usable * 7 // 8
            task.from_disk &= must_stay or any(each.window for each in copies)
            for each in copies if task.from_disk else ():
                if each.window:
                    self._store.delete(each)
                else:
                    self._store.doubted.append(each)
            task.has_client |= event.had_effect  # which may have been through a client of its own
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
        task.has_client |= task.child_had_effect
        task.losses_when_staged, task.had_effect, task.child_had_effect = -1, False, False
        if has_run and not task.abandoned:
            task.restarts += reason.is_for_memory
            self._warn(task, f"will start again, because {reason.words}")
        self._queue_again(task)

    def resume(self, answer: link.Restarting) -> None:
        if (task := self.restarting.get(answer.key)) and task.run.number == answer.run:
            del self.restarting[answer.key]
            task.has_client = False
            self._queue_again(task)

    def _queue_again(self, task: Task) -> None:
        lost_input = any(e.stays and e.key not in self._store.copies for e in task.stored)
        if task.abandoned or lost_input or not self._store.connected:
            self.end(task)
        elif task.has_client and not task.run.sets_up:
            self.restarting[task.run.key] = task
            is_optional = task.reasons[-1].is_for_memory and not task.run.may_start_again
            self._outbox.append(link.Restarting(task.run.key, task.run.number, is_optional))
        else:
            self._queueing.put_first(task)

    def running(self) -> list[Task]:
        """The tasks whose work would be lost with the worker."""
        running = dict.fromkeys(slot.task for slot in self._slots.everyone)
        return [task for task in running if task and not (task.abandoned or task.run.sets_up)]

    def announce_exit(self) -> int:
        """Warns the users of the running tasks, which end with the worker. Returns how many."""
        for task in (killed := self.running()):
            self._warn(task, "may start again, because its worker's drain_timeout had passed")
        return len(killed)

    def _warn(self, task: Task, what_next: str) -> None:
        text = f"RuntimeWarning: a task was stopped and {what_next}"
        self._printing.say(Output(task.run.key, "warning", text))

    def leave_hung_disk(self, slot: Process) -> None:
        if may_run_again(slot):
            self.stop(slot, Reason.HUNG_DISK)

    def oust(self, slot: Process, reason: Reason = Reason.OUSTED) -> None:
        """Its task must give way to others, and start again later."""
        task = slot.task
        assert task is not None
        if reason is Reason.OUSTED and task.is_tied and self.paging.may_begin(slot):
            return self.paging.begin(slot)
        wanted = slot.request.wanted if slot.request else slot.held
        task.least = max(task.least, wanted - slot.base)
        task.scratch = max(task.scratch, 2 * task.least)  # it had not finished growing
        self.stop(slot, reason)

    def cannot_fit(self, slot: Process, size: int) -> None:
        """Its task needs this much in all, and there would be less even with no other running.

        It starts again without one more thing that was in its way, if there is one. Or else it goes
        to a worker that has more, or is paged.
        """
        task, slots, usable, cap = slot.task, self._slots, self._ledger.usable, self._ledger.cap
        assert task is not None
        left, pinned = slot.left_behind, pinned_bytes([slot])
        if slot.pager and slot.request:
            held = "shared memory, stacks or other programs, which can't be paged"
            return self._cannot_page(slot, task, f"{size // MIB:,} MiB of that is {held}")
        may_page = self.paging.may_begin(slot) and slot.request is not None
        if may_page and (task.is_tied or slot.is_irreplaceable):
            return self.paging.begin(slot)
        hopeless = self.obstacle() or task.run.once
        may = [each for each in Reason if task.may_restart(each) and not hopeless]
        is_decisive = left > MIB and size - left + pinned <= usable < size + pinned
        # What was left behind is a low estimate, so the rest is held against the whole cap.
        if Reason.LEFT_BEHIND in may and left > usable // 32 and size - left + pinned < cap:
            self.stop(slot, Reason.LEFT_BEHIND)
        elif Reason.SHARED_VALUE in may and size < usable and slots.evict_holder(slot):
            self.stop(slot, Reason.SHARED_VALUE)
        elif Reason.LIBRARIES in may and size + pinned < usable and slots.evict_libraries():
            self.stop(slot, Reason.LIBRARIES)
        elif Reason.STORED_INPUTS in may and size < usable < 16 * pinned and not task.stepwise:
            task.from_disk = True
            self.stop(slot, Reason.STORED_INPUTS)
        elif slot.raising:
            slots.end(slot)
            self._fail(task, slot.raising)
        elif Reason.LEFT_BEHIND in may and is_decisive and not task.must_go_on:
            self.stop(slot, Reason.LEFT_BEHIND)
        elif size and self.moves(task, size + pinned, size - slot.base):
            return
        elif (
            Reason.STORED_INPUTS in may
            and (pinned > usable // 2 if may_page else bool(slot.next_inputs))
            and self.read_from_disk(task)
        ):
            self.stop(slot, Reason.STORED_INPUTS)
        elif may_page:
            self.paging.begin(slot)
        else:
            self.refuse(task, size and size + pinned)

    def moves(self, task: Task, size: int, scratch: int = 0) -> bool:
        """Gives back a task that needs `size`, if another worker could hold it, or far more."""
        room, other = self._ledger.for_one_task, task.run.room_elsewhere
        is_better = other > room + self._ledger.cap // 32 and (size <= other or other > 2 * room)
        if not is_better or task.run.sets_up or (task.has_begun and task.is_tied):
            return False
        failure = Failure(Cause.NO_ROOM, f"needs {size // MIB:,} MiB or more")
        self.end(task, failure, outgrown=link.Outgrown(size, scratch, room))
        return True

    def read_from_disk(self, task: Task) -> bool:
        """Has a task load its inputs straight from the disk, and be paged, if that can be done."""
        disk = self._store.disk
        if not disk.takes_pages or disk.room < sum(each.size for each in task.stored):
            return False
        task.from_disk, task.stepwise, task.fits_card, task.reused = True, False, False, []
        task.loaded = frozenset()
        return True

    def lend_disk(self, slot: Process, task: Task, size: int) -> None:
        """A task that can't have it goes to a worker with more memory or disk, or fails."""
        disk, growth = self._store.disk, size - slot.borrowed_disk
        if growth <= disk.limit - disk.used - disk.lent - self.paging.on_disk:
            disk.lend(growth)
            slot.borrowed_disk = size
            self._slots.tell(slot, process.Granted())
        elif self.moves(task, max(size, self._ledger.cap)):
            return
        elif size > disk.limit:
            failure = self.too_large(f"needs {size // MIB:,} MiB or more")
            failure.text += f". Its batches were going to disk, but {AT_LIMIT}. {_advice(AT_LIMIT)}"
            self.end(task, failure)
        else:
            self.end(task, Failure(Cause.NO_ROOM, f"its batches must go to disk, and {AT_LIMIT}"))

    def paged(self, slot: Process, paged: Paged) -> None:
        if slot.pager and not slot.is_ending and (obstacle := self.paging.note(slot, paged)):
            if slot.task:
                return self._cannot_page(slot, slot.task, obstacle)
            self._slots.end(slot)

    def _cannot_page(self, slot: Process, task: Task, obstacle: str) -> None:
        assert slot.pager is not None
        if obstacle == DISK_FAILS:  # another worker's may be sound
            self._store.disk.failed("a task's memory could not be paged", self._store.now)
            return self.end(task, Failure(Cause.NO_ROOM, f"was being paged, but {obstacle}"))
        size = max(slot.pager.size, slot.peak)
        failure = self.too_large(f"needs {size // MIB:,} MiB or more")
        if source := slot.pager.latest.source:
            failure.text += f". It had last read {source}"
        failure.text += f". It was being paged to disk, but {obstacle}. {_advice(obstacle)}"
        self.end(task, failure)

    def stop(self, slot: Process, reason: Reason) -> None:
        task, is_loading = slot.task, slot.request and slot.request.stage is Stage.LOADING
        self._slots.end(slot)
        if task is not None:
            has_run = not (is_loading or reason is Reason.MOVED)
            slot.ousted = task if has_run and reason.is_for_memory else None
            self.restart(task, reason, has_run)

    def acted(self, event: Acted) -> None:
        """An effect that came between the choice of a victim and its end bars the restart too."""
        slot = self._slots.at(event.slot)
        task = slot.ousted if slot.is_ending else slot.task
        if task is not None and event.is_sure and not task.is_known_to_act:
            task.is_known_to_act = True
            self._outbox.append(link.Acted(task.run.key))
        if task is not None and self._assigned.get(task.run.key) is task:
            task.had_effect = True
            if slot.is_ending and task.must_go_on:
                self.end(task, Failure(Cause.NO_ROOM, link.STOPPED_FOR_MEMORY))

    def child_acted(self, news: link.ChildActed) -> None:
        if task := self._assigned.get(news.key):
            task.child_had_effect = True

    def leave(self, slot: Process, is_tainted: bool, goes_on: bool = False) -> None:
        """A process that keeps results has made its own copy of any input that it refers to."""
        self.paging.end(slot)
        slot.is_spent |= is_tainted
        if goes_on:
            self._slots.part(slot, slot.task)
        elif is_tainted and not slot.is_irreplaceable:
            self._slots.end(slot)
        else:
            self._slots.vacate(slot)

    def obstacle(self) -> str:
        """What is in a task's way that can't be spilled, or "" if only its own size is."""
        ledger = self._ledger
        descriptions = sum(task.description for task in self._assigned.values())
        if ledger.overhead > ledger.cap // 2:
            return "half of it is no task's or result's, such as files left in /dev/shm"
        fair_heap = ledger.usable // (4 if self._store.unclaimed else 2)
        if self._store.disk.error or ledger.heap - descriptions <= fair_heap:
            return self._store.disk.error
        return "holds too many results"

    def too_large(self, what: str) -> Failure:
        cap = self._ledger.cap / MIB
        return Failure(Cause.MEMORY, f"{what}, and does not fit a worker's cap of {cap:g} MiB")

    def _unpageable(self, what: str) -> Failure:
        """For a block that the gate has refused, as it does all large ones while the disk fails."""
        if error := self._store.disk.error:
            return Failure(Cause.NO_ROOM, f"{what}, and could not be paged, as {error}")
        return self.too_large(what)

    def refuse(self, task: Task, size: int = 0) -> None:
        """Fails a task for want of memory. `size` is what it needs, if that is known."""
        self._withdraw(task)
        if obstacle := self.obstacle():
            reason = f"memory is full, and {obstacle}"
            self._pausing.out_of_room(reason)
            self.end(task, Failure(Cause.NO_ROOM, self._store.explain(reason)))
        else:
            needs = f"{-(-size // MIB):,} MiB or more" if size else "more memory than there is"
            self.end(task, self.too_large(f"needs {needs}"))

    def end(
        self,
        task: Task,
        failure: Failure | None = None,
        raised: process.Raised | None = None,
        outgrown: link.Outgrown | None = None,
    ) -> None:
        """With no failure it goes back to the scheduler."""
        self._withdraw(task)
        self.forget(task)
        key, crashes = task.run.key, task.reasons.count(Reason.CRASHED)
        if task.run.once and task.has_begun:
            self.begun.append(key)
            if not (failure and failure.cause is Cause.RAISED):
                failure = not_started_again(failure or Failure(Cause.LOST, "lost an input"))
        if failure and not task.abandoned:
            self._report_error(task, failure, raised, outgrown)
        else:
            crashes *= not task.abandoned
            self._outbox.append(link.Returned([key], crashes, runs=[task.run.number]))

    def give_up(self, task: Task, failure: Failure) -> None:
        """For set-up that has not begun, and that no other worker could do."""
        self._withdraw(task)
        self.forget(task)
        self._outbox.append(link.Erred(task.run.key, failure, task.run.number, True))

    def _report_error(
        self,
        task: Task,
        failure: Failure,
        raised: process.Raised | None,
        outgrown: link.Outgrown | None,
    ) -> None:
        is_final = task.must_go_on and failure.cause in (Cause.MEMORY, Cause.NO_ROOM)
        failure = link.effect_not_repeated(failure) if is_final else failure
        report = link.Erred(task.run.key, failure, task.run.number, is_final, outgrown=outgrown)
        if raised:
            report.left_files, report.sent = raised.left_files, raised.sent
            report.wrote = raised.wrote
            report.is_cut_off = raised.is_cut_off and not task.has_client
        if failure.cause is Cause.NO_ROOM and not is_final:  # which is no outcome, but a refusal
            if task.has_begun:
                self._warn(task, "may start again elsewhere, because its worker had no room")
            else:
                setup = self._slots.setup
                report.lacks_home = setup.goes_home(task.run, setup.present_line(task.run.user))
        elif not task.run.sets_up:
            self._reports.add_error(report)
        self._outbox.append(report)

    def _withdraw(self, task: Task) -> None:
        """Takes it off the queue, or ends its process."""
        assert task.card is None
        self.restarting.pop(task.run.key, None)
        if task in self._slots.queue:
            self._slots.queue.remove(task)
        for slot in self.processes_of(task):
            self._slots.end(slot)
            slot.ousted = task if task.abandoned else None

    def processes_of(self, task: Task) -> list[Process]:
        return [each for each in self._slots.everyone if each.task is task]

    def forget(self, task: Task) -> None:
        del self._assigned[task.run.key]
        if task.description:
            self._ledger.charge(heap=-task.description)
        for each in task.stored:
            self._store.unuse(each.key)
