"""The log's line for each job's start and end. Users' text is quoted, so it stays on that line."""

from __future__ import annotations

import logging
from collections.abc import Sequence

from slackwater.observe.text import count_text, seconds_text
from slackwater.protocol.history import JobRecord

log = logging.getLogger("slackwater.jobs")


def log_jobs(news: Sequence[tuple[str, JobRecord]]) -> None:
    for event, job in news if log.isEnabledFor(logging.INFO) else ():
        what = _outcome(job) if event == "ended" else event
        log.info("job %s %r of %r %s", job.id, job.name, job.user, what)


def _outcome(job: JobRecord) -> str:
    return (
        f"{job.state} after {seconds_text(job.ended - job.started)}: "
        f"{job.finished:,} of {count_text(job.tasks, 'task')}, "
        f"{seconds_text(job.slot_seconds)} of slot time"
    ) + (f", error {job.error!r}" if job.error else "")
