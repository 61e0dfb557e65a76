"""Makes results a second time, where that is far sooner than getting them from a sick machine.

A copy stays on record until the new one is there, and is what counts if that fails or differs.
The second run is noted and counted like any recomputation. [disk-slows]
"""

from __future__ import annotations

from collections import defaultdict
from statistics import fmean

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
        holder = _sick_holder(cluster, dep)
        if holder and holder.slow and holder.slow.disk >= SICK_DISK and dep.key in holder.on_disk:
            rate, stranded = holder.health.disk_rate, dep.group.job.spilled_bytes
            if 0 < LEAST_STRANDED_SECONDS * rate < min(holder.spilled_bytes, stranded):
                _remake(cluster, lifecycle, [dep], dep.size * holder.slots / rate, MOST_REMADE)


def remake_awaited(cluster: Cluster, lifecycle: Lifecycle) -> None:
    """Remakes the blocks on a machine that holds up an exchange, and what is on its slow disk.

    That is cheap while the exchange lasts, and all the other slots share it. It may take no longer
    than they have waited already, in case the machine is about to recover.
    """
    speeds = cluster.speeds
    stranded: defaultdict[tuple[str, Task | None], list[Result]] = defaultdict(list)
    seconds: defaultdict[tuple[str, Task | None], float] = defaultdict(float)
    for holder in (each for each in speeds.slow if speeds.waited_for(each.host) and each.slow):
        rate = speeds.best_link / max(holder.slow or (1,))
        for result in holder.held.values():
            user = next((t for t in result.dependents or () if t.exchange and t.needed), None)
            is_held_up = user or (result.refs and holder.has_on_slow_disk(result))
            if is_held_up and _sick_holder(cluster, result):
                stranded[holder.host, user].append(result)
                seconds[holder.host, user] += result.size / rate
    for (host, user), results in stranded.items():
        left = fmean(bool(each.refs) for each in user.results) if user else 1.0
        if (reading := left * seconds[host, user]) > LEAST_STRANDED_SECONDS:
            budget = min(reading, speeds.waited_for(host)) * cluster.slots
            _remake(cluster, lifecycle, [each for each in results if each.ready], budget, None)


def calls_off(cluster: Cluster, task: Task) -> bool:
    """Whether a second run is not needed after all, as its slow disk has been read meanwhile."""
    holders = task.result.holders or ()
    if cluster.steered.get(task.key) != [] or len(holders) != 1:
        return False
    holder = next(iter(holders))
    slow, is_open = holder.slow, holder.alive and not holder.unreachable
    if is_read := bool(
        slow and slow.disk > slow.link == 1 and is_open and task.key not in holder.on_disk
    ):
        del cluster.steered[task.key]
    return is_read


def drop_stranded(arbiter: Arbiter, result: Result) -> None:
    for holder in [each for each in result.holders or () if each.slow]:
        arbiter.drop(result, holder, "it was made again, as this machine is slow")


def _sick_holder(cluster: Cluster, result: Result) -> Worker | None:
    """Its only holder, if others can get it from there only slowly and it has not been remade."""
    if not result.ready or result.literal or len(result.holders or ()) != 1:
        return None
    holder = next(iter(result.holders or ()))
    holds_up = holder.slow and holder.slow.link > 1 and cluster.speeds.waited_for(holder.host)
    is_slow = holder.has_on_slow_disk(result) or holds_up
    return holder if is_slow and result.key not in cluster.steered else None


def _remake(
    cluster: Cluster, lifecycle: Lifecycle, results: list[Result], budget: float, most: int | None
) -> None:
    """With what they were made from, if that takes less than `budget` seconds of plain tasks."""
    stranded, tasks = list(results), [each.task for each in results]
    seen = set(tasks)
    hosts = {holder.host for each in results for holder in each.holders or ()}
    for task in tasks:  # grows as we go
        budget -= task.group.seconds
        is_plain = not (task.result.literal or task.reserves or tied_to(task))
        if budget < 0 or not is_plain or (most and len(tasks) > most):
            return
        for dep in (each for each in task.deps if each.task not in seen):
            seen.add(dep.task)
            if not dep.ready:
                tasks.append(dep.task)
            elif not dep.hot and (holder := _sick_holder(cluster, dep)) and holder.host in hosts:
                tasks.append(dep.task)
                stranded.append(dep)
    for result in reversed(stranded):
        reason = "that is sooner than getting it from this machine"
        cluster.note("recompute", result, _sick_holder(cluster, result), reason)
        cluster.steered[result.key] = []  # marks it as tried
        lifecycle.remake(result)
