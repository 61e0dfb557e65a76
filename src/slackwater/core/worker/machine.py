"""The worker's state machine. A driver calls `handle` for each event, and then `ready`."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from math import inf
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from slackwater.config.limits import HEARTBEAT_SECONDS, MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker import events
from slackwater.core.worker.acquiring import Acquiring
from slackwater.core.worker.admission import Admission
from slackwater.core.worker.assembling import Assembling
from slackwater.core.worker.board import Cards, Untaken
from slackwater.core.worker.crawling import Crawling
from slackwater.core.worker.departure import Departure
from slackwater.core.worker.effects import Effect, Send
from slackwater.core.worker.enrolment import Enrolment
from slackwater.core.worker.lease import Leasing
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.offering import Offering
from slackwater.core.worker.pausing import Pausing
from slackwater.core.worker.recorders import Recorders
from slackwater.core.worker.reports import Unrecorded
from slackwater.core.worker.rereading import Rereading
from slackwater.core.worker.seceding import Seceding
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.core.worker.timesheet import Timesheet
from slackwater.core.worker.vouching import Vouching
from slackwater.core.worker.warming import Warming
from slackwater.protocol import workers as link
from slackwater.protocol.coordination import HeldLocks
from slackwater.protocol.exchanges import Assemble, Directory, MeasureSections, SectionSizes
from slackwater.protocol.libraries import Expected
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.tasks import (
    ChildActed,
    File,
    ForgetFile,
    Lease,
    Leave,
    MayLeave,
    Recall,
    Recorded,
    Restarting,
    Run,
    TokenHolders,
)
from slackwater.protocol.truces import Fence, Fenced, Jury, Plea, Truce

QUIET_SECONDS = 3.0  # without a task, after which peers have most likely finished fetching
LEAST_LINGER, MOST_LINGER, LINGER_SHARE = 0.002, 0.1, 0.4  # seconds, and of the queue's work
REGRANT_SECONDS = 1.0  # at least, for which a process may go from task to task on one grant
MANY_OFFERS, RARE_REGRANT_SECONDS = 4, 4.0  # a slot, which would all have to be offered again
# These change nothing that a worker with plenty on offer must decide at once.
_ROUTINE = {Run, link.Free, events.Written, events.Loaded, events.Measured, events.PartStored}
_ROUTINE |= {link.Source, events.Received, events.Requested, events.Sent, Lease, Stamps}


class Ready(Struct, gc=False):
    """What the driver must do, in this order, before it reports another event."""

    greeting: Iterator[link.Inventory | link.Register] | None  # to send, one frame each
    effects: list[Effect]
    messages: list[link.FromWorker]  # for the scheduler; dropped if there is no link


class WorkerMachine:
    """Decides everything that a worker does, with no I/O and no clock of its own."""

    def __init__(
        self,
        settings: WorkerSettings,
        overhead: int,
        heartbeat: float = HEARTBEAT_SECONDS,
        span: int = 0,
        cards: Cards | None = None,
    ) -> None:
        """`span` is the arena's address space, if that is limited."""
        self.settings = settings
        self.ledger = Ledger(settings.memory_limit, overhead, [], span)
        self.store = store = Store(self.ledger, settings.spill_limit)
        self._effects, self._outbox = store.effects, store.outbox
        self.slots = slots = Slots(settings.slots, store)
        self._pausing = pausing = Pausing(settings, store, slots, self._pause_changed)
        self._leasing = leasing = Leasing(store, lambda: self.assigned.values())
        self._tasks = tasks = Tasks(store, slots, pausing, cards or Untaken(), leasing.hurry)
        self.health, self.assigned, self.board = pausing.health, tasks.assigned, tasks.board
        self._offering = Offering(store, slots, tasks.board, 1 - settings.pause_at)
        self.admission = Admission(store, slots, tasks, 1 - settings.pause_at)
        self._seceding = Seceding(store, slots, tasks, self.admission)
        self._acquiring = Acquiring(store, slots, pausing)
        self._vouching = vouching = Vouching(store)
        self._rereading = Rereading(store, vouching)
        self._assembling = Assembling(store, slots, tasks)
        self._warming = Warming(self.ledger, store.disk)
        self._timesheet = Timesheet(slots, self.admission, store, self.health)
        self._enrolment = Enrolment(settings, store, tasks, slots.files)
        self._departure = Departure(store, settings, tasks.endings.running)
        self._crawling = crawling = Crawling(store, slots, tasks)
        self._connecting: events.Connected | None = None
        self._heartbeat = heartbeat
        self._reported_at = 0.0
        self._is_stopping = self._is_pressed = False
        self._regranted_at = 0.0
        self.is_behind = False  # `ready` has put its decisions off
        self._handlers: dict[type, Callable[[Any], object]] = {
            Run: tasks.accept,
            link.Free: self._free,
            Recall: tasks.recall,
            Lease: self._leased,
            Recorded: tasks.reports.recorded,
            Restarting: tasks.endings.resume,
            ChildActed: tasks.endings.child_acted,
            Leave: crawling.must_leave,
            MayLeave: crawling.may_leave,
            events.Hindered: crawling.hindered,
            Jury: leasing.appointed,
            Fence: lambda fence: store.outbox.append(leasing.fence(fence)),
            Truce: leasing.truces.heard,
            File: slots.files.add,
            TokenHolders: slots.files.note_tokens,
            Expected: lambda expected: slots.setup.everyones.expect(expected.modules),
            link.Source: tasks.source,
            link.Acquire: self._acquire,
            link.ListUnclaimed: lambda _: self._enrolment.bequeath(),
            link.Inherited: self._enrolment.handed_over,
            link.Keep: lambda keep: store.keep(keep.key),
            link.Vouch: vouching.ask,
            link.Awaited: store.outbox.append,
            link.WorkerWelcome: self._enrolment.welcomed,
            link.Stop: lambda it: self._departure.begin(released=True, is_at_risk=it.is_at_risk),
            Stamps: self._enrolment.heard,
            HeldLocks: self._enrolment.held_locks.merge,
            events.SlotSaid: lambda said: tasks.slot_said(said.slot, said.message),
            events.SlotDied: tasks.endings.died,
            events.Acted: tasks.endings.acted,
            events.Ended: self._ended,
            events.Received: self._assembling.received,
            events.Written: lambda it: store.written(it.copy, it.error, it.packed_size, it.is_kept),
            events.Shrinks: lambda it: store.shrinks(it.copy, it.estimate),
            events.Flushed: lambda it: store.flushed(it.copy, it.error),
            events.PartStored: self._departure.part_stored,
            events.Unfreed: self._warming.punch_again,
            events.Loaded: self._rereading.loaded,
            events.Checked: self._rereading.checked,
            events.Lagging: lambda lagging: store.lagging(lagging.copy, lagging.silent),
            events.Doubted: lambda it: vouching.doubt(it.copy) if store.has(it.copy) else None,
        }

    def handle(self, event: events.Event, now: float) -> None:
        self.store.now = now
        if (kind := type(event)) not in _ROUTINE or (type(event) is Run and event.urgent):
            self._is_pressed = True
        self._handlers.get(kind, self._handle_other)(event)

    def _ended(self, event: events.Ended) -> None:
        self._crawling.ended(event)
        self.slots.ended(self.slots.at(event.slot))

    def collect(self, now: float) -> None:
        """Must come before anything that a process has said, or its death, is reported."""
        self.store.now = now
        self.board.collect()

    def stop(self) -> None:
        """The worker is about to end its processes, so none may go on to another task."""
        self._is_stopping = True
        self.board.clear()
        self.slots.setup.stopping()

    def answer(self, question: Plea | Fence, now: float) -> Truce | Fenced:
        """For a caller on a data link. Like `handle`, it is followed by `ready`."""
        self.store.now, leasing = now, self._leasing
        return (
            leasing.truces.asked(question)
            if isinstance(question, Plea)
            else leasing.fence(question)
        )

    def ready(self, now: float, comes_again: bool = False) -> Ready:
        """Decides what follows from the events since the last call.

        If the driver `comes_again` within milliseconds, routine events may be left until then.
        """
        self.store.now = now
        self.is_behind = comes_again and not self._is_pressed and self.has_plenty
        if not self.is_behind:
            self._is_pressed = False
            self.board.collect()
            self._advance()
        self.store.disk.end_run()  # a page on disk is written only once
        if not self.is_behind:
            self.ledger.settle(spare=(exposed := self.slots.exposed))
            self._warming.advance(exposed)
        greeting = None
        if self._connecting is not None:
            self.store.refuse_incoming()  # a Locate made while disconnected was never heard
            self._outbox.clear()
            self._tasks.lingering.forget()
            self.store.connected = True
            self.slots.connected(self.settings, self._connecting.address)
            jury = self._leasing.jury.number if self._leasing.jury else 0
            greeting = self._enrolment.greeting(self._connecting, self._measure(), jury)
            self._leasing.connected(bool(self.assigned))
            self._connecting = None
        else:
            if self._outbox and self.store.newly_written:
                self.store.report_moves()  # while the scheduler still knows whose results they are
            if question := self._tasks.reports.question():
                self._outbox.append(question)
        if self.assigned:
            self._leasing.advance()
        else:
            self._leasing.rest()
        queued = len(self.slots.queue) / self.settings.slots
        if self._outbox and self._tasks.lingering.holds(len(self._outbox), queued, now):
            effects, self._effects[:] = self._effects.copy(), []
            return Ready(None, effects, [])
        if self._outbox and now - self._reported_at > self._heartbeat / 2:
            self._report_health()  # a frame costs the scheduler more than a message does
        elif self._outbox and not self.assigned:
            self._timesheet.hand_in()  # its job may just have ended
        ready = Ready(greeting, self._effects.copy(), self._outbox.copy())
        self._effects.clear()
        self._outbox.clear()
        return ready

    @property
    def linger(self) -> float:
        """Seconds for which outcomes and reports may wait for more, as enough tasks are queued."""
        each_slot = len(self.slots.queue) / self.settings.slots
        if each_slot <= 2 or self.health.paused:
            return 0.0
        return min(LEAST_LINGER + LINGER_SHARE * each_slot * self.board.seconds, MOST_LINGER)

    @property
    def has_plenty(self) -> bool:
        """Whether so many tasks are on offer that no slot needs the worker for a while."""
        return len(self.board.offered) > 2 * self.settings.slots

    @property
    def calm_until(self) -> float:
        """While nothing here waits, a Tick is needed only for the next heartbeat or lease."""
        store, admission = self.store, self.admission
        waits = admission.blocked or admission.holding_back or self._queue_depth is not None
        renewal = self._leasing.due if self.assigned else inf
        frees = store.offers or (store.leaving and not self.has_plenty)
        return 0.0 if waits or frees else min(self._reported_at + self._heartbeat, renewal)

    @property
    def recorders(self) -> Recorders:
        """To be kept with the spill file."""
        return self._enrolment.noted

    @property
    def unrecorded(self) -> Unrecorded:
        """Likewise."""
        return self._tasks.reports.unrecorded(self.store.copies)

    def _free(self, free: link.Free) -> None:
        for key, number in free.copies:
            self.store.free(key, number)

    def _leased(self, lease: Lease) -> None:
        self._leasing.granted(lease)
        self._tasks.settle_doubts(lease.asked)

    def _acquire(self, acquire: link.Acquire) -> None:
        if acquire.recorded_by:
            self._enrolment.expect(acquire.recorded_by, acquire.heard)
        self._acquiring.ask(acquire)

    def _handle_other(self, event: events.Event) -> None:
        store = self.store
        match event:
            case link.DeleteUnclaimed():
                self._enrolment.delete_unclaimed()
                self._report_health()
            case events.Requested():
                copy = store.lend(event.key, event.checksum, event.follows)
                self._effects.append(Send(event.ticket, copy))
            case events.Sent():
                if event.damaged:
                    store.damaged_on_disk(event.copy)
                store.returned(event.copy)
            case Assemble() | Directory() | MeasureSections() | SectionSizes():
                self._assembling.handle(event)
            case events.ReadBack():
                store.read_back += event.size
            case events.Signal.TICK:
                self._tick()
            case events.Signal.READS_HUNG:
                self._rereading.hung()
                self._disk_hung()
            case events.Signal.WRITES_HUNG:
                self._disk_hung()
            case events.StuckOnDisk():
                self.board.clear()
                self._tasks.endings.leave_hung_disk(self.slots.at(event.slot))
                self._disk_hung()
            case events.Signal.HEARTBEAT:
                self._report_health()
            case events.Measured():
                self.ledger.measured(event.overhead, store.now)
            case events.Rates():
                self.health.disk_rate, self.health.network_rate = event.disk, event.network
                self.health.sent, self.health.reading = event.sent, event.reading
                self.store.disk.free_space = event.disk_free
                self._departure.has_served(event.served)
                self.health.file_system = event.file_system
                self.health.disk_size = min(event.disk_size, self.store.disk.limit)
            case ForgetFile():
                self.slots.forget_file(event.version)
            case events.Installed():
                self.slots.files.installed(event, store.now)
            case events.Connected():
                self._connecting = event
            case events.Signal.DISCONNECTED:
                self.store.connected = False
                self._leasing.truces.disconnected()
                self._vouching.forget_questions()
                self._assembling.disconnected()
                self._hand_back()
            case events.Signal.SUSPENDED:
                self._leasing.lapse()
            case events.Signal.TERMINATED | events.Signal.DISMISSED:
                self.health.draining = True
                self.health.dismissed |= event is events.Signal.DISMISSED
                self._departure.is_patient &= event is events.Signal.TERMINATED
                self._departure.begin(released=False)
                self._report_health()
            case events.Signal.REPLACED:
                self.health.dismissed = True
                self._report_health()
            case events.Found():
                self._vouching.unchecked = self._enrolment.restore(event)

    def _disk_hung(self) -> None:
        """The memory that tasks wait for may never be free again, so they go elsewhere."""
        self.board.clear()
        self._pausing.disk_bars_all()
        self.slots.files.disk_hung(self.store.now)
        for slot in [each for each in self.slots.all if each.waiting_since or each.leans_on_disk]:
            self._tasks.endings.leave_hung_disk(slot)
        self._tasks.hand_back()

    def _advance(self) -> None:
        pausing = self._pausing
        self._rereading.advance()
        if self.store.stalled:
            self._assembling.advance(must_leave=self.health.stalled or self.health.draining)
        if self.health.paused:
            pausing.update(self.admission.blocked)
        self._seceding.advance()
        if self._tasks.lending.is_on or self.health.lent:
            self._lend(may_put_off=True)
        if [slot for slot in self.slots.all if slot.leak > MIB or slot.is_spent]:
            self._retire_processes()
        self.admission.advance(self._queue_depth)
        if self._tasks.lending.has_put_off:
            self._lend(may_put_off=False)
        if self._acquiring.pending:
            self._acquiring.advance(self.admission.blocked)
        depth = pausing.queue_depth
        pausing.update(self.admission.blocked)
        if depth is not None and pausing.queue_depth != depth:
            self.admission.advance(self._queue_depth)
        self._vouching.advance()
        self._timesheet.update()
        if self._departure.deadline < inf and self._departure.advance(self._is_needed):
            killed = 0 if self._is_stopping else self._tasks.endings.announce_exit()
            self._effects.append(self._departure.exit(self.health.dismissed, killed))
        if self.slots.queue:
            self._offer()

    @property
    def _queue_depth(self) -> int | None:
        return 0 if self._tasks.reports.are_too_many else self._pausing.queue_depth

    def _lend(self, may_put_off: bool) -> None:
        lending, admission = self._tasks.lending, self.admission
        is_short = admission.blocked or admission.holding_back or bool(self.health.paused)
        lending.advance(is_short, may_put_off)
        if self.health.lent != lending.most:
            self.health.lent = lending.most
            self._report_health()

    def _retire_processes(self) -> None:
        """One that is spent or leaks must rest, to be replaced."""
        slots, room = self.slots, -self._pausing.excess_to_spill // 2
        worn = slots.leaky(room) + [each for each in slots.all if each.is_spent]
        if any(each.suit in slots.suits for each in worn):
            self.board.clear()
        slots.stop_leaks(room)

    def _offer(self) -> None:
        """Unless what is next must be decided afresh as each task ends."""
        slots, admission = self.slots, self.admission
        is_short = admission.blocked or admission.holding_back or self.health.paused
        is_ending = self._is_stopping or self._departure.deadline < inf
        free = slots.free_slots
        if is_short or is_ending or slots.least_depth or free < 0 or not self.store.connected:
            self.board.clear()
        elif slots.suits and free < slots.count:
            self._offering.advance(room=-self._pausing.excess_to_pause // 2)

    @property
    def _is_needed(self) -> bool:
        """For its own tasks or, while there is no scheduler, for other workers' leases."""
        store = self.store
        return bool(self.assigned) or (
            not store.connected and store.now < self._leasing.truces.needed_until
        )

    def _tick(self) -> None:
        store, now = self.store, self.store.now
        has_many = len(self.board.offered) > MANY_OFFERS * self.settings.slots
        seconds = RARE_REGRANT_SECONDS if has_many else REGRANT_SECONDS
        if now > self._regranted_at + seconds or self.slots.has_useless_leader:
            self._regranted_at = now
            self.board.clear()
        store.expire_offers()
        store.shrink_tables()
        self.store.report_moves()
        stuck = self.health.stalled or bool(self.health.paused and not store.leaving)
        self._tasks.tick()
        setup = self.slots.setup
        if self.slots.files.has_refused and (refusal := setup.refusal(setup.everyones)):
            self._pausing.disk_bars_all(refusal)
        self._crawling.tick()
        self._seceding.tick(stuck)
        if ousted := self._tasks.lending.tick():
            self._tasks.endings.oust(*ousted)
        self.slots.tick(self.admission.blocked, stuck)
        # Punching holds up reads of the same file, and peers may still be fetching from it.
        quiet = not self.assigned and all(now - s.started > QUIET_SECONDS for s in self.slots.all)
        is_wanted = store.disk.warm > store.disk.free_space  # by whoever shares the disk
        if is_wanted or (store.disk.warm > store.disk.used and (quiet or store.disk.error)):
            store.disk.trim()
        if store.disk.error and not self.assigned and self._pausing.excess_to_spill <= 0:
            store.disk.error = ""  # no write is coming that could clear it
        if now - self._reported_at > 0.9 * self._heartbeat:
            self._report_health()

    def _measure(self) -> link.Health:
        ledger, store, health = self.ledger, self.store, self.health
        health.in_memory = ledger.arena.used + ledger.heap
        health.room = max(health.in_memory - self._pausing.excess_to_spill, MIB)
        health.overhead, health.task_memory = ledger.overhead, ledger.allowances
        health.on_disk, health.unclaimed = store.disk.used - store.unflushed, store.unclaimed.size
        health.spilled, health.read_back = store.spilled, store.read_back
        health.for_one_task = ledger.for_one_task
        health.disk_room, health.packed = store.disk.room, store.unflushed
        health.disk_free, health.disk_warm = store.disk.roughly_free, store.disk.warm
        return replace(health)

    def _report_health(self) -> None:
        self._reported_at = self.store.now
        self._outbox.append(self._measure())
        self._timesheet.hand_in()

    def _pause_changed(self) -> None:
        self._report_health()
        if self.health.stalled:
            # If fetching a task's inputs is what fills memory, giving it back would only start
            # the same round again. So one task is seen through, to its result or to a refusal.
            running = len(self.assigned) > len(self.slots.queue)
            waits_for_disk = self.store.leaving and not self.health.out_of_room
            self._hand_back(keep=int(not (running or waits_for_disk)))

    def _hand_back(self, keep: int = 0) -> None:
        self._tasks.hand_back(keep)
        self._acquiring.decline_all()
        self.store.refuse_incoming()
