"""The lease under which a worker's tasks run. The other end is `core.scheduler.base.leases`."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable
from math import inf

from slackwater.config.limits import HOLD_SECONDS
from slackwater.core.worker.effects import Leased
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.core.worker.truces import PLEA_SECONDS, SHORT_SHARE, Truces
from slackwater.protocol.tasks import Lease, Renew
from slackwater.protocol.truces import Fence, Fenced, Heeded, Jury

RENEWALS = 8  # in the length of one lease
FIRST_SECONDS = 0.4  # between requests, until one has been answered
ROUND_TRIPS = 3  # that a lease must last, or a slow link would bring only lapsed ones
WARY_SECONDS = 120.0  # for which a delay that lapsed a lease is expected again
LEAST_PATIENCE, PATIENCE_TIMES = 10.0, 4  # seconds, and times what its runs should take


class Leasing:
    """A lease counts from when it was asked for, so it ends here before it does at the scheduler.

    Only a worker that has tasks asks. If the scheduler is late, truces extend the lease. Once it
    has lapsed, the driver ends the runs that had begun, and only a scheduler can grant another.
    """

    def __init__(self, store: Store, tasks: Callable[[], Iterable[Task]] = tuple) -> None:
        """`tasks` gives all that the worker has, oldest first."""
        self.truces = Truces(store)
        self.jury: Jury | None = None
        self._store = store
        self._tasks = tasks
        self._oldest: tuple[int, float] = (0, 0.0)  # the number of that run, and since when
        self._patience: deque[tuple[float, float]] = deque()  # by Renew, from the latest answered
        self._asked = -inf
        self._unanswered = inf  # since when
        self._pause = FIRST_SECONDS
        self._round_trip = self._worst = 0.0
        self._wary_until = -inf
        self._ends = self._granted = self._stamp = -inf

    @property
    def due(self) -> float:
        """When it next has something to ask, if there are tasks."""
        renewal = self._asked + self._pause if self._store.connected else inf
        return min(renewal, self.short_at)

    def connected(self, has_tasks: bool) -> None:
        """The scheduler takes a worker that joins with no task to have no lease."""
        self._asked, self._pause = -inf, min(self._pause, FIRST_SECONDS)
        self._unanswered = min(self._unanswered, self._store.now) if self.left else inf
        if not has_tasks:
            self.lapse()

    def lapse(self) -> None:
        if self._ends > self._store.now:
            self._store.effects.append(Leased(self._store.now))
        self._ends, self._unanswered = -inf, inf

    def hurry(self) -> None:
        """The answer comes after all that the scheduler has sent so far."""
        self._asked = -inf

    def advance(self) -> None:
        """While there are tasks."""
        store = self._store
        if store.now >= self._asked + self._pause and store.connected:
            self._asked = store.now
            round_trip = max(self._round_trip, self._worst * (store.now < self._wary_until))
            self._patience.append((store.now, patience := self._need()))
            store.outbox.append(Renew(store.now, ROUND_TRIPS * round_trip, patience))
            self._unanswered = min(self._unanswered, store.now)
        is_late = store.now > self._unanswered + PLEA_SECONDS or not store.connected
        if is_late and store.now >= self.short_at:
            self.extend()

    def rest(self) -> None:
        """While there are none. One that began under the tail of a lease might soon be killed."""
        if self._store.now >= self.short_at:
            self.lapse()

    def granted(self, lease: Lease) -> None:
        if self._unanswered < self._ends and not self.left:  # late enough to have killed runs
            self._worst = self._store.now - self._unanswered
            self._wary_until = self._store.now + WARY_SECONDS
        self._round_trip, self._pause = self._store.now - lease.asked, lease.seconds / RENEWALS
        self._granted, self._stamp = lease.asked, lease.stamp
        self._unanswered = inf if lease.asked == self._asked else lease.asked
        while self._patience and self._patience[0][0] < lease.asked:
            self._patience.popleft()
        self._last_until(lease.asked + lease.seconds)

    def appointed(self, jury: Jury) -> None:
        self.jury, self._stamp = jury, jury.stamp
        self.truces.appointed(jury)
        self._store.outbox.append(Heeded(jury.number, self.left))

    def fence(self, fence: Fence) -> Fenced:
        left = self.truces.fence(fence)
        if self.jury and self.jury.number == fence.jury and self._stamp <= fence.floor:
            left = max(left, self.left)
        return Fenced(fence.jury, fence.floor, left)

    def extend(self) -> None:
        assert self.jury is not None
        ends, unanimous, floor = self.truces.seek(self.jury.number)
        if self._stamp > floor:
            # The scheduler may have heard any of those requests last.
            patience = min((seconds for _, seconds in self._patience), default=0.0)
            ends = max(min(ends, self._granted + patience), unanimous)
            self._last_until(min(ends, self._granted + self.jury.longest))

    @property
    def left(self) -> float:
        """Seconds until its runs are certain to have been ended."""
        return max(self._ends + HOLD_SECONDS - self._store.now, 0.0)

    @property
    def short_at(self) -> float:
        """When its lease will be in need of a truce."""
        if self.jury is None or not self.left:
            return inf
        return self._ends - SHORT_SHARE * self.jury.seconds

    def _need(self) -> float:
        """Enough patience to end its runs. There is no bound for one that is costly to kill."""
        now, longest = self._store.now, 0.0
        for task in self._tasks():
            if not task.run.took or task.run.once or task.has_seceded or task.had_effect:
                return inf
            if not longest:
                if task.run.number != self._oldest[0]:
                    self._oldest = task.run.number, now
                longest = now - self._oldest[1]
            if task.run.took > longest:
                longest = task.run.took
        return max(PATIENCE_TIMES * longest, LEAST_PATIENCE) if longest else inf

    def _last_until(self, ends: float) -> None:
        if ends > self._ends:
            self._ends = ends
            self._store.effects.append(Leased(ends))
