"""A worker's tasks and task processes, and how much memory each is granted."""

from __future__ import annotations

from dataclasses import dataclass, field
from enum import Enum
from typing import Any

from slackwater.config.limits import KIB, MIB
from slackwater.core.worker.effects import Copy, Respawn, Tell
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.files import Code, Files
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.slot_effects import Interrupt
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol.base import Failure, session_of
from slackwater.protocol.tasks import File, ForgetFile
from slackwater.protocol.workers import Input, Run

FRESH_PROCESS = 18 * MIB  # reserved while a task process starts
ALWAYS_SHARED = 4 * MIB  # larger inputs are mapped, not copied, until a task writes to one
SHARED_IF_HOT = 256 * KIB
REST_SECONDS = 10.0  # an idle process then gives its caches back
BLOATED = 32 * MIB  # growth past which replacing an idle process is always worth its imports


@dataclass(slots=True, eq=False)
class Job:
    """One task, from its arrival here to its end."""

    run: Run
    stored: list[Input]  # the inputs that come from the store, not with the message
    stepwise: bool  # its inputs don't fit together, so each step asks for its own
    scratch: int  # the grant it is known to need, or 0
    writes_inputs: bool
    awaited: list[Input] = field(default_factory=list)  # inputs on their way into memory
    staged_at: int = -1  # Store.losses when every input was last in memory or on its way
    crashes: int = 0
    starved: bool = False  # it crashed as native code does when an allocation fails
    overtaken: int = 0
    reserved: int = 0  # of the ledger's heap, for a bulky Run
    had_everything: bool = False  # it was once granted all that this worker has
    from_disk: bool = False  # its inputs don't fit both stored and unpickled
    verdict: Failure | None = None  # stands unless its last try, on mapped inputs, succeeds
    abandoned: bool = False

    def shares(self, wanted: Input, crowded: bool) -> bool:
        if self.writes_inputs or self.from_disk:
            return False
        return wanted.size >= (SHARED_IF_HOT if wanted.hot or crowded else ALWAYS_SHARED)

    def grant(self, inputs: list[Input], usable: int, slots: int) -> tuple[int, bool]:
        """The scratch memory to start with, and whether even modest inputs must be mapped."""
        crowded = sum(each.size for each in inputs if not each.hot) > usable // (8 * slots)
        copied = [each.size for each in inputs if not self.shares(each, crowded)]
        working = min(2 * max([self.run.size_hint, *copied]), usable // (4 * slots))
        least = sum(copied) + self.run.bulk
        return max(least + working + usable // (24 * slots), self.scratch), crowded


class Phase(Enum):
    STARTING = "starting"
    IDLE = "idle"
    SHRINKING = "shrinking"
    RUNNING = "running"


@dataclass(slots=True, eq=False)
class Slot:
    index: int
    phase: Phase = Phase.STARTING
    allowance: int = 0
    usage: process.Usage = field(default_factory=lambda: process.Usage(0, 0))
    fresh_size: int = FRESH_PROCESS
    shrunk: bool = True
    outdated: bool = False  # it must be replaced when its task ends
    job: Job | None = None
    started: float = 0.0
    base: int = 0  # what the process held before this task
    standing: int = 0  # the allowance that its latest task really needed
    pinned: list[Copy] = field(default_factory=list)
    mapped: bool = False  # this task has write-protected inputs
    output: Copy | None = None  # space set aside for the result
    need: process.NeedMemory | process.NeedInputs | process.NeedOutput | None = None
    unguarded: bool = False  # this task can take memory that no kernel limit sees
    retired: Retired | None = None
    code: Code = ()  # the uploaded files that its latest task saw
    interrupted: Job | None = None


@dataclass(slots=True)
class Retired:
    """What a killed process may still touch. It is released once its successor is up."""

    pinned: list[Copy]
    outputs: list[Copy]


class Slots:
    """A worker's task processes: what each is doing, and what is pinned and reserved for it."""

    def __init__(self, count: int, ledger: Ledger, store: Store, effects: list[Any]) -> None:
        self.all = [Slot(index) for index in range(count)]
        self.parents: list[Slot] = []  # they run no tasks, and fork those that do
        self.files = Files(effects.append)
        self._ledger = ledger
        self._store = store
        self._effects = effects
        for slot in self.all:
            self.respawn(slot)

    @property
    def everyone(self) -> list[Slot]:
        return self.all + self.parents if self.parents else self.all

    def at(self, index: int) -> Slot:
        return self.all[index]

    def idle_for(self, job: Job) -> Slot | None:
        """A process that can start this task now. Without one, later tasks may still go."""
        return self.idle()

    def drop_unused_parent(self) -> bool:
        """Frees a live object that no running task uses. False if there is none."""
        return False

    def interrupt(self, slot: Slot) -> None:
        """Makes the running task unwind. It ends as CANCELLED, unless it has ended already."""
        slot.interrupted = slot.job
        self._effects.append(Interrupt(slot.index))

    def handle(self, message: File | ForgetFile) -> None:
        if isinstance(message, File):
            self.files.add(message)
        else:
            self.files.forget(message.version)
            self.files.remove_unused({path for slot in self.all if slot.job for path in slot.code})

    def connected(self) -> None:
        self.files.forget_all()

    def tick(self, blocked: bool, paused: bool) -> None:
        """`blocked` says that a task is waiting for memory."""
        for slot in self.all:
            if slot.interrupted is not None and slot.interrupted is slot.job:
                self.interrupt(slot)
            if slot.phase is not Phase.IDLE:
                continue
            slot.interrupted = None
            resting = not blocked and self._store.now - slot.started > REST_SECONDS
            if not slot.shrunk and (resting or paused):
                self.shrink(slot)
            elif paused and self.is_bloated(slot):  # a leak can't be spilled
                self.respawn(slot)

    def idle(self) -> Slot | None:
        for slot in self.all:
            if slot.phase is Phase.IDLE:
                return slot
        return None

    def is_bloated(self, slot: Slot) -> bool:
        most = min(BLOATED, self._ledger.usable // (8 * len(self.all)))
        return slot.allowance - slot.fresh_size > most

    def allow(self, slot: Slot, allowance: int) -> None:
        self._ledger.allowances += allowance - slot.allowance
        slot.allowance = allowance
        self._ledger.settle()

    def tell(self, slot: Slot, message: process.ToSlot) -> None:
        if isinstance(message, process.Execute) and slot.job is not None:
            newest = getattr(slot.job.run, "files", 0)
            slot.code = message.code = self.files.code(newest, session_of(message.key))
        self._effects.append(Tell(slot.index, message))

    def respawn(self, slot: Slot) -> None:
        slot.retired = slot.retired or Retired([], [])
        slot.retired.pinned += slot.pinned
        slot.retired.outputs += filter(None, [slot.output])
        slot.pinned, slot.output, slot.job, slot.need = [], None, None, None
        slot.phase, slot.outdated, slot.unguarded, slot.standing = Phase.STARTING, False, False, 0
        self.allow(slot, max(slot.allowance, slot.fresh_size))
        self._effects.append(Respawn(slot.index))

    def shrink(self, slot: Slot) -> None:
        slot.phase = Phase.SHRINKING
        self.tell(slot, process.Shrink())

    def rested(self, slot: Slot, usage: process.Usage) -> None:
        """A process has started or shrunk."""
        if slot.retired is not None:
            slot.fresh_size = usage.resident
            for copy in slot.retired.pinned:
                self._store.unpin(copy)
            for output in slot.retired.outputs:
                self._free(output)
            slot.retired = None
        self.vacate(slot, usage)
        slot.shrunk, slot.standing = True, 0

    def vacate(self, slot: Slot, usage: process.Usage) -> None:
        self.unpin(slot)
        self.drop_output(slot)
        slot.phase, slot.job, slot.usage = Phase.IDLE, None, usage
        slot.shrunk = slot.unguarded = False
        self.allow(slot, usage.resident)
        if slot.outdated:
            self.respawn(slot)

    def pin(self, slot: Slot, job: Job, inputs: list[Input], crowded: bool) -> list[process.Placed]:
        placed = []
        for each in inputs:
            if each.data is not None:
                placed.append(process.Placed(each.key, each.checksum, each.size, 0, each.data))
                continue
            copy = self._store.copies[each.key]
            if job.from_disk:  # not pinned, as the process checks what it reads
                placed.append(
                    process.Placed(each.key, each.checksum, each.size, copy.disk, copy.data)
                )
                placed[-1].on_disk = True
                continue
            copy.pins += 1
            slot.pinned.append(copy)
            shared = job.shares(each, crowded)
            slot.mapped |= shared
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
