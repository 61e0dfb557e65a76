"""Passes jobs to the history when their last task is forgotten, and to the log as they end."""

from __future__ import annotations

from collections import OrderedDict

from msgspec.structs import replace

from slackwater.core.scheduler.accounts.account import Account
from slackwater.core.scheduler.accounts.jobs import is_running, job_record, row_name
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job
from slackwater.core.state.stored import StoredJob
from slackwater.protocol.history import JobRecord

QUIET_SECONDS = 2.0  # by when a job of calls has had its last, and workers have reported its time
STALE_SECONDS = 1.0  # by which the record of a job of calls may lag
NOTABLE_SLOT_SECONDS = 0.01  # reported late, for which a record is written again
AMENDED_AT_ONCE = 100


class Closing:
    """A job's record is written with the deletion of its last tasks, so a crash leaves one or the
    other. It is amended once the job is quiet."""

    def __init__(self, cluster: Cluster) -> None:
        self.recent = OrderedDict[Job, tuple[float, Account]]()  # closed, and not yet amended
        self.news: list[tuple[str, JobRecord]] = []  # "started", "resumed" or "ended"
        self.told: dict[Job, bool] = {}  # of their start, and whether of their end too
        self._cluster = cluster

    def close(self, account: Account) -> None:
        job, cluster = account.job, self._cluster
        record, kept = job_record(job, cluster), cluster.past.job(row_name(job))
        if self.recent.pop(job, None) is None or (kept and _is_stale(kept.record, record)):
            self._keep(account, record)
        else:
            account.changed = True
        self.recent[job] = cluster.now + QUIET_SECONDS, account

    def tick(self) -> None:
        for _ in range(AMENDED_AT_ONCE):
            job = next(iter(self.recent), None)
            if job is None or self.recent[job][0] > self._cluster.now:
                return
            self._amend(job)

    def look(self, job: Job, is_final: bool = False) -> None:
        """Notes its start or its end, if that is news."""
        cluster, running, told = self._cluster, is_running(job), self.told.get(job)
        events = []
        if told is None or (told and running):
            events.append("resumed" if told or job.started < cluster.started else "started")
            self.told[job] = told = False
        may_grow = job.session.connected and not (job.declared or job.outcome or is_final)
        if not (told or running or (may_grow and cluster.now - job.ended < QUIET_SECONDS)):
            events.append("ended")
            self.told[job] = True
        if events:
            record = job_record(job, cluster)
            self.news += [(event, record) for event in events]

    def forget(self, job: Job) -> None:
        if job in self.recent:
            self._amend(job)
        if not self._cluster.recovering:
            self.look(job, is_final=True)
        self.told.pop(job, None)

    def _amend(self, job: Job) -> None:
        _, account = self.recent.pop(job)
        if account.changed and not job.live and (kept := self._cluster.past.job(row_name(job))):
            record, before = job_record(job, self._cluster), kept.record
            added = record.slot_seconds - before.slot_seconds
            if added > NOTABLE_SLOT_SECONDS or record != replace(
                before, slot_seconds=record.slot_seconds
            ):
                self._keep(account, record)

    def _keep(self, account: Account, record: JobRecord) -> None:
        stored = StoredJob.of(record, account.stored(self._cluster.now))
        self._cluster.past.keep(row_name(account.job), stored)
        account.changed = False


def _is_stale(kept: JobRecord, now: JobRecord) -> bool:
    return kept.state != now.state or now.ended - kept.ended > STALE_SECONDS
