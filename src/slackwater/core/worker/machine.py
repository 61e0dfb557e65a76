"""The worker's state machine. Its driver reports events, calls `advance`, then drains
`effects` and `outbox`. It sets `store.now` before each batch of events."""

from __future__ import annotations

from collections import deque
from signal import SIGABRT, SIGBUS, SIGSEGV

from msgspec.structs import replace

from slackwater.core.worker.admission import LEAST_GRANT, Admission
from slackwater.core.worker.effects import Busy, Copy, Effect, Exit, Install
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.slots import Job, Phase, Slot, Slots
from slackwater.core.worker.store import COPY_BOOKKEEPING, Store
from slackwater.limits import MIB
from slackwater.protocol import slots as process
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause, Failure, Output, basis_of, session_of
from slackwater.settings import WorkerSettings

MOST_CRASHES = 3
RECENT_RESULTS = 1_024
MOST_OVERTAKEN = 4  # by urgent tasks, so that a stream of them starves no one
STUCK_SECONDS = 2.0  # waiting this long for memory, past `pause_at`, pauses the worker
SHORTEST_PAUSE = 1.0
ABANDONED_SECONDS = 0.5  # a shorter task may finish, which is cheaper than a new process
QUIET_SECONDS = 3.0
REST_SECONDS = 10.0  # an idle process then gives its caches back
ACQUIRE_SECONDS = 10.0


class WorkerMachine:
    def __init__(self, settings: WorkerSettings, overhead: int) -> None:
        self.settings = settings
        self.effects: list[Effect] = []
        self.outbox: list[link.FromWorker] = []
        self.ledger = Ledger(settings.memory_limit, overhead, self.effects)
        self.store = Store(self.ledger, settings.spill_limit, self.effects, self.outbox)
        self.slots = Slots(settings.slots, self.ledger, self.store, self.effects)
        self.admission = Admission(self.ledger, self.store, self.slots, self._end)
        self.health = link.Health()
        self.jobs: dict[int, Job] = {}
        self._wishes: list[tuple[link.Acquire, float]] = []
        self._recent: deque[link.Made] = deque(maxlen=RECENT_RESULTS)
        self._files: dict[str, int] = {}
        self._moving_at = 0.0  # when the claimant last had the memory it needed
        self._paused_at = 0.0
        self._ticked_at = 0.0

    def register(
        self, address: str, process_id: int, versions: dict[str, str], superseded: list[int]
    ) -> link.Register:
        """Begins an incarnation: the first message of a new connection."""
        self.store.refuse_incoming()  # a Locate made while disconnected was never heard
        self.outbox.clear()
        self.store.connected = True
        settings = self.settings
        return link.Register(
            settings.name or address,
            address,
            process_id,
            settings.slots,
            settings.memory_limit,
            versions,
            superseded,
            self.store.inventory(),
            [key for key, job in self.jobs.items() if not job.abandoned],
            self.measure(),
            list(reversed(self._recent)),
        )

    def disconnected(self) -> None:
        self.store.connected = False
        self._hand_back()

    def handle(self, message: link.ToWorker) -> None:
        store = self.store
        match message:
            case link.Run():
                self._accept(message)
            case link.Free():
                for key, number in message.copies:
                    store.free(key, number)
            case link.Source():
                store.source(message.key, message.address)
                if message.address is None:
                    self._input_gone(message.key)
            case link.Recall():
                self._recall(message)
            case link.Acquire():
                self._wishes.append((message, store.now + ACQUIRE_SECONDS))
            case link.Vouch():
                self.outbox.append(link.Vouched(message.round, store.vouch(message.keys)))
            case link.Keep():
                store.keep(message.key)
            case link.File():
                self._install(message)
            case link.Stop():
                self.effects.append(Exit())

    def slot_said(self, index: int, message: process.FromSlot) -> None:
        slot = self.slots.all[index]
        match message:
            case process.Result():
                self._finish(slot, message)
            case process.Idle():
                self.slots.rested(slot, message.usage)
            case process.Raised():
                self._raised(slot, message)
            case Output():
                self.outbox.append(message)
            case process.NeedOutput():
                slot.need = message
                self.slots.drop_output(slot)
                self.slots.allow(slot, min(slot.allowance, message.usage.resident + LEAST_GRANT))
            case process.NeedInputs():
                slot.need = message
                self.slots.unpin(slot)
            case process.NeedMemory():
                slot.need = message

    def slot_died(self, index: int, code: int, overran: bool = False) -> None:
        """A task process ended (a negative code is a signal), or was caught over its allowance."""
        slot = self.slots.all[index]
        job, scratch = slot.job, slot.allowance - slot.base
        to_disk = slot.output is not None and slot.output.disk >= 0
        self.slots.respawn(slot)
        if job is None:
            return
        if job.abandoned:
            self._forget(job)
        elif code == process.DISK_FAILED_EXIT and to_disk:
            self.store.disk_failed("a result could not be written")
            self._end(job, Cause.NO_ROOM)
        elif -code in (SIGSEGV, SIGBUS) and slot.mapped:
            job.writes_inputs = True
            self._retry(job)
        elif job.crashes + 1 < MOST_CRASHES:
            # Native code often answers a failed allocation by exiting, so each try gets more.
            job.crashes += 1
            job.starved |= overran or -code in (SIGSEGV, SIGABRT)
            last_try = job.crashes + 1 == MOST_CRASHES
            # Never twice running: an input may be damaged, which an ordinary load reports.
            cramped = job.starved and (last_try or job.scratch > self.ledger.usable // 2)
            job.from_disk = cramped and self._may_read_from_disk(job)
            job.scratch = self.ledger.usable if last_try else 2 * scratch + 32 * MIB
            self._retry(job)
        elif overran or self._lacks_room():
            self._end(job, Cause.MEMORY)
        else:
            how = f"signal {-code}" if code < 0 else f"exit code {code}"
            text = f"ended its process {MOST_CRASHES} times, last with {how}"
            self._fail(job, Failure(Cause.CRASHED, text))

    def measured(self, overhead: int) -> None:
        """What the worker process really holds beyond `ledger.heap`, with slack."""
        self.ledger.overhead = overhead
        self.ledger.settle()

    def drain(self) -> None:
        self.health.draining = True
        self.outbox.append(self.measure())

    def advance(self) -> None:
        self.admission.advance()
        store = self.store
        if not self.admission.blocked:
            self._moving_at = store.now
        if self._wishes:
            self._wishes = [wish for wish in self._wishes if not self._acquire(*wish)]
        if (excess := self._excess(self.settings.spill_at)) > 0:
            store.evict(excess)
        self.ledger.settle()

    def tick(self) -> None:
        """Called about ten times a second."""
        store, now = self.store, self.store.now
        store.expire_offers()
        store.report_residence()
        for slot in self.slots.all:
            job = slot.job
            if job is not None and job.abandoned and now - slot.started > ABANDONED_SECONDS:
                self.slots.respawn(slot)
                self._forget(job)
            elif slot.phase is Phase.IDLE and not slot.shrunk and now - slot.started > REST_SECONDS:
                self.slots.shrink(slot)
            elif slot.phase is Phase.IDLE and self.health.paused:
                # No task will come to reclaim it, and a leak can't be spilled.
                if not slot.shrunk:
                    self.slots.shrink(slot)
                elif self.slots.is_bloated(slot):
                    self.slots.respawn(slot)
        # Punching holds up reads of the same file, and peers may still be fetching from it.
        quiet = not self.jobs and all(now - slot.started > QUIET_SECONDS for slot in self.slots.all)
        if store.disk.warm > store.disk.used and (quiet or store.disk_error):
            store.trim_disk()
        if store.disk_error and not self.jobs and self._excess(self.settings.spill_at) <= 0:
            store.disk_error = ""  # no write is coming that could clear it
        self._pause_or_resume()
        self._ticked_at = now

    def measure(self) -> link.Health:
        ledger, store, health = self.ledger, self.store, self.health
        health.in_memory = ledger.arena.used + ledger.heap
        health.room = max(health.in_memory - self._excess(self.settings.spill_at), MIB)
        health.overhead, health.task_memory = ledger.overhead, ledger.allowances
        health.on_disk = store.disk.used
        health.spilled, health.read_back = store.spilled, store.read_back
        return replace(health)

    def _excess(self, share: float) -> int:
        """Bytes past a share of usable memory, counting the grants that tasks have needed."""
        ledger = self.ledger
        tasks = sum(slot.standing or slot.allowance for slot in self.slots.all)
        return ledger.arena.used + ledger.heap + tasks - int(ledger.usable * share)

    def _pause_or_resume(self) -> None:
        store, health, now = self.store, self.health, self.store.now
        if health.paused:
            health.paused_seconds += now - self._ticked_at
            relieved = self._excess(self.settings.spill_at) <= 0
            nothing_to_spill = not (store.leaving or store.disk_error or self.jobs)
            if now - self._paused_at > SHORTEST_PAUSE and (relieved or nothing_to_spill):
                health.paused, health.out_of_room = "", False
                self.outbox.append(self.measure())
        elif self._excess(self.settings.pause_at) > 0:
            if store.disk_error:
                self._pause(f"memory is full, and {store.disk_error}", out_of_room=True)
            elif now - self._moving_at > STUCK_SECONDS and store.leaving:
                self._pause("memory is full, and the disk is slow", out_of_room=False)

    def _pause(self, reason: str, out_of_room: bool) -> None:
        self.health.paused, self.health.out_of_room = reason, out_of_room
        self._paused_at = self.store.now
        self.outbox.append(self.measure())
        # If fetching a task's inputs is what fills memory, giving it back would only start the
        # same round again. So one task is seen through, to its result or to a refusal.
        running = len(self.jobs) > len(self.admission.queue)
        self._hand_back(keep=int(out_of_room and not running))

    def _hand_back(self, keep: int = 0) -> None:
        queue = self.admission.queue
        while len(queue) > keep:
            self._end(queue.pop(), None)
        self.outbox.extend(link.Declined(wish.key) for wish, _ in self._wishes)
        self._wishes.clear()
        self.store.refuse_incoming()

    def _accept(self, run: link.Run) -> None:
        known, reserved = self.jobs.get(run.key), 0
        if run.bulk and not run.outline:
            if known is None or not (known.run.outline and known.reserved):
                return  # it was given back meanwhile
            self.admission.queue.remove(self.jobs.pop(run.key))
            reserved, known = known.reserved, None
        if known is not None:
            known.abandoned = False
            return
        if self.health.paused and not reserved:
            self.outbox.append(link.Returned([run.key]))
            return
        stored = [each for each in run.inputs if each.data is None]
        size, usable = sum(whole_pages(each.size) for each in stored), self.ledger.usable
        stepwise = run.steps > 1 and size > usable // 2
        copies = run.writes_inputs and size <= usable // 3  # past that, only once it has written
        job = self.jobs[run.key] = Job(run, stored, stepwise, run.scratch, copies)
        job.reserved = reserved
        if not all([self.store.use(each) for each in stored]):
            self._end(job, None)
        elif size > usable and not stepwise:
            self._fail(job, self._too_large(f"has {size / MIB:.0f} MiB of inputs"))
        elif run.bulk > usable * 2 // 3:
            self._fail(job, self._too_large("has too many inputs"))
        elif reserved:
            self.admission.queue.insert(0, job)
        else:
            self._enqueue(job)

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
        if not self.store.connected:
            self._end(job, None)
        else:
            self.admission.queue.insert(0, job)

    def _recall(self, recall: link.Recall) -> None:
        for job in filter(None, map(self.jobs.get, recall.keys)):
            job.abandoned |= recall.stop
            if job in self.admission.queue:
                self.admission.queue.remove(job)
                self._end(job, None)

    def _input_gone(self, key: int) -> None:
        if key not in self.store.uses or key in self.store.copies:
            return
        for job in [job for job in self.jobs.values() if any(e.key == key for e in job.stored)]:
            if job in self.admission.queue:
                self.admission.queue.remove(job)
                self._end(job, None)
        for slot in self.slots.all:
            waiting = slot.job if isinstance(slot.need, process.NeedInputs) else None
            if waiting and any(each.key == key for each in waiting.awaited):
                self.slots.respawn(slot)
                self._end(waiting, None)

    def _acquire(self, wish: link.Acquire, deadline: float) -> bool:
        """Starts or refuses a copy that the scheduler asked for. False if it must wait."""
        store, size = self.store, whole_pages(wish.size) + COPY_BOOKKEEPING
        copy = store.copies.get(wish.key)
        if copy is not None and copy.checksum == wish.checksum and copy.busy >= Busy.LOCATING:
            copy.asked_for = True
            return True
        fits = size < (
            self.ledger.usable if wish.to_disk else -self._excess(self.settings.spill_at)
        )
        if copy is not None or self.health.paused or not fits or store.now > deadline:
            self.outbox.append(link.Declined(wish.key))
            return True
        if self.admission.blocked:
            return False
        if size > self.ledger.available:
            store.evict(size - self.ledger.available)
            return False
        store.bring(wish.key, wish.size, wish.checksum, wish.hot).asked_for = True
        return True

    def _install(self, file: link.File) -> None:
        if self._files.get(file.name) != (fingerprint := hash(file.content)):
            self._files[file.name] = fingerprint
            self.effects.append(Install(file.name, file.content))
            for slot in self.slots.all:
                slot.outdated = True
                if slot.job is None:
                    self.slots.respawn(slot)

    def _finish(self, slot: Slot, result: process.Result) -> None:
        job = slot.job
        assert job is not None
        run = job.run
        if result.data is None:
            copy = self.slots.take_output(slot, result.size)
        else:
            copy = Copy(run.key, result.size, 0, data=result.data)
        copy.checksum, copy.ready, copy.next_use = result.checksum, copy.disk < 0, run.next_use
        copy.basis = basis_of([each.checksum for each in run.inputs])
        told_need = job.starved or not job.crashes
        job.writes_inputs |= result.tainted  # tasks that keep their inputs need copies too
        self._leave(slot, result.usage, result.tainted)
        self._forget(job)
        self.store.add(copy)
        if run.overflow:
            self.store.write_ahead(copy, run.overflow)
        self._recent.append((run.key, copy.checksum, copy.basis))
        self.outbox.append(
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

    def _raised(self, slot: Slot, raised: process.Raised) -> None:
        job = slot.job
        assert job is not None
        failure = raised.failure
        short_of_memory = failure.cause is Cause.MEMORY
        leaked = short_of_memory and slot.base > slot.fresh_size + self.ledger.usable // 8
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
            self._fail(job, too_large)
        else:
            self._fail(job, failure)

    def _may_read_from_disk(self, job: Job) -> bool:
        size = sum(each.size for each in job.stored)
        return not (job.from_disk or job.stepwise) and size > self.ledger.usable // 16

    def _leave(self, slot: Slot, usage: process.Usage, replace: bool) -> None:
        if replace:
            self.slots.respawn(slot)
        else:
            self.slots.vacate(slot, usage)

    def _lacks_room(self) -> bool:
        """Whether results that can't be spilled, and not a task's own size, are in its way."""
        results = self.ledger.heap - sum(job.reserved for job in self.jobs.values())
        return bool(self.store.disk_error) or results > self.ledger.usable // 2

    def _too_large(self, what: str) -> Failure:
        cap = self.ledger.cap / MIB
        return Failure(Cause.MEMORY, f"{what}, and does not fit a worker's cap of {cap:g} MiB")

    def _end(self, job: Job, cause: Cause | None) -> None:
        if cause is None:
            self._forget(job)
            if not job.abandoned:
                self.outbox.append(link.Returned([job.run.key]))
        elif self._lacks_room():
            reason = f"memory is full, and {self.store.disk_error or 'holds too many results'}"
            self._pause(reason, out_of_room=True)
            self._fail(job, Failure(Cause.NO_ROOM, reason))
        else:
            self._fail(job, self._too_large("needs more memory than there is"))

    def _fail(self, job: Job, failure: Failure) -> None:
        self._forget(job)
        if not job.abandoned:
            self.outbox.append(link.Erred(job.run.key, failure))

    def _forget(self, job: Job) -> None:
        del self.jobs[job.run.key]
        self.ledger.heap -= job.reserved
        for each in job.stored:
            self.store.unuse(each.key)
