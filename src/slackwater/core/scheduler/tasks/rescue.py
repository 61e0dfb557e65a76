"""Makes results a second time, where that is far sooner than getting them from a sick or
silent machine.

A copy stays on record until the new one is there, and is what counts if that fails or differs.
The second run is noted and counted like any recomputation. It is never one of a task that is
marked, or whose result is small. It still takes far more proof than a verdict that only moves work.
[disk-slows]
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import islice
from math import inf
from statistics import fmean

from slackwater.config.limits import INLINE_BYTES
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.scheduler.placement.constraints import tied_to
from slackwater.core.scheduler.placement.tuning import (
    LEAST_STRANDED_SECONDS,
    MOST_REMADE,
    QUEUED_SECONDS,
    SICK_DISK,
)
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, Group, Result, Task, Worker


def remake_inputs(cluster: Cluster, lifecycle: Lifecycle, task: Task) -> None:
    """Called as a task is about to be sent, which it then can't be until its inputs are back."""
    for dep in task.deps:
        holder = _sick_holder(cluster, dep)
        if holder and _is_on_sick_disk(cluster, dep, holder):
            rate, stranded = holder.health.disk_rate, dep.group.job.spilled_bytes
            if 0 < LEAST_STRANDED_SECONDS * rate < min(holder.spilled_bytes, stranded):
                _remake(cluster, lifecycle, [dep], dep.size * holder.slots / rate, MOST_REMADE)


def remake_awaited(cluster: Cluster, lifecycle: Lifecycle) -> None:
    """Called once a policy cycle."""
    if any(times >= SICK_DISK for times in cluster.speeds.timed_disks.values()):
        for worker in cluster.workers.values():
            if cluster.now - worker.busy_since > LEAST_STRANDED_SECONDS:
                _remake_for_sent(cluster, lifecycle, worker)
            if worker.incoming and cluster.now - worker.busy_since > QUEUED_SECONDS:
                _recall_from_old_fetches(cluster, worker)
    _remake_for_exchanges(cluster, lifecycle)


def _remake_for_sent(cluster: Cluster, lifecycle: Lifecycle, worker: Worker) -> None:
    """Its next tasks were sent before the verdict, or their reads queue behind other workers'."""
    for task in list(islice(worker.assigned.values(), worker.slots)):
        if task.state != RUNNING or task.reserves:
            continue
        absent = (d for d in task.deps if d.key not in worker.held or d.key in worker.on_disk)
        for dep in absent:
            holder = _sick_holder(cluster, dep)
            if holder and _is_on_sick_disk(cluster, dep, holder):
                reading = dep.size * holder.slots / (holder.health.disk_rate or inf)
                if _remake(cluster, lifecycle, [dep], reading + QUEUED_SECONDS, MOST_REMADE):
                    cluster.recall(worker, [task.key])
            elif _is_on_sick_disk(cluster, dep, worker) and any(
                each.open and not each.slow for each in dep.holders or ()
            ):
                cluster.recall(worker, [task.key])  # a sound worker has it too


def _recall_from_old_fetches(cluster: Cluster, worker: Worker) -> None:
    """A task's input has been made again, but this worker had begun to read the stranded copy."""
    for task in list(islice(worker.assigned.values(), worker.slots)):
        remade = (e for e in task.deps if e.ready and cluster.steered.get(e.key) == [])
        senders = filter(None, (worker.incoming.get(each.key) for each in remade))
        if not task.reserves and any(_has_sick_disk(cluster, each) for each in senders):
            cluster.recall(worker, [task.key])


def _remake_for_exchanges(cluster: Cluster, lifecycle: Lifecycle) -> None:
    """Remakes the blocks on a machine that holds up an exchange, and what is on its slow disk.

    That is cheap while the exchange lasts, and all the other slots share it. It may take no longer
    than they have waited already, in case the machine is about to recover.
    """
    speeds = cluster.speeds
    stranded: defaultdict[tuple[str, Task | None], list[Result]] = defaultdict(list)
    seconds: defaultdict[tuple[str, Task | None], float] = defaultdict(float)
    for holder in (each for each in speeds.slow if _holds_up_exchange(cluster, each)):
        rate = speeds.best_link / max(holder.slow or (1,))
        for result in filter(partial(_sick_holder, cluster), holder.held.values()):
            user = next((t for t in result.dependents or () if t.exchange and t.needed), None)
            if user or (result.refs and holder.has_on_slow_disk(result)):
                stranded[holder.host, user].append(result)
                seconds[holder.host, user] += result.size / rate
    for (host, user), results in stranded.items():
        left = fmean(bool(each.refs) for each in user.results) if user else 1.0
        if (reading := left * seconds[host, user]) > LEAST_STRANDED_SECONDS:
            budget = min(reading, speeds.waited_for(host)) * cluster.slots
            if _remake(cluster, lifecycle, [each for each in results if each.ready], budget, None):
                for worker in cluster.find_workers([host]):  # whose own gathering is as slow
                    cluster.recall(worker, list(worker.assigned))


def remake_silent(cluster: Cluster, lifecycle: Lifecycle, blocks: list[Result]) -> None:
    """Once machines are being lost, blocks are made again as soon as their holders fall silent.

    The exchange would stand still until those are given up, so that time is what this may take.
    """
    groups: defaultdict[Group, list[Result]] = defaultdict(list)
    for block in blocks:
        if block.refs and _silent_holder(cluster, block):
            groups[block.group].append(block)
    budget = cluster.settings.worker_timeout * cluster.slots
    for some in groups.values():
        ready = [each for each in some if each.ready]
        for result in _stranded(ready, budget, None, partial(_silent_holder, cluster)):
            cluster.hedged[result.key] = holder = next(iter(result.holders or ()))
            cluster.note("recompute", result, holder, "it is silent, and others have been lost")
            lifecycle.remake(result)


def calls_off(cluster: Cluster, task: Task) -> bool:
    """Whether a second run is not needed after all, as its silent holder has been heard, or its
    slow disk has been read meanwhile."""
    holders = task.result.holders or ()
    if holder := cluster.hedged.pop(task.key, None):
        return holder in holders and holder.alive and not (holder.silent or holder.unreachable)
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


def _has_sick_disk(cluster: Cluster, worker: Worker) -> bool:
    return cluster.speeds.timed_disks.get(worker.host, 1.0) >= SICK_DISK


def _is_on_sick_disk(cluster: Cluster, result: Result, holder: Worker) -> bool:
    return result.key in holder.on_disk and _has_sick_disk(cluster, holder)


def _holds_up_exchange(cluster: Cluster, worker: Worker) -> bool:
    if not (worker.slow and cluster.speeds.waited_for(worker.host)):
        return False
    return _has_sick_disk(cluster, worker) or cluster.speeds.is_more_than_swamped(worker.host)


def _sick_holder(cluster: Cluster, result: Result) -> Worker | None:
    """Its only holder, if others can get it from there only slowly and it has not been remade."""
    if not result.ready or result.literal or len(result.holders or ()) != 1:
        return None
    holder = next(iter(result.holders or ()))
    holds_up = holder.slow and holder.slow.link > 1 and _holds_up_exchange(cluster, holder)
    is_slow = holder.has_on_slow_disk(result) or holds_up
    return holder if is_slow and result.key not in cluster.steered else None


def _silent_holder(cluster: Cluster, result: Result) -> Worker | None:
    """One of them, if only silent workers have it."""
    if not result.ready or result.is_at_scheduler or cluster.objects.of(result):
        return None
    holders = result.holders or ()
    return next(iter(holders), None) if all(each.silent for each in holders) else None


def _may_have_had_effect(task: Task) -> bool:
    is_small = task.exchange is None and task.result.size <= INLINE_BYTES
    return (task.has_effect or task.is_writer or is_small) and not task.is_repeatable


def would_repeat_effect(result: Result) -> bool:
    """Whether making it again may run a task with a side effect: its own, or a released input's."""
    tasks, seen = [result.task], {result.task}
    for task in tasks:  # grows as we go
        if _may_have_had_effect(task):
            return True
        absent = {dep.task for dep in task.deps if not (dep.ready or dep.kept)} - seen
        tasks += absent
        seen |= absent
    return False


def _remake(
    cluster: Cluster, lifecycle: Lifecycle, results: list[Result], budget: float, most: int | None
) -> bool:
    stranded = _stranded(results, budget, most, partial(_sick_holder, cluster))
    for result in stranded:
        reason = "that is sooner than getting it from this machine"
        cluster.note("recompute", result, _sick_holder(cluster, result), reason)
        cluster.steered[result.key] = []  # marks it as tried
        lifecycle.remake(result)
    return bool(stranded) or not results


def _stranded(
    results: list[Result], budget: float, most: int | None, at: Callable[[Result], Worker | None]
) -> list[Result]:
    """These, after what they need of the same machines, which `at` finds. None of them, unless
    making them all takes less than `budget` seconds of plain tasks."""
    stranded, tasks = list(results), [each.task for each in results]
    seen = set(tasks)
    hosts = {holder.host for each in results for holder in each.holders or ()}
    for task in tasks:  # grows as we go
        budget -= task.group.seconds
        is_plain = not (task.result.literal or task.reserves or tied_to(task))
        if budget < 0 or not is_plain or _may_have_had_effect(task) or (most and len(tasks) > most):
            return []
        for dep in (each for each in task.deps if each.task not in seen):
            seen.add(dep.task)
            if dep.kept:
                continue
            if not dep.ready:
                tasks.append(dep.task)
            elif not dep.hot and (holder := at(dep)) and holder.host in hosts:
                tasks.append(dep.task)
                stranded.append(dep)
    return stranded[::-1]
