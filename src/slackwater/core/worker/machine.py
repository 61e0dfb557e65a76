"""The worker's state machine. Its driver reports events, calls `advance`, then drains
`effects` and `outbox`. It sets `store.now` before each batch of events."""

from __future__ import annotations

from functools import partial

from msgspec.structs import replace

from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.admission import LEAST_GRANT
from slackwater.core.worker.effects import Busy, Effect, Exit, Install
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.slots import Phase, Slots
from slackwater.core.worker.store import COPY_BOOKKEEPING, Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol import slots as process
from slackwater.protocol import workers as link
from slackwater.protocol.base import Output
from slackwater.protocol.stamps import Stamps

STUCK_SECONDS = 2.0  # waiting this much longer than its writes should take pauses a full worker
LONGEST_WAIT = 15.0  # and so does this, whatever they should take
SHORTEST_PAUSE = 1.0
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
        self.health = link.Health()
        out_of_room = partial(self._pause, out_of_room=True)
        self._tasks = Tasks(self.store, self.slots, self.health, self.outbox, out_of_room)
        self.jobs, self.admission = self._tasks.jobs, self._tasks.admission
        self._wishes: list[tuple[link.Acquire, float]] = []
        self._stamps = Stamps()
        self._files: dict[str, int] = {}
        self._moving_at = 0.0  # when the claimant last had the memory it needed
        self._spilled_by_then = 0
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
            list(reversed(self._tasks.recent)),
            self._stamps,
        )

    def disconnected(self) -> None:
        self.store.connected = False
        self._hand_back()

    def handle(self, message: link.ToWorker) -> None:
        store = self.store
        match message:
            case link.Run():
                self._tasks.accept(message)
            case link.Free():
                for key, number in message.copies:
                    store.free(key, number)
            case link.Source():
                store.source(message.key, message.address)
                if message.address is None:
                    self._tasks.input_gone(message.key)
            case link.Recall():
                self._tasks.recall(message)
            case link.Acquire():
                self._wishes.append((message, store.now + ACQUIRE_SECONDS))
            case link.Vouch():
                self.outbox.append(link.Vouched(message.round, store.vouch(message.keys)))
            case link.Keep():
                store.keep(message.key)
            case link.File():
                self._install(message)
            case Stamps():
                self._stamps.merge(message)
            case link.Stop():
                self.effects.append(Exit())

    def slot_said(self, index: int, message: process.FromSlot) -> None:
        slot = self.slots.all[index]
        match message:
            case process.Result():
                self._tasks.finish(slot, message)
            case process.Idle():
                self.slots.rested(slot, message.usage)
            case process.Raised():
                self._tasks.raised(slot, message)
            case Output():
                self.outbox.append(message)
            case process.NeedOutput():
                slot.need = message
                self.slots.drop_output(slot)
                if not slot.unguarded:  # or the watchdog would find it too close to its limit
                    held = message.usage.resident + LEAST_GRANT
                    self.slots.allow(slot, min(slot.allowance, held))
            case process.NeedInputs():
                slot.need = message
                self.slots.unpin(slot)
            case process.NeedMemory():
                slot.need = message

    def slot_died(self, index: int, code: int, overran: bool = False) -> None:
        """A task process ended (a negative code is a signal), or was caught over its allowance."""
        self._tasks.died(self.slots.all[index], code, overran)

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
            self._moving_at, self._spilled_by_then = store.now, store.spilled
        if self._wishes:
            self._wishes = [wish for wish in self._wishes if not self._acquire(*wish)]
        if (excess := self._excess(self.settings.spill_at)) > 0:
            store.evict(excess, idly=True)
        self.ledger.settle()

    def tick(self) -> None:
        """Called about ten times a second."""
        store, now = self.store, self.store.now
        store.expire_offers()
        store.report_residence()
        self._tasks.end_abandoned()
        for slot in self.slots.all:
            resting = not self.admission.blocked and now - slot.started > REST_SECONDS
            if slot.phase is Phase.IDLE and not slot.shrunk and resting:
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
            elif store.leaving and now - self._moving_at > self._patience():
                self._pause("memory is full, and the disk is slow", out_of_room=False)

    def _patience(self) -> float:
        """A disk at its usual pace, however slow, only sets the pace of tasks."""
        store, rate = self.store, self.health.disk_rate
        usual = (store.spilled - self._spilled_by_then + store.leaving) / rate if rate else 0.0
        return min(STUCK_SECONDS + 2 * usual, LONGEST_WAIT)

    def _pause(self, reason: str, out_of_room: bool) -> None:
        self.health.paused, self.health.out_of_room = reason, out_of_room
        self._paused_at = self.store.now
        self.outbox.append(self.measure())
        # If fetching a task's inputs is what fills memory, giving it back would only start the
        # same round again. So one task is seen through, to its result or to a refusal.
        running = len(self.jobs) > len(self.admission.queue)
        self._hand_back(keep=int(out_of_room and not running))

    def _hand_back(self, keep: int = 0) -> None:
        self._tasks.hand_back(keep)
        self.outbox.extend(link.Declined(wish.key) for wish, _ in self._wishes)
        self._wishes.clear()
        self.store.refuse_incoming()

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
