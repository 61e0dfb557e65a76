"""Chooses a worker for a task by where its inputs are.

A result is *hot* when so many tasks want it that it should be copied to wherever they run,
instead of drawing them all to where it is. It stays hot until it is forgotten.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.estimate import memory_growth, missing_bytes
from slackwater.core.scheduler.placement.tuning import (
    CROSSING_USES,
    FILLING,
    HOT_HOLDERS,
    HOT_USES,
    HOT_USES_A_SIBLING,
    NEGLIGIBLE_INPUT,
    SAMPLE,
    SAMPLED_INPUTS,
    SMALL_PART,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker


def mark_much_used(cluster: Cluster, results: Iterable[Result]) -> None:
    """For those whose users become ready only a few at a time. [streamed]"""
    for result in (each for each in results if not each.hot):
        # Uses that are still to come may be spread over many rounds, as for a fit's partitions.
        least = max(HOT_USES, HOT_USES_A_SIBLING * (1 if result.literal else result.group.live))
        is_much_used = max(result.uses, result.refs) >= least and not _is_split(result)
        if is_much_used or len(result.holders or ()) > HOT_HOLDERS:
            cluster.mark_hot(result)


def mark_wanted_at_once(cluster: Cluster, ready: list[Task]) -> None:
    if len(ready) >= HOT_USES:
        shared = [e for task in ready for e in task.deps if e.refs >= HOT_USES and not e.hot]
        for result, count in Counter(shared).items():
            if count >= HOT_USES and not _is_split(result):
                cluster.mark_hot(result)


def home(task: Task, backlogs: Backlogs) -> Worker | None:
    """The worker that holds most of a task's inputs, or None if any will do. [nightly]"""
    largest = worker = None  # the latter has the only copies of them all
    for dep in task.deps:
        if dep.hot or not dep.holder_count:
            continue
        if largest is None:
            largest, worker = dep, dep.only_holder
            continue
        if dep.size > largest.size:
            largest = dep
        if dep.only_holder is not worker:
            worker = None
    if largest is None or largest.size <= NEGLIGIBLE_INPUT:
        return None
    if largest.uses >= CROSSING_USES and _is_crossing(task, largest):
        return None
    worker = worker or _holder_of_most(task, largest, backlogs)
    if worker is None or worker.environment != task.group.session.environment:
        return None
    return worker if (worker.open and worker.slow is None) or worker.keeps_backlog else None


def emptier(cluster: Cluster, task: Task, filling: Worker, backlogs: Backlogs) -> Worker:
    """An idle worker with more room, for a task that adds more to memory than it copies. [storm]"""
    largest = max(dep.size for dep in task.deps if not dep.hot)
    if memory_growth(task, filling) <= SMALL_PART * largest:
        return filling
    emptiest = min(islice(backlogs.idle, SAMPLE), key=lambda each: each.load)
    if emptiest.load >= filling.load - FILLING / 2:
        return filling
    cluster.note("place", task, emptiest, f"{filling.name} is filling up")
    del backlogs.idle[emptiest]
    return emptiest


def _is_split(result: Result) -> bool:
    """Whether its users are all meant to run where it is made, as a large block's pieces are."""
    if (options := result.task.options) is None or options.team is None:
        return False
    users = result.dependents or ()
    return all(each.options and each.options.team == options.team for each in users)


def _is_crossing(task: Task, largest: Result) -> bool:
    """Whether it pairs blocks that are each paired with many, as in a square matrix. [product]

    Most workers will need its inputs anyway, so it is better run beside the terms it is added to.
    """
    if len(task.deps) != 2 or 0 < 2 * task.group.size < largest.size:
        return False
    return all(dep.uses**2 > dep.group.live and 2 * dep.size > largest.size for dep in task.deps)


def _holder_of_most(task: Task, largest: Result, backlogs: Backlogs) -> Worker | None:
    local, own = dict[Worker, int](), backlogs.pool.workers
    if (step := 1 + len(deps := task.deps) // SAMPLED_INPUTS) > 1:
        deps = (largest, *(dep for dep in deps[::step] if dep is not largest))
    for dep in deps:
        size = dep.size if dep is largest else dep.size * step
        if dep.holders and not dep.hot:
            for holder in islice(filter(own.__contains__, dep.holders), HOT_HOLDERS):
                is_stranded = holder.slow and holder.has_on_slow_disk(dep)
                local[holder] = local.get(holder, 0) + (0 if is_stranded else size)
    if len(local) <= 1:
        return next(iter(local), None)
    # Hot inputs draw no task to a worker, but decide among those that it is drawn to. [hot-keys]
    if len(local) <= SAMPLE and (hot_inputs := [dep for dep in task.deps if dep.hot]):
        for holder in local:
            local[holder] -= missing_bytes(hot_inputs, holder)
    return max(local, key=lambda w: (w.open, local[w], -backlogs[w].queued_and_sent / w.slots))
