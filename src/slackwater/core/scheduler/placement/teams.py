"""Cuts the cluster into teams of equal slots, for tasks that should run near each other."""

from __future__ import annotations

from collections import Counter, deque
from itertools import chain, islice
from math import inf

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.tuning import (
    LEAST_LEAVING_SECONDS,
    LINK_SHARE,
    MEMBERS_COMPARED,
    ONE_MACHINE,
    SAMPLE,
    SOURCE_MOVE_SECONDS,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.exchange.blocks import MOST_PEERS

STRAND_COPIES = 6  # of its data, that a task must outlast to leave its strand's machine
RESTING_SECONDS = 2.0  # with no task of any team, after which workers are weighed again


def has_team(task: Task) -> bool:
    return task.options is not None and task.options.team is not None


def is_two_hop_source(task: Task) -> bool:
    """Whether it makes a block for an exchange's first hop. Other tasks of teams take sections."""
    return has_team(task) and all(dep.task.exchange is None for dep in task.deps)


def _is_in_strand(task: Task) -> bool:
    """Whether it hands its result to a task of a team, or takes one's, with no exchange between."""
    neighbours = chain(task.result.dependents or (), (dep.task for dep in task.deps))
    near = islice(neighbours, SAMPLE)
    return has_team(task) and any(has_team(each) and each.exchange is None for each in near)


def leaving_seconds(cluster: Cluster, task: Task, victim: Worker, thief: Worker) -> float:
    """What it costs the rest of a team if a task is stolen. journal/exchange.md has the figures."""
    if not has_team(task):
        return 0.0
    if task.group.job.received < task.group.job.declared:
        return inf  # the thief's own part may be yet to arrive
    is_source = is_two_hop_source(task)
    if len(cluster.workers) > MOST_PEERS:  # a moved task opens links, and so do its block's readers
        running = islice(victim.assigned.values(), victim.slots)
        if task.group.seconds < LEAST_LEAVING_SECONDS and all(map(has_team, running)):
            return inf
        if is_source:
            return SOURCE_MOVE_SECONDS
    if victim.host == thief.host:
        return 0.0
    if _is_in_strand(task):  # its part would wait for a link at every later step: journal/parts.md
        size = max(task.group.size, sum(dep.size for dep in task.deps if not dep.hot))
        if task.group.seconds < STRAND_COPIES * size / cluster.network_rate:
            return inf
    if not is_source and task.group.report.tasks < task.group.active:
        return inf  # until half have run, the thief's own part may be about to become ready
    moved = task.group.size if is_source else sum(d.size for d in task.deps if not d.holders)
    return moved / (cluster.network_rate * LINK_SHARE)


def _weight(worker: Worker) -> int:
    """Its slots, or fewer in proportion as it is slow."""
    return worker.slots if worker.slow is None else round(worker.slots / max(worker.slow))


class Teams:
    """Team r of K is the r-th of K equal parts of all slots, laid out by machine and name.

    So a team may be part of one worker or span several, and it changes little when one worker
    joins or leaves. A paused worker keeps its place, and while teams are at work so does one that
    turns out to be slow: every team would shift away from its blocks and its links.
    """

    def __init__(self, cluster: Cluster, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._backlogs = backlogs
        self._slots: list[Worker] = []
        self._weights: dict[Worker, int] = {}
        self._worked = 0.0  # when teams were last seen at work
        self._members: dict[tuple[int, int], deque[Worker]] = {}

    def reset(self) -> None:
        """The workers may have changed."""
        now, sent = (
            self._cluster.now,
            (t for w in self._weights for t in islice(w.assigned.values(), 1)),
        )
        if self._slots or any(map(has_team, sent)):
            self._worked = now
        elif now - self._worked > RESTING_SECONDS:
            self._weights = {}
        self._slots, self._members = [], {}

    def member_for(self, task: Task) -> Worker | None:
        assert task.options is not None and task.options.team is not None
        return self.least_loaded(task.options.team)

    def least_loaded(self, team: tuple[int, int]) -> Worker | None:
        """Of the next few members that take work, or None if there are none."""
        if (members := self._members.get(team)) is None:
            members = self._members[team] = self._find(*team)
        members.rotate(-1)
        sample = islice((each for each in members if each.worth_waiting_for), MEMBERS_COMPARED)
        return min(sample, key=lambda w: self._backlogs[w].queued_and_sent / w.slots, default=None)

    def _find(self, index: int, count: int) -> deque[Worker]:
        if not self._slots:
            workers = sorted(self._cluster.workers.values(), key=lambda w: (w.host, w.name))
            self._weights = weights = {w: self._weights.get(w, _weight(w)) for w in workers}
            self._slots = [w for w in workers if not w.retiring for _ in range(weights[w])]
            self._slots = self._slots or [w for w in workers if not w.retiring]
        start, stop = (len(self._slots) * each // count for each in (index, index + 1))
        slots = self._slots[start : max(stop, start + 1)]
        for host, share in Counter(each.host for each in slots).most_common(1):
            if share >= ONE_MACHINE * len(slots):
                slots = [each for each in slots if each.host == host]
        return deque(dict.fromkeys(slots))
