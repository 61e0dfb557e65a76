"""Ready tasks that belong on no worker in particular, in one lane for each set of hot inputs.

Workers keep to the lanes whose inputs they hold, and take runs of neighbouring tasks.
"""

from __future__ import annotations

from itertools import islice
from typing import TypeVar

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.locality import missing_bytes
from slackwater.core.scheduler.placement.neighbours import take_neighbours
from slackwater.core.scheduler.placement.queues import Queue, priority, rank
from slackwater.core.scheduler.placement.shares import Share, Shares, UserShare
from slackwater.core.scheduler.placement.tuning import (
    CHEAP_TO_JOIN,
    LANE_INPUT,
    LEAST_DEPTH,
    LONGEST_RUN,
    RUN_ROOM,
    SAMPLE,
    SHORTEST_RUN_SECONDS,
    TASK_OVERHEAD,
    TASKS_A_ROOT,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker

_Key = TypeVar("_Key")


class Lane(Queue):
    """One client's tasks that take the same hot inputs."""

    __slots__ = ("dealt", "hot", "served", "share")

    def __init__(self, cluster: Cluster, share: Share, hot: tuple[Result, ...]) -> None:
        super().__init__(cluster.tasks, None)
        self.share = share
        self.hot = hot
        # Runs are dealt in rounds, so that the last are of equal length and need no stealing.
        self.dealt = 0  # tasks, in this round
        self.served = 0  # slots of the workers that took them


class Lanes:
    """Every lane. Tasks leave one only for a worker's backlog."""

    def __init__(self, cluster: Cluster, shares: Shares, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._shares = shares
        self._backlogs = backlogs
        self._lanes: dict[Share, dict[tuple[Result, ...], Lane]] = {}
        self._turns: dict[UserShare, dict[Share, None]] = {}  # the longest unserved first
        self._grown: dict[Lane, None] = {}
        self._nested: dict[int, dict[Share, None]] = {}  # those with a depth, by depth

    def __bool__(self) -> bool:
        return bool(self._lanes)

    def __contains__(self, share: Share) -> bool:
        return share in self._lanes

    @property
    def any_grown(self) -> bool:
        return bool(self._grown)

    def count_tasks(self) -> int:
        lanes = (lane for lanes in self._lanes.values() for lane in lanes.values())
        return sum(len(lane) for lane in lanes if lane.first())

    def add(self, task: Task, share: Share) -> None:
        hot = tuple([dep for dep in task.deps if dep.hot and dep.size >= LANE_INPUT])
        if (lanes := self._lanes.get(share)) is None:
            lanes = self._lanes[share] = {}
            self._turns.setdefault(share.user, {})[share] = None
            if share.depth:
                self._nested.setdefault(share.depth, {})[share] = None
        if (lane := lanes.get(hot)) is None:
            lane = lanes[hot] = Lane(self._cluster, share, hot)
        lane.push(task)
        self._grown[lane] = None

    def take_grown(self) -> dict[Lane, None]:
        """The lanes that idle workers have not been offered since they grew."""
        grown, self._grown = self._grown, {}
        return grown

    def tick(self) -> None:
        """Has lanes offered again, since one that was not worth joining may be by now."""
        for lanes in self._lanes.values():
            self._grown.update(dict.fromkeys(islice(lanes.values(), SAMPLE)))

    def has_others_than(self, share: Share) -> bool:
        return len(self._lanes) > (share in self._lanes)

    def deepest(self) -> list[Share]:
        """One of the clients that are nested deepest in other tasks, if any is."""
        return list(islice(self._nested[max(self._nested)], 1)) if self._nested else []

    def next_in_turn(self) -> list[Share]:
        """A sample of the clients that have lanes, in which no user can crowd out another."""
        each = max(SAMPLE // max(len(self._turns), 1), 2)
        users = islice(self._turns.values(), SAMPLE)
        return [share for shares in users for share in islice(shares, each)]

    def choose(self, share: Share, worker: Worker) -> tuple[Lane, Task] | None:
        """The earliest lane whose inputs are here, or else the one that is shortest of workers.

        Returns it with its first task.
        """
        heads = {}
        for lane in list(islice(self._lanes[share].values(), SAMPLE)):
            if (head := lane.first()) is None:
                self._close(lane)
            else:
                heads[lane] = head
        lanes = list(heads)
        if len(lanes) > 1:
            lanes.sort(key=lambda lane: rank(heads[lane]))
            lanes = [lane for lane in lanes if priority(heads[lane]) == priority(heads[lanes[0]])]
        for lane in lanes:
            if all(each.key in worker.held and each.key not in worker.on_disk for each in lane.hot):
                return lane, heads[lane]
        if len(worker.assigned) >= worker.slots:
            # A busy worker queues only for inputs that are on their way, or that all will need.
            lanes = [lane for lane in lanes if _is_expecting(worker, lane)] or [
                lane for lane in lanes if len(lane) > LEAST_DEPTH * self._cluster.slots
            ]
        if lanes := [lane for lane in lanes if self.is_worth_joining(lane, worker)]:
            lane = max(lanes, key=lambda lane: len(lane) / (1 + len(lane.hot[0].holders or ())))
            return lane, heads[lane]
        return None

    def has_work_for_all(self, lane: Lane) -> bool:
        head = lane.first()
        return head is not None and _foreseen(lane, head) >= LEAST_DEPTH * self._cluster.slots

    def take_earlier_step(self, own: Task, share: Share, worker: Worker) -> bool:
        """Takes a task of tiny inputs that precedes a worker's own, as results may wait for it."""
        lanes = self._lanes.get(share)
        if lanes is None or (lane := lanes.get(())) is None or (task := lane.first()) is None:
            return False
        if rank(task) > rank(own) or all(dep.hot for dep in task.deps):
            return False
        lane.drop_first()
        self._backlogs.add(task, share, worker)
        return True

    def take_any_run(self, share: Share, worker: Worker) -> None:
        """Whatever its inputs cost to copy."""
        self.take_run(next(iter(self._lanes[share].values())), worker)

    def is_worth_joining(self, lane: Lane, worker: Worker) -> bool:
        """Whether a lane's tasks would wait longer for its holders than its inputs take to copy."""
        missing = missing_bytes(lane.hot, worker)
        if missing < CHEAP_TO_JOIN or (head := lane.first()) is None:
            return True
        holders = min((each.holders or {} for each in lane.hot), key=len)
        sample = [each for each in islice(holders, SAMPLE) if each.open]
        if not sample:
            return True
        now, seconds = self._cluster.now, head.group.seconds
        wait = min(
            self._backlogs[each].seconds_to_a_free_slot(now)
            + len(each.assigned) * seconds / each.slots
            for each in sample
        )
        slots = len(holders) * sum(each.slots for each in sample) / len(sample)
        return wait + len(lane) * seconds / slots > missing / self._cluster.network_rate

    def take_run(self, lane: Lane, worker: Worker) -> None:
        """Moves the first tasks of a lane to a worker's backlog."""
        if (task := lane.first()) is not None:
            length = min(self._run_length(lane, task, worker), LONGEST_RUN)
            budget = int(RUN_ROOM * self._cluster.room * worker.slots / self._cluster.slots)
            for each in take_neighbours(lane, length, budget):
                self._backlogs.add(each, lane.share, worker)
                lane.dealt += 1
            lane.served += worker.slots
            if lane.served >= self._cluster.slots:
                lane.dealt = lane.served = 0
        if lane:
            self._served(lane.share)
        else:
            self._close(lane)

    def _served(self, share: Share) -> None:
        user, turns = share.user, self._turns
        turns[user][share] = turns[user].pop(share)
        if len(turns) > SAMPLE and user.sent + 1 >= self._shares.slots_due(user):
            turns[user] = turns.pop(user)

    def _close(self, lane: Lane) -> None:
        share = lane.share
        lanes = self._lanes.get(share, {})
        if lanes.get(lane.hot) is lane:
            del lanes[lane.hot]
            if not lanes:
                del self._lanes[share]
                _take_out(self._turns, share.user, share)
                if share.depth:
                    _take_out(self._nested, share.depth, share)

    def _run_length(self, lane: Lane, head: Task, worker: Worker) -> int:
        """A worker's part of the lane, but at least enough to be worth a message."""
        part = round(_foreseen(lane, head) * worker.slots / self._cluster.slots)
        return max(part, int(SHORTEST_RUN_SECONDS / (head.group.seconds + TASK_OVERHEAD)), 1)


def _foreseen(lane: Lane, head: Task) -> int:
    """The tasks of this round and all later ones."""
    job = head.group.job
    return (
        lane.dealt
        + len(lane)
        + max(job.declared - job.received, 0) // (TASKS_A_ROOT * head.members)
    )


def _take_out(index: dict[_Key, dict[Share, None]], key: _Key, share: Share) -> None:
    del index[key][share]
    if not index[key]:
        del index[key]


def _is_expecting(worker: Worker, lane: Lane) -> bool:
    latest = next(reversed(worker.assigned.values()))
    return all(each in latest.deps for each in lane.hot)
