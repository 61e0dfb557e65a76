"""The lease under which a worker's tasks run. The scheduler's end is `core.scheduler.strays`."""

from __future__ import annotations

from math import inf

from slackwater.core.worker.effects import Leased
from slackwater.core.worker.store import Store
from slackwater.protocol.tasks import Lease, Renew

RENEWALS = 8  # in the length of one lease
FIRST_SECONDS = 0.4  # between requests, until one has been answered
ROUND_TRIPS = 3  # that a lease must last, or a slow link would bring only lapsed ones


class Leasing:
    """A lease counts from when it was asked for, so it ends here before it does at the scheduler.

    Only a worker that has tasks asks. The driver holds them still whenever the lease has lapsed.
    """

    def __init__(self, store: Store, drain_timeout: float) -> None:
        self._store = store
        self._drain_timeout = drain_timeout
        self._asked = -inf
        self._pause = FIRST_SECONDS
        self._round_trip = 0.0
        self._ends = self.lapsed_at = -inf  # the second is the latest end that was not met
        self._ends_without_last: float | None = None  # while it has a last lease

    @property
    def due(self) -> float:
        return self._asked + self._pause

    def connected(self) -> None:
        self._asked, self._pause = -inf, min(self._pause, FIRST_SECONDS)
        if self._ends_without_last is not None:
            self._ends, self._ends_without_last = self._ends_without_last, None
            self._store.effects.append(Leased(self._ends))

    def ask_if_due(self) -> None:
        store = self._store
        if store.now >= self.due and store.connected:
            self._asked = store.now
            store.outbox.append(
                Renew(store.now, ROUND_TRIPS * self._round_trip, self._drain_timeout)
            )

    def granted(self, lease: Lease) -> None:
        if lease.is_last:
            self._ends_without_last = self._ends
        else:
            self._round_trip, self._pause = self._store.now - lease.asked, lease.seconds / RENEWALS
        if self._store.now > self._ends:
            self.lapsed_at = self._ends
        self._ends = lease.asked + lease.seconds
        self._store.effects.append(Leased(self._ends))
