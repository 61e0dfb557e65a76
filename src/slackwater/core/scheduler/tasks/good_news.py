"""Keeps results from clients until their checksums are on disk, and a finished job's end too."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Sequence

from slackwater.core.scheduler.accounts.jobs import is_running
from slackwater.core.scheduler.base.chores import Chore, Chores
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Result

_Ends = list[tuple[Job, int]]  # each with its finished steps
_Postponed = tuple["News", _Ends, Callable[[], object]]
# With more than both of these ready to run, a job's finishes wait for the usual write.
PLENTY_OF_TASKS, PLENTY_A_SLOT = 100, 4


class News:
    """What some results wait for."""

    __slots__ = ("count", "is_awaited", "jobs", "write")

    def __init__(self, is_awaited: bool = False) -> None:
        self.is_awaited = is_awaited  # by a call that can't return until then
        self.jobs: dict[Job, None] = {}
        self.write = self.count = 0

    def add(self, results: Sequence[Result]) -> None:
        jobs, write = self.jobs, self.write
        for result in results:
            jobs[result.group.job] = None
            if (made_in := result.task.batch.made_in) > write:
                write = made_in
        self.write, self.count = write, self.count + len(results)


class GoodNews:
    """A client may leave as soon as it has them, and the workers may be lost with the scheduler.

    A restart keeps a result that it can tell to be the original, whenever its client comes back.
    They wait for however long the journal fails, since a successor might run their tasks again.
    """

    def __init__(self, cluster: Cluster, chores: Chores) -> None:
        self._chores, self._is_telling = chores, False
        self._cluster = cluster
        self._postponed: deque[_Postponed] = deque()
        self._hurried = 0  # how many of those, from the first, are worth a write of their own

    def postpones(self, news: News, attempt: Callable[[], object]) -> bool:
        """If so, `attempt` is called later. It must not wait again, as a job of calls may grow."""
        cluster = self._cluster
        ends = [(job, job.finished) for job in news.jobs if not is_running(job)]
        if self._may_tell(news, ends):
            return False
        plenty = max(PLENTY_OF_TASKS, PLENTY_A_SLOT * cluster.slots)
        self._postponed.append((news, ends, attempt))
        if news.is_awaited or ends or any(job.runnable <= plenty for job in news.jobs):
            self._hurried = len(self._postponed)
        self._store(ends)
        return True

    def advance(self) -> None:
        if self._postponed and not self._is_telling:
            self._is_telling = True
            self._chores.start(self._tell())

    def _tell(self) -> Chore:
        while self._postponed:
            news, ends, attempt = self._postponed[0]
            if not self._may_tell(news, ends):
                self._store(ends)
                break
            yield from self._chores.spend(news.count)
            self._postponed.popleft()
            self._hurried -= 1
            attempt()
        self._is_telling = False

    def _may_tell(self, news: News, ends: _Ends) -> bool:
        history = self._cluster.history
        are_ends_stored = all(job.finished_on_disk >= finished for job, finished in ends)
        return are_ends_stored and news.write <= history.written

    def _store(self, ends: _Ends) -> None:
        for job, finished in ends:
            if job.finished_in_write < finished:
                self._cluster.turned[job] = None
        # A tick may have put its record in the next write, which is then not yet due.
        history = self._cluster.history
        if history.written == history.taken:
            history.awaited = True
            history.urgent |= self._hurried > 0
