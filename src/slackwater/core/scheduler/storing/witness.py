"""Has the store remember how far the state folder has come, as workers do, since none may be left.

An old copy of the state folder could otherwise delete an object that a later one has published,
or repeat a task.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial

from slackwater.core.state.cluster import Cluster
from slackwater.protocol.store import Errand, Stamp

RETRY_SECONDS = 1.0
AWAITED_SECONDS = 10.0  # after a start, for which no task runs until the store has answered
NEWS_SECONDS = 60.0  # a copy that is older than this shows as old, whatever was published


class Witness:
    def __init__(self, cluster: Cluster, errands: list[Errand], is_old: Callable[[], None]) -> None:
        self.has_answered = False
        self._cluster = cluster
        self._errands = errands
        self._is_old = is_old
        self._found = self.told = 0
        self._due = self._news_due = 0.0
        self.knows_later = False  # folders than this one

    def lead(self) -> None:
        self._found = self._cluster.objects.store.stamp

    @property
    def is_awaited(self) -> bool:
        return not self.has_answered and self._cluster.now < self._cluster.started + AWAITED_SECONDS

    def wants_news(self) -> bool:
        now, is_latest = self._cluster.now, self.has_answered and not self.knows_later
        if is_due := is_latest and bool(self._cluster.objects.by_key) and now >= self._news_due:
            self._news_due = now + NEWS_SECONDS
        return is_due

    def cycle(self) -> None:
        cluster, store = self._cluster, self._cluster.objects.store
        if cluster.now < self._due or (self.has_answered and store.stamp == self.told):
            return
        verb, stamp = ("stamp", store.stamp) if self.has_answered else ("compare", self._found)
        self._due, errand = float("inf"), Errand(verb, stamp=Stamp(store.folder, stamp))
        cluster.history.after_disk(partial(self._errands.append, errand))

    def answered(self, errand: Errand, error: str, is_later: bool) -> None:
        self._due = self._cluster.now + (RETRY_SECONDS if error else 0.0)
        if is_later and not self.has_answered:
            self._is_old()
            self.knows_later = True
            self.told = self._found  # so the later stamp stays
        self.has_answered |= is_later or not error
        if errand.stamp and errand.verb == "stamp" and not error:
            self.told = errand.stamp.value
