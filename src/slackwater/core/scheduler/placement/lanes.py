"""Ready tasks that belong on no worker in particular, in one lane for each set of hot inputs.

Workers keep to the lanes whose inputs they hold [models], and take runs of neighbours [nightly].
"""

from __future__ import annotations

from collections import OrderedDict
from heapq import nsmallest
from itertools import islice

from slackwater.config.limits import LONGEST_RUN
from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs
from slackwater.core.scheduler.placement.constraints import avoids
from slackwater.core.scheduler.placement.estimate import ending, missing_bytes
from slackwater.core.scheduler.placement.grouping import Shelf, came_together, patience
from slackwater.core.scheduler.placement.pacing import last_use
from slackwater.core.scheduler.placement.queues import Queue, priority, rank
from slackwater.core.scheduler.placement.shares import Share, Shares, UserShare
from slackwater.core.scheduler.placement.teams import Teams, group_made, has_team
from slackwater.core.scheduler.placement.tuning import (
    CROWDED_RUN_SECONDS,
    LANE_INPUT,
    LEAST_WAITING,
    MOST_LANES_SEARCHED,
    RUN_ROOM,
    SAMPLE,
    TASKS_A_ROOT,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker


def hot_inputs(task: Task) -> tuple[Result, ...]:
    """Those that are large enough to draw it to a worker that has them."""
    return tuple([dep for dep in task.deps if dep.hot and dep.size >= LANE_INPUT])


class Lane(Queue):
    """One client's tasks that take the same hot inputs."""

    __slots__ = ("dealt", "hot", "passed_at", "served", "share")

    def __init__(self, share: Share, hot: tuple[Result, ...]) -> None:
        super().__init__(None)
        self.share = share
        self.hot = hot
        # Runs are dealt in rounds, so that the last are equal and need no stealing. [nightly]
        self.dealt = 0  # tasks, in this round
        self.served = 0  # slots of the workers that took them
        self.passed_at: float | None = None  # first by later work, since a worker took from it

    def foreseen(self, head: Task) -> int:
        """The tasks of this round and all later ones."""
        unsent = max(head.group.job.declared - head.group.job.received, 0)
        return self.dealt + len(self) + unsent // TASKS_A_ROOT


Choice = tuple[Lane, Task]  # with its first


class Lanes(dict[Share, dict[tuple[Result, ...], Lane]]):
    """Every lane, by client. Tasks leave one only for a worker's backlog."""

    def __init__(self, cluster: Cluster, shares: Shares, backlogs: Backlogs, teams: Teams) -> None:
        self._cluster = cluster
        self._shares = shares
        self._backlogs = backlogs
        self._teams = teams
        self.crowded = False  # see Settling, which sets it
        self.grown: dict[Lane, None] = {}  # since they were offered to idle workers
        # The clients that have lanes: of each user, the longest unserved first; and at each depth.
        self._turns = OrderedDict[UserShare, dict[Share, None]]()
        self._in_turn: list[Share] = []  # the last sample, until those change
        self._nested: dict[int, dict[Share, None]] = {}

    def add(self, task: Task, share: Share) -> Lane:
        hot = hot_inputs(task)
        if (lanes := self.get(share)) is None:
            lanes = self[share] = {}
            self._turns.setdefault(share.user, {})[share] = share.user.party.in_lanes[share] = None
            if len(self._turns) > SAMPLE and share.user.sent < self._shares.slots_due(share.user):
                self._turns.move_to_end(share.user, last=False)  # or it would wait for hundreds
            self._in_turn = []
            self._nested.setdefault(share.depth, {})[share] = None
        if (lane := lanes.get(hot)) is None:
            lane = lanes[hot] = Lane(share, hot)
        lane.push(task, False)
        self.grown[lane] = None
        return lane

    def tick(self) -> None:
        """Has lanes offered again, since one that was not worth joining may be by now."""
        for lanes in self.values():
            self.grown.update(dict.fromkeys(islice(lanes.values(), SAMPLE)))
        if len(turns := self._turns) > SAMPLE:  # runs are long, so turns alone come round slowly
            for user in reversed(nsmallest(SAMPLE, turns, key=lambda it: it.sent / it.weight)):
                turns.move_to_end(user, last=False)
            self._in_turn = []

    def deepest(self) -> list[Share]:
        """One of the clients that are nested deepest in other tasks."""
        return list(islice(self._nested[max(self._nested)], 1)) if self else []

    def has_others_than(self, share: Share) -> bool:
        return len(self) > (share in self)

    def in_turn(self) -> list[Share]:
        return self._in_turn or self.next_in_turn()

    def next_in_turn(self) -> list[Share]:
        """A sample of the clients that have lanes, in which no user can crowd out another."""
        each = max(SAMPLE // max(len(self._turns), 1), 2)
        users = islice(self._turns.values(), SAMPLE)
        self._in_turn = [share for shares in users for share in islice(shares, each)]
        return self._in_turn

    def stock(self, share: Share, backlog: Backlog) -> bool:
        """Puts a client's best task for a worker in its backlog. False if it has none."""
        queues = backlog.queues
        while share in self and (share not in queues or share.has_priorities):
            if (choice := self.choose(share, backlog.worker)) is None:
                break
            own = queues[share].first() if share in queues else None
            if own is not None and priority(choice[1]) <= priority(own):
                break
            self.take_run(choice[0], backlog.worker)
        return share in queues

    def take_at_hand(self, share: Share, shelf: Shelf) -> bool:
        """Takes a run that needs no other table. False if there is none."""
        choice = self.choose(share, shelf.worker) if share in self else None
        if choice is None or group_made(choice[1]) or not shelf.has_at_hand(choice[0].hot):
            return False
        self.take_run(choice[0], shelf.worker)
        return True

    def choose(self, share: Share, worker: Worker) -> Choice | None:
        """The earliest lane whose inputs are here, or else the one that is shortest of workers."""
        heads = []
        for lane in self._compared(share, worker):
            if (head := lane.first()) is None:
                self._close(lane)
            elif not avoids(self._cluster, head, worker):
                heads.append((lane, head))
        if len(heads) > 1:
            heads.sort(key=lambda each: rank(each[1]))
            heads = [each for each in heads if priority(each[1]) == priority(heads[0][1])]
        heads = [each for each in heads if not self._teams.is_behind(worker, each[1], share)]
        heads = [each for each in heads if self.is_worth_joining(each[0], worker)]
        for lane, head in heads:
            if all(each.key in worker.held and each.key not in worker.on_disk for each in lane.hot):
                return self._unless_overdue((lane, head), heads[0])
        best = max(heads, key=lambda each: _want_of_workers(each[0], worker), default=None)
        return best and self._unless_overdue(best, heads[0])

    def _unless_overdue(self, best: Choice, earliest: Choice) -> Choice:
        """Later work may never end, so it passes a lane that nobody serves only for a while."""
        lane, now = earliest[0], self._cluster.now
        if came_together(best[1], earliest[1]):
            return best
        lane.passed_at = now if lane.passed_at is None else lane.passed_at
        size = sum(each.size for each in {*lane.hot, *best[0].hot})
        return earliest if now > lane.passed_at + patience(size) else best

    def _compared(self, share: Share, worker: Worker) -> list[Lane]:
        """The first lanes. If they are long enough to pay for a search, also the nearest others."""
        lanes = self[share]
        first = list(islice(lanes.values(), SAMPLE))
        if len(lanes) > SAMPLE and (tasks := sum(map(len, first))) > 2 * SAMPLE:
            later = islice(lanes.values(), SAMPLE, min(tasks, MOST_LANES_SEARCHED))
            first += nsmallest(2, later, key=lambda each: missing_bytes(each.hot, worker))
        return first

    def is_worth_joining(self, lane: Lane, worker: Worker) -> bool:
        """Whether its first task would end here before others ran them all. [dear-table]"""
        backlogs = self._backlogs
        if not (worker.spared or missing_bytes(lane.hot, worker)) or (head := lane.first()) is None:
            return True
        if worker.spared and backlogs.sooner_than(worker, head, len(lane), backlogs.sample()):
            return False  # or it would pass the whole lane on to them, in one turn
        if missing_bytes(lane.hot, worker) <= self._cluster.linger * self._cluster.network_rate / 8:
            return True  # it knows too little of the holders to save so short a time
        cluster, holders = self._cluster, min((each.holders or {} for each in lane.hot), key=len)
        here, part = ending(cluster, head, worker, 0), len(lane) / max(len(holders), 1)
        alike = (w for w in islice(holders, SAMPLE) if w.environment is worker.environment)
        rivals = (w for w in alike if w.open and not avoids(cluster, head, w))
        rivals = (w for w in rivals if not (group_made(head) and backlogs.is_fuller(w)))
        return all(ending(cluster, head, w, len(w.assigned) + part) >= here for w in rivals)

    def first_step(self, share: Share) -> Task | None:
        """The first task that takes no large input, if it follows on from others."""
        lane = self[share].get(()) if share in self else None
        if lane is not None and (task := lane.first()) is not None:
            for dep in task.deps:
                if not dep.hot:
                    return task
        return None

    def take_earlier_step(self, own: Task, share: Share, worker: Worker) -> bool:
        """Takes a task of tiny inputs that precedes a worker's own. [prefix-scan]

        A team's backlog lasts as long as its job, so any earlier task goes before that.
        """
        lanes = self.get(share, {}) if has_team(own) else {}
        heads = (lane.first() for lane in lanes.values())
        may_be_one = len(lanes) > SAMPLE or any(not e or rank(e) < rank(own) for e in heads)
        if may_be_one and (choice := self.choose(share, worker)) and rank(choice[1]) < rank(own):
            self.take_run(choice[0], worker)
            return True
        if (task := self.first_step(share)) is None or rank(task) > rank(own):
            return False
        self._backlogs.add(task, share, worker)
        return True

    def longest_run(self, head: Task, worker: Worker) -> int:
        """A long one would tie most of a small share's tasks to one worker."""
        if not (self.crowded and hot_inputs(head)):
            return LONGEST_RUN
        seconds = max(head.group.seconds / worker.slots, CROWDED_RUN_SECONDS / LONGEST_RUN)
        return max(int(CROWDED_RUN_SECONDS / seconds), 1)

    def take_run(self, lane: Lane, worker: Worker) -> None:
        """Moves a worker's part of a lane, from its front, to that worker's backlog."""
        cluster, share, turns = self._cluster, lane.share, self._turns
        lane.passed_at = None
        if (head := lane.first()) is not None and (group := group_made(head)):
            if worker in self._backlogs.idle and self._teams.is_behind(worker, head, share):
                del self._backlogs.idle[worker]  # for this turn, so that the next is offered it
                self._backlogs.changed[worker] = None
                return
            while (task := lane.first()) is not None and group_made(task) == group:
                lane.drop_first()
                member = self._teams.member_for(task, worker) or worker
                self._backlogs.add(task, share, member)
                if member is not worker:  # or it would be offered the next group
                    self._backlogs.idle.pop(member, None)
        elif head is not None:
            part = worker.slots / cluster.slots
            # Among many users, each keeps to a few workers, and its hot inputs go to no others.
            left_over = self._backlogs.pool.slots - self._shares.sent + share.user.sent
            slots = max(self._shares.slots_due(share.user), left_over, worker.slots)
            length = round(lane.foreseen(head) * (worker.slots / slots))
            length = min(max(length, 1), self.longest_run(head, worker))
            lane.dealt += self._deal(lane, worker, length, int(RUN_ROOM * cluster.room * part))
            lane.served += worker.slots
            if lane.served >= slots:
                lane.dealt = lane.served = 0
        if not lane:
            return self._close(lane)
        self._in_turn = []
        for shares in turns[share.user], share.user.party.in_lanes:
            shares[share] = shares.pop(share)
        if len(turns) > SAMPLE and share.user.sent + 1 >= self._shares.slots_due(share.user):
            turns[share.user] = turns.pop(share.user)

    def _deal(self, lane: Lane, worker: Worker, most: int, budget: int) -> int:
        """Gives a worker at least one task from the front of a lane. Returns how many.

        Results that are soon used may add up to `budget` bytes, if that is not 0, so that all
        workers stay near the same place in the graph and none piles up results that can't be used
        yet. Inputs of one task stay together whatever their size, as they must meet. [anomalies]
        """
        count = made = previous_use = 0
        queue = None
        while count < most and (task := lane.first()) is not None:
            if task.options is not None and group_made(task):
                break
            use = last_use(task.result)
            # One that outlasts its group is kept wherever it runs, so it is no reason to stop.
            if use and (use < task.group.last_key or use == previous_use):
                made += task.group.size or budget // LEAST_WAITING
                if 0 < budget < made and count >= LEAST_WAITING and use != previous_use:
                    break
            previous_use = use
            lane.drop_first()
            if queue is None:
                queue = self._backlogs.queue(lane.share, worker)
            queue.push(task, False)
            count += 1
        return count

    def _close(self, lane: Lane) -> None:
        share = lane.share
        if (lanes := self.get(share, {})).get(lane.hot) is not lane:
            return
        del lanes[lane.hot]
        if not lanes:
            self._in_turn = []
            del self[share], self._turns[share.user][share], self._nested[share.depth][share]
            del share.user.party.in_lanes[share]
            if not self._turns[share.user]:
                del self._turns[share.user]
            if not self._nested[share.depth]:
                del self._nested[share.depth]


def _want_of_workers(lane: Lane, worker: Worker) -> tuple[bool, float]:
    return not missing_bytes(lane.hot, worker), len(lane) / (1 + len(lane.hot[0].holders or ()))
