"""Searches the history of jobs, a little in each turn of the scheduler's loop."""

from __future__ import annotations

from collections.abc import Callable, Container, Generator
from fnmatch import fnmatchcase
from heapq import nlargest
from math import inf
from operator import attrgetter

from slackwater.core.state.past_jobs import HOUR, PastJobs
from slackwater.core.state.records import Job
from slackwater.core.state.stored import StoredDay
from slackwater.protocol.history import FoundJobs, JobRecord, UserTotal
from slackwater.protocol.questions import History

ROWS_AT_ONCE, JOBS_AT_ONCE = 4_000, 400  # each about 3 ms


def search(
    question: History,
    past: PastJobs,
    now: float,
    current: list[Job],
    describe: Callable[[Job], JobRecord],
    named: Container[str] = (),
) -> Generator[None, None, FoundJobs]:
    """The `current` jobs are described afresh, in place of any record that they have.

    The `named` ones match the name that is asked for, whatever their own.
    """
    rows, horizon = list(past.rows.values()), past.horizon(now)
    tally, fresh = _Tally(question, named), {job.id for job in current}
    for start in range(0, len(current), JOBS_AT_ONCE):
        if start:
            yield
        tally.add([describe(job) for job in current[start : start + JOBS_AT_ONCE]])
    for start in range(0, len(rows), ROWS_AT_ONCE):
        if start:
            yield
        records = []
        for row in rows[start : start + ROWS_AT_ONCE]:
            if isinstance(row, StoredDay):
                tally.add_day(row, horizon)
            elif row.record.ended >= horizon and row.record.id not in fresh:
                records.append(row.record)
        tally.add(records)
    users = sorted(tally.users.values(), key=lambda each: (-each.slot_seconds, each.user))
    return FoundJobs(tally.latest, tally.matched, users, question.only_user)


class _Tally:
    def __init__(self, question: History, named: Container[str]) -> None:
        self.latest: list[JobRecord] = []
        self.matched = 0
        self.users: dict[str, UserTotal] = {}
        self._question, self._named = question, named
        self._name = question.name.strip().casefold()
        self._user = question.user.strip().casefold()
        self._since = -inf if question.since is None else question.since
        self._until = inf if question.until is None else question.until

    def add(self, records: list[JobRecord]) -> None:
        found = list(filter(self._matches, records))
        for job in found:
            total = self._total(job.user)
            total.jobs += 1
            total.failed += job.state == "failed"
            total.slot_seconds += job.slot_seconds
        self.matched += len(found)
        self.latest = nlargest(self._question.limit, self.latest + found, attrgetter("ended"))

    def add_day(self, day: StoredDay, horizon: float) -> None:
        """It knows only its jobs' user, their hour, and how many failed."""
        if self._name or self._question.state or not self._is_wanted(day.user):
            return
        for hour, (jobs, failed, seconds) in day.hours.items():
            if (hour + 1) * HOUR > max(self._since, horizon) and hour * HOUR < self._until:
                total = self._total(day.user)
                total.jobs, total.unlisted = total.jobs + jobs, total.unlisted + jobs
                total.failed += failed
                total.slot_seconds += seconds

    def _total(self, user: str) -> UserTotal:
        return self.users.get(user) or self.users.setdefault(user, UserTotal(user))

    def _matches(self, job: JobRecord) -> bool:
        return (
            job.ended >= self._since
            and job.started < self._until
            and self._question.state in (None, job.state)
            and self._is_wanted(job.user)
            and (not self._name or job.id in self._named or self._is_named(job))
        )

    def _is_wanted(self, user: str) -> bool:
        may_see = self._question.only_user in (None, user)
        return may_see and (not self._user or self._user == user.casefold())

    def _is_named(self, job: JobRecord) -> bool:
        name, wanted = job.name.casefold(), self._name
        return wanted in name or wanted == job.id or ("*" in wanted and fnmatchcase(name, wanted))
