"""The parents that hold loaded values, and when each of them ends."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING

from slackwater.config.limits import MIB
from slackwater.core.worker.live.values import Value, total_size
from slackwater.core.worker.parents import Parents
from slackwater.core.worker.store import Store

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot, Slots

LEAST_WEAR = 32 * MIB  # that is worth a new fork
BUSY_SECONDS = 0.3  # after its last use
UNUSED_SECONDS = 2.0  # after which a holder goes, if its memory is wanted or its values are not
FORGOTTEN_SECONDS = 300.0  # after which it goes anyway


@dataclass(slots=True, eq=False)
class Holder:
    parent: Slot
    values: set[Value]  # with those that it has inherited
    below: Holder | None  # from which it was forked
    used_at: float
    first_wear: int = 0  # of a new fork, by one task
    wear: int = 0  # that a fork may have when its next task ends
    is_tried: bool = False  # until a task has ended in a fork, that is a guess
    is_retired: bool = False  # it ends with the last task that runs in a fork of it

    @property
    def size(self) -> int:
        return total_size(self.values)

    def note_wear(self, fork: Slot, is_first_task: bool, slots: int) -> bool:
        """Comes after a task that took its values. True if the fork is worn out."""
        wear, added = wear_of(fork), max(fork.held - fork.base, 0)
        if is_first_task:
            self.first_wear = wear
        next_wear = max(wear, min(wear + added, self.size))
        self.wear = max(next_wear, self.wear * 7 // 8 if self.is_tried else 0)
        self.is_tried = True
        # If tasks touch the same pages, a new fork would only copy them again.
        most = max(LEAST_WEAR, 2 * self.first_wear, self.size // (2 * slots))
        return wear > most and added > self.first_wear // 2


def wear_of(fork: Slot) -> int:
    return fork.held - fork.fresh_size


class Holders:
    def __init__(self, slots: Slots, parents: Parents, store: Store) -> None:
        self.all: dict[Slot | None, Holder] = {}  # by their process, oldest first
        self.ended = 0
        self._slots = slots
        self._parents = parents
        self._store = store

    @property
    def held(self) -> int:
        return sum(holder.parent.held for holder in self.all.values())

    def of(self, fork: Slot) -> Holder | None:
        return self.all.get(fork.origin)

    def sound(self) -> list[Holder]:
        """Those that may be forked, newest first."""
        return [each for each in reversed(self.all.values()) if not each.is_retired]

    def promote(self, slot: Slot, values: list[Value]) -> None:
        below = self.of(slot)
        parent = self._parents.promote(slot)
        holder = Holder(parent, {*values, *(below.values if below else ())}, below, self._store.now)
        holder.wear, self.all[parent] = holder.size // 3, holder
        self._slots.refork(slot, parent)

    def note_use(self, holder: Holder | None) -> None:
        while holder is not None:
            holder.used_at, holder = self._store.now, holder.below

    def is_wanted(self, holder: Holder) -> bool:
        """By a task that is queued or running here."""
        return any(value.key in self._store.uses for value in holder.values)

    def is_busy(self, holder: Holder) -> bool:
        return self._store.now < holder.used_at + BUSY_SECONDS and self.is_wanted(holder)

    def is_unused(self, holder: Holder) -> bool:
        return self._store.now > holder.used_at + UNUSED_SECONDS and not self.is_wanted(holder)

    def tick(self, is_short: bool) -> None:
        """`is_short` says that memory is wanted."""
        store = self._store
        is_short |= store.leaving > 0
        for holder in self.sound():
            running = [fork for fork in self._forks(holder) if fork.task]
            if running and self.is_wanted(holder):
                self.note_use(holder)
            if not holder.is_tried and any(store.now > fork.started + 1 for fork in running):
                holder.wear = max(map(wear_of, running))  # or long tasks would start few at once
            gone = [v for v in holder.values if not (v.key in store.copies or v.key in store.uses)]
            is_spent = is_short or len(gone) == len(holder.values)
            is_forgotten = store.now > holder.used_at + FORGOTTEN_SECONDS
            # Ending it costs a new load of its other values, and what its forks have imported.
            is_wasteful = total_size(gone) > store.ledger.usable // (16 if is_short else 3)
            if (is_spent and self.is_unused(holder)) or is_forgotten or is_wasteful:
                self.retire(holder)
            elif is_short and self.is_wanted(holder):
                self._spill_stored(holder)
        self.end_retired()

    def drop_unused(self) -> bool:
        """For want of memory. True if a holder's memory is about to be free."""
        is_stuck = all(s.task is None or s.waiting_since is not None for s in self._slots.all)
        charged = len(self._parents.by_index)
        self._parents.release_unshared()
        self.end_retired()
        if len(self._parents.by_index) < charged:
            return True
        if not self._is_freeing():
            idle = [each for each in self.sound() if self._can_end(each)]
            if victims := [h for h in idle if not self.is_wanted(h)] or (idle if is_stuck else []):
                self.give_up(victims[0], [])
        return self._is_freeing()

    def give_up(self, holder: Holder, too_large: list[Value]) -> None:
        """Values that a task could not use while they were shared are not shared again."""
        for each in self._family(holder):
            for value in each.values:
                value.is_apart |= value in too_large or not each.is_tried
        self.retire(holder)
        self.end_retired()

    def retire(self, holder: Holder | None) -> None:
        for each in self._family(holder) if holder else ():
            each.is_retired = True

    def end_retired(self) -> None:
        """After their forks, which would be charged for the pages of a holder that had ended."""
        for holder in [each for each in self.all.values() if each.is_retired]:
            for fork in self._forks(holder):
                if fork not in self._slots.staying.keepers:
                    self._slots.outdate(fork)
            if not self._forks(holder):
                self._parents.end(holder.parent)
            if holder.parent.index not in self._parents.by_index:
                del self.all[holder.parent]
                self.ended += 1

    def _spill_stored(self, holder: Holder) -> None:
        """The store keeps the inputs of its tasks in memory, though these are not read."""
        for value in holder.values:
            if (copy := self._store.copies.get(value.key)) and not copy.pins:
                self._store.put_on_disk(copy)

    def _family(self, holder: Holder) -> list[Holder]:
        """It and the holders that descend from it."""
        family = [holder]
        for each in self.all.values():
            if each.below in family:
                family.append(each)
        return family

    def _forks(self, holder: Holder) -> list[Slot]:
        parents = [each.parent for each in self._family(holder)]
        return [slot for slot in self._slots.all if slot.origin in parents]

    def _can_end(self, holder: Holder) -> bool:
        return not any(s.task or s in self._slots.staying.keepers for s in self._forks(holder))

    def _is_freeing(self) -> bool:
        return any(each.is_retired and self._can_end(each) for each in self.all.values())
