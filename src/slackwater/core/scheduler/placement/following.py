"""Runs a chain of jobs part by part, where job by job would spill what lies between them.

A client orders each graph by itself, and keys put a later job after the whole of an earlier one.
That holds for `map` after `map` too, and for `persist` after `persist`. So the inputs of a
later job's task are made side by side, and once a worker is filling up, it *follows* them at once.
"""

from __future__ import annotations

from slackwater.core.scheduler.placement.estimate import memory_growth
from slackwater.core.scheduler.placement.pacing import is_large
from slackwater.core.scheduler.placement.tuning import FEW_USERS, FILLING, SAMPLE, SMALL_PART
from slackwater.core.state.records import QUEUED, WAITING, Task, Worker


def follows_input(task: Task, worker: Worker) -> bool:
    """Whether a ready task should go first, before its input is spilled. [persist-and-mean]"""
    if worker.load <= FILLING:
        return False
    for dep in task.deps[:SAMPLE]:
        is_fresh = dep.group.job is not task.group.job and dep.group.active and not dep.hot
        if is_fresh and dep.key in worker.held and dep.key not in worker.on_disk:
            adds_little = memory_growth(task, worker) <= SMALL_PART * dep.size
            is_untried = not task.group.report.tasks
            return adds_little or is_untried or task.result.holds > 0
    return False


def follower(task: Task) -> Task | None:
    """The task of a later job that will let this one's result go, if it waits for no barrier."""
    if task.result.holds or not (users := task.result.dependents):
        return None
    user = users[-1]
    if user.group.job is task.group.job or user.degree > SAMPLE:
        return None
    return None if any(not dep.ready and dep.refs > FEW_USERS for dep in user.deps) else user


def partners(task: Task, worker: Worker) -> list[Task]:
    """The few roots that a task's follower still waits for, to run beside it. [maps-of-maps]"""
    if not is_large(task, worker) or (user := follower(task)) is None:
        return []
    reached, roots = [user], []
    for each in reached:  # grows as we go
        if len(reached) > SAMPLE:
            return []
        if each.state == WAITING:
            reached += [dep.task for dep in each.deps[: SAMPLE + 1] if not dep.ready]
        elif each.state == QUEUED and each.key not in worker.assigned and _is_loose(each, task):
            roots += [each] if each.worker in (None, worker) else []
    return roots


def _is_loose(root: Task, task: Task) -> bool:
    """Whether it is the same client's, and would be as well off on any worker."""
    is_plain = root.options is None and root.group.session is task.group.session
    return is_plain and all(dep.hot or dep.data is not None for dep in root.deps)
