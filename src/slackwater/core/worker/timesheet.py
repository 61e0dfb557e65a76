"""Adds up a worker's slot time by task group, and hands it to the scheduler."""

from __future__ import annotations

from slackwater.core.worker.admission import Admission
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.workers import Health

LEAST_GAP_SECONDS = 0.1  # between messages, so that a stream of lone tasks does not double them
FROZEN_SECONDS = 2.0  # between notes; the scheduler has counted such a gap as silence


class Timesheet:
    def __init__(self, slots: Slots, admission: Admission, store: Store, health: Health) -> None:
        self._slots = slots
        self._admission = admission
        self._store = store
        self._health = health
        self._doing: list[tuple[int, str]] = []  # for each slot, a group and a field of GroupTime
        self._since = self._noted = 0.0
        self._handed_in = float("-inf")
        self._groups: dict[int, GroupTime] = {}

    def update(self) -> None:
        """A free slot waits for a task in the queue. With none there, it counts only in a pause."""
        slots, cause = self._slots, self._cause()
        doing = []
        for slot in slots.all:
            if (task := slot.task) is not None and not task.has_seceded:
                runs = slot.need is None and slot.waiting_since is None
                doing.append((task.run.group, "running" if runs else cause))
        if (free := slots.count - len(doing)) > 0:
            doing += [(task.run.group, cause) for task in slots.queue[:free]]
            doing += [(0, cause)] * (slots.count - len(doing) if self._health.paused else 0)
        self._note(doing)

    def _cause(self) -> str:
        store, admission = self._store, self._admission
        if self._health.paused or admission.blocked:
            return "disk" if store.leaving else "memory"
        if store.reading:
            return "disk"
        if admission.holding_back:
            return "memory"
        return "copies" if store.fetching else "starting"

    def _note(self, doing: list[tuple[int, str]]) -> None:
        """What the slots are doing from now on."""
        now = self._store.now
        if now - self._noted > FROZEN_SECONDS:
            self._charge(self._noted)
            self._since = now
        self._noted = now
        if doing != self._doing:
            self._charge(now)
            self._doing = doing

    def hand_in(self) -> None:
        if (now := self._store.now) - self._handed_in < LEAST_GAP_SECONDS:
            return
        self._note(self._doing)
        self._charge(now)
        if groups := list(self._groups.values()):
            self._handed_in, self._groups = now, {}
            for each in groups:
                each.began, each.ended = now - each.began, now - each.ended
            self._store.outbox.append(Spent(groups))

    def _charge(self, now: float) -> None:
        for group, field in self._doing if now > self._since else ():
            if (entry := self._groups.get(group)) is None:
                entry = self._groups[group] = GroupTime(group, self._since, now)
            setattr(entry, field, getattr(entry, field) + now - self._since)
            entry.ended = now
        self._since = now
