"""Keeps results from clients until their checksums are on disk, and a finished job's end too."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Sequence

from slackwater.core.scheduler.accounts.jobs import is_running
from slackwater.core.scheduler.serving.bad_news import LONGEST_WAIT_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Result

_Ends = list[tuple[Job, int]]  # each with its finished steps


class GoodNews:
    """A client may leave as soon as it has them, and the workers may be lost with the scheduler.

    A restart keeps a result that it can tell to be the original, whenever its client comes back.
    None waits for a disk that is failing.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        # Since when, and for which write.
        self._postponed: deque[tuple[float, int, _Ends, Callable[[], object]]] = deque()
        self._stuck_at = -1  # the disk's last write when it was given up

    def postpones(self, results: Sequence[Result], attempt: Callable[[], object]) -> bool:
        """If so, `attempt` is called later. It must not wait again, as a job of calls may grow."""
        jobs = dict.fromkeys(result.group.job for result in results)
        ends = [(job, job.finished) for job in jobs if not is_running(job)]
        write = max(result.batch.made_in for result in results)
        if self._may_tell(write, ends):
            return False
        self._postponed.append((self._cluster.now, write, ends, attempt))
        self._store(ends)
        return True

    def advance(self) -> None:
        cluster = self._cluster
        while self._postponed:
            since, write, ends, attempt = self._postponed[0]
            if cluster.now - since > LONGEST_WAIT_SECONDS:
                self._stuck_at = cluster.history.written
            if not self._may_tell(write, ends):
                self._store(ends)
                return
            self._postponed.popleft()
            attempt()

    def _may_tell(self, write: int, ends: _Ends) -> bool:
        history = self._cluster.history
        are_ends_stored = all(job.finished_on_disk >= finished for job, finished in ends)
        is_stored = are_ends_stored and write <= history.written
        return is_stored or bool(history.error) or history.written == self._stuck_at

    def _store(self, ends: _Ends) -> None:
        for job, finished in ends:
            if job.finished_in_write < finished:
                self._cluster.turned[job] = None
        # A tick may have put its record in the next write, which is then not yet due.
        history = self._cluster.history
        history.urgent |= history.written == history.taken
