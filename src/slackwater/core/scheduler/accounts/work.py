"""How much of a job's work is done and how much is left, in slot-seconds."""

from __future__ import annotations

from math import fsum
from typing import NamedTuple

from slackwater.core.scheduler.accounts.account import AT_WORK
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Job, Task

MOST_INPUTS = 8  # of a task, that are looked at for an exchange's
MOST_LONGER = 8  # times the usual, for a guess: a lone task may read only an exchange's summaries


class Work(NamedTuple):
    spent: float  # in finished tasks
    left: float
    guessed: float  # the part of that in groups with no finished task to go by
    longest: float  # of one task that is left
    stage: Group | None  # of those with a finished task, the one with most work left
    untimed: list[Group]  # that have tasks left, and none finished


def work_of(job: Job, cluster: Cluster) -> Work | None:
    """None until a task has finished, and when none is left."""
    costs = {group: _measured(group, cluster) for group in job.groups.values() if group.report.runs}
    if not (spent := sum(group.report.runs * each for group, each in costs.items())):
        return None
    usual = spent / sum(group.report.runs for group in costs)
    costliest = max((group.report.runs + group.active) * each for group, each in costs.items())
    to_do = [(group.active, each) for group, each in costs.items() if group.active]
    if (unsent := job.declared - job.received) > 0:
        to_do.append((unsent, spent / sum(group.report.tasks for group in costs)))
    untimed = [group for group in job.groups.values() if group.active and not costs.get(group)]
    guesses = [(group.active, _guess(group, cluster, usual, costliest)) for group in untimed]
    if not (left := sum(tasks * each for tasks, each in to_do + guesses)):
        return None
    guessed = sum(tasks * each for tasks, each in guesses)
    begun = {group: group.active * each for group, each in costs.items() if group.active * each}
    stage = max(begun, key=begun.__getitem__, default=None)
    untimed = [group for group, (_, each) in zip(untimed, guesses, strict=True) if each]
    return Work(spent, left, guessed, max(each for _, each in to_do + guesses), stage, untimed)


def _slot_seconds(group: Group) -> float:
    return fsum(getattr(group.report.slot_time, name) for name in AT_WORK) - group.report.starting


def _measured(group: Group, cluster: Cluster) -> float:
    """The seconds of each task, with its waits. Running tasks are taken to be half done."""
    report, unfinished = group.report, min(group.active, group.job.runnable, cluster.slots) / 2
    return max(report.seconds / report.runs, _slot_seconds(group) / (report.runs + unfinished))


def _guess(group: Group, cluster: Cluster, usual: float, costliest: float) -> float:
    """As the job's usual task. Its running ones may be importing, so count only for themselves.

    A stage handles all the bytes of each exchange that it reads, and so costs as a stage does.
    """
    task = cluster.tasks.get(group.last_key)
    if task and task.exchange:
        return 0.0  # it takes no slot
    read = {dep.task for dep in task.deps[:MOST_INPUTS] if dep.task.exchange} if task else ()
    as_stage = min(fsum(map(_bulk, read)) * costliest / group.active, MOST_LONGER * usual)
    return max(usual, as_stage, 2 * _slot_seconds(group) / group.active)


def _bulk(exchange: Task) -> float:
    """Its bytes, as a share of the most that a group of its job makes. 1 until they are known."""

    def made(group: Group) -> int:
        return group.size * (group.report.runs + group.active)

    if not (exchange.deps and (source := exchange.deps[0].group).report.runs):
        return 1.0
    return made(source) / max(1, *map(made, source.job.groups.values()))
