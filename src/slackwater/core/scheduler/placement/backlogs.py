"""What waits for each worker, and which workers have too little or too much."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice

from slackwater.core.scheduler.placement.constraints import may_move
from slackwater.core.scheduler.placement.estimate import ending
from slackwater.core.scheduler.placement.grouping import Grouped, Shelf, tables_of
from slackwater.core.scheduler.placement.pool import Pool
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.shares import Party, Share
from slackwater.core.scheduler.placement.tuning import FILLING, SAMPLE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker


@dataclass(slots=True, eq=False)
class Backlog:
    """The tasks that wait at the scheduler for one worker, in a queue for each client."""

    worker: Worker
    queues: dict[Share, Queue] = field(default_factory=dict)
    urgent: dict[int, float] = field(default_factory=dict)  # slots' seconds, of those sent as such
    urgent_since: float = 0.0  # when the first of those was sent
    tenant: Party | None = None  # while slots are contested, only its tasks are sent here
    awaited: tuple[int, Worker] | None = None  # a task that is recalled from there for a free slot

    def put_ahead(self, task: Task, now: float) -> None:
        if not self.urgent:
            self.urgent_since = now
        self.urgent[task.key] = task.group.seconds / self.worker.slots

    @property
    def queued_and_sent(self) -> int:
        return len(self.worker.assigned) + sum(map(len, self.queues.values()))


class Backlogs(dict[Worker, Backlog]):
    """Every worker's backlog, made when it is first asked for."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.pool = Pool()
        self.changed: dict[Worker, None] = {}  # may have room in their windows
        self.long: dict[Worker, None] = {}  # may have more tasks than slots
        # Open and not slow, with a free slot and nothing to put in it, in the order to use them.
        self.idle: dict[Worker, None] = {}
        self.express: dict[Worker, None] = {}  # never idle: see Express, which sets it
        self._rotation: deque[Worker] = deque()
        self._shelves: dict[Worker, Shelf] = {}

    def __missing__(self, worker: Worker) -> Backlog:
        backlog = self[worker] = Backlog(worker)
        self._rotation.append(worker)
        return backlog

    def add(self, task: Task, share: Share, worker: Worker, hurried: bool = False) -> None:
        queue = self.queue(share, worker)
        if type(queue) is Queue and (tables := tables_of(task)):
            shelf = self._shelves.get(worker) or self._shelves.setdefault(worker, Shelf(worker))
            shelf.note(tables)
            if shelf.is_crowded:
                queue = self[worker].queues[share] = Grouped(self._cluster, share, shelf, queue)
        queue.push(task, hurried)

    def queue(self, share: Share, worker: Worker) -> Queue:
        """For a caller that is about to add to it."""
        queues = self[worker].queues
        if (queue := queues.get(share)) is None:
            queue = queues[share] = Queue(worker)
        self.changed[worker] = self.long[worker] = None
        return queue

    def empty(self, worker: Worker) -> list[Task]:
        queues = self[worker].queues
        tasks = [task for queue in queues.values() for task in queue.tasks()]
        queues.clear()
        for task in tasks:
            task.worker = None
        return tasks

    def sample(self, count: int = SAMPLE) -> list[Worker]:
        """Some open workers, and others the next time."""
        self._rotation.rotate(-count)
        some = (self._rotation[-at] for at in range(min(count, len(self._rotation)), 0, -1))
        return [worker for worker in some if worker.open]

    def soonest(self, task: Task, workers: Iterable[Worker]) -> Worker | None:
        """The one where the task would end first, if it waited its turn."""

        def end(worker: Worker) -> tuple[float, float]:
            ahead = self[worker].queued_and_sent
            return ending(self._cluster, task, worker, ahead), ahead / worker.slots

        return min(workers, key=end, default=None)

    def sooner_than(
        self, slow: Worker, task: Task, waiting: float, rivals: Iterable[Worker]
    ) -> Worker | None:
        """A healthy rival that would end a task first, even after its part of `waiting` others."""
        cluster = self._cluster
        able = (w for w in rivals if w.open and not w.spared and may_move(cluster, task, slow, w))
        if (rival := self.soonest(task, able)) is None:
            return None
        ahead = self[rival].queued_and_sent + waiting * rival.slots / self.pool.slots
        is_sooner = ending(cluster, task, rival, ahead) < ending(
            cluster, task, slow, len(slow.assigned)
        )
        return rival if is_sooner else None

    def surpluses(self) -> list[tuple[Worker, int]]:
        """The workers that have more tasks than they can run now, with how many more."""
        counts = ((w, self[w].queued_and_sent - w.slots * w.open) for w in self.long if w.alive)
        surpluses = [each for each in counts if each[1] > 0]
        self.long = dict.fromkeys(worker for worker, _ in surpluses)
        return surpluses

    def is_fuller(self, worker: Worker) -> bool:
        """Whether it holds far more than an idle worker that could have its new work."""
        if (load := worker.load) < FILLING / 4:
            return False
        return any(each.load < load / 4 for each in islice(self.idle, SAMPLE))

    def put_last(self, worker: Worker) -> None:
        if worker in self.idle:
            self.idle[worker] = self.idle.pop(worker)

    def take_youngest_idle(self) -> Worker | None:
        """For a task that was lost with its worker. Where machines go by age, the one that has
        been idle longest is the next, so a job's last task would be lost again and again."""
        for worker in filter(self.idle.__contains__, islice(reversed(self.pool.workers), SAMPLE)):
            del self.idle[worker]
            return worker
        return None

    def arrange_idle(self, by_machine: bool) -> None:
        """Puts each machine's workers together, or else the emptiest first, machines in turn.

        Machines keep their turns. In any fixed order, the first would get all of a slow sender's.
        """
        turns, lags = Counter[str](), self._cluster.speeds.lags

        def turn(worker: Worker) -> tuple[bool, bool, int]:
            turns[worker.host] += 1
            return lags(worker), worker.load >= FILLING / 2, turns[worker.host]

        if by_machine:
            places = {host: at for at, host in enumerate(dict.fromkeys(w.host for w in self.idle))}
            self.idle = dict.fromkeys(sorted(self.idle, key=lambda worker: places[worker.host]))
        else:
            emptiest = sorted(self.idle, key=lambda worker: int(10 * worker.load))
            self.idle = dict.fromkeys(sorted(emptiest, key=turn))

    def tick(self) -> None:
        for worker, shelf in list(self._shelves.items()):
            shelf.forget_unwanted()
            if not (worker.alive and (shelf.known or self[worker].queues)):
                del self._shelves[worker]
        if len(self) > len(self.pool.workers):
            for worker in [each for each in self if not each.alive]:
                del self[worker]
            self._rotation = deque(self)
