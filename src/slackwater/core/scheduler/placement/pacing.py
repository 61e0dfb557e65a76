"""Keeps workers from making large results faster than they are used, which would only spill them.

Keys are in running order, so a result whose users all precede a task will be freed without that
task. A full worker waits for such results to go. The earliest unfinished task never waits.
"""

from __future__ import annotations

from itertools import islice, takewhile

from slackwater.core.scheduler.placement.locality import growth
from slackwater.core.scheduler.placement.tuning import (
    FULL,
    LATEST_RESULTS,
    LEAST_DEPTH,
    PACED_SIZE,
    PATIENCE_SECONDS,
    SAMPLE,
    SPILL_RATE,
    WINDOW_ROOM,
    WORTH_WAITING,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker


def last_use(result: Result) -> int:
    """The key of a result's last user, or 0 if it is kept for users that are not yet known."""
    return result.dependents[-1].key if result.dependents and not result.holds else 0


def _coming(task: Task, worker: Worker) -> int:
    return task.group.size + sum(each.group.size for each in worker.assigned.values())


class Pacing:
    """Knows which workers are waiting for memory to be freed, and since when."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._waiting: dict[Worker, float] = {}  # since when, the earliest first
        self._impatient: dict[Worker, None] = {}

    def overfills_window(self, task: Task, worker: Worker) -> bool:
        """Whether a task would take too much memory to be sent beyond the least window."""
        if len(worker.assigned) < LEAST_DEPTH * worker.slots:
            return False
        for dep in task.deps:
            if not dep.holders and dep.data is None:
                return True  # it would be gathered from many workers long before it is needed
        room = worker.health.room
        return self._is_large(task, worker) and _coming(task, worker) > WINDOW_ROOM * room

    def delays(self, task: Task, worker: Worker) -> bool:
        """If so, the worker waits until it is released or woken."""
        if not self._would_run_ahead(task, worker):
            self._impatient.pop(worker, None)
            return False
        if worker in self._impatient:
            return False
        self._waiting.setdefault(worker, self._cluster.now)
        return True

    def is_waiting(self, worker: Worker) -> bool:
        return worker in self._waiting

    def release(self, worker: Worker) -> None:
        self._waiting.pop(worker, None)

    def woken(self, new_work: bool) -> list[Worker]:
        """Waiting workers that have lost their patience, or may have lost a result.

        What they wait for may also be among `new_work`.
        """
        if not (waiting := self._waiting):
            return []
        overdue = self._cluster.now - PATIENCE_SECONDS
        woken = list(takewhile(lambda worker: waiting[worker] < overdue, waiting))
        for worker in woken:
            del waiting[worker]
            self._impatient[worker] = None
        woken += [worker for worker in self._cluster.worker_mail if worker in waiting]
        return [*woken, *islice(waiting, SAMPLE if new_work else 0)]

    def forget(self, worker: Worker) -> None:
        self.release(worker)
        self._impatient.pop(worker, None)

    def _is_large(self, task: Task, worker: Worker) -> bool:
        large = task.group.size * worker.slots >= PACED_SIZE * worker.health.room > 0
        return large and self._cluster.room > 0

    def _would_run_ahead(self, task: Task, worker: Worker) -> bool:
        room, session = worker.health.room, task.group.session
        if not self._is_large(task, worker):
            return False
        if worker.in_memory + _coming(task, worker) < FULL * room:
            return False
        if growth(task) * worker.slots <= task.group.seconds * SPILL_RATE:
            return False
        freed_soon = sum(
            each.size
            for each in islice(reversed(worker.held.values()), LATEST_RESULTS * worker.slots)
            if each.group.session is session and 0 < last_use(each) < task.key
        )
        return freed_soon >= WORTH_WAITING * room
