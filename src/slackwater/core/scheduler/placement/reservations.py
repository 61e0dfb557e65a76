"""Places the tasks that need more of a worker than a slot: a resource, or a result that stays."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from heapq import heappop, heapreplace
from itertools import islice
from typing import NamedTuple

from slackwater.config.limits import GPUS, SCRIPT_PLACES, SLOTS
from slackwater.core.scheduler.base.tuning import RESERVED_A_SLOT, WORKERS_COMPARED
from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.constraints import (
    avoids,
    candidates,
    eligible,
    has_resources,
    is_alike,
    is_open_to,
    keepers,
    preferred,
    resources_of,
    tied_to,
    width_of,
)
from slackwater.core.scheduler.placement.earmarks import Earmarks
from slackwater.core.scheduler.placement.estimate import ending
from slackwater.core.scheduler.placement.places import Places
from slackwater.core.scheduler.placement.queues import Queue, drop_empty, priority
from slackwater.core.scheduler.placement.teams import is_held_up
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.notes import note_parked
from slackwater.core.state.records import RESERVING, Task, Worker
from slackwater.core.state.users import User

LEAST_CLASS = -10  # so amounts below a thousandth share one queue
RECALL_SECONDS = 1.0  # between looks for booked tasks that wait behind long ones
ROUNDING = 1e-9  # so that ten tasks of 0.1 fit in 1


class _Demand(NamedTuple):
    """What tasks that wait in one queue have in common."""

    user: User
    resources: tuple[tuple[str, int], ...]  # each with its amount's class: see `_class_of`
    workers: tuple[str, ...]  # any will do, if there are none
    is_possible: bool  # some worker has enough; the other tasks must not block those that fit
    environment: str


def _class_of(amount: float) -> int:
    """Amounts within a factor of two share a queue, so there are few however many amounts."""
    return max(math.frexp(amount)[1], LEAST_CLASS)


def _taken(task: Task, name: str, worker: Worker, for_rank: bool) -> float:
    """One that has seceded keeps all but its slots, which its children may need.

    A rank can't wait for a device as other tasks do, so for it 0.6 takes all of one, and 0.4 half.
    """
    amount = resources_of(task).get(name, 0.0)
    if for_rank and name == GPUS and 0 < amount < 1:
        return 1 / math.floor(1 / amount + ROUNDING)
    return 0.0 if name == SLOTS and task.key in worker.seceded else amount


def _offer(worker: Worker) -> tuple[str, str]:
    return worker.environment, str(worker.resources)


class Reservations:
    """Sends a worker only tasks that fit its resources together, so it need not count them.

    A task is RESERVING until then. What it takes is free again once it is no longer running.
    """

    is_last_work: Callable[[Task, Worker], bool]  # see LastWork.takes

    def __init__(self, cluster: Cluster, placement: Placements) -> None:
        self._cluster = cluster
        self._placement = placement
        self.booked: dict[Task, Worker] = {}
        self.script_places = Places(cluster)
        self.resized: dict[Worker, None] = {}  # whose `further_slots` have changed
        self._by_worker: dict[Worker, list[Task]] = {}
        self._by_user: Counter[User] = Counter()
        queue = partial(Queue, None, RESERVING)
        self._queues = defaultdict[_Demand, Queue](queue)
        # The same tasks again, by the worker that holds their largest input.
        self._near = defaultdict[tuple[_Demand, Worker], Queue](queue)
        self._left: list[Task] = []  # to that worker alone, until the next tick
        self._awarded: list[Task] = []  # booked, and not yet returned by `assignments`
        self._untried: set[_Demand] = set()  # any worker may suit these
        self._freed: dict[Worker, None] = {}  # only these may suit the rest
        self._offering: list[Worker] = []  # those with resources, as of the last review
        self._kinds: list[Worker] = []  # one for each distinct offer
        self._earmarks = Earmarks(cluster, self._usage)
        self._served: dict[_Demand, Task] = {}  # since the last tick, each with its latest task
        self._recalled_at = cluster.now

    @property
    def busy(self) -> bool:
        return bool(self._untried or self._freed or self._awarded or self.resized)

    def add(self, task: Task) -> None:
        workers = [each.name for each in keepers(task)] or tied_to(task)
        resources = tuple(sorted((name, _class_of(n)) for name, n in resources_of(task).items()))
        able = self._cluster.find_workers(workers) if workers else self._kinds
        able, session = [each for each in able if is_alike(task, each)], task.group.session
        is_possible = not resources or any(has_resources(task, each) for each in able)
        if not is_possible:
            note_parked(task)
        demand = _Demand(
            session.principal, resources, tuple(workers), is_possible, session.environment
        )
        if not self._queues.get(demand):
            self._untried.add(demand)
            self._announce(task, demand)
        self._queues[demand].push(task, False)
        if home := self._home(task):
            self._near[demand, home].push(task, False)

    def _announce(self, first: Task, demand: _Demand) -> None:
        ways = self._queues[demand], partial(self._places, demand), partial(self._award, demand)
        self._placement[demand.environment].awards.expect(first, demand, *ways)

    def offered(self, worker: Worker) -> None:
        """A worker with resources has joined. If it is like another, the next tick will do."""
        if not any(each.alive and _offer(each) == _offer(worker) for each in self._kinds):
            self._review()

    def _review(self) -> None:
        """Sorts the waiting tasks again if a worker with resources has come or gone."""
        offering = [each for each in self._cluster.workers.values() if each.resources]
        if offering != self._offering:
            self._offering = offering
            self._kinds = list({_offer(each): each for each in offering}.values())
            self.sort_again()

    def sort_again(self) -> None:
        waiting = [task for queue in self._queues.values() for task in queue.tasks()]
        self._untried = set()
        self._queues.clear()
        self._near.clear()
        for task in waiting:
            self.add(task)

    def fits(self, task: Task, worker: Worker, beside: Iterable[Task] = ()) -> bool:
        strays = filter(None, (each.task for each in worker.strays.values()))
        others = [*self._by_worker.get(worker, ()), *strays, *beside]
        return all(
            sum(
                _taken(each, name, worker, task.in_gang and bool(others))
                for each in (task, *others)
            )
            <= worker.resources.get(name, 0.0) * (1 + ROUNDING)
            for name in resources_of(task)
        )

    def book(self, task: Task, worker: Worker) -> None:
        self._placement.adopt(task, worker)
        self.booked[task] = worker
        self.script_places.book(task, worker)
        self._by_worker.setdefault(worker, []).append(task)
        self._by_user[task.group.session.principal] += width_of(task)
        if width_of(task) > 1:
            self.resized[worker] = None

    def release(self, task: Task) -> None:
        if (worker := self.booked.pop(task, None)) is not None:
            self.script_places.release(task)
            self._by_worker[worker].remove(task)
            if not self._by_worker[worker]:
                del self._by_worker[worker]
            self._by_user[task.group.session.principal] -= width_of(task)
            if width_of(task) > 1:
                self.resized[worker] = None
            self._freed[worker] = None

    def further_slots(self, worker: Worker) -> int:
        """Those that its tasks take, beyond one each."""
        booked = self._by_worker.get(worker, ())
        return sum(width_of(each) - 1 for each in booked if each.key not in worker.seceded)

    def seceded(self, task: Task, worker: Worker) -> None:
        if SLOTS in resources_of(task):
            self._freed[worker] = self.resized[worker] = None

    def stray_ended(self, worker: Worker) -> None:
        if worker.resources and worker.alive:
            self._freed[worker] = None

    def assignments(self) -> list[Task]:
        """Books what it can, each time to the user who has least for their weight."""
        freed, untried = list(self._freed), self._untried
        self._freed, self._untried = {}, set()
        demands = [each for each in self._queues if each.is_possible or each in untried]
        pools = [self._pool(each, None if each in untried else freed) for each in demands]
        turns = [(0.0, index) for index in range(len(demands))]  # a usage here may be too low
        booked, self._awarded = self._awarded, []
        while turns:
            usage, index = turns[0]
            demand = demands[index]
            if (actual := self._usage(demand.user)) > usage:
                heapreplace(turns, (actual, index))
            elif match := self._match(demand, pools[index]):
                self.book(*match)
                self._placement[demand.environment].awards.booked(*match)
                booked.append(match[0])
                self._served[demand] = match[0]
                self._queues[demand] = self._queues.pop(demand)  # so that equals take turns
            else:
                heappop(turns)
        return booked

    def _usage(self, user: User) -> float:
        return self._by_user[user] / user.weight

    def goes_ahead(self, task: Task) -> bool:
        """Whether a booked task is to pass another party's queue."""
        worker = self.booked[task]
        return self._placement[worker.environment].awards.is_guest(task, worker)

    def _award(self, demand: _Demand, worker: Worker) -> bool:
        """A free slot there is due to this user."""
        pool = {worker: None} if worker in self._pool(demand, [worker]) else {}
        if match := self._match(demand, pool):
            self.book(*match)
            self._awarded.append(match[0])
            self._served[demand] = match[0]
            self._freed[worker] = None  # another may queue behind it
        return match is not None

    def _places(self, demand: _Demand) -> list[Worker]:
        """Where its first task could run, if other users had nothing there."""
        if (head := self._queues[demand].first()) is None or not self.script_places.admits(head):
            return []

        def is_others(task: Task) -> bool:
            return task.group.session.principal is not demand.user

        return [
            worker
            for worker in self._pool(demand, self._offering)
            if worker.open and eligible(self._cluster, head, worker)
            if any(map(is_others, self._by_worker.get(worker, ()))) or self.fits(head, worker)
        ]

    def tick(self) -> list[Task]:
        """Workers may have come or gone. Returns the tasks that wait for one that has gone."""
        self.script_places.recount()
        left, self._left = self._left, []
        for each in left:
            if each.state == RESERVING:
                self.add(each)
        if self._offering:  # the first of them is `offered`
            self._review()
        drop_empty(self._queues)
        drop_empty(self._near)
        self._untried = set(self._queues)
        for demand, queue in list(self._queues.items()):  # a Placement with no workers is not kept
            if first := queue.first():
                self._announce(first, demand)
        self._review_earmarks()
        if self._cluster.now > self._recalled_at + RECALL_SECONDS:
            self._recall_held_up()
        stranded = []
        for demand in [each for each in self._queues if not self._pool(each, None)]:
            while (task := self._queues[demand].first()) and any(d.stays for d in task.deps):
                if tuple(each.name for each in keepers(task)) == demand.workers:
                    break
                self._queues[demand].drop_first()
                stranded.append(task)
        return stranded

    def _review_earmarks(self) -> None:
        heads = (queue.first() for demand, queue in self._queues.items() if demand.is_possible)
        served, self._served = self._served.values(), {}
        waiting = (each for each in heads if each and self._lacks_only_resources(each))
        self._earmarks.review(waiting, served, self._load)

    def _lacks_only_resources(self, task: Task) -> bool:
        user = task.group.session.principal
        is_past_most = 0 < user.max_slots < self._by_user[user] + width_of(task)
        return not is_past_most and self.script_places.admits(task)

    def _load(self, worker: Worker) -> int:
        return len(self._by_worker.get(worker, ()))

    def _recall_held_up(self) -> None:
        """Takes back a task that is queued behind long ones, for each idle worker that it suits."""
        cluster, self._recalled_at = self._cluster, self._cluster.now
        queued = [
            (task, worker)
            for worker, booked in self._by_worker.items()
            for task in islice(worker.assigned.values(), worker.slots, None)
            if task in booked and not task.in_gang and is_held_up(cluster, task, worker)
        ]
        idle = [w for w in self._offering if w.open and len(w.assigned) < w.slots] if queued else []
        by_offer = defaultdict[tuple[str, str], list[Worker]](list)
        for worker in idle:
            by_offer[_offer(worker)].append(worker)
        for task, worker in queued:
            for alike in by_offer.values():
                some = islice(alike, WORKERS_COMPARED)
                if taker := next((w for w in some if self._is_sooner(task, worker, w)), None):
                    alike.remove(taker)
                    cluster.recall(worker, [task.key])
                    break

    def _is_sooner(self, task: Task, here: Worker, there: Worker) -> bool:
        cluster, wished = self._cluster, preferred(self._cluster, task)
        is_welcome = eligible(cluster, task, there) and (there in wished or here not in wished)
        is_sooner = ending(cluster, task, there, 0) < ending(cluster, task, here, here.slots)
        return is_welcome and is_sooner and self._takes(task, there)

    def too_wide(self) -> Task | None:
        """One that waits for more slots than its user may ever hold."""
        heads = (queue.first() for each, queue in self._queues.items() if each.user.max_slots)
        too_wide = (t for t in heads if t and width_of(t) > t.group.session.principal.max_slots)
        return next(too_wide, None)

    def untied(self, environment: str) -> list[tuple[Task, int]]:
        """The tasks that wait for resources on any worker: the first of each kind, and how many."""
        return [
            (first, len(queue))
            for demand, queue in self._queues.items()
            if demand.environment == environment and not demand.workers and (first := queue.first())
            if demand.is_possible or not self._placement[environment].pool.workers
        ]

    def parked(self) -> list[Task]:
        """The first task of each queue that no open worker could ever run."""
        heads = filter(None, map(Queue.first, self._queues.values()))
        return [t for t in heads if not any(each.open for each in candidates(self._cluster, t))]

    def _pool(self, demand: _Demand, among: list[Worker] | None) -> dict[Worker, None]:
        if demand.workers:
            among = self._cluster.find_workers(list(demand.workers))
        workers = self._cluster.workers.values() if among is None else among
        return dict.fromkeys(w for w in workers if w.alive and w.environment is demand.environment)

    def _match(self, demand: _Demand, pool: dict[Worker, None]) -> tuple[Task, Worker] | None:
        """A task goes away from its inputs only if it would end sooner. [resources, dear-parts]"""
        queue, cluster = self._queues[demand], self._cluster
        if (head := queue.first()) and not self.script_places.admits(head):
            return None
        for worker in islice(pool, WORKERS_COMPARED) if self._near else ():
            own = near.first() if (near := self._near.get((demand, worker))) else None
            if own and self._takes(own, worker) and not (head and self._precedes(head, own)):
                return own, worker
        while (head := queue.first()) and (taker := self._choose(head, pool)):
            home = self._home(head)
            if home is None or home is taker or not (booked := self._by_worker.get(home)):
                return head, taker
            near = self._near[demand, home]
            there = ending(cluster, head, home, home.slots * (1 + len(near) / len(booked)))
            if ending(cluster, head, taker, 0) < there:
                return head, taker
            queue.drop_first()
            near.push(head, False)
            self._left.append(head)
        return None

    def _home(self, task: Task) -> Worker | None:
        """The holder of its inputs, if it may run there and prefers no other."""
        home = self._placement.home(task)
        is_free = home and not preferred(self._cluster, task)
        return home if home and is_free and eligible(self._cluster, task, home) else None

    def _precedes(self, head: Task, own: Task) -> bool:
        """Whether the first of a queue goes before a task whose inputs are at hand."""
        if priority(head) != priority(own):
            return priority(head) > priority(own)
        return head.key < own.key and self._home(head) is None

    def _choose(self, task: Task, pool: dict[Worker, None]) -> Worker | None:
        """Takes out of `pool` the workers that it finds full."""
        wished, home = preferred(self._cluster, task), self._home(task)

        def cost(worker: Worker) -> tuple[bool, float, float]:
            ahead = len(worker.assigned)
            return (
                worker not in wished,
                ending(self._cluster, task, worker, ahead),
                ahead / worker.slots,
            )

        while pool:
            some = dict.fromkeys([*islice(pool, WORKERS_COMPARED), *wished, *filter(None, [home])])
            for worker in sorted(filter(pool.__contains__, some), key=cost):
                pool.pop(worker)
                if self._takes(task, worker):
                    pool[worker] = None  # at the end, so that the others get their turn
                    return worker
        return None

    def _takes(self, task: Task, worker: Worker) -> bool:
        cluster = self._cluster
        if self.script_places.is_closed(task, worker) and SCRIPT_PLACES in resources_of(task):
            return False
        if avoids(cluster, task, worker):
            others = (each for each in candidates(cluster, task) if each.worth_waiting_for)
            if not all(avoids(cluster, task, each) for each in others):
                return False
        is_open = is_open_to(task, worker) or self.is_last_work(task, worker)
        in_slots = sum(each.key in worker.assigned for each in self._by_worker.get(worker, ()))
        is_able = is_open and in_slots < RESERVED_A_SLOT * worker.slots and self.fits(task, worker)
        if is_able and (ahead := self._earmarks.ahead_of(task, worker)):
            is_able = all(self.fits(each, worker, [task]) for each in ahead)
        return is_able and self._placement[worker.environment].awards.admits(task, worker)
