"""Adds up a worker's slot time by task group, and hands it to the scheduler."""

from __future__ import annotations

from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.workers import FromWorker

LEAST_GAP_SECONDS = 0.1  # between messages, so that a stream of lone tasks does not double them
FROZEN_SECONDS = 2.0  # between notes; the scheduler has counted such a gap as silence

Wait = tuple[int, str]  # a slot's group, and the field of GroupTime that names what it waits for


class Timesheet:
    def __init__(self) -> None:
        self._running: list[int] = []
        self._waiting: list[Wait] = []
        self._since = self._noted = 0.0
        self._handed_in = float("-inf")
        self._groups: dict[int, GroupTime] = {}

    def note(self, now: float, running: list[int], waiting: list[Wait]) -> None:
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
        self.note(now, self._running, self._waiting)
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
