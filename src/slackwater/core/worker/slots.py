"""A worker's task processes."""

from __future__ import annotations

from dataclasses import dataclass, field
from enum import Enum
from typing import Any

from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.accounts import Account
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.files import Files
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.libraries import Libraries
from slackwater.core.worker.live import Live
from slackwater.core.worker.parents import Parents
from slackwater.core.worker.records import Task
from slackwater.core.worker.setup import SetUp
from slackwater.core.worker.slot_effects import (
    End,
    Ended,
    Interrupt,
    Promote,
    Respawn,
    SlotEvent,
    Spoilt,
    Tell,
)
from slackwater.core.worker.staying import Staying
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol.base import session_of
from slackwater.protocol.live import Hold
from slackwater.protocol.memory import ToGate
from slackwater.protocol.tasks import File, ForgetFile, Input

FRESH_PROCESS = 18 * MIB  # reserved while a task process starts
FRESH_FORK = 4 * MIB  # the pages that a fork copies as it starts
REST_SECONDS = 10.0  # an idle process then gives its caches back
BLOATED = 32 * MIB  # growth past which replacing an idle process is always worth its imports


class Phase(Enum):
    STARTING = "starting"
    IDLE = "idle"
    SHRINKING = "shrinking"
    PREPARING = "preparing"  # a parent, with an order that ends in Idle
    RUNNING = "running"


@dataclass(slots=True, eq=False)
class Slot(Account):
    """A task process, a spare or a parent. The record outlives each replacement of its process."""

    index: int
    is_parent: bool = False
    phase: Phase = Phase.STARTING
    fresh_size: int = FRESH_PROCESS  # what it held when it had just started
    shrunk: bool = True  # it has run nothing since it started or last shrank
    outdated: bool = False  # it must be replaced when its task ends
    task: Task | None = None
    started: float = 0.0
    pinned: list[Copy] = field(default_factory=list)
    output: Copy | None = None  # space set aside for the result
    need: process.NeedInputs | process.NeedOutput | None = None
    retired: Retired | None = None
    context: process.Context | None = None  # the latest that its process was given
    is_blocked: bool = False  # its task keeps its slot, but waits for a lock or the like
    interrupted: Task | None = None
    origin: Slot | None = None  # the parent that its process was forked from
    origins: list[Slot] = field(default_factory=list)  # and those of its retired processes too

    @property
    def is_idle(self) -> bool:
        return self.phase is Phase.IDLE


@dataclass(slots=True)
class Retired:
    """What a killed process may still touch. It is released once its successor is up."""

    pinned: list[Copy]
    outputs: list[Copy]


class Slots:
    """A worker's task processes: what each is doing, and what is pinned and reserved for it."""

    def __init__(self, count: int, ledger: Ledger, store: Store, effects: list[Any]) -> None:
        # The processes that run tasks. `everyone` has their parents too.
        self.all = [Slot(index, memory=ledger.for_process()) for index in range(count)]
        self.count = count  # those of `all` past this are spares, for tasks that have seceded
        self.seceded: list[Slot] = []
        self.least_depth = 0  # of the tasks that may start
        self.staying = Staying(store)
        self.files = Files(effects.append)
        self._parents = Parents(self, count)
        self.parents = self._parents.living  # they run no tasks, and fork those that do
        self._setup = SetUp(self._parents, self.files, self._replace_all)
        self.libraries = Libraries(self, self._parents, self._setup, ledger)
        self.live = Live(self, self._parents, store)
        self._ledger = ledger
        self._store = store
        self._effects = effects
        for slot in self.all:
            self.respawn(slot)

    @property
    def everyone(self) -> list[Slot]:
        return self.all + self.parents if self.parents else self.all

    def at(self, index: int) -> Slot:
        return self.all[index] if index < self.count else self._parents.by_index[index]

    @property
    def share(self) -> int:
        """One slot's share of usable memory."""
        return self._ledger.usable // self.count

    @property
    def small_grant(self) -> int:
        """What any task may take without anybody planning for it."""
        return self.share // 24

    def idle_for(self, task: Task) -> Slot | None:
        """A process that can start this task now. If it has none, a later task may still have."""
        if task.run.sets_up:
            return self._setup.idle_base()
        if self._catch_up() or task.run.depth < self.least_depth:
            return None
        if self.staying.keepers and (keeper := self.staying.slot_for(task)):
            return keeper if keeper.is_idle else None
        return self.live.idle_for(task)

    def add_spare(self) -> None:
        spare = self._parents.start(self._setup.template, is_parent=False)
        spare.started = self._store.now
        self.all.append(spare)

    def end_spare(self, spare: Slot) -> None:
        self.all.remove(spare)
        self.end(spare)

    def share_imports(self, modules: list[str]) -> None:
        """From now on, task processes are forked from one that has imported these."""
        self._setup.imports = tuple(dict.fromkeys([*self._setup.imports, *modules]))

    def interrupt(self, slot: Slot) -> None:
        """Makes the running task unwind. It ends as CANCELLED, unless it has ended already."""
        slot.interrupted = slot.task
        self._effects.append(Interrupt(slot.index))

    def handle(self, event: File | ForgetFile | SlotEvent) -> None:
        match event:
            case File():
                self.files.add(event)
            case ForgetFile():
                self.files.forget(event.version)
                running = (slot.context for slot in self.everyone if slot.task)
                self.files.remove_unused({path for each in running if each for path in each.code})
            case Ended():
                self._release_retired(self.at(event.slot))
                self._parents.has_died(self.at(event.slot))
                self.live.holders.end_retired()
            case Spoilt():
                self._setup.spoilt(event.repeat)

    def connected(self, settings: WorkerSettings, address: str) -> None:
        self.files.forget_all()
        name = settings.name or address
        self._setup.identity = process.Identity(name, address, self.count, settings.memory_limit)
        self._setup.preloads = tuple(filter(None, map(str.strip, settings.preload.split(","))))

    def tick(self, blocked: bool, paused: bool) -> None:
        """`blocked` says that a task is waiting for memory."""
        self._catch_up()
        self.live.holders.tick(blocked or paused)
        for slot in self.everyone:
            if slot.interrupted is not None and slot.interrupted is slot.task:
                self.interrupt(slot)
            if slot.phase is not Phase.IDLE:
                continue
            slot.interrupted = None
            if slot in self.staying.keepers and (freed := self.staying.take_freed(slot)):
                self.tell(slot, process.Forget(freed))
            resting = not blocked and self._store.now - slot.started > REST_SECONDS
            if not slot.shrunk and (resting or paused):
                self.shrink(slot)
            elif paused and self.is_bloated(slot):  # a leak can't be spilled
                self.respawn(slot)

    def idle(self) -> Slot | None:
        if len(self.all) > self.count:
            running = sum(slot.task is not None for slot in self.all) - len(self.seceded)
            if running >= self.count:
                return None
        for slot in self.all:
            if slot.phase is Phase.IDLE:
                return slot
        return None

    def working(self) -> list[Slot]:
        """Those whose tasks may end by themselves: they wait neither for memory nor for others."""
        busy = (each for each in self.everyone if each.task and each.waiting_since is None)
        return [each for each in busy if not (each.is_blocked or each in self.seceded)]

    def is_bloated(self, slot: Slot) -> bool:
        most = min(BLOATED, self._ledger.usable // (8 * self.count))
        is_replaceable = not (slot.is_parent or slot in self.staying.keepers)
        return is_replaceable and slot.allowance - slot.fresh_size > most

    def _charge(self, slot: Slot, allowance: int) -> None:
        """For a process that is starting or gone, which can't be asked to wait."""
        slot.memory.record(allowance)
        slot.held = allowance

    def tell(self, slot: Slot, message: process.ToSlot | ToGate) -> None:
        if isinstance(message, process.Execute) and slot.task is not None:
            self._complete(message, slot, slot.task)
        self._effects.append(Tell(slot.index, message))

    def _complete(self, order: process.Execute, slot: Slot, task: Task) -> None:
        """Adds what depends on the process that is to run the task."""
        code = self.files.code(task.run.files, session_of(order.key), task.run.user)
        if (context := self._setup.context(slot, code)) != slot.context:
            slot.context = order.context = context
        if slot is self._setup.base:
            order.sets_up = True
            self._setup.began()
        self.live.place(slot, task, order.inputs or [])

    def respawn(self, slot: Slot) -> None:
        """Replaces a task process, or gives up a parent. The caller must retry or end its task."""
        if not slot.is_parent:
            self.refork(slot, self.live.origin_for(slot))
        else:
            self._setup.lost(slot)
            self.live.holders.retire(self.live.holders.all.get(slot))
            self._parents.end(slot)

    def refork(self, slot: Slot, holder: Slot | None) -> None:
        """Replaces a task process by a fork of this holder, or else by a plain one."""
        self._replace_process(slot, holder or self._setup.template)

    def outdate(self, slot: Slot) -> None:
        """Replaces a task process as soon as it has no task."""
        slot.outdated = True
        if slot.task is None:
            self.respawn(slot)

    def new_process(self, index: int, origin: Slot | None, is_parent: bool) -> Slot:
        """Only for Parents, as are `hand_over`, `end` and `release`."""
        fresh_size = FRESH_FORK if origin else FRESH_PROCESS
        parent = Slot(index, is_parent, fresh_size=fresh_size, memory=self._ledger.for_process())
        self._replace_process(parent, origin)
        return parent

    def hand_over(self, slot: Slot, index: int) -> Slot:
        parent = Slot(index, True, Phase.PREPARING, slot.held, memory=slot.memory, held=slot.held)
        parent.origin, parent.origins = slot.origin, slot.origins
        parent.recounting = slot.recounting
        slot.memory, slot.origins, slot.fresh_size = self._ledger.for_process(), [], FRESH_FORK
        self._effects.append(Promote(slot.index, index))
        self.prepare(parent, Hold())
        return parent

    def end(self, parent: Slot) -> None:
        self._retire(parent)
        self._effects.append(End(parent.index))

    def release(self, parent: Slot) -> None:
        self._charge(parent, 0)

    def _replace_process(self, slot: Slot, origin: Slot | None) -> None:
        self._retire(slot)
        self.libraries.replaced(slot)
        self.live.replaced(slot)
        slot.origin = origin
        slot.origins += filter(None, [origin])
        self._charge(slot, max(slot.allowance, slot.fresh_size, 0 if origin else FRESH_PROCESS))
        self._effects.append(Respawn(slot.index, origin.index if origin else None))

    def _retire(self, slot: Slot) -> None:
        self.staying.process_ended(slot)
        if slot in self.seceded:
            self.seceded.remove(slot)
        slot.retired = slot.retired or Retired([], [])
        slot.retired.pinned += slot.pinned
        slot.retired.outputs += filter(None, [slot.output])
        slot.pinned, slot.output, slot.task, slot.need, slot.context = [], None, None, None, None
        slot.phase, slot.outdated, slot.is_blocked = Phase.STARTING, False, False
        slot.forget_process()

    def _release_retired(self, slot: Slot) -> None:
        assert slot.retired is not None
        for copy in slot.retired.pinned:
            self._store.unpin(copy)
        for output in slot.retired.outputs:
            self._free(output)
        slot.retired = None

    def _replace_all(self) -> None:
        for holder in self.live.holders.sound():
            self.live.holders.retire(holder)
        for slot in self.all:
            self.outdate(slot)

    def _catch_up(self) -> bool:
        """True while tasks must wait for plugins."""
        setup = self._setup
        if not setup.is_behind:
            return False
        if base := setup.idle_base():
            base.phase, base.started = Phase.PREPARING, self._store.now
            base.context = setup.context(base, self.files.newest_code())
            self.tell(base, process.Prepare(base.context))
            setup.began()
        return True

    def prepare(self, parent: Slot, order: process.ToSlot) -> None:
        """Gives a parent an order that ends in Idle."""
        parent.phase, parent.started = Phase.PREPARING, self._store.now
        self.tell(parent, order)

    def shrink(self, slot: Slot) -> None:
        slot.phase = Phase.SHRINKING
        self.tell(slot, process.Shrink())

    def rested(self, slot: Slot) -> None:
        """A process has started or shrunk."""
        if slot.retired is not None:
            slot.fresh_size = slot.held
            self._release_retired(slot)
            if slot.origins:
                slot.origins = [slot.origin] if slot.origin else []
                self._parents.release_unshared()
        self.vacate(slot)
        slot.shrunk = True
        self.live.rested(slot)

    def vacate(self, slot: Slot) -> None:
        if slot in self.seceded:
            self.seceded.remove(slot)
        self.unpin(slot)
        self.drop_output(slot)
        self.live.task_ended(slot)
        slot.phase, slot.task, slot.shrunk, slot.is_blocked = Phase.IDLE, None, False, False
        if slot.outdated:
            self.respawn(slot)
        elif slot.is_parent:
            self._setup.rested(slot)
        self.libraries.rested(slot)

    def pin(
        self, slot: Slot, task: Task, inputs: list[Input], crowded: bool
    ) -> list[process.Placed]:
        placed = []
        for each in inputs:
            if each.data is not None:
                placed.append(process.Placed(each.key, each.checksum, each.size, 0, each.data))
                continue
            if each.key in task.loaded and slot.need is None:
                placed.append(process.Placed(each.key, each.checksum, each.size, 0, is_absent=True))
                continue
            copy = self._store.copies[each.key]
            if task.from_disk:  # not pinned, as the process checks what it reads
                placed.append(
                    process.Placed(each.key, each.checksum, each.size, copy.disk, copy.data)
                )
                placed[-1].on_disk = True
                continue
            copy.pins += 1
            slot.pinned.append(copy)
            shared = task.shares(each, crowded)
            placed.append(
                process.Placed(
                    each.key, each.checksum, each.size, copy.offset, copy.data, shared, each.hot
                )
            )
        return placed

    def unpin(self, slot: Slot) -> None:
        for copy in slot.pinned:
            self._store.unpin(copy)
        slot.pinned = []

    def take_output(self, slot: Slot, size: int) -> Copy:
        """The space that a finished task wrote to, cut down to the result's size."""
        output, slot.output = slot.output, None
        assert output is not None
        if output.offset >= 0:
            kept = whole_pages(size)
            self._ledger.arena.free(output.offset + kept, whole_pages(output.size) - kept)
        output.size = size
        return output

    def drop_output(self, slot: Slot) -> None:
        if slot.output is not None:
            self._free(slot.output)
            slot.output = None

    def _free(self, output: Copy) -> None:
        if output.offset >= 0:
            self._ledger.arena.free(output.offset, output.size)
        else:
            self._store.disk.free(output.disk, output.size)
