"""In a large and busy cluster, keeps a few workers free while small jobs keep coming.

A running chain is never interrupted, and reports linger, so nobody knows which slot will be free
first. See journal/scheduler-goals.md.
"""

from __future__ import annotations

from itertools import islice
from math import inf

from slackwater.core.scheduler.placement import tuning
from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.estimate import missing_bytes
from slackwater.core.scheduler.placement.pacing import is_large
from slackwater.core.scheduler.placement.shares import Shares
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker


class Express:
    """Such a worker takes nothing from a lane and never steals. It still runs its own backlog."""

    def __init__(self, cluster: Cluster, shares: Shares, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._shares = shares
        self._backlogs = backlogs
        self._needed_at = -inf
        self._was_short = False  # in this cycle, a task found none free

    def worker_for(self, task: Task) -> Worker | None:
        """One with a free slot, for a small job's task that is owed a turn and has no home."""
        backlogs = self._backlogs
        if self._shares.sent >= tuning.EXPRESS_LOAD * backlogs.pool.slots and self._most_slots:
            self._needed_at = self._cluster.now
        elif not backlogs.express:
            return None
        free = [each for each in backlogs.express if _suits(task, each)]
        self._was_short |= not free
        if backlogs.express and not free:
            free = [each for each in islice(backlogs.idle, 1) if _suits(task, each)]
        return min(free, key=self._load, default=None)

    def tick(self) -> None:
        backlogs = self._backlogs
        if self._cluster.now - self._needed_at > tuning.EXPRESS_SECONDS or self._costs_a_round():
            chosen = []
        elif self._was_short:
            some = (*backlogs.express, *islice(backlogs.idle, tuning.SAMPLE), *backlogs.sample())
            chosen = sorted(dict.fromkeys(some), key=self._load)
        else:
            chosen = list(backlogs.express)
        former, backlogs.express, self._was_short = backlogs.express, {}, False
        left = self._most_slots
        for worker in chosen:
            if worker.open and not worker.spared and worker.slots <= left:
                left -= worker.slots
                backlogs.express[worker] = backlogs.idle.pop(worker, None)
        backlogs.changed.update({w: None for w in former if w.alive and w not in backlogs.express})

    def _costs_a_round(self) -> bool:
        """With a task or a few for each slot, the last would wait for a whole task's time."""
        slots = self._backlogs.pool.slots
        tasks = sum(job.runnable for job in self._cluster.jobs.values())
        return slots - self._most_slots < tasks <= tuning.EXPRESS_ROUNDS * slots

    @property
    def _most_slots(self) -> int:
        return min(int(tuning.EXPRESS_SHARE * self._backlogs.pool.slots), tuning.MOST_BURST)

    def _load(self, worker: Worker) -> float:
        return self._backlogs[worker].queued_and_sent / worker.slots


def _suits(task: Task, worker: Worker) -> bool:
    if not worker.open or worker.spared or len(worker.assigned) >= worker.slots:
        return False
    return missing_bytes(task.deps, worker) < tuning.LANE_INPUT and not is_large(task, worker)
