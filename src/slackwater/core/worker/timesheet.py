"""Adds up a worker's slot time by task group, and hands it to the scheduler."""

from __future__ import annotations

from slackwater.core.worker.admission import Admission
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.workers import FromWorker, Health

LEAST_GAP_SECONDS = 0.1  # between messages, so that a stream of lone tasks does not double them
FROZEN_SECONDS = 2.0  # between notes; the scheduler has counted such a gap as silence

Wait = tuple[int, str]  # a slot's group, and the field of GroupTime that names what it waits for


class Timesheet:
    def __init__(self, slots: Slots, admission: Admission, store: Store, health: Health) -> None:
        self._slots = slots
        self._admission = admission
        self._store = store
        self._health = health
        self._running: list[int] = []
        self._waiting: list[Wait] = []
        self._since = self._noted = 0.0
        self._handed_in = float("-inf")
        self._groups: dict[int, GroupTime] = {}

    def update(self) -> None:
        """A free slot waits for a task in the queue. With none there, it counts only in a pause."""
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
        self._note(self._store.now, running, waits)

    def _cause(self) -> str:
        store, admission = self._store, self._admission
        if self._health.paused or admission.blocked:
            return "disk" if store.leaving else "memory"
        if store.reading:
            return "disk"
        if admission.holding_back:
            return "memory"
        return "copies" if store.fetching else "starting"

    def _note(self, now: float, running: list[int], waiting: list[Wait]) -> None:
        """What the slots are doing from now on. Each list has one item for a slot."""
        if now - self._noted > FROZEN_SECONDS:
            self._charge(self._noted)
            self._since = now
        self._noted = now
        if running != self._running or waiting != self._waiting:
            self._charge(now)
            self._running, self._waiting = running, waiting

    def hand_in(self, now: float, outbox: list[FromWorker]) -> None:
        if now - self._handed_in < LEAST_GAP_SECONDS:
            return
        self._note(now, self._running, self._waiting)
        self._charge(now)
        if groups := list(self._groups.values()):
            self._handed_in, self._groups = now, {}
            for each in groups:
                each.began, each.ended = now - each.began, now - each.ended
            outbox.append(Spent(groups))

    def _charge(self, now: float) -> None:
        if elapsed := now - self._since:
            for group in self._running:
                self._entry(group, now).running += elapsed
            for group, cause in self._waiting:
                entry = self._entry(group, now)
                setattr(entry, cause, getattr(entry, cause) + elapsed)
            self._since = now

    def _entry(self, group: int, now: float) -> GroupTime:
        if (entry := self._groups.get(group)) is None:
            entry = self._groups[group] = GroupTime(group, self._since, now)
        entry.ended = now
        return entry
