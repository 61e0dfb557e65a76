"""Which task process has the value of each result that can't be pickled."""

from __future__ import annotations

from typing import TYPE_CHECKING

from slackwater.core.worker.effects import Copy
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot


class Staying:
    """The store has only a stub. It is lost, like a damaged copy, when its process ends."""

    def __init__(self, store: Store) -> None:
        self.keepers: dict[Slot, list[Copy]] = {}
        self._store = store

    def add(self, slot: Slot, copy: Copy) -> None:
        self.keepers.setdefault(slot, []).append(copy)

    def slot_for(self, task: Task) -> Slot | None:
        """The process that a task must run in, if there is one."""
        keys = {each.key for each in task.stored if each.stays}
        for slot, copies in self.keepers.items() if keys else ():
            if any(copy.key in keys and self._is_held(copy) for copy in copies):
                return slot
        return None

    def take_freed(self, slot: Slot) -> list[int]:
        """The keys whose values the process can drop."""
        copies = self.keepers.pop(slot)
        if held := list(filter(self._is_held, copies)):
            self.keepers[slot] = held
        return list({copy.key for copy in copies} - {copy.key for copy in held})

    def process_ended(self, slot: Slot) -> None:
        for copy in filter(self._is_held, self.keepers.pop(slot, ())):
            self._store.damaged(copy)

    def _is_held(self, copy: Copy) -> bool:
        return self._store.copies.get(copy.key) is copy
