"""Has a worker's task processes share one copy of the large libraries that they import.

With pandas, each would hold 100 MiB of its own and take a second to replace. So a fork of the
template imports what tasks do and becomes the template, and task processes are forked again.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.parents import Parents
from slackwater.core.worker.records import Task
from slackwater.core.worker.setup import SetUp
from slackwater.protocol.libraries import LIBRARIES, Import

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot, Slots

WORTH_SHARING = 32  # copies that take less than this fraction of memory are left alone
MOST_KEPT = 1.25  # a process that holds more times the template's size may have cached something


class Libraries:
    def __init__(self, slots: Slots, parents: Parents, setup: SetUp, ledger: Ledger) -> None:
        self._slots = slots
        self._parents = parents
        self._setup = setup
        self._ledger = ledger
        self._wanted: dict[str, None] = {}  # that task processes have had to import, in order
        self._importers: set[Slot] = set()  # which have copies of their own
        self._heir: Slot | None = None  # the next template, while it imports
        self._lacks: list[str] = []
        self._lone: Task | None = None  # the task that the libraries last gave way to
        self.are_set_up = False  # the template has what a user's `client.run` did

    def importing(self, slot: Slot, module: str) -> None:
        slots = self._slots
        if slot not in slots.all or slot.task is self._lone or slots.live.is_offering(slot):
            return
        self._importers.add(slot)
        if self._heir is not None and not self._heir_is_sound():
            self._parents.end(self._heir)
            self._heir, self._wanted = None, {}
        if module not in self._wanted:
            self._wanted[module] = None
            self._lacks.append(module)
        size, ledger = sum(map(LIBRARIES.__getitem__, self._wanted)), self._ledger
        spared = slots.count - 1  # copies; but for a moment there is one more
        fits = size < ledger.usable * min(spared / 8, 1 / 3)
        if self._heir is None and fits and size * spared > ledger.usable // WORTH_SHARING:
            self._heir = self._parents.start(self._setup.template)
            self._lacks = list(self._wanted)

    def give_way(self, task: Task) -> bool:
        """Starts every idle process afresh, for a task that needs what the libraries take."""
        slots, setup = self._slots, self._setup
        is_users = self.are_set_up or setup.preloads or slots.files.plugins
        if is_users or task is self._lone or not (setup.template or self._heir):
            return False
        for parent in (self._heir, setup.template, setup.base):
            self._parents.end(parent)
        self._heir = setup.template = setup.base = None
        self._lone, self._wanted, setup.imports = task, {}, ()
        for slot in slots.all:
            if slot.task is None and slot not in slots.staying.keepers:
                slots.respawn(slot)
        return True

    def replaced(self, slot: Slot) -> None:
        self._importers.discard(slot)

    def rested(self, slot: Slot) -> None:
        """Any process has become idle."""
        if slot is self._heir and self._lacks:
            self._slots.prepare(slot, Import(self._lacks))
            self._lacks = []
        elif slot is self._heir:
            sound = self._heir_is_sound()
            self._parents.end(self._setup.template if sound else slot)
            self._heir, self._wanted = None, {}
            if sound:
                self._setup.template = slot
                for each in [each for each in self._slots.all if each.is_idle]:
                    self.rested(each)
        elif slot in self._importers and self._heir is None and self._has_only_libraries(slot):
            self._slots.respawn(slot)

    def _heir_is_sound(self) -> bool:
        """Set-up that has run meanwhile would be lost with the template."""
        heir = self._heir
        return heir in self._parents.living and heir.origin is self._setup.template

    def _has_only_libraries(self, slot: Slot) -> bool:
        template = self._setup.template
        if template is None or slot.origin is template or slot in self._slots.staying.keepers:
            return False
        if self._slots.live.has_values(slot):
            return False
        shared = sum(each.held for each in self._parents.by_index.values())
        return slot.held < MOST_KEPT * (shared - self._slots.live.holders.held)
