"""How many seconds of work a window holds, and how many tasks fit in those.

Most of a task's cost is in reaching its worker's and its user's records, which have long left the
cache. So a scheduler that is short of time has each worker report several tasks at once, and sends
it several of one client's. See journal/lingering-reports.md.
"""

from __future__ import annotations

from math import ceil

from slackwater.core.scheduler.placement import tuning
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker

# Seconds that a large cluster's windows cover, and what is left of the longest after each tick.
LEAST_ROUND_TRIP, MOST_ROUND_TRIP, ROUND_TRIP_FADING, MANY_WORKERS = 0.2, 3.0, 0.99, 50
DEEPEST = 12  # tasks for each slot, in a window that is made longer for that
EARLY_ROOM = 1 / 32  # of a worker's room, for the absent inputs of each such task


def size_windows(cluster: Cluster, busy: float = 0.0) -> None:
    """Due on each tick. `busy` is the share of the time since the last that went on tasks."""
    linger = cluster.linger + tuning.LINGER_STEP * (busy - tuning.BUSY_SHARE)
    longest = min(tuning.LINGER_A_WORKER * len(cluster.workers), tuning.LONGEST_LINGER)
    cluster.linger = min(max(linger, 0.0), longest) if longest >= tuning.LEAST_LINGER else 0.0
    lateness = min(tuning.LAGS_COVERED * cluster.lag, tuning.MOST_LAG_SECONDS)
    cluster.window_seconds = tuning.WINDOW_SECONDS + lateness + cluster.linger


def time_round_trip(cluster: Cluster, seconds: float) -> None:
    """Due on each tick, with how long a report has waited to be read, and then to be answered."""
    longest = min(max(seconds, ROUND_TRIP_FADING * cluster.round_trip), MOST_ROUND_TRIP)
    is_notable = longest >= LEAST_ROUND_TRIP and len(cluster.workers) >= MANY_WORKERS
    cluster.round_trip = longest if is_notable else 0.0


def would_run_dry(task: Task, worker: Worker, cluster: Cluster) -> bool:
    """Whether a window that is full by count should take this task too, as it would be empty before
    a late scheduler fills it again. Short tasks count for little, and so do those that wait for
    copies. Nothing large is copied early for this."""
    sent, slots = worker.assigned.values(), worker.slots
    if len(sent) >= DEEPEST * slots or task.is_once or not task.group.report.runs:
        return False
    absent = (each.size for each in task.deps if each.key not in worker.held)
    if task.degree > tuning.SAMPLE or sum(absent) > EARLY_ROOM * worker.health.room:
        return False
    seconds = sum([each.group.seconds for each in sent]) / slots
    return seconds < cluster.round_trip + cluster.linger + max(each.group.seconds for each in sent)


def window_of(task: Task, worker: Worker, cluster: Cluster, is_alone: bool) -> int:
    """How many tasks like this one a worker may have, with those that run: so many seconds of
    work, and bytes of room. `is_alone` means that no other client waits. [short-tasks, tiny-tasks]
    """
    group, slots, room = task.group, worker.slots, worker.health.room
    each = group.seconds + cluster.window_seconds / tuning.MOST_QUEUED
    queued = slots * (1 + int(cluster.window_seconds / each))
    if is_alone and each < tuning.QUICK_SECONDS and _may_queue_long(task, cluster):
        share = group.active * tuning.LONG_WINDOW_SHARE / max(cluster.slots, 1)
        longest = min(share, tuning.LONG_WINDOW_SECONDS / each, tuning.MOST_QUEUED)
        queued = max(queued, slots * int(longest))
    size = group.size
    for dep in task.deps:
        if not dep.holder_count and dep.data is None:
            queued = slots  # or it would be gathered from many workers long before it is needed
        if not (group.size or dep.hot):
            size += dep.size  # they stand in for its own [large-parts]
    if size and room:  # inputs come early, and push out others [tall-anomalies]
        queued = min(queued, int(tuning.WINDOW_ROOM * room / size) - slots)
    return slots + worker.health.lent + max(queued, ceil(tuning.LEAST_QUEUED * slots))


def _may_queue_long(task: Task, cluster: Cluster) -> bool:
    """Not if it would fail with its worker, or another client's next job would wait behind it."""
    if task.group.active < tuning.LINGERING_JOB or task.is_once:
        return False
    for session, began in cluster.submitters.items():
        if session != task.group.session.number and cluster.now - began <= tuning.ALONE_SECONDS:
            return False
    return True


def is_full_by_shares(worker: Worker, cluster: Cluster) -> bool:
    """Counts each task in a window as its share of one that has only its like.

    A task of which none has been timed is taken to be long, so a few quick ones would fill its
    window. They would all drain before it, or any behind it, was sent.
    """
    taken, share, group = 0.0, 0.0, None
    for task in worker.assigned.values():
        if task.group is not group:
            group, share = task.group, 1 / window_of(task, worker, cluster, True)
        taken += share
    return taken > 1 - 1e-9
