"""Makes a result a second time, where that is far sooner than reading it from a slow disk.

Its copy stays on record until the new one is there, and is what counts if that fails or differs.
The second run is noted and counted like any recomputation. [disk-slows]
"""

from __future__ import annotations

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement.constraints import tied_to
from slackwater.core.scheduler.placement.tuning import (
    LEAST_STRANDED_SECONDS,
    MOST_REMADE,
    SICK_DISK,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task


def remake_stranded(cluster: Cluster, lifecycle: Lifecycle, task: Task) -> None:
    """Called as a task is about to be sent, which it then can't be until its inputs are back."""
    for dep in task.deps:
        if not dep.ready or len(dep.holders or ()) != 1 or dep.key in cluster.steered:
            continue
        holder = next(iter(dep.holders or ()))
        is_sick = holder.slow is not None and holder.slow.disk >= SICK_DISK
        if not (is_sick and holder.has_on_slow_disk(dep) and (rate := holder.health.disk_rate)):
            continue
        is_long = (
            min(holder.spilled_bytes, dep.group.job.spilled_bytes) > LEAST_STRANDED_SECONDS * rate
        )
        is_dear = is_long and dep.size * holder.slots / rate > _remaking_seconds(dep)
        if is_dear:
            cluster.note("recompute", dep, holder, "that is sooner than reading it from this disk")
            cluster.steered[dep.key] = []  # marks it as tried
            lifecycle.remake(dep)


def drop_stranded(arbiter: Arbiter, result: Result) -> None:
    for holder in [each for each in result.holders or () if each.has_on_slow_disk(result)]:
        arbiter.drop(result, holder, "it was made again, as this disk is slow")


def _remaking_seconds(result: Result) -> float:
    """Infinite unless it takes a few plain tasks, whose own inputs are at hand."""
    tasks = [result.task]
    for task in tasks:  # grows as we go
        is_plain = not (task.exchange or task.result.literal or task.reserves or tied_to(task))
        is_stranded = any(
            w.has_on_slow_disk(dep) for dep in task.deps if not dep.hot for w in dep.holders or ()
        )
        if len(tasks) > MOST_REMADE or not is_plain or is_stranded:
            return float("inf")
        tasks += [dep.task for dep in task.deps if not dep.ready][: MOST_REMADE + 1]
    return sum(task.group.seconds for task in tasks)
