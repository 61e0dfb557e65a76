"""Lets clients settle on workers, when their hot inputs don't fit on one together.

Shares are then fair over seconds, and not at each moment. journal/settling.md has the figures.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from heapq import nlargest
from itertools import islice
from math import exp, inf

from slackwater.core.scheduler.placement import locality
from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs
from slackwater.core.scheduler.placement.lanes import Lanes, hot_inputs
from slackwater.core.scheduler.placement.shares import Share, Shares
from slackwater.core.scheduler.placement.tuning import LANE_INPUT, LEAST_BURST, SAMPLE
from slackwater.core.state.cluster import SAMPLED_HOT, Cluster
from slackwater.core.state.records import Result, Task, Worker

CROWDED = 0.6  # of a worker's room, for all the hot results that tasks wait for
ROOMY = 0.85  # of it; a copy that leaves it emptier than this pushes nothing out
MEMORY_SECONDS = 30.0  # after which most of what a client was owed is forgotten
TIMES_COPY = 20  # that a client must be owed, and that a worker then waits before it changes again
LEAST_STAY, MOST_STAY = 1.0, 10.0  # seconds. A third of the memory, so that nobody starves
PATIENCE = 2.0  # seconds of its whole share, for which a client is owed a worker at any price
LOOK_AHEAD = 0.5  # seconds for which a task that is out is counted in advance


@dataclass(slots=True)
class _Account:
    """In seconds of a slot."""

    owed: float = 0.0  # its fair share so far, less what it has had
    pledged: float = 0.0  # of that, which the workers that lately took its inputs will repay
    slots: float = inf  # that are its fair share now


@dataclass(slots=True)
class _Seat:
    clients: dict[Share, None] = field(default_factory=dict)  # that it has lately served
    stays_until: float = -inf  # before which it pushes out no input for another client's
    coming: tuple[Result, ...] = ()  # what it last changed for, which counts as here until then


class Settling:
    """A worker serves whoever is owed the most, of the clients whose inputs it has. It takes
    another's inputs only if it has nothing to do, or that one is owed far more than they cost."""

    def __init__(self, cluster: Cluster, shares: Shares, lanes: Lanes, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._shares = shares
        self._lanes = lanes
        self._backlogs = backlogs
        self._accounts = defaultdict[Share, _Account](_Account)
        self._seats = defaultdict[Worker, _Seat](_Seat)
        self._neediest: list[Share] = []
        self._counted_at = cluster.now
        self._hot_seen = 0

    def keeps_in_lane(self, task: Task) -> bool:
        """Whether a task that is owed a turn may not go to just any worker for it."""
        if len(self._cluster.hot) != self._hot_seen:
            self._review()
        is_small = task.group.job.active <= LEAST_BURST
        return self._lanes.crowded and not is_small and bool(hot_inputs(task))

    def tick(self) -> None:
        elapsed, self._counted_at = self._cluster.now - self._counted_at, self._cluster.now
        self._review()
        if not self._lanes.crowded:
            self._accounts.clear()
            self._seats.clear()
            self._neediest = []
            return
        self._count(elapsed)
        self._find_neediest()
        for worker in [each for each in self._seats if not each.alive]:
            del self._seats[worker]

    def next_share(self, backlog: Backlog, from_lanes: bool) -> Share | None:
        """The client that a worker serves next, whose task is then in its backlog."""
        for share in self._order(backlog, from_lanes):
            if self._shares.contested and share.user.party is not backlog.tenant:
                continue
            if not from_lanes or self._lanes.stock(share, backlog):
                self._serve(share, backlog)
                return share
        return None

    def _order(self, backlog: Backlog, from_lanes: bool) -> Iterator[Share]:
        worker, lanes, accounts = backlog.worker, self._lanes, self._accounts
        seat, now = self._seats[worker], self._cluster.now
        shares = list(backlog.queues)
        if from_lanes:
            others = *seat.clients, *self._neediest, *islice(lanes, 2)
            if self._shares.contested and backlog.tenant:
                others += tuple(islice(backlog.tenant.in_lanes, 2))
            shares += (each for each in others if each in lanes)
        lacks = {each: self._lacking(each, backlog) for each in dict.fromkeys(shares)}
        due = {each: accounts[each].owed - LOOK_AHEAD * each.sent for each in lacks}

        def rank(share: Share) -> tuple[bool, float]:
            if not (size := lacks[share]):
                return True, due[share]
            account, stay = accounts[share], self._stay(size, worker) * worker.slots
            price = account.pledged + min(stay, PATIENCE * account.slots)
            return now >= seat.stays_until or _fits(size, worker), due[share] - price

        yield from sorted(lacks, key=rank, reverse=True)
        if from_lanes:
            yield from (each for each in lanes.next_in_turn() if each not in lacks)

    def _serve(self, share: Share, backlog: Backlog) -> None:
        worker = backlog.worker
        seat = self._seats[worker]
        if size := self._lacking(share, backlog):
            stay = max(self._stay(size, worker), LEAST_STAY)
            seat.coming = next(self._wanted(share, backlog))
            seat.stays_until = self._cluster.now + stay
            self._accounts[share].pledged += stay * worker.slots
            self._find_neediest()
        seat.clients[share] = seat.clients.pop(share, None)
        if len(seat.clients) > SAMPLE:
            del seat.clients[next(iter(seat.clients))]
        for other in [each for each in backlog.queues if each is not share]:
            head = (queue := backlog.queues[other]).first()
            is_long = head is not None and len(queue) > 2 * self._lanes.longest_run(head, worker)
            if is_long or self._lacking(other, backlog):
                self._give_back(other, backlog)

    def _give_back(self, share: Share, backlog: Backlog) -> None:
        """Returns a run to its lane, as its inputs have left or it was dealt before the crowd."""
        queue = backlog.queues[share]
        while (task := queue.first()) is not None:
            is_free = task.options is None and task.key not in self._cluster.steered
            if not (is_free and hot_inputs(task)) or locality.home(task, self._backlogs):
                return
            queue.drop_first()
            self._lanes.add(task, share)
        del backlog.queues[share]

    def _stay(self, size: int, worker: Worker) -> float:
        seconds = min(TIMES_COPY * size / self._cluster.network_rate, MOST_STAY)
        return seconds / 2 if _fits(size, worker) else max(seconds, LEAST_STAY)

    def _lacking(self, share: Share, backlog: Backlog) -> int:
        """The bytes of hot inputs that a worker would have to load for a client's next task."""
        seat = self._seats[worker := backlog.worker]
        coming = seat.coming if self._cluster.now < seat.stays_until else ()
        wanted = self._wanted(share, backlog)
        return min(0 if each == coming else _unloaded(each, worker) for each in wanted)

    def _wanted(self, share: Share, backlog: Backlog) -> Iterator[tuple[Result, ...]]:
        """The hot inputs of each task that could be that one."""
        if (queue := backlog.queues.get(share)) is None:
            return islice(self._lanes[share], SAMPLE)
        return iter([hot_inputs(task) if (task := queue.first()) else ()])

    def _review(self) -> None:
        cluster = self._cluster
        self._hot_seen = len(cluster.hot)
        latest = islice(reversed(cluster.hot.values()), SAMPLED_HOT * (len(cluster.sessions) > 1))
        sizes = [each.size for each in latest if each.size >= LANE_INPUT and each.waiter_count]
        rooms = [each.health.room for each in islice(self._backlogs.pool.workers, SAMPLE)]
        too_many = len(sizes) > 1 and sum(sizes) > CROWDED * max(rooms, default=inf)
        self._lanes.crowded = too_many and len(self._shares.waiting()) > 1

    def _count(self, elapsed: float) -> None:
        """What the clients that want more have had together is due to them by their weights."""
        waiting, accounts = self._shares.waiting(), self._accounts
        clients = Counter(each.user for each in waiting)
        weight, sent = sum(each.weight for each in clients), sum(each.sent for each in waiting)
        running = min(self._backlogs.pool.slots / max(sent, 1), 1.0)  # the rest only queue
        kept = exp(-elapsed / MEMORY_SECONDS)
        self._accounts = defaultdict(_Account, {each: accounts[each] for each in waiting})
        for share, account in self._accounts.items():
            due = sent * share.user.weight / weight / clients[share.user]
            owed = account.owed * kept + (due - share.sent) * running * elapsed
            account.slots = due * running
            account.owed = max(owed, -PATIENCE * account.slots)  # or a head start would stall it
            account.pledged *= kept**8

    def _find_neediest(self) -> None:
        accounts = self._accounts
        self._neediest = nlargest(
            4, self._lanes, key=lambda each: accounts[each].owed - accounts[each].pledged
        )


def _fits(size: int, worker: Worker) -> bool:
    coming = sum(dep.size for dep in _taken(worker) if dep.key not in worker.held)
    return worker.load + (size + coming) / max(worker.health.room, 1) <= ROOMY


def _taken(worker: Worker) -> set[Result]:
    latest = islice(reversed(worker.assigned.values()), SAMPLE)
    return {dep for task in latest for dep in hot_inputs(task)}


def _unloaded(inputs: tuple[Result, ...], worker: Worker) -> int:
    absent = [each for each in inputs if each.key not in worker.held or each.key in worker.on_disk]
    return sum(each.size for each in set(absent) - _taken(worker)) if absent else 0
