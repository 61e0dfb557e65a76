"""Moves work from a backlog that will end late, long before any worker is idle.

A link carries far fewer inputs than a machine works through, so stealing at the end gains little.
journal/levelling.md has the figures.
"""

from __future__ import annotations

from collections import Counter
from heapq import nlargest, nsmallest
from statistics import median_low

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.constraints import may_move
from slackwater.core.scheduler.placement.estimate import missing_bytes
from slackwater.core.scheduler.placement.lanes import Lanes, hot_inputs
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.shares import Shares
from slackwater.core.scheduler.placement.teams import has_team
from slackwater.core.scheduler.placement.tuning import SAME_MACHINE_RATE, SAMPLE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, RUNNING, Task, Worker

LEAST_DRAINED, LEAST_SECONDS = 64, 0.45  # tasks and time, from which a backlog's end is foretold
LATE_TIMES, LATE_SECONDS = 1.2, 0.5  # beyond the usual end
RUN = 16  # neighbours for one thief in a cycle; so few that it runs others meanwhile
LINK_SECONDS = 0.3  # of a machine's link, for the inputs that are on their way


class Levelling:
    def __init__(self, cluster: Cluster, shares: Shares, lanes: Lanes, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._shares = shares
        self._lanes = lanes
        self._backlogs = backlogs
        self._marks: dict[Worker, tuple[int, float]] = {}  # a backlog's greatest length, and when
        self._moved: list[tuple[Task, str, int]] = []  # from which machine, with how many bytes

    def tick(self) -> None:
        self._moved = [each for each in self._moved if _is_being_copied(each[0])]
        in_lanes = sum(len(lane) for own in self._lanes.values() for lane in own.values())
        # Long lanes even the workers out by themselves, and contested slots are not ours to give.
        if self._shares.contested or in_lanes > RUN * self._backlogs.pool.slots:
            self._marks = {}
        elif ends := self._foretell():
            ends = dict.fromkeys(self._backlogs.idle, 0.0) | ends
            usual = median_low(ends.values())
            late = [each for each, end in ends.items() if end > LATE_TIMES * usual + LATE_SECONDS]
            if late:
                early = [w for w, end in ends.items() if end <= usual and w.open and not w.spared]
                end_of = ends.__getitem__
                self._level(nlargest(SAMPLE, late, end_of), nsmallest(2 * SAMPLE, early, end_of))

    def sources(self) -> set[str]:
        return {host for _, host, size in self._moved if size}

    def _foretell(self) -> dict[Worker, float]:
        """In how many seconds each backlog will be empty, at the rate at which it has shrunk."""
        now, earlier, ends = self._cluster.now, self._marks, {}
        self._marks = {}
        for worker in self._backlogs.long:
            if not worker.alive or len(self._backlogs[worker].queues) != 1:
                continue
            length = self._backlogs[worker].queued_and_sent
            most, since = earlier.get(worker, (0, now))
            self._marks[worker] = (length, now) if length >= most else (most, since)
            if most - length >= LEAST_DRAINED and now - since >= LEAST_SECONDS:
                ends[worker] = length * (now - since) / (most - length)
        return ends

    def _level(self, late: list[Worker], early: list[Worker]) -> None:
        copying = Counter[str]()
        for _, host, size in self._moved:
            copying[host] += size
        for victim in late:
            for _ in range(victim.slots):
                if not (early and self._move(victim, early[0], copying)):
                    break
                early.pop(0)

    def _move(self, victim: Worker, thief: Worker, copying: Counter[str]) -> bool:
        """From the far end to the front, so that the link is used now and not at the end."""
        cluster, backlogs, (most, since) = self._cluster, self._backlogs, self._marks[victim]
        ((share, queue),), moved = backlogs[victim].queues.items(), 0
        drained = max(most - backlogs[victim].queued_and_sent, 1)
        saved = victim.slots * (cluster.now - since) / drained  # with what follows it
        if copying[victim.host] > (budget := LINK_SECONDS * cluster.network_rate):
            return False
        for task in queue.last(min(RUN, max(len(queue) - LEAST_DRAINED, 0))):
            size = missing_bytes(task.deps, thief)
            if (
                copying[victim.host] > 2 * budget  # so that runs are seldom cut short
                or size > saved * SAME_MACHINE_RATE  # serving it would cost more than running it
                or has_team(task)
                or missing_bytes(hot_inputs(task), thief)
                or not may_move(cluster, task, victim, thief)
            ):
                break
            backlogs[thief].queues.setdefault(share, Queue(thief)).push(task, True)
            backlogs.changed[thief] = backlogs.long[thief] = None
            self._moved.append((task, victim.host, size))
            copying[victim.host] += size
            moved += 1
        queue.trim()
        self._marks[victim] = most - moved, since
        return moved > 0


def _is_being_copied(task: Task) -> bool:
    worker = task.worker if QUEUED <= task.state <= RUNNING else None
    return worker is not None and missing_bytes(task.deps, worker) > 0
