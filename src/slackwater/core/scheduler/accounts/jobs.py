"""What a job's own record says of it."""

from __future__ import annotations

import re

from msgspec.structs import replace

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Job, Result
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.views import JobError, JobView

MOST_ERROR_CHARS = 500


def plain_name(group: str) -> str:
    """Without the numbers that tell apart a graph's layers of one name."""
    return re.sub(r" #\d+", "", group)


def is_running(job: Job) -> bool:
    return bool(job.active or (job.live and not job.outcome and job.received < job.declared))


def note_failure(cluster: Cluster, job: Job, failure: Failure) -> None:
    if failure.cause is not Cause.CANCELLED:
        job.failed += 1
        if job.error is None:
            cluster.totals.jobs_failed += 1
            job.error = JobError(failure.task, failure.text[:MOST_ERROR_CHARS], failure.traceback)


def charged_for_copy(result: Result) -> Group:
    """The group that made a result or, once that job is over, the latest that takes it."""
    if result.group.job.active or not result.dependents or not result.dependents[-1].active:
        return result.group
    return result.dependents[-1].group


def job_view(job: Job, cluster: Cluster) -> JobView:
    running, total = is_running(job), max(job.declared, job.received)
    if cluster.recovering:  # no task is active until that is over
        running = bool(job.live and not job.outcome and job.finished < total)
    outcome = job.outcome or ("cancelled" if job.finished < job.received else "finished")
    state = "running" if running else "failed" if job.error else outcome
    return JobView(
        *(job.id, job.name, job.session.user, state, job.started),
        max((cluster.now if running else job.ended) - job.started, 0.0),
        total,
        total if state == "finished" else min(job.finished, total),
        job.held,
        job.failed,
        job.error and replace(job.error, traceback=""),
    )
