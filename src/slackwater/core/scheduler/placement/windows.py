"""The one rule for how many tasks a worker is sent: so many seconds of work, and bytes of room."""

from __future__ import annotations

from math import ceil

from slackwater.core.scheduler.placement.tuning import (
    LAGS_COVERED,
    LEAST_QUEUED,
    MOST_LAG_SECONDS,
    MOST_QUEUED,
    WINDOW_ROOM,
    WINDOW_SECONDS,
)
from slackwater.core.state.records import Task, Worker


def window(task: Task, worker: Worker, lag: float) -> int:
    """For tasks like this one, counting those that run. [short-tasks, tiny-tasks]"""
    group, slots = task.group, worker.slots
    seconds = WINDOW_SECONDS + min(LAGS_COVERED * lag, MOST_LAG_SECONDS)
    queued = slots * (1 + int(seconds / (group.seconds + seconds / MOST_QUEUED)))
    size = group.size
    for dep in task.deps:
        if not dep.holders and dep.data is None:
            queued = slots  # or it would be gathered from many workers long before it is needed
        if not (group.size or dep.hot):
            size += dep.size  # they stand in until its own is known [large-parts]
    if size and worker.health.room:  # inputs come early, and push out others [tall-anomalies]
        queued = min(queued, int(WINDOW_ROOM * worker.health.room / size) - slots)
    return slots + max(queued, ceil(LEAST_QUEUED * slots))
