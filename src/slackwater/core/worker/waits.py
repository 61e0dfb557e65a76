"""Accounts for slot time: running a task, or waiting for memory, the disk or copies."""

from __future__ import annotations

from slackwater.core.worker.admission import Admission
from slackwater.core.worker.slots import Slot
from slackwater.core.worker.store import Store
from slackwater.protocol.workers import Health


class Waits:
    """Adds to `health.slot_time`. A slot with no task to run counts only during a pause."""

    def __init__(
        self, slots: list[Slot], admission: Admission, store: Store, health: Health
    ) -> None:
        self._slots = slots
        self._admission = admission
        self._store = store
        self._health = health
        self._since = 0.0
        self._running = self._memory = self._disk = self._copies = 0  # slots, since then

    def update(self) -> None:
        """Charges the time since the last call to what the slots were doing then."""
        store, health = self._store, self._health
        if elapsed := store.now - self._since:
            self._since, time = store.now, health.slot_time
            time.running += self._running * elapsed
            time.memory += self._memory * elapsed
            time.disk += self._disk * elapsed
            time.copies += self._copies * elapsed
        running = free = 0
        for slot in self._slots:
            if slot.job is None:
                free += 1
            elif slot.need is None and slot.waiting_since is None:
                running += 1
        idle = 0 if health.paused else max(free - len(self._admission.queue), 0)
        waiting = len(self._slots) - running - idle
        self._running, self._memory, self._disk, self._copies = running, 0, 0, 0
        if health.paused or self._admission.blocked:
            if store.leaving:
                self._disk = waiting
            else:
                self._memory = waiting
        elif store.spilling.reading:
            self._disk = waiting
        elif self._admission.holding_back:
            self._memory = waiting
        elif store.fetching:
            self._copies = waiting
