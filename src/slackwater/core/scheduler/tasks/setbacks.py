"""Ends a job whose work is undone by lost workers as fast as it is redone, for want of room."""

from __future__ import annotations

from dataclasses import dataclass

from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.chores import Chore, Chores
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, WAITING, Job, Task
from slackwater.protocol.base import Cause, Failure


@dataclass(slots=True)
class _Standstill:
    finished: int  # of the job's steps, which has not changed since
    since: float
    redone: int
    lost: int  # workers, at its latest loss
    fewest: int  # tasks that it has had left
    setbacks: int = 0


def _redone(job: Job) -> int:
    return sum(group.report.recomputed for group in job.groups.values())


def _awaits_lost_inputs(task: Task) -> bool:
    is_waiting = task.state == WAITING or (task.state == RUNNING and task.exchange is not None)
    return is_waiting and not task.made and all(dep.task.made for dep in task.deps)


class Setbacks:
    """A *setback* is a loss of a job's results with workers of a crowded cluster, when it has only
    redone work since the last one. With room, second copies would be made. Without, only luck ends
    the job, so it is given at least as long for that as it had run.
    See journal/outliving-machines.md.
    """

    def __init__(self, cluster: Cluster, chores: Chores, failures: Failures) -> None:
        self._cluster = cluster
        self._chores = chores
        self._failures = failures
        self._jobs: dict[Job, _Standstill] = {}

    def cycle(self, is_crowded: bool) -> None:
        cluster = self._cluster
        self._jobs = {j: s for j, s in self._jobs.items() if j.active and j.finished == s.finished}
        undone, cluster.undone = cluster.undone, set()
        if undone and is_crowded:
            for job in (each for each in cluster.jobs.values() if each.active and each in undone):
                self._note_loss(job)
        for job, standstill in list(self._jobs.items()):
            if job.active < standstill.fewest:  # it gains on its losses
                standstill.fewest, standstill.setbacks = job.active, 0
            elif self._is_hopeless(job, standstill):
                self._chores.start(self._fail(job, self._jobs.pop(job)))

    def _note_loss(self, job: Job) -> None:
        redone, lost = _redone(job), self._cluster.totals.workers_lost
        new = _Standstill(job.finished, self._cluster.now, redone, lost, job.active)
        if lost > (standstill := self._jobs.setdefault(job, new)).lost:
            standstill.setbacks += redone > standstill.redone
            standstill.redone, standstill.lost = redone, lost

    def _is_hopeless(self, job: Job, standstill: _Standstill) -> bool:
        """Not while one of its tasks runs for the first time, as that may just be a long one."""
        cluster, since = self._cluster, standstill.since
        patience = max(since - job.started, tuning.STANDSTILL_SECONDS)
        if standstill.setbacks < tuning.MOST_SETBACKS or cluster.now < since + patience:
            return False
        sent = (task for each in cluster.workers.values() for task in each.assigned.values())
        return not any(task.group.job is job and not task.made for task in sent)

    def _fail(self, job: Job, standstill: _Standstill) -> Chore:
        text = (
            f"has waited {self._cluster.now - standstill.since:,.0f} s for inputs that are lost as "
            f"fast as they are made again. Workers were lost {standstill.setbacks} times "
            "meanwhile, and the rest have no room for second copies: give the cluster more disk, "
            "or a store"
        )
        for tasks in self._cluster.tasks.pages():
            for task in [each for each in tasks if each.group.job is job]:
                if _awaits_lost_inputs(task):
                    self._failures.fail(task, Failure(Cause.NO_ROOM, text))
            yield
