"""Thins out what a busy worker says by the clock, which in a large cluster is most of all."""

from __future__ import annotations

from math import inf
from operator import attrgetter

from slackwater.protocol.intents import Intent
from slackwater.protocol.observing import Seen, Spent, Timed
from slackwater.protocol.tasks import Acted, Done, Renew
from slackwater.protocol.workers import Fetched, FromWorker, Health, Locate, Spilled

# These fields of a Health change all the time. A change in any other is news.
_GAUGES = {"room", "overhead", "task_memory", "in_memory", "on_disk", "peak", "packed"}
_GAUGES |= {"spilled", "read_back", "sent", "reading", "paused_seconds", "for_one_task"}
_GAUGES |= {"disk_rate", "network_rate", "disk_room", "disk_size", "disk_free", "disk_warm"}
_STATE = attrgetter(*(name for name in Health.__struct_fields__ if name not in _GAUGES))
# Any other news may be of trouble, which is judged by the latest readings.
_USUAL = {Done, Timed, Renew, Intent, Acted, Locate, Fetched}


class Routine:
    """One link's reports that can wait. News never does.

    Records of time and spills wait for the next news, and keep their order. Of readings, only the
    latest counts, and it waits until `patience` has passed since the last.
    """

    __slots__ = ("_health", "_read_at", "_readings", "_records", "since")

    def __init__(self) -> None:
        self.since = inf  # when the oldest that is held came
        self._health: Health | None = None  # the latest
        self._records: list[tuple[float, Spent | Spilled]] = []  # with when they came
        self._readings: dict[type, Health | Seen] = {}
        self._read_at = -inf  # when those were last passed on

    def sift(
        self, messages: list[FromWorker], news: list[FromWorker], now: float, patience: float
    ) -> None:
        """Adds to `news` what the scheduler is to hear now."""
        for message in messages:
            if type(message) is Health:
                former, self._health = self._health, message
                if message == former:
                    continue
                if patience and former and _STATE(message) == _STATE(former):
                    self._readings[Health], self.since = message, min(self.since, now)
                    continue
                self._readings.pop(Health, None)
            elif patience and type(message) is Seen:
                self._readings[Seen], self.since = message, min(self.since, now)
                continue
            elif patience and isinstance(message, (Spent, Spilled)):
                self._records.append((now, message))
                self.since = min(self.since, now)
                continue
            if self.since < inf:
                self.release(news, now, with_readings=type(message) not in _USUAL)
            news.append(message)
        if news and self.since < inf:
            self.release(news, now, with_readings=now >= self._read_at + patience)

    def release(self, news: list[FromWorker], now: float, with_readings: bool = True) -> None:
        for came, record in self._records:
            for each in record.groups if type(record) is Spent else ():
                each.began += now - came
                each.ended += now - came
            news.append(record)
        self._records.clear()
        if with_readings and self._readings:
            news += self._readings.values()
            self._readings.clear()
            self._read_at = now
        if not self._readings:
            self.since = inf
