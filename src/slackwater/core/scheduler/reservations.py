"""Places the tasks that need more of a worker than a slot: a resource, or a result that stays."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Iterable
from heapq import heappop, heappush, heapreplace
from itertools import chain, islice
from typing import NamedTuple

from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.placement.queues import rank
from slackwater.core.scheduler.tuning import MOST_PARKED, RESERVED_A_SLOT, WORKERS_COMPARED
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RESERVING, Task, Worker
from slackwater.core.state.users import User
from slackwater.protocol.base import KEY_MASK

LEAST_CLASS = -10  # so amounts below a thousandth share one queue
ROUNDING = 1e-9  # so that ten tasks of 0.1 fit in 1


class _Demand(NamedTuple):
    """What tasks that wait in one queue have in common."""

    user: User
    resources: tuple[tuple[str, int], ...]  # each with its amount's class: see `_class_of`
    workers: tuple[str, ...]  # any will do, if there are none
    is_possible: bool  # some worker has enough; the other tasks must not block those that fit


def _class_of(amount: float) -> int:
    """Amounts within a factor of two share a queue, so there are few however many amounts."""
    return max(math.frexp(amount)[1], LEAST_CLASS)


def resources_of(task: Task) -> dict[str, float]:
    return task.options.resources if task.options else {}


def tied_to(task: Task) -> list[str]:
    """The only workers that its user allows it, if it may not run just anywhere."""
    options = task.options
    return options.workers if options and not options.allow_other_workers else []


def keepers(task: Task) -> set[Worker]:
    """The workers whose processes keep inputs of this task."""
    return {worker for dep in task.deps if dep.stays for worker in dep.holders or ()}


def could_run(task: Task, worker: Worker) -> bool:
    """Whether a worker has the resources and the staying inputs that a task needs, if idle."""
    return _has_enough(task, worker) and keepers(task) <= {worker}


def _has_enough(task: Task, worker: Worker) -> bool:
    needs = resources_of(task).items()
    return all(amount <= worker.resources.get(name, 0.0) for name, amount in needs)


class Reservations:
    """Sends a worker only tasks that fit its resources together, so it need not count them.

    A task is RESERVING until then. What it takes is free again once it is no longer running.
    """

    def __init__(self, cluster: Cluster, placement: Placement) -> None:
        self._cluster = cluster
        self._placement = placement
        self.booked: dict[Task, Worker] = {}
        self._by_worker: dict[Worker, list[Task]] = {}
        self._by_user: Counter[User] = Counter()
        self._queues: dict[_Demand, list[int]] = {}  # heaps of ranks; stale entries are skipped
        self._untried: set[_Demand] = set()  # any worker may suit these
        self._freed: dict[Worker, None] = {}  # only these may suit the rest
        self._offering: list[Worker] = []  # those with resources, as of the last review
        self._kinds: list[Worker] = []  # one for each distinct offer

    @property
    def busy(self) -> bool:
        return bool(self._untried or self._freed)

    def add(self, task: Task) -> None:
        workers = [each.name for each in keepers(task)] or tied_to(task)
        resources = tuple(sorted((name, _class_of(n)) for name, n in resources_of(task).items()))
        able = self._cluster.find_workers(workers) if workers else self._kinds
        is_possible = not resources or any(_has_enough(task, each) for each in able)
        demand = _Demand(task.group.session.principal, resources, tuple(workers), is_possible)
        if demand not in self._queues:
            self._untried.add(demand)
        heappush(self._queues.setdefault(demand, []), rank(task))

    def offered(self, worker: Worker) -> None:
        """A worker with resources has joined. If it is like another, the next tick will do."""
        if not any(each.alive and each.resources == worker.resources for each in self._kinds):
            self._review()

    def _review(self) -> None:
        """Sorts the waiting tasks again if a worker with resources has come or gone."""
        offering = [each for each in self._cluster.workers.values() if each.resources]
        if offering != self._offering:
            self._offering = offering
            self._kinds = list({str(each.resources): each for each in offering}.values())
            queues, self._queues, self._untried = self._queues, {}, set()
            for entry in chain.from_iterable(queues.values()):
                if (task := self._cluster.tasks.get(entry & KEY_MASK)) and task.state == RESERVING:
                    self.add(task)

    def fits(self, task: Task, worker: Worker, beside: Iterable[Task] = ()) -> bool:
        others = [*self._by_worker.get(worker, ()), *beside]
        return all(
            amount + sum(resources_of(other).get(name, 0.0) for other in others)
            <= worker.resources.get(name, 0.0) * (1 + ROUNDING)
            for name, amount in resources_of(task).items()
        )

    def book(self, task: Task, worker: Worker) -> None:
        self._placement.adopt(task, worker)
        self.booked[task] = worker
        self._by_worker.setdefault(worker, []).append(task)
        self._by_user[task.group.session.principal] += 1

    def release(self, task: Task) -> None:
        if (worker := self.booked.pop(task, None)) is not None:
            self._by_worker[worker].remove(task)
            if not self._by_worker[worker]:
                del self._by_worker[worker]
            self._by_user[task.group.session.principal] -= 1
            self._freed[worker] = None

    def assignments(self) -> list[Task]:
        """Books what it can, each time to the user who has least for their weight."""
        freed, untried = list(self._freed), self._untried
        self._freed, self._untried = {}, set()
        demands = [each for each in self._queues if each.is_possible or each in untried]
        pools = [self._pool(each, None if each in untried else freed) for each in demands]
        turns = [(0.0, index) for index in range(len(demands))]  # a usage here may be too low
        booked = []
        while turns:
            usage, index = turns[0]
            demand = demands[index]
            if (actual := self._by_user[demand.user] / demand.user.weight) > usage:
                heapreplace(turns, (actual, index))
            elif (task := self._first(demand)) and (worker := self._choose(task, pools[index])):
                heappop(self._queues[demand])
                self.book(task, worker)
                booked.append(task)
            else:
                heappop(turns)
        return booked

    def tick(self) -> list[Task]:
        """Workers may have come or gone. Returns the tasks that wait for one that has gone."""
        self._review()
        self._untried = set(self._queues)
        stranded = []
        for demand in [each for each in self._queues if not self._pool(each, None)]:
            while (task := self._first(demand)) and any(dep.stays for dep in task.deps):
                if tuple(each.name for each in keepers(task)) == demand.workers:
                    break
                heappop(self._queues[demand])
                stranded.append(task)
        return stranded

    def parked(self) -> list[tuple[Task, list[Worker]]]:
        """Some of the tasks that no open worker could ever run, with the workers that could."""
        parked = []
        for demand, queue in self._queues.items():
            if (head := self._cluster.tasks.get(queue[0] & KEY_MASK) if queue else None) is None:
                continue
            able = [worker for worker in self._pool(demand, None) if _has_enough(head, worker)]
            if not any(worker.open for worker in able):
                tasks = (self._cluster.tasks.get(entry & KEY_MASK) for entry in queue[:MOST_PARKED])
                parked += [(task, able) for task in tasks if task and task.state == RESERVING]
        return parked

    def _pool(self, demand: _Demand, among: list[Worker] | None) -> dict[Worker, None]:
        cluster = self._cluster
        if demand.workers:
            among = cluster.find_workers(list(demand.workers))
        elif among is None:
            among = list(cluster.workers.values())
        return dict.fromkeys(worker for worker in among if worker.alive)

    def _first(self, demand: _Demand) -> Task | None:
        queue = self._queues[demand]
        while queue:
            task = self._cluster.tasks.get(queue[0] & KEY_MASK)
            if task is not None and task.state == RESERVING and task not in self.booked:
                return task
            heappop(queue)
        del self._queues[demand]
        self._untried.discard(demand)
        return None

    def _choose(self, task: Task, pool: dict[Worker, None]) -> Worker | None:
        """Takes out of `pool` the workers that it finds full."""
        held = Counter[Worker]()
        for dep in task.deps:
            for holder in islice(dep.holders or (), WORKERS_COMPARED):
                held[holder] += dep.size
        named = self._cluster.find_workers(task.options.workers) if task.options else []

        def cost(worker: Worker) -> tuple[bool, bool, int, float]:
            taken = len(worker.assigned) / worker.slots
            return worker not in named, taken >= 1, -held[worker], taken

        while pool:
            some = dict.fromkeys([*islice(pool, WORKERS_COMPARED), *held, *named])
            for worker in sorted(filter(pool.__contains__, some), key=cost):
                pool.pop(worker)
                if self._takes(task, worker):
                    pool[worker] = None  # at the end, so that the others get their turn
                    return worker
        return None

    def _takes(self, task: Task, worker: Worker) -> bool:
        # One that keeps an input is the only choice, and can't retire until the input is used.
        is_open = worker.open or (worker in keepers(task) and not worker.health.paused)
        in_slots = sum(each.key in worker.assigned for each in self._by_worker.get(worker, ()))
        return is_open and in_slots < RESERVED_A_SLOT * worker.slots and self.fits(task, worker)
