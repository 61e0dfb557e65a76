"""A worker's end: after SIGTERM, or when the scheduler has retired it."""

from __future__ import annotations

from math import inf

from slackwater.core.worker.effects import Copy
from slackwater.core.worker.store import Store

WRITES_AT_ONCE = 4_096


class Departure:
    """Waits for the scheduler to take the results away, and writes out those that it can't.

    A worker that later starts in the same folder offers what was written.
    """

    def __init__(self, store: Store, timeout: float) -> None:
        self.deadline = inf  # until it has begun
        self._store = store
        self._timeout = timeout
        self._released = False  # the scheduler will take no more
        self._unsaved: list[Copy] = []
        self._listed_at = -inf

    def begin(self, released: bool) -> None:
        self._released |= released
        self.deadline = min(self.deadline, self._store.now + self._timeout)
        self._listed_at = -inf

    def advance(self, has_tasks: bool) -> bool:
        """True once the worker may exit."""
        store = self._store
        if store.now >= self.deadline:
            return True
        if not (self._released or store.connected or store.copies or has_tasks):
            return True  # with anything to hand over, it waits for the scheduler to come back
        in_doubt = not store.connected or store.now > self.deadline - self._timeout / 2
        return (self._released or in_doubt) and self._save() and self._released

    def _save(self) -> bool:
        """Starts some writes. True once everything that the disk will take is on it."""
        store = self._store
        if not self._unsaved and store.now > self._listed_at + 1:  # running tasks may add more
            self._listed_at = store.now
            self._unsaved = [copy for copy in store.copies.values() if copy.disk < 0]
        while self._unsaved and not store.leaving:
            for copy in self._unsaved[-WRITES_AT_ONCE:]:
                wanted = copy.number or copy in store.unclaimed
                if not wanted or copy.busy or copy.disk >= 0:
                    continue
                if copy.data is None or store.pack(copy):
                    copy.elsewhere = False  # the other holders may be leaving too
                    store.push_out(copy)
            del self._unsaved[-WRITES_AT_ONCE:]
        return not (self._unsaved or store.leaving)
