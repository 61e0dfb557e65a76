"""What tasks see of a worker's processes: slots to run in, with inputs and room for a result."""

from __future__ import annotations

from collections import deque
from typing import Any

from slackwater.config.limits import TILE_SHARE
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.events import Ended
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.files import Files
from slackwater.core.worker.processes.pool import Pool
from slackwater.core.worker.processes.process import Process, State
from slackwater.core.worker.processes.tree import Tree
from slackwater.core.worker.records import Task
from slackwater.core.worker.restarts import Reason
from slackwater.core.worker.slot_effects import Interrupt
from slackwater.core.worker.store import Store
from slackwater.protocol import slots as process
from slackwater.protocol.base import session_of
from slackwater.protocol.libraries import LIBRARIES
from slackwater.protocol.memory import Recount
from slackwater.protocol.tasks import File, ForgetFile, Input

REST_SECONDS = 10.0  # an idle process then gives its caches back


class Slots:
    """Knows what each process is doing, and what is pinned and reserved for it."""

    def __init__(self, count: int, store: Store, effects: list[Any]) -> None:
        self.count = count
        self.least_depth = 0  # of the tasks that may start
        self._caching: deque[int] = deque(maxlen=64)  # sessions whose tasks have left much behind
        self.files = Files(effects.append)
        self.tree = tree = Tree(store.ledger, effects.append)
        self.pool = pool = Pool(count, tree, self.files, store)
        self.all, self.parents, self.seceded = tree.leaves, tree.parents, pool.seceded
        self.tell, self.end, self.at = tree.tell, pool.end, tree.by_index.__getitem__
        self._setup, self._staying = pool.setup, pool.staying
        self._ledger = store.ledger
        self._store = store
        self._effects = effects

    @property
    def everyone(self) -> list[Process]:
        return self.all + self.parents if self.parents else self.all

    @property
    def share(self) -> int:
        """One slot's share of usable memory."""
        return self._ledger.usable // self.count

    @property
    def small_grant(self) -> int:
        """What any task may take without anybody planning for it."""
        return self.share // 24

    def working(self) -> list[Process]:
        """Those whose tasks may end by themselves: they wait neither for memory nor for others."""
        busy = (each for each in self.everyone if each.task and each.waiting_since is None)
        return [each for each in busy if not (each.is_blocked or each in self.seceded)]

    def least_beside(self, slot: Process) -> int:
        """What other processes would hold if this one alone had a task."""
        fresh = sorted(each.fresh_size for each in self.all if each is not slot)
        parents = {*slot.lineage(), self._setup.template, self._setup.base} - {slot}
        return sum(fresh[: max(self.pool.least - 1, 0)]) + sum(
            each.held for each in parents if each
        )

    def idle_for(self, task: Task) -> Process | None:
        """A process that can start this task now. If it has none, a later task may still have."""
        self.pool.short = 0
        if task.run.sets_up:
            return self._setup.idle_base()
        if self._setup.catch_up() or task.run.depth < self.least_depth:
            return None
        return self.pool.idle_for(task)

    def execute(self, slot: Process, task: Task, order: process.Execute) -> None:
        """Adds what depends on the process that is to run the task."""
        code = self.files.code(task.run.files, session_of(order.key), task.run.user)
        if (context := self._setup.context(slot, code)) != slot.context:
            slot.context = order.context = context
        if (run := task.run).members:
            order.members, order.keys = run.members, [(e.key, e.members) for e in run.inputs]
            # Twice what the client plans for, as it can only guess.
            order.most_bytes = 2 * self.share // TILE_SHARE if run.may_cut else 0
        if slot is self._setup.base:
            order.sets_up = True
            self._setup.began(context)
        else:
            self.pool.sharing.place(slot, task, order.inputs or [])
        self.tell(slot, order)

    def importing(self, slot: Process, module: str) -> None:
        """A process that may become the first holder shares its imports in that way."""
        slot.expected += LIBRARIES[module]
        may_hold = slot.offered and not self.pool.holders.have_ended
        needs_room = slot.task and Reason.LIBRARIES in slot.task.reasons
        if slot in self.all and not (may_hold or needs_room):
            slot.has_imported = True
            self._setup.note_import(module)

    def interrupt(self, slot: Process) -> None:
        """Makes the running task unwind. It ends as CANCELLED, unless it has ended already."""
        slot.interrupted = slot.task
        self._effects.append(Interrupt(slot.index))

    def handle(self, event: File | ForgetFile | Ended) -> None:
        match event:
            case File():
                self.files.add(event)
            case ForgetFile():
                self.files.forget(event.version)
                running = (slot.context for slot in self.everyone if slot.task)
                self.files.remove_unused({path for each in running if each for path in each.code})
            case Ended():
                slot = self.at(event.slot)
                self.unpin(slot)
                self.drop_output(slot)
                self.pool.ended(slot)

    def connected(self, settings: WorkerSettings, address: str) -> None:
        self.files.forget_all()
        name = settings.name or address
        self._setup.identity = process.Identity(name, address, self.count, settings.memory_limit)
        self._setup.preloads = tuple(filter(None, map(str.strip, settings.preload.split(","))))

    def tick(self, blocked: bool, paused: bool) -> None:
        """`blocked` says that a task is waiting for memory."""
        self._setup.catch_up()
        self.pool.tick(blocked or paused)
        for slot in self.all + self.parents:
            if slot.interrupted is not None and slot.interrupted is slot.task:
                self.interrupt(slot)
            if not slot.is_idle:
                continue
            slot.interrupted = None
            if slot in self._staying.keepers and (freed := self._staying.take_freed(slot)):
                self.tell(slot, process.Forget(freed))
            resting = not blocked and self._store.now - slot.started > REST_SECONDS
            is_bloated = self.pool.is_bloated(slot)
            if resting and slot.holder and self.pool.is_replaceable(slot) and not is_bloated:
                self.end(slot)  # a new fork has its values too
            elif (paused and is_bloated) or (not slot.shrunk and (resting or paused)):
                self.clear(slot)

    def stop_leaks(self, room: int) -> bool:
        """Clears idle processes whose leaks pass their share of `room`. False if there are none."""
        leaky = [each for each in self.all if each.is_idle and self.pool.leaks(each, room)]
        for slot in leaky:
            self.clear(slot)
        return bool(leaky)

    def is_cramped(self, slot: Process, task: Task, expected: int) -> bool:
        """Whether other clients' caches and imports leave a task too little to spare.

        What is `expected` is a guess, and the task would start again if it were too low.
        """
        usable = self._ledger.usable
        if slot.growth < usable // 4 or session_of(task.run.key) in self._caching:
            return False
        need = expected + sum(each.size for each in task.stored)
        need += usable // (4 if task.run.size_hint else 2)
        for each in self.all:
            is_alike = each.task and session_of(each.task.run.key) in self._caching
            need += max(each.held, slot.held) if is_alike else each.held
        return need > usable and self.pool.is_bloated(slot)

    def clear(self, slot: Process) -> None:
        """Replaces an idle process, once shrinking it has been tried."""
        (self.end if slot.shrunk else self.shrink)(slot)

    def recount(self, slot: Process, keep: int | None = None) -> None:
        if not slot.recounting:
            slot.recounting = True
            self.tell(slot, Recount(keep))

    def shrink(self, slot: Process) -> None:
        if slot in self.all:
            slot.values, slot.users = set(), set()
        self.tree.order(slot, process.Shrink())

    def became_idle(self, slot: Process) -> None:
        """A process has started, or has carried out an order."""
        if not slot.was_up:
            self.tree.came_up(slot)
            if (origin := slot.origin) is not None and origin.is_idle:
                self.recount(origin)  # for what it was granted in order to fork
                origin.shrunk, origin.started = False, self._store.now
        self.vacate(slot)
        slot.shrunk = True

    def vacate(self, slot: Process) -> None:
        if slot in self.seceded:
            self.seceded.remove(slot)
        self.unpin(slot)
        self.drop_output(slot)
        slot.move(State.IDLE)
        task, slot.task, slot.shrunk, slot.is_blocked = slot.task, None, False, False
        slot.is_used |= task is not None
        if task and slot.held - slot.base > self._ledger.usable // 4:
            self._caching.append(session_of(task.run.key))
        if slot.is_used:
            slot.note_gain()
        if slot is self._setup.base:
            user = task.run.user if task else None
            self._setup.finished(slot, user)
            self._setup.catch_up()
            self.pool.set_up(user)
        else:
            self.pool.became_idle(slot, task)

    def pin(
        self, slot: Process, task: Task, inputs: list[Input], crowded: bool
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

    def unpin(self, slot: Process) -> None:
        for copy in slot.pinned:
            self._store.unpin(copy)
        slot.pinned = []

    def take_output(self, slot: Process, size: int) -> Copy:
        """The space that a finished task wrote to, cut down to the result's size."""
        output, slot.output = slot.output, None
        assert output is not None
        if output.offset >= 0:
            kept = whole_pages(size)
            self._ledger.arena.free(output.offset + kept, whole_pages(output.size) - kept)
        output.size = size
        return output

    def drop_output(self, slot: Process) -> None:
        if (output := slot.output) is None:
            return
        slot.output = None
        if output.offset >= 0:
            self._ledger.arena.free(output.offset, output.size)
        else:
            self._store.disk.free(output.disk, output.size)
