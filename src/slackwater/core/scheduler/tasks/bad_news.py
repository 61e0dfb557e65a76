"""Keeps the news of a failure from clients until it and its job's record are on disk."""

from __future__ import annotations

from collections.abc import Callable

from slackwater.core.scheduler.accounts import note_failure
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Session
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.views import JobError


class BadNews:
    """A client may leave as soon as it has an error, and nothing else could tell a restarted
    scheduler of it. So it waits for however long the journal fails.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._postponed: dict[Job, tuple[Failure, list[Callable[[], object]]]] = {}  # the first
        # Jobs that have failed only because their client is to be told, with their former outcome.
        self._untold: dict[Job, tuple[JobError | None, str]] = {}

    def is_early(self, session: Session, job: Job, failure: Failure) -> bool:
        """Whether it must wait. Whatever a job's own client is told fails that job."""
        if failure.cause is Cause.CANCELLED:
            return False
        if self._cluster.recovering or job in self._postponed:
            return True
        if job.error is None and job.session is session:
            outcome = job.outcome
            note_failure(self._cluster, job, failure)
            self._untold[job] = job.error, outcome
        if not (is_early := self._is_unstored(job, failure)) and job.session is session:
            self._untold.pop(job, None)
        return is_early

    def postpone(self, job: Job, failure: Failure, attempt: Callable[[], object]) -> None:
        self._postponed.setdefault(job, (failure, []))[1].append(attempt)

    def advance(self) -> None:
        history = self._cluster.history
        for job, (failure, attempts) in list(self._postponed.items()):
            if not self._is_unstored(job, failure):
                del self._postponed[job]
                for attempt in attempts:
                    attempt()
            if job in self._postponed and not job.error_write:
                self._cluster.turned[job] = None
                history.urgent = True
        history.urgent |= bool(self._postponed) and history.written == history.taken

    def withdraw_unheard(self) -> None:
        """Once all attempts are made. These clients let go of the result while the news waited."""
        for job in [each for each in self._untold if each not in self._postponed]:
            error, outcome = self._untold.pop(job)
            if job.error is error and job.failed == 1:  # nothing else has happened to it since
                job.outcome, job.error, job.failed, job.error_write = outcome, None, 0, 0
                self._cluster.turned[job] = None

    def _is_unstored(self, job: Job, failure: Failure) -> bool:
        history = self._cluster.history
        is_job_stored = job.error is None or 0 < job.error_write <= history.written
        return history.lacks(failure) or not is_job_stored
