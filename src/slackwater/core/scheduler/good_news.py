"""Keeps a job's last results from clients until its end is on disk."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable

from slackwater.core.scheduler.accounts.jobs import is_running
from slackwater.core.scheduler.bad_news import LONGEST_WAIT_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job

_Ends = list[tuple[Job, int]]  # each with its finished steps


class GoodNews:
    """A client may leave as soon as it has them, and the workers may be lost with the scheduler.

    Results of a job that is still running don't wait, and none waits for a disk that is failing.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._postponed: deque[tuple[float, _Ends, Callable[[], object]]] = deque()  # since when
        self._stuck_at = -1  # the disk's last write when it was given up

    def postpones(self, jobs: Iterable[Job], attempt: Callable[[], object]) -> bool:
        """If so, `attempt` is called later. It must not wait again, as a job of calls may grow."""
        ends = [(job, job.finished) for job in jobs if not is_running(job)]
        if self._may_tell(ends):
            return False
        self._postponed.append((self._cluster.now, ends, attempt))
        self._store(ends)
        return True

    def advance(self) -> None:
        cluster = self._cluster
        while self._postponed:
            since, ends, attempt = self._postponed[0]
            if cluster.now - since > LONGEST_WAIT_SECONDS:
                self._stuck_at = cluster.history.written
            if not self._may_tell(ends):
                self._store(ends)
                return
            self._postponed.popleft()
            attempt()

    def _may_tell(self, ends: _Ends) -> bool:
        history = self._cluster.history
        is_stored = all(job.finished_on_disk >= finished for job, finished in ends)
        return is_stored or bool(history.error) or history.written == self._stuck_at

    def _store(self, ends: _Ends) -> None:
        for job, finished in ends:
            if job.finished_in_write < finished:
                self._cluster.turned[job] = None
        # A tick may have put its record in the next write, which is then not yet due.
        history = self._cluster.history
        history.urgent |= history.written == history.taken
