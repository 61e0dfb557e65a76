"""What waits for each worker, and which workers have too little or too much."""

from __future__ import annotations

from collections.abc import KeysView
from dataclasses import dataclass, field
from operator import attrgetter

from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.shares import Share
from slackwater.core.scheduler.placement.tuning import FILLING
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker


@dataclass(slots=True, eq=False)
class Backlog:
    """The tasks that wait at the scheduler for one worker, in a queue for each client."""

    worker: Worker
    queues: dict[Share, Queue] = field(default_factory=dict)
    due: float = 0.0  # when one of the worker's slots is expected to come free
    _urgent: list[Task] = field(default_factory=list)  # sent as such; some may have ended

    @property
    def queued_and_sent(self) -> int:
        return len(self.worker.assigned) + sum(map(len, self.queues.values()))

    def add_urgent(self, task: Task) -> None:
        self._forget_ended()
        self._urgent.append(task)

    def urgent_seconds(self) -> float:
        """How long the urgent tasks that were sent would hold up another."""
        self._forget_ended()
        return sum(task.group.seconds for task in self._urgent) / self.worker.slots

    def _forget_ended(self) -> None:
        self._urgent = [task for task in self._urgent if task.key in self.worker.assigned]

    def seconds_to_a_free_slot(self, now: float) -> float:
        return abs(self.due - now)  # an overdue task is likely to stay so for as long again


class Backlogs(dict[Worker, Backlog]):
    """Every worker's backlog, made when it is first asked for."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._changed: dict[Worker, None] = {}
        self._long: dict[Worker, None] = {}  # may have more tasks than slots

    def __missing__(self, worker: Worker) -> Backlog:
        backlog = self[worker] = Backlog(worker)
        return backlog

    @property
    def any_changed(self) -> bool:
        return bool(self._changed)

    @property
    def any_long(self) -> bool:
        return bool(self._long)

    def add(self, task: Task, share: Share, worker: Worker, hurried: bool = False) -> None:
        queues = self[worker].queues
        if (queue := queues.get(share)) is None:
            queue = queues[share] = Queue(self._cluster.tasks, worker)
        queue.push(task, hurried)
        self._changed[worker] = self._long[worker] = None

    def empty(self, worker: Worker) -> list[Task]:
        queues = self[worker].queues
        tasks = [task for queue in queues.values() for task in reversed(queue.last(len(queue)))]
        queues.clear()
        for task in tasks:
            task.worker = None
        return tasks

    def touch(self, worker: Worker) -> None:
        """Notes that a worker may have room in its window."""
        self._changed[worker] = None

    def take_changed(self) -> dict[Worker, None]:
        changed, self._changed = self._changed, {}
        return changed

    def surpluses(self) -> list[tuple[Worker, int]]:
        """The workers that have more tasks than they can run now, with how many more."""
        counts = ((w, self[w].queued_and_sent - w.slots * w.open) for w in self._long if w.alive)
        surpluses = [each for each in counts if each[1] > 0]
        self._long = dict.fromkeys(worker for worker, _ in surpluses)
        return surpluses

    def tick(self) -> None:
        for worker in [each for each in self if not each.alive]:
            del self[worker]


class Idle:
    """Open workers that have a free slot and nothing to put in it, in the order to use them."""

    def __init__(self) -> None:
        self._workers: dict[Worker, None] = {}
        self.workers: KeysView[Worker] = self._workers.keys()

    def add(self, worker: Worker) -> None:
        self._workers[worker] = None

    def discard(self, worker: Worker) -> None:
        self._workers.pop(worker, None)

    def move_to_end(self, worker: Worker) -> None:
        if worker in self._workers:
            self._workers[worker] = self._workers.pop(worker)

    def sort_by_machine(self) -> None:
        self._rearrange(sorted(self._workers, key=attrgetter("host")))

    def sort(self) -> None:
        """Puts the emptiest first, taking machines in turn."""
        tenths = {worker: int(10 * worker.load) for worker in self._workers}
        turns: dict[str, int] = {}
        places = {}
        for worker in sorted(tenths, key=tenths.__getitem__):
            turn = turns[worker.host] = turns.get(worker.host, 0) + 1
            places[worker] = turn + len(tenths) * (tenths[worker] >= 10 * FILLING / 2)
        self._rearrange(sorted(places, key=places.__getitem__))

    def _rearrange(self, workers: list[Worker]) -> None:
        self._workers.clear()
        self._workers.update(dict.fromkeys(workers))
