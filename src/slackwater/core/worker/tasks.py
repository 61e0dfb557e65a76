"""A worker's tasks from arrival to report: their order, and what follows each way of ending."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from signal import SIGABRT, SIGBUS, SIGSEGV

from slackwater.config.limits import MIB
from slackwater.core.worker.admission import LEAST_GRANT, Admission
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.slots import Job, Phase, Slot, Slots
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause, Failure, Output, basis_of, session_of

MOST_CRASHES = 3
RECENT_RESULTS = 1_024
MOST_OVERTAKEN = 4  # by urgent tasks, so that a stream of them starves no one
REST_SECONDS = 10.0  # an idle process then gives its caches back
ABANDONED_SECONDS = 0.5  # a shorter task may finish, which is cheaper than a new process


class Tasks:
    def __init__(
        self,
        store: Store,
        slots: Slots,
        health: link.Health,
        outbox: list[link.FromWorker],
        out_of_room: Callable[[str], None],
    ) -> None:
        """`out_of_room` pauses the worker, for the reason given."""
        self.jobs: dict[int, Job] = {}
        self.admission = Admission(store.ledger, store, slots, self._end)
        self.recent: deque[link.Made] = deque(maxlen=RECENT_RESULTS)
        self._ledger = store.ledger
        self._store = store
        self._slots = slots
        self._health = health
        self._outbox = outbox
        self._out_of_room = out_of_room

    def handle(self, message: link.Run | link.Recall) -> None:
        if isinstance(message, link.Run):
            self.accept(message)
        else:
            self.recall(message)

    def slot_said(self, index: int, message: process.FromSlot) -> None:
        slot = self._slots.at(index)
        match message:
            case process.Result():
                self.finish(slot, message)
            case process.Idle():
                self._slots.rested(slot, message.usage)
            case process.Raised():
                self.raised(slot, message)
            case Output():
                self._outbox.append(message)
            case process.NeedOutput():
                slot.need = message
                self._slots.drop_output(slot)
                if not slot.unguarded:  # or the watchdog would find it too close to its limit
                    held = message.usage.resident + LEAST_GRANT
                    self._slots.allow(slot, min(slot.allowance, held))
            case process.NeedInputs():
                slot.need = message
                self._slots.unpin(slot)
            case process.NeedMemory():
                slot.need = message

    def tick(self, paused: bool) -> None:
        """Stops cancelled tasks, and takes memory back from idle processes."""
        self.end_abandoned()
        slots, now = self._slots, self._store.now
        for slot in slots.all:
            resting = not self.admission.blocked and now - slot.started > REST_SECONDS
            if slot.phase is Phase.IDLE and not slot.shrunk and (resting or paused):
                slots.shrink(slot)
            elif slot.phase is Phase.IDLE and paused and slots.is_bloated(slot):
                slots.respawn(slot)  # no task will come to reclaim it, and a leak can't be spilled

    def accept(self, run: link.Run) -> None:
        known, reserved = self.jobs.get(run.key), 0
        if run.bulk and not run.outline:
            if known is None or not (known.run.outline and known.reserved):
                return  # it was given back meanwhile
            self.admission.queue.remove(self.jobs.pop(run.key))
            reserved, known = known.reserved, None
        if known is not None:
            known.abandoned = False
            return
        if self._health.paused and not reserved:
            self._outbox.append(link.Returned([run.key]))
            return
        stored = [each for each in run.inputs if each.data is None]
        size, usable = sum(whole_pages(each.size) for each in stored), self._ledger.usable
        stepwise = run.steps > 1 and size > usable // 2
        copies = run.writes_inputs and size <= usable // 3  # past that, only once it has written
        job = self.jobs[run.key] = Job(run, stored, stepwise, run.scratch, copies)
        job.reserved = reserved
        if not all([self._store.use(each) for each in stored]):
            self._end(job, None)
        elif size > usable and not stepwise:
            self._fail(job, self._too_large(f"has {size / MIB:.0f} MiB of inputs"))
        elif run.bulk > usable * 2 // 3:
            self._fail(job, self._too_large("has too many inputs"))
        elif reserved:
            self.admission.queue.insert(0, job)
        else:
            self._enqueue(job)

    def recall(self, recall: link.Recall) -> None:
        for job in filter(None, map(self.jobs.get, recall.keys)):
            job.abandoned |= recall.stop
            if job in self.admission.queue:
                self.admission.queue.remove(job)
                self._end(job, None)

    def input_gone(self, key: int) -> None:
        if key not in self._store.uses or key in self._store.copies:
            return
        for job in [job for job in self.jobs.values() if any(e.key == key for e in job.stored)]:
            if job in self.admission.queue:
                self.admission.queue.remove(job)
                self._end(job, None)
        for slot in self._slots.all:
            waiting = slot.job if isinstance(slot.need, process.NeedInputs) else None
            if waiting and any(each.key == key for each in waiting.awaited):
                self._slots.respawn(slot)
                self._end(waiting, None)

    def finish(self, slot: Slot, result: process.Result) -> None:
        job = slot.job
        assert job is not None
        run = job.run
        if result.data is None:
            copy = self._slots.take_output(slot, result.size)
        else:
            copy = Copy(run.key, result.size, 0, data=result.data)
        copy.checksum, copy.ready, copy.next_use = result.checksum, copy.disk < 0, run.next_use
        copy.basis = basis_of([each.checksum for each in run.inputs])
        told_need = job.starved or not job.crashes
        job.writes_inputs |= result.tainted  # tasks that keep their inputs need copies too
        self._leave(slot, result.usage, result.tainted)
        self._forget(job)
        self._store.add(copy)
        if run.overflow:
            self._store.write_ahead(copy, run.overflow)
        self.recent.append((run.key, copy.checksum, copy.basis))
        self._outbox.append(
            link.Done(
                run.key,
                copy.number,
                copy.size,
                copy.checksum,
                copy.basis,
                result.seconds,
                result.data,
                job.scratch if job.scratch != run.scratch and told_need else 0,
                job.writes_inputs,
            )
        )

    def raised(self, slot: Slot, raised: process.Raised) -> None:
        job = slot.job
        assert job is not None
        failure = raised.failure
        short_of_memory = failure.cause is Cause.MEMORY
        leaked = short_of_memory and slot.base > slot.fresh_size + self._ledger.usable // 8
        hampered = short_of_memory and slot.output is not None
        self._leave(slot, raised.usage, raised.tainted or short_of_memory)
        if short_of_memory and job.had_everything and self._lacks_room():
            self._end(job, Cause.NO_ROOM)
        elif hampered and job.had_everything:
            self._retry(job)  # with no space set aside for its result
        elif leaked and job.had_everything and not job.crashes:
            job.crashes += 1  # what earlier tasks left behind may be all that was in its way
            self._retry(job)
        elif short_of_memory and job.had_everything and self._may_read_from_disk(job):
            job.from_disk, job.had_everything = True, False
            self._retry(job)
        elif short_of_memory:
            too_large = self._too_large(f"ran out of memory ({failure.text})")
            too_large.task = failure.task
            self._fail_or_map_again(job, too_large)
        else:
            self._fail(job, failure)

    def died(self, slot: Slot, code: int, overran: bool) -> None:
        job, scratch = slot.job, slot.allowance - slot.base
        to_disk = slot.output is not None and slot.output.disk >= 0
        self._slots.respawn(slot)
        if job is None:
            return
        if job.abandoned:
            self._forget(job)
        elif code == process.DISK_FAILED_EXIT and to_disk:
            self._store.disk_failed("a result could not be written")
            self._end(job, Cause.NO_ROOM)
        elif job.verdict is not None:
            self._fail(job, job.verdict)
        elif -code in (SIGSEGV, SIGBUS) and slot.mapped:
            job.writes_inputs = True
            self._retry(job)
        elif job.crashes + 1 < MOST_CRASHES:
            # Native code often answers a failed allocation by exiting, so each try gets more.
            job.crashes += 1
            job.starved |= overran or -code in (SIGSEGV, SIGABRT)
            last_try = job.crashes + 1 == MOST_CRASHES
            # Never twice running: an input may be damaged, which an ordinary load reports.
            cramped = job.starved and (last_try or job.scratch > self._ledger.usable // 2)
            job.from_disk = cramped and self._may_read_from_disk(job)
            job.scratch = self._ledger.usable if last_try else 2 * scratch + 32 * MIB
            self._retry(job)
        elif overran or self._lacks_room():
            self._end(job, Cause.MEMORY)
        else:
            how = f"signal {-code}" if code < 0 else f"exit code {code}"
            text = f"ended its process {MOST_CRASHES} times, last with {how}"
            self._fail_or_map_again(job, Failure(Cause.CRASHED, text))

    def end_abandoned(self) -> None:
        now = self._store.now
        for slot in self._slots.all:
            job = slot.job
            if job is not None and job.abandoned and now - slot.started > ABANDONED_SECONDS:
                self._slots.respawn(slot)
                self._forget(job)

    def hand_back(self, keep: int = 0) -> None:
        queue = self.admission.queue
        while len(queue) > keep:
            self._end(queue.pop(), None)

    def _enqueue(self, job: Job) -> None:
        """Sessions take turns as their tasks arrive; within one, the lower order goes first."""
        queue, run = self.admission.queue, job.run
        place = len(queue)
        while place:
            ahead = queue[place - 1]
            other = ahead.run
            if run.urgent > other.urgent:
                if ahead.overtaken >= MOST_OVERTAKEN:
                    break
                ahead.overtaken += 1
            earlier = (other.priority, run.key) < (run.priority, other.key)
            sooner = earlier and session_of(other.key) == session_of(run.key)
            if not (run.urgent > other.urgent or (sooner and run.urgent == other.urgent)):
                break
            place -= 1
        queue.insert(place, job)

    def _retry(self, job: Job) -> None:
        job.staged_at = -1
        if not self._store.connected:
            self._end(job, None)
        else:
            self.admission.queue.insert(0, job)

    def _fail_or_map_again(self, job: Job, failure: Failure) -> None:
        """What looked like a write may have been a failed allocation, which copies make worse."""
        copied = job.writes_inputs and not job.from_disk and self._has_large_inputs(job)
        if copied and job.verdict is None:
            job.verdict, job.writes_inputs, job.scratch = failure, False, self._ledger.usable
            self._retry(job)
        else:
            self._fail(job, failure)

    def _may_read_from_disk(self, job: Job) -> bool:
        return not (job.from_disk or job.stepwise) and self._has_large_inputs(job)

    def _has_large_inputs(self, job: Job) -> bool:
        return sum(each.size for each in job.stored) > self._ledger.usable // 16

    def _leave(self, slot: Slot, usage: process.Usage, replace: bool) -> None:
        if replace:
            self._slots.respawn(slot)
        else:
            self._slots.vacate(slot, usage)

    def _lacks_room(self) -> bool:
        """Whether results that can't be spilled, and not a task's own size, are in its way."""
        results = self._ledger.heap - sum(job.reserved for job in self.jobs.values())
        return bool(self._store.disk_error) or results > self._ledger.usable // 2

    def _too_large(self, what: str) -> Failure:
        cap = self._ledger.cap / MIB
        return Failure(Cause.MEMORY, f"{what}, and does not fit a worker's cap of {cap:g} MiB")

    def _end(self, job: Job, cause: Cause | None) -> None:
        if cause is None:
            self._forget(job)
            if not job.abandoned:
                self._outbox.append(link.Returned([job.run.key]))
        elif self._lacks_room():
            reason = f"memory is full, and {self._store.disk_error or 'holds too many results'}"
            self._out_of_room(reason)
            self._fail(job, Failure(Cause.NO_ROOM, reason))
        else:
            self._fail(job, self._too_large("needs more memory than there is"))

    def _fail(self, job: Job, failure: Failure) -> None:
        self._forget(job)
        if not job.abandoned:
            self._outbox.append(link.Erred(job.run.key, failure))

    def _forget(self, job: Job) -> None:
        del self.jobs[job.run.key]
        self._ledger.heap -= job.reserved
        for each in job.stored:
            self._store.unuse(each.key)
