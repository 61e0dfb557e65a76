"""Makes results a second time, where that is far sooner than getting them from a sick or
silent machine.

A copy stays on record until the new one is there, and is what counts if that fails or differs.
The second run is noted and counted like any recomputation. It is never one of a task that is
marked, or whose result is small. It still takes far more proof than a verdict that only moves work.
[disk-slows]
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Container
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
from slackwater.core.state.facts import Trace
from slackwater.core.state.records import RUNNING, Group, Result, Task, Worker
from slackwater.protocol.workers import Source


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
        if not task.reserves and any(has_sick_disk(cluster, each.host) for each in senders):
            cluster.recall(worker, [task.key])


def remake_stranded(
    cluster: Cluster,
    lifecycle: Lifecycle,
    tried: dict[Worker, set[int]],
    rate: float,
    budget: float,
    is_disk: bool,
) -> bool:
    """Remakes the needed results that only one machine has, group by group, if that takes less
    than `budget` seconds of one slot, and is sooner than getting them from there at this `rate`.

    `tried` has each of its workers, with the keys that this has been done for. If only its disk is
    sick, that is done once an exchange waits for it, and the rest of its memory is left alone.
    """

    def holder_of(result: Result) -> Worker | None:
        holders = result.holders or ()
        if not result.ready or result.is_at_scheduler or cluster.objects.of(result):
            return None
        if not all(each in tried or each.unreachable for each in holders):
            return None
        return next((w for w in holders if w in tried and result.key not in tried[w]), None)

    groups, sizes = defaultdict[Group, list[Result]](list), defaultdict[Group, float](float)
    for worker in tried:
        for result in worker.held.values():
            if not (result.refs and holder_of(result) is worker):
                continue
            is_slow = not is_disk or _open_exchange(result) or worker.has_on_slow_disk(result)
            if is_slow and _is_plain(cluster, result.task):
                groups[result.group].append(result)
                sizes[result.group] += result.size
    is_due = not is_disk or any(_open_exchange(each[0]) for each in groups.values())
    if not is_due or sum(sizes.values()) <= LEAST_STRANDED_SECONDS * rate:
        groups.clear()
    remade = False
    for group, results in groups.items():
        reading = sizes[group] * _share_unread(results[0]) / max(rate, 1.0)
        ready = [each for each in results if each.ready and group.seconds < reading]
        for result in _stranded(
            cluster, ready, min(budget, reading * cluster.slots), None, holder_of
        ):
            for holder in tried.keys() & (result.holders or ()):
                tried[holder].add(result.key)
            _remake_one(cluster, lifecycle, result)
            remade = True
    _call_off_fetches(cluster, tried)
    return remade


def _open_exchange(block: Result) -> Task | None:
    return next((each for each in block.dependents or () if each.exchange and each.needed), None)


def _share_unread(result: Result) -> float:
    user = _open_exchange(result)
    return fmean(bool(each.refs) for each in user.results) if user else 1.0


def _call_off_fetches(cluster: Cluster, sick: Container[Worker]) -> None:
    """Of results that are being made again, or that a sound worker has by now."""
    for reader in [each for each in cluster.workers.values() if each.incoming]:
        keys = [key for key, sender in reader.incoming.items() if sender in sick]
        needless = {
            each
            for each in cluster.results(keys)
            if not each.ready or any(w not in sick and w.open for w in each.holders or ())
        }
        for result in needless:
            cluster.tell(reader, Source(result.key, None))
        waiting = (t for t in reader.assigned.values() if not needless.isdisjoint(t.deps))
        if needless and (keys := [each.key for each in waiting if not each.reserves]):
            cluster.recall(reader, keys)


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
        for result in _stranded(cluster, ready, budget, None, partial(_silent_holder, cluster)):
            cluster.hedged[result.key] = holder = next(iter(result.holders or ()))
            cluster.note("recompute", result, holder, "it is silent, and others have been lost")
            lifecycle.remake(result)


def calls_off(cluster: Cluster, task: Task) -> bool:
    """Whether a second run is not needed after all, as its silent holder has been heard, or
    meanwhile its slow disk has been read, or a sound worker has got a copy."""
    holders = task.result.holders or ()
    if holder := cluster.hedged.pop(task.key, None):
        return holder in holders and holder.alive and not (holder.silent or holder.unreachable)
    if cluster.steered.get(task.key) != []:
        return False
    if is_at_hand := any(_can_send(cluster, each, task.result) for each in holders):
        del cluster.steered[task.key]
    return is_at_hand


def _can_send(cluster: Cluster, holder: Worker, result: Result) -> bool:
    if not holder.alive or holder.unreachable or holder.silent:
        return False
    if holder.has_on_slow_disk(result) or _is_on_sick_disk(cluster, result, holder):
        return False
    return not holder.shunned or (
        holder.slow is not None and holder.slow.disk > holder.slow.link == 1
    )


def drop_stranded(arbiter: Arbiter, result: Result) -> None:
    for holder in [each for each in result.holders or () if each.slow or each.unreachable]:
        arbiter.drop(result, holder, "it was made again, as this machine is slow")


def has_sick_disk(cluster: Cluster, host: str) -> bool:
    return cluster.speeds.timed_disks.get(host, 1.0) >= SICK_DISK


def _is_on_sick_disk(cluster: Cluster, result: Result, holder: Worker) -> bool:
    return result.key in holder.on_disk and has_sick_disk(cluster, holder.host)


def _sick_holder(cluster: Cluster, result: Result) -> Worker | None:
    """Its only holder, if it is on a slow disk there and has not been remade."""
    if not result.ready or result.literal or len(result.holders or ()) != 1:
        return None
    holder = next(iter(result.holders or ()))
    return holder if holder.has_on_slow_disk(result) and result.key not in cluster.steered else None


def _silent_holder(cluster: Cluster, result: Result) -> Worker | None:
    """One of them, if only silent workers have it."""
    if not result.ready or result.is_at_scheduler or cluster.objects.of(result):
        return None
    holders = result.holders or ()
    return next(iter(holders), None) if all(each.silent for each in holders) else None


def _may_have_had_effect(task: Task) -> bool:
    is_small = task.exchange is None and task.result.size <= INLINE_BYTES
    return (task.has_effect or task.is_writer or is_small) and not task.is_repeatable


def _is_plain(cluster: Cluster, task: Task) -> bool:
    """Whether it can run anywhere, and to no other effect."""
    is_tied = task.result.literal or task.result.stays or task.reserves or tied_to(task)
    is_doubtful = task.key in cluster.unique or cluster.traces.get(task.key, 0) & Trace.COMMANDED
    return not (is_tied or is_doubtful or _may_have_had_effect(task))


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
    stranded = _stranded(cluster, results, budget, most, partial(_sick_holder, cluster))
    for result in stranded:
        _remake_one(cluster, lifecycle, result)
    return bool(stranded) or not results


def _remake_one(cluster: Cluster, lifecycle: Lifecycle, result: Result) -> None:
    reason = "that is sooner than getting it from this machine"
    cluster.note("recompute", result, next(iter(result.holders or ()), None), reason)
    cluster.steered.setdefault(result.key, [])  # marks it as tried
    lifecycle.remake(result)


def _stranded(
    cluster: Cluster,
    results: list[Result],
    budget: float,
    most: int | None,
    at: Callable[[Result], Worker | None],
) -> list[Result]:
    """These, after what they need of the same machines, which `at` finds. None of them, unless
    making them all takes less than `budget` seconds of plain tasks."""
    stranded, tasks = list(results), [each.task for each in results]
    seen = set(tasks)
    hosts = {holder.host for each in results for holder in each.holders or ()}
    for task in tasks:  # grows as we go
        budget -= task.group.seconds
        if budget < 0 or not _is_plain(cluster, task) or (most and len(tasks) > most):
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
