"""Chooses a worker for a task by where its inputs are."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable
from itertools import islice

from slackwater.core.scheduler.placement import hot
from slackwater.core.scheduler.placement.backlogs import Backlogs, Idle
from slackwater.core.scheduler.placement.tuning import (
    CROSSING_USES,
    FILLING,
    HOT_HOLDERS,
    NEGLIGIBLE_INPUT,
    SAMPLE,
    SMALL_PART,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker


def missing_bytes(inputs: Iterable[Result], worker: Worker) -> int:
    """What a worker would have to copy. An input with no holder costs the same anywhere."""
    held, incoming = worker.held, worker.incoming
    return sum(
        each.size
        for each in inputs
        if each.key not in held and each.key not in incoming and each.holders and each.data is None
    )


def memory_growth(task: Task, worker: Worker) -> int:
    """The bytes that a task is expected to add to memory, less those that it lets go there."""
    freed = (dep for dep in task.deps if dep.refs == 1 and dep.key not in worker.on_disk)
    return task.group.size - sum(dep.size for dep in freed)


def _is_crossing(task: Task, largest: Result) -> bool:
    """Whether it pairs blocks that are each paired with many, as in a square matrix product.

    Most workers will need its inputs anyway, so it is better run beside the terms it is added to.
    """
    if largest.uses < CROSSING_USES or len(task.deps) != 2:
        return False
    if 0 < 2 * task.group.size < largest.size:
        return False
    return all(dep.uses**2 > dep.group.live and 2 * dep.size > largest.size for dep in task.deps)


class Locality:
    """Answers questions about the best worker for a task. It queues nothing.

    `home` may mark an input as hot, and take the worker that it returns out of `Idle`.
    """

    def __init__(self, cluster: Cluster, backlogs: Backlogs, idle: Idle, by_memory: bool) -> None:
        self._cluster = cluster
        self._backlogs = backlogs
        self._idle = idle
        self._by_memory = by_memory
        self._rotation: deque[Worker] = deque()  # every worker, to be sampled in turn

    def opened(self, worker: Worker) -> None:
        if worker not in self._rotation:
            self._rotation.append(worker)

    def home(self, task: Task) -> Worker | None:
        """The worker that holds most of a task's inputs, or None if any worker will do."""
        largest = None
        for dep in task.deps:
            if dep.holders and not dep.hot and (largest is None or dep.size > largest.size):
                largest = dep
        if largest is None or largest.size <= NEGLIGIBLE_INPUT or not largest.holders:
            return None
        if len(largest.holders) == 1 and len(task.deps) == 1:
            worker = next(iter(largest.holders))
        elif len(largest.holders) > HOT_HOLDERS:
            hot.mark(self._cluster, [largest])
            return self.home(task) if largest.hot else None
        elif _is_crossing(task, largest):
            return None
        else:
            worker = self._holder_of_most(task)
        if not worker.worth_waiting_for:
            return None
        if self._idle.workers and self._by_memory and worker.load > FILLING:
            return self._emptier(task, largest, worker) or worker
        return worker

    def soonest_of(self, task: Task, workers: list[Worker]) -> Worker:
        """The one where the task would start first, if it waited its turn."""

        def wait(worker: Worker) -> float:
            copying = missing_bytes(task.deps, worker) / self._cluster.network_rate
            queueing = self._backlogs[worker].queued_and_sent * task.group.seconds / worker.slots
            return queueing + copying

        return min(workers, key=wait)

    def next_in_rotation(self) -> Worker | None:
        rotation = self._rotation
        while rotation:
            if (worker := rotation.popleft()).alive:
                rotation.append(worker)
                return worker
        return None

    def soonest_free(self, task: Task) -> Worker | None:
        """Of a sample of workers, the one where the task would start first if it went ahead."""
        turns = range(min(len(self._rotation), 2 * SAMPLE))
        sample = [worker for _ in turns if (worker := self.next_in_rotation()) and worker.open]
        now, rate = self._cluster.now, self._cluster.network_rate

        def wait(worker: Worker) -> float:
            backlog, copying = self._backlogs[worker], missing_bytes(task.deps, worker) / rate
            return backlog.seconds_to_a_free_slot(now) + backlog.urgent_seconds() + copying

        return min(sample, key=wait, default=None)

    def _holder_of_most(self, task: Task) -> Worker:
        local: dict[Worker, int] = {}
        for dep in task.deps:
            if dep.holders and not dep.hot:
                for holder in islice(dep.holders, HOT_HOLDERS):
                    local[holder] = local.get(holder, 0) + dep.size
        if len(local) == 1:
            return next(iter(local))
        # Hot inputs draw no task to a worker, but they decide among those that it is drawn to.
        if len(local) <= SAMPLE and (hot_inputs := [dep for dep in task.deps if dep.hot]):
            for holder in local:
                local[holder] -= missing_bytes(hot_inputs, holder)
        backlogs = self._backlogs
        return max(local, key=lambda w: (w.open, local[w], -backlogs[w].queued_and_sent / w.slots))

    def _emptier(self, task: Task, largest: Result, filling: Worker) -> Worker | None:
        """An idle worker with more room, for a task that adds more to memory than it would copy."""
        if memory_growth(task, filling) <= SMALL_PART * largest.size:
            return None
        emptiest = min(islice(self._idle.workers, SAMPLE), key=lambda each: each.load)
        if emptiest.load >= filling.load - FILLING / 2:
            return None
        self._cluster.note("place", task, emptiest, f"{filling.name} is filling up")
        self._idle.discard(emptiest)
        return emptiest
