"""Makes results a second time, where that is far sooner than getting them from a sick machine.

A copy stays on record until the new one is there, and is what counts if that fails or differs.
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
from slackwater.core.state.records import Result, Task, Worker


def remake_inputs(cluster: Cluster, lifecycle: Lifecycle, task: Task) -> None:
    """Called as a task is about to be sent, which it then can't be until its inputs are back."""
    for dep in task.deps:
        if (holder := _sole_holder(dep)) and (rate := _rate(cluster, dep, far=False)):
            stranded = min(holder.spilled_bytes, dep.group.job.spilled_bytes)
            if stranded > LEAST_STRANDED_SECONDS * rate:
                _remake(cluster, lifecycle, [dep], dep.size * holder.slots / rate, MOST_REMADE)


def remake_blocks(cluster: Cluster, lifecycle: Lifecycle) -> None:
    """Every output of an exchange waits for each block, which all the other slots can remake.

    That may take no longer than they have waited already, in case the machine is about to recover.
    """
    blocks: dict[tuple[str, Task], list[Result]] = {}
    reading: dict[tuple[str, Task], float] = {}
    for holder in (each for each in cluster.speeds.slow if cluster.speeds.waited_for(each.host)):
        for result in holder.held.values():
            user = next((t for t in result.dependents or () if t.exchange and t.needed), None)
            if user and (rate := _rate(cluster, result, far=True)):
                blocks.setdefault(key := (holder.host, user), []).append(result)
                reading[key] = reading.get(key, 0.0) + result.size / rate
    for (host, user), seconds in reading.items():
        seconds *= sum(bool(each.refs) for each in user.results) / len(user.results)
        if seconds > LEAST_STRANDED_SECONDS:
            budget = min(seconds, cluster.speeds.waited_for(host)) * cluster.slots
            _remake(cluster, lifecycle, blocks[host, user], budget, None)


def drop_stranded(arbiter: Arbiter, result: Result) -> None:
    for holder in [each for each in result.holders or () if each.slow]:
        arbiter.drop(result, holder, "it was made again, as this machine is slow")


def _sole_holder(result: Result) -> Worker | None:
    is_sole = result.ready and not result.literal and len(result.holders or ()) == 1
    return next(iter(result.holders or ())) if is_sole else None


def _rate(cluster: Cluster, result: Result, far: bool) -> float:
    """Bytes a second at which a result can be had, if only a sick worker has it, or else 0."""
    holder = _sole_holder(result)
    if holder is None or (slow := holder.slow) is None or result.key in cluster.steered:
        return 0.0
    if slow.disk >= SICK_DISK and holder.has_on_slow_disk(result):
        return holder.health.disk_rate
    return (
        max(cluster.speeds.best_link, cluster.network_rate) / slow.link
        if far and slow.link > 1
        else 0.0
    )


def _remake(
    cluster: Cluster, lifecycle: Lifecycle, results: list[Result], budget: float, most: int | None
) -> None:
    """With what they were made from, if that takes less than `budget` seconds of plain tasks."""
    stranded, tasks = list(results), [each.task for each in results]
    seen = set(tasks)
    for task in tasks:  # grows as we go
        budget -= task.group.seconds
        is_plain = not (task.result.literal or task.reserves or tied_to(task))
        if budget < 0 or not is_plain or (most and len(tasks) > most):
            return
        for dep in (each for each in task.deps if each.task not in seen):
            seen.add(dep.task)
            if not dep.ready:
                tasks.append(dep.task)
            elif not dep.hot and _rate(cluster, dep, far=True):
                tasks.append(dep.task)
                stranded.append(dep)
    for result in reversed(stranded):
        reason = "that is sooner than getting it from this machine"
        cluster.note("recompute", result, _sole_holder(result), reason)
        cluster.steered[result.key] = []  # marks it as tried
        lifecycle.remake(result)
