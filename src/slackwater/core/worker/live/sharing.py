"""Gives each task a process that has its values, and answers the processes that load them."""

from __future__ import annotations

from typing import TYPE_CHECKING

from slackwater.core.worker.live.holders import Holder, Holders, wear_of
from slackwater.core.worker.live.values import Value, Values, total_size
from slackwater.core.worker.parents import Parents
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.live import COSTLY_BYTES, LARGE_VALUE, Loaded
from slackwater.protocol.slots import Granted, Placed

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot, Slots

TURN_SECONDS = 10.0  # for the tasks on one value, while others wait whose values don't fit too


class Live:
    def __init__(self, slots: Slots, parents: Parents, store: Store) -> None:
        self.holders = Holders(slots, parents, store)
        self._values = Values(store, slots.files, slots.count)
        self._slots = slots
        self._store = store
        self._ledger = store.ledger
        self._loaded_at = 0.0
        self._taken: dict[Slot, list[Value]] = {}  # by the running tasks
        self._offered: dict[Slot, list[Value]] = {}  # others wait until the process says Loaded
        self._claims: dict[Slot, Task] = {}  # the forks that are starting, and for whom
        self._worn: dict[Slot, bool] = {}  # the forks that have run a task; True if worn out

    def has_values(self, slot: Slot) -> bool:
        return slot.origin in self.holders.all or slot in self._values.kept_by

    def is_offering(self, slot: Slot) -> bool:
        """Whether its imports may be about to be shared for good, by its becoming a holder."""
        return slot in self._offered and not self.holders.ended

    def origin_for(self, slot: Slot) -> Slot | None:
        """The holder to fork this process's successor from, if it was forked from one in use."""
        holder = self.holders.of(slot)
        if holder is None or holder.is_retired or self.holders.is_unused(holder):
            return None
        return holder.parent

    def note_holders(self, task: Task) -> None:
        """A queued task does not need the stored bytes of the values that a holder has."""
        values = self._values.of(task) if self.holders.all else []
        holder = self._holder_for(values) if values else None
        keys = frozenset(each.key for each in values if holder and each in holder.values)
        if keys != task.loaded:
            task.loaded, task.losses_when_staged = keys, -1

    def idle_for(self, task: Task) -> Slot | None:
        """A process that has the task's values, or is to load them. One may be started for it."""
        if (first := self._slots.idle()) is None:
            return None
        if not ((values := self._values.of(task)) or self.holders.all):
            return first
        if task in self._claims.values():
            return None
        idle = [slot for slot in self._slots.all if slot.is_idle]
        if not values:
            return self._plain(task, idle)
        if any(value in offered for offered in self._offered.values() for value in values):
            return None
        if owners := [slot for slot in idle if not self._lacking(slot, values)]:
            slot = max(owners, key=lambda slot: slot.started)
            return (
                self._replace_one(task, [slot], self.origin_for(slot))
                if self._worn.get(slot)
                else slot
            )
        if self._must_take_turns(task, values):
            return None
        if (holder := self._holder_for(values)) is None:
            return self._plain(task, idle)
        forks = (slot for slot in idle if slot.origin is holder.parent)
        return next(forks, None) or self._replace_one(task, idle, holder.parent)

    def foreseen(self, task: Task, slot: Slot) -> int:
        """What must fit besides tasks' own needs, if this task is to start in this process."""
        if not (task.reused and (growth := self._growth(slot, self._values.of(task)))):
            return 0
        growth += sum(self._growth(each, values) for each, values in self._taken.items())
        return growth + self._ledger.usable // 12  # short of a pause

    def place(self, slot: Slot, task: Task, inputs: list[Placed]) -> None:
        """Says which inputs of a task that is starting are to be kept."""
        if task.run.sets_up:
            return
        for each, placed in zip(task.run.inputs, inputs, strict=False):
            if (each.hot or each.single) and COSTLY_BYTES <= each.size < LARGE_VALUE:
                placed.keep = not task.from_disk
        if not task.reused:
            return
        values = self._values.of(task)
        self._values.note_start(task)
        holder = self.holders.of(slot)
        new = [each for each in values if not (holder and each in holder.values)]
        new = [each for each in new if each.key not in task.loaded]
        offered = list(filter(self._values.may_share, new))
        for placed in inputs:
            placed.keep |= any(placed.key == value.key for value in values)
            placed.offer = any(placed.key == value.key for value in offered)
        self._taken[slot] = values
        if offered:
            self._offered[slot] = offered

    def loaded(self, slot: Slot, said: Loaded) -> bool:
        """False if its task must go back to the queue, to start in another process."""
        slots, task = self._slots, slot.task
        assert task is not None
        values = [each for each in self._taken[slot] if each.key in said.costly]
        for value in set(self._offered.pop(slot, ())).difference(values):
            self._values.note_cheap(value)
        if said.fresh and values:
            self._values.note_loaded(slot, values)
            self._loaded_at = self._store.now
        slot.base = max(slot.base, slot.held)
        slot.expected = max(slot.expected, slot.held + task.scratch)
        below = self.holders.of(slot)
        is_ending = slot.outdated or (below is not None and below.is_retired)
        is_free = not (is_ending or slot in slots.staying.keepers)
        if is_free and self._values.are_worth_sharing(values):
            if said.forkable:
                self.holders.promote(slot, values)
                return False
            for value in values:
                value.refusals += 1
                value.is_apart = value.refusals > 1
            if not all(value.is_apart for value in values):  # earlier tasks may be the cause
                slots.respawn(slot)
                return False
        slots.tell(slot, Granted())
        return True

    def task_ended(self, slot: Slot) -> None:
        if not (values := self._taken.pop(slot, None)):
            return
        self._offered.pop(slot, None)
        holder = self.holders.of(slot)
        if holder is not None and not holder.values.isdisjoint(values):
            self.holders.note_use(holder)
            self._worn[slot] = holder.note_wear(slot, slot not in self._worn, self._slots.count)

    def give_way(self, slot: Slot) -> bool:
        """For a task that can't fit beside the holder of its process. False if there is none."""
        if (holder := self.holders.of(slot)) is None:
            return False
        while holder.below is not None:
            holder = holder.below
        has_begun = slot not in self._offered
        self.holders.give_up(holder, self._taken.get(slot, []) if has_begun else [])
        return True

    def replaced(self, slot: Slot) -> None:
        for table in self._taken, self._offered, self._worn, self._values.kept_by:
            table.pop(slot, None)

    def rested(self, slot: Slot) -> None:
        """A process has started, or has dropped the values that it kept for itself."""
        self._claims.pop(slot, None)
        self._values.kept_by.pop(slot, None)
        self.holders.end_retired()

    def _lacking(self, slot: Slot, values: list[Value]) -> set[Value]:
        holder = self.holders.of(slot)
        own = self._values.kept_by.get(slot, ())
        return set(values).difference(own, holder.values if holder else ())

    def _growth(self, slot: Slot, values: list[Value]) -> int:
        """What a process is likely to gain yet by these values, and to keep afterwards."""
        holder, growth = self.holders.of(slot), total_size(self._lacking(slot, values))
        if holder is not None and not holder.values.isdisjoint(values):
            growth += max(holder.wear - wear_of(slot), 0)
        return growth

    def _holder_for(self, values: list[Value]) -> Holder | None:
        """A new value goes on top of others, so that tasks of any kind can run in any fork."""
        holders = self.holders.sound()
        if useful := [each for each in holders if not each.values.isdisjoint(values)]:
            return max(useful, key=lambda each: total_size(each.values.intersection(values)))
        if not any(map(self._values.may_share, values)):
            return None
        room = self._ledger.usable * 2 // 3 - sum(each.likely_size for each in values)
        return next((each for each in holders if each.size < room), None)

    def _must_take_turns(self, task: Task, values: list[Value]) -> bool:
        """Whether loading these would push out values that other tasks here are about to use."""
        new = [each for each in values if each.key not in task.loaded]
        loading = [value for offered in self._offered.values() for value in offered]
        others = [each for each in self.holders.sound() if each.values.isdisjoint(values)]
        busy = sum(each.parent.held for each in others if self.holders.is_busy(each))
        size = busy + sum(each.likely_size for each in new + loading)
        if not (new and (busy or loading)) or size < self._ledger.usable * 2 // 3:
            return False
        task.waiting_since = task.waiting_since or self._store.now
        turn_ends = max(task.waiting_since, self._loaded_at) + TURN_SECONDS
        return bool(loading) or self._store.now < turn_ends

    def _plain(self, task: Task, idle: list[Slot]) -> Slot | None:
        """A task in a fork would keep a large holder from ending, should it need that memory."""
        slot = min(idle, key=lambda each: each.origin in self.holders.all)
        holder = self.holders.of(slot)
        if holder and holder.size > self._ledger.usable // 8 and not self.holders.is_wanted(holder):
            return self._replace_one(task, idle, None)
        return slot

    def _replace_one(self, task: Task, idle: list[Slot], parent: Slot | None) -> Slot | None:
        """Returns a process only if none may be replaced, so that the task must make do with it."""
        if not (spare := [each for each in idle if each not in self._slots.staying.keepers]):
            return idle[0]
        slot = min(spare, key=lambda each: each.started)
        self._slots.refork(slot, parent)
        self._claims[slot] = task
        return None
