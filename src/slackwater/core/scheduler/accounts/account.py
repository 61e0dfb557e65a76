"""One job's slot time, over time."""

from __future__ import annotations

import math
from copy import deepcopy
from itertools import zip_longest
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.scheduler.accounts.jobs import is_timed
from slackwater.core.scheduler.accounts.timelines import Timelines
from slackwater.core.state.records import Group, Job
from slackwater.core.state.stored import StoredAccount
from slackwater.protocol.observing import GroupTime

AT_WORK = ("running", "memory", "disk", "copies")  # what its later tasks will spend time on too
REPORTED = (*AT_WORK, "starting")  # by workers
RECENT_SHARE, RECENT_SECONDS = 0.1, 3.0  # of a job's time: the longer one shows its present pace
WHOLE_JOB = 0  # in a group number's place


class Levels(NamedTuple):
    """Counts of slots, as the scheduler sees them at one moment."""

    slots: float  # that the cluster has
    wanted: float  # that the job has tasks ready for
    held_back: float  # those of them for which memory is lacking
    silent: float  # its tasks on workers whose heartbeat is overdue
    contested: float  # the most of them that other jobs can have taken
    streaming: float  # that it has no tasks for, while more are still to be submitted


class Account:
    """Its series are slot-seconds: REPORTED and Levels for the whole job, and "running" and
    "waiting" for each group."""

    def __init__(self, job: Job) -> None:
        self.job = job
        self.series = Timelines()
        self.levels: Levels | None = None  # None while the job is not running
        self.blocked = self.unserved = 0.0  # as in Report
        self.served = -math.inf  # when one of its tasks was last known to have a slot
        self.changed = True  # since it was saved
        self.saved: float | None = None  # when
        self._since = job.started  # up to when its levels are in its series

    def set_levels(self, levels: Levels | None, since: float) -> None:
        """Most looks find no change, and then cost nothing."""
        if levels != self.levels:
            self.catch_up(since)
            self.levels, self.changed = levels, True

    def catch_up(self, now: float) -> None:
        began, ended = self._span(self._since, now)
        self._since = max(self._since, now)
        if (levels := self.levels) is None or ended <= began:
            return
        for name, count in zip(Levels._fields, levels, strict=True):
            self.series.add((WHOLE_JOB, name), count * (ended - began), began, ended)
        if not levels.slots:
            self.unserved += ended - began
        elif not (levels.wanted or levels.streaming):
            self.blocked += ended - began

    def charge(self, spent: GroupTime, share: float = 1.0) -> None:
        span, add = self._span(spent.began, spent.ended), self.series.add
        for name in REPORTED:
            add((WHOLE_JOB, name), share * getattr(spent, name), *span)
        if spent.group:
            self.served = max(self.served, spent.ended)
            add((spent.group, "running"), spent.running, *span)
            waited = spent.memory + spent.disk + spent.copies + spent.starting
            add((spent.group, "waiting"), waited, *span)
        self.changed = True

    def recent_slots(self, now: float) -> float:
        """How many it has lately had at work, as far as workers must have reported by now."""
        age, step = now - HEARTBEAT_SECONDS - self.job.started, self.series.step
        first = int(max(age - max(RECENT_SHARE * age, RECENT_SECONDS), 0) / step)
        last = max(int(age / step), first)
        columns = (self.series.get((WHOLE_JOB, name))[first:last] for name in AT_WORK)
        busy = list(filter(None, map(sum, zip_longest(*columns, fillvalue=0.0))))
        return fmean(busy) / step if busy else 0.0

    def stored(self, now: float) -> StoredAccount:
        job = self.job
        self.catch_up(now)
        return StoredAccount(
            job=job.id,
            started=job.started,
            until=now if is_timed(job) else job.ended,
            running=is_timed(job),
            received=job.received,
            finished=job.finished,
            outcome=job.outcome,
            failed=job.failed,
            error=deepcopy(job.error),
            peak=job.peak,
            groups={group.number: replace(group.report) for group in job.groups.values()},
            blocked=self.blocked,
            unserved=self.unserved,
            step=self.series.step,
            series=self.series.packed(),
            slowed_by=job.slowed_by,
            recalled=job.recalled,
            retried_error=job.retried_error,
        )

    def restore(self, stored: StoredAccount, restarted: float) -> None:
        job = self.job
        job.started, job.peak = stored.started, max(job.peak, stored.peak)
        job.slowed_by = stored.slowed_by | job.slowed_by
        job.recalled = stored.recalled | job.recalled
        job.retried_error = job.retried_error or stored.retried_error
        if job.was_retried and stored.error:  # perhaps since; then its tasks show how it ends
            job.retried_error = stored.error
        else:
            job.outcome, job.error = job.outcome or stored.outcome, stored.error or job.error
            job.failed = max(job.failed, stored.failed)
        # The journal drops batches that are over, so it alone would count too few.
        dropped = max(stored.received - job.received, stored.finished - job.finished, 0)
        job.received, job.finished = job.received + dropped, job.finished + dropped
        for number, report in stored.groups.items():
            group = job.groups.setdefault(report.name, Group(job, job.session, report, number))
            group.report = report
            if report.runs and not group.longest:  # or its next task would seem unheard of
                group.seconds = report.seconds / report.runs
                group.longest = max([group.seconds, *(each.seconds for each in report.slowest)])
        self.series = Timelines(stored.step, stored.series)
        self.blocked, self.unserved = stored.blocked, stored.unserved
        self._since, self.saved = restarted, stored.until
        if stored.running:
            self.unserved += max(restarted - stored.until, 0.0)
        else:
            job.ended = stored.until

    def _span(self, began: float, ended: float) -> tuple[float, float]:
        """In seconds since the job started. Its timeline ends when it does."""
        job = self.job
        last = math.inf if is_timed(job) else job.ended
        return max(min(began, last) - job.started, 0.0), min(ended, last) - job.started
