"""Tells what each slot is doing: running a task, or waiting, and for what."""

from __future__ import annotations

from slackwater.core.worker.admission import Admission
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.timesheet import Timesheet
from slackwater.protocol.workers import Health


class Waits:
    """A free slot waits for a task in the queue. With none there, it counts only in a pause."""

    def __init__(
        self, slots: Slots, admission: Admission, store: Store, health: Health, timesheet: Timesheet
    ) -> None:
        self._slots = slots
        self._admission = admission
        self._store = store
        self._health = health
        self._timesheet = timesheet

    def update(self) -> None:
        slots = self._slots
        running: list[int] = []
        waiting: list[int] = []
        for slot in slots.all:
            if (task := slot.task) is not None and not task.has_seceded:
                runs = slot.need is None and slot.waiting_since is None
                (running if runs else waiting).append(task.run.group)
        if (free := slots.count - len(running) - len(waiting)) > 0:
            queued = [task.run.group for task in self._admission.queue[:free]]
            waiting += queued + [0] * (free - len(queued) if self._health.paused else 0)
        cause = self._cause() if waiting else ""
        waits = [(group, cause) for group in waiting]
        self._timesheet.note(self._store.now, running, waits)

    def _cause(self) -> str:
        store, admission = self._store, self._admission
        if self._health.paused or admission.blocked:
            return "disk" if store.leaving else "memory"
        if store.spilling.reading:
            return "disk"
        if admission.holding_back:
            return "memory"
        return "copies" if store.fetching else "starting"
