"""Keeps workers from making large results faster than they are used, which would only spill them.

Keys are in running order, so a result whose users all precede a task will be freed without that
task. A full worker waits for such results to go. The earliest unfinished task never waits.
"""

from __future__ import annotations

from itertools import islice, takewhile

from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.records import Task, Worker

LATEST_RESULTS = 64  # of a worker, that are looked at
PATIENCE_SECONDS = 0.3  # after which a straggler is to blame, and spilling is quicker
SPILL_RATE = 50e6  # results that are made more slowly than this are spilled at no cost in time
# Shares of a worker's room for results:
LARGE = 1 / LATEST_RESULTS  # tasks with smaller results are not paced
WINDOW = 1 / 6  # for the results of tasks that are sent ahead, whose inputs are fetched early too
FULL = 0.7
WORTH_WAITING = 0.25


def last_use(task: Task) -> int:
    """The key of a result's last user, or 0 if it is kept for users that are not yet known."""
    return task.dependents[-1].key if task.dependents and not task.holds else 0


def _coming(task: Task, worker: Worker) -> int:
    return task.group.size + sum(each.group.size for each in worker.assigned.values())


class Pacing:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.waiting: dict[Worker, float] = {}  # since when, the earliest first
        self._impatient: dict[Worker, None] = {}

    def applies(self, task: Task, worker: Worker) -> bool:
        return task.group.size >= LARGE * worker.health.room > 0 and self._cluster.room > 0

    def overfills_window(self, task: Task, worker: Worker) -> bool:
        least = 2 * worker.slots
        return len(worker.assigned) >= least and _coming(task, worker) > WINDOW * worker.health.room

    def delays(self, task: Task, worker: Worker) -> bool:
        """If so, the worker is `waiting` until it is `released` or `woken`."""
        if not self._would_run_ahead(task, worker):
            self._impatient.pop(worker, None)
            return False
        if worker in self._impatient:
            return False
        self.waiting.setdefault(worker, self._cluster.now)
        return True

    def release(self, worker: Worker) -> None:
        self.waiting.pop(worker, None)

    def woken(self) -> list[Worker]:
        """Waiting workers that have lost their patience, or may have lost a result."""
        waiting, overdue = self.waiting, self._cluster.now - PATIENCE_SECONDS
        impatient = list(takewhile(lambda worker: waiting[worker] < overdue, waiting))
        for worker in impatient:
            del waiting[worker]
            self._impatient[worker] = None
        return impatient + [worker for worker in self._cluster.worker_mail if worker in waiting]

    def forget(self, worker: Worker) -> None:
        self.release(worker)
        self._impatient.pop(worker, None)

    def _would_run_ahead(self, task: Task, worker: Worker) -> bool:
        room, session = worker.health.room, task.group.session
        if worker.in_memory + _coming(task, worker) < FULL * room or session.prioritised:
            return False
        growth = task.group.size - sum(dep.size for dep in task.deps if dep.refs == 1)
        if growth <= task.group.seconds * SPILL_RATE:
            return False
        freed_soon = sum(
            each.size
            for each in islice(reversed(worker.held.values()), LATEST_RESULTS)
            if each.group.session is session and 0 < last_use(each) < task.key
        )
        return freed_soon >= WORTH_WAITING * room
