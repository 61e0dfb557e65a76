"""The processes that task processes are forked from, and how long each stays charged."""

from __future__ import annotations

from itertools import count
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot, Slots


class Parents:
    """Every parent has a Slot, with an index above those of the slots that run tasks.

    A fork is charged only for its own pages. So a parent that has ended keeps its allowance
    until every process that shares pages with it has ended too.
    """

    def __init__(self, slots: Slots, first_index: int) -> None:
        self.living: list[Slot] = []
        self.by_index: dict[int, Slot] = {}  # the living, and the dead that are still charged
        self._slots = slots
        self._indices = count(first_index)
        self._dead: list[Slot] = []

    def start(self, origin: Slot | None, is_parent: bool = True) -> Slot:
        """Forks `origin` once it has carried out its earlier orders, or starts a new Python."""
        parent = self._slots.new_process(next(self._indices), origin, is_parent)
        if is_parent:  # or else it is a spare, which is numbered and charged in the same way
            self.living.append(parent)
        self.by_index[parent.index] = parent
        return parent

    def promote(self, slot: Slot) -> Slot:
        """Makes a parent of a task process. The caller must start another in its place."""
        parent = self._slots.hand_over(slot, next(self._indices))
        self.living.append(parent)
        self.by_index[parent.index] = parent
        return parent

    def end(self, parent: Slot | None) -> None:
        if parent in self.living:
            self.living.remove(parent)
            self._slots.end(parent)

    def has_died(self, parent: Slot) -> None:
        self._dead.append(parent)
        self.release_unshared()

    def release_unshared(self) -> None:
        for parent in reversed(self._dead[:]):
            others = (*self._slots.all, *self.by_index.values())
            if not any(_shares_pages(each, parent) for each in others):
                self._dead.remove(parent)
                del self.by_index[parent.index]
                self._slots.release(parent)
                return self.release_unshared()


def _shares_pages(slot: Slot, parent: Slot) -> bool:
    """A process is heard asking for memory only once those that it replaced are gone."""
    return parent is slot.origin if slot.hunger else parent in slot.origins
