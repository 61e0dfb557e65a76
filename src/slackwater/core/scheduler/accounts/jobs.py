"""What a job's own record says of it."""

from __future__ import annotations

import re

from msgspec.structs import replace

from slackwater.config.limits import MAX_JOB_NAME_CHARS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.notes import with_error
from slackwater.core.state.records import Group, Job, Result
from slackwater.protocol.base import COUNTER_BITS, Cause, Failure
from slackwater.protocol.history import JobRecord
from slackwater.protocol.views import JobError, JobView


def plain_name(group: str) -> str:
    """Without the numbers that tell apart a graph's layers of one name."""
    return re.sub(r" #\d+", "", group)


def is_running(job: Job) -> bool:
    return bool(job.active or (job.live and not job.outcome and job.received < job.declared))


def is_timed(job: Job) -> bool:
    """Whether its time is still growing."""
    return is_running(job) and not job.is_redoing


def note_failure(cluster: Cluster, job: Job, failure: Failure, own: bool = True) -> None:
    if not job.outcome or not (job.error or failure.cause is Cause.CANCELLED):
        cluster.turned[job] = None
    if failure.cause is not Cause.CANCELLED:
        job.failed += 1
        cluster.totals.jobs_failed += job.error is None
        job.error = with_error(job.error, failure)
        job.error.followed += not own
    if job.number and not job.outcome:
        job.outcome = "cancelled" if failure.cause is Cause.CANCELLED else "failed"


def standing_error(job: Job) -> JobError | None:
    """Retrying some of a job's failures does not mend the others."""
    fell_short = job.retried_error and job.finished < job.received and not is_running(job)
    return job.error or (job.retried_error if fell_short else None)


def charged_for_copy(result: Result) -> Group:
    """The group that made a result or, once that job is over, the latest that takes it."""
    if result.group.job.active or not result.dependents or not result.dependents[-1].active:
        return result.group
    return result.dependents[-1].group


def job_view(job: Job, cluster: Cluster, is_final: bool = False) -> JobView:
    """One that `is_final` does not wait for runs that go on after their tasks are forgotten."""
    running, total = is_running(job), max(job.declared, job.received)
    if cluster.recovering:  # no task is active until that is over
        running = bool(job.live and not job.outcome and job.finished < total)
    # After a restart, tasks that came and went just before it are not counted.
    expected = total if job.started > cluster.started else job.received
    workers = cluster.workers.values() if cluster.waits and not running else ()
    strays = [e for w in workers for e in w.strays.values() if e.task and e.task.group.job is job]
    if not (running or job.outcome or is_final) and job.finished < expected:
        running = any(not each.stopped for each in strays)
    outcome = job.outcome or ("cancelled" if job.finished < expected else "finished")
    error = job.error if running else standing_error(job)
    state = "running" if running else "failed" if error else outcome
    return JobView(
        *(job.id, job.name, job.session.user, state, job.started),
        max((cluster.now if running and not job.is_redoing else job.ended) - job.started, 0.0),
        total,
        total if state == "finished" else min(job.finished, total),
        job.held,
        job.failed,
        error and _without_tracebacks(error),
        running_on=0 if running else len(strays),
    )


def _without_tracebacks(error: JobError) -> JobError:
    return replace(error, traceback="", others=list(map(_without_tracebacks, error.others)))


def job_record(job: Job, cluster: Cluster) -> JobRecord:
    error = (view := job_view(job, cluster, is_final=not job.live)).error
    seconds, copied, exchanged, spilled = 0.0, 0, 0, 0
    for group in job.groups.values():
        report, time = group.report, group.report.slot_time
        waited = time.memory + time.disk + time.copies + time.starting
        seconds += max(report.seconds, time.running) + waited  # workers report the latter late
        copied += report.bytes_copied
        exchanged += report.bytes_exchanged
        spilled += report.bytes_spilled
    return JobRecord(
        *(job.id, job.name[:MAX_JOB_NAME_CHARS], view.user, view.state),
        *(job.started, job.started + view.seconds),
        *(view.tasks, view.finished),
        seconds,
        *(job.peak, copied, exchanged, spilled),
        f"{error.task[:MAX_JOB_NAME_CHARS]}: {error.text}" if error else "",
    )


def row_name(job: Job) -> int:
    return job.session.number << COUNTER_BITS | job.number % (1 << COUNTER_BITS)
