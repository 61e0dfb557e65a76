"""Cuts the cluster into teams of equal slots, for tasks that should run near each other."""

from __future__ import annotations

from collections import deque
from collections.abc import Collection
from itertools import chain, islice
from math import inf

from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.partners import Introductions
from slackwater.core.scheduler.placement.queues import priority
from slackwater.core.scheduler.placement.shares import Share
from slackwater.core.scheduler.placement.tuning import (
    HELD_UP_SECONDS,
    HELD_UP_TIMES,
    LEAST_LEAVING_SECONDS,
    LINK_SHARE,
    MEMBERS_COMPARED,
    MOST_BEHIND,
    SAMPLE,
    SOURCE_MOVE_SECONDS,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.layout import Layout, Slots, part
from slackwater.core.state.records import Job, Task, Worker
from slackwater.exchange.blocks import MOST_PEERS

STRAND_COPIES = 6  # of its data, that a task must outlast to leave its strand's machine
NEW_LINKS_SECONDS = 0.2  # to open one to each site
RESTING_SECONDS = 2.0  # with no task of any team, after which workers are weighed again


def has_team(task: Task) -> bool:
    return task.options is not None and task.options.team is not None


def group_made(task: Task) -> int:
    """That of a wide exchange's source, which leaves its lane with the others in it. Else 0."""
    options = task.options
    return options.source_group if options and options.team and not options.regroups else 0


def is_two_hop_source(task: Task) -> bool:
    """Whether it makes a block for an exchange's first hop. Other tasks of teams take sections."""
    return has_team(task) and all(dep.task.exchange is None for dep in task.deps)


def _is_in_strand(task: Task) -> bool:
    """Whether it hands its result to a task of a team, or takes one's, with no exchange between."""
    neighbours = chain(task.result.dependents or (), (dep.task for dep in task.deps))
    near = islice(neighbours, SAMPLE)
    return has_team(task) and any(has_team(each) and each.exchange is None for each in near)


def is_held_up(cluster: Cluster, task: Task, worker: Worker) -> bool:
    """Whether all of a worker's slots are taken by other work, which is not about to end."""
    if len(worker.assigned) < worker.slots:
        return False
    long = max(HELD_UP_SECONDS, HELD_UP_TIMES * task.group.seconds)
    for running in islice(worker.assigned.values(), worker.slots):
        is_fellow = has_team(running) and running.group.job is task.group.job
        is_due = abs(worker.busy_since + running.group.seconds - cluster.now) < long
        if is_fellow or is_due or running.group is task.group:
            return False
    return True


def may_hold_up(cluster: Cluster, worker: Worker, jobs: Collection[Job]) -> bool:
    """False only if it `is_held_up` for no task of these jobs. Looks at one running task."""
    if len(worker.assigned) < worker.slots:
        return False
    first = next(iter(worker.assigned.values()))
    if abs(worker.busy_since + first.group.seconds - cluster.now) < HELD_UP_SECONDS:
        return False
    return not (len(jobs) == 1 and first.group.job in jobs and has_team(first))


def leaving_seconds(cluster: Cluster, task: Task, victim: Worker, thief: Worker) -> float:
    """What it costs the rest of a team if a task is stolen. journal/exchange.md has the figures."""
    if not has_team(task) or is_held_up(cluster, task, victim):
        return 0.0
    if task.group.job.received < task.group.job.declared:
        return inf  # the thief's own part may be yet to arrive
    is_source, is_early = is_two_hop_source(task), task.group.report.tasks < task.group.active
    if any(dep.task.exchange and has_team(dep.task) for dep in islice(task.deps, SAMPLE)):
        return inf if is_early else NEW_LINKS_SECONDS  # it reads from every site, wherever it runs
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
    if is_early and not is_source:
        return inf  # until half have run, the thief's own part may be about to become ready
    moved = task.group.size if is_source else sum(d.size for d in task.deps if not d.holders)
    return moved / (cluster.network_rate * LINK_SHARE)


class Teams:
    """Team r of K is the r-th of K equal parts of all slots, or of a site's, by machine and name.

    So a team may be part of one worker or span several, and it changes little when one worker
    joins or leaves. A paused worker keeps its place, and while teams are at work so does one that
    turns out to be slow: every team would shift away from its blocks and its links.

    A group of sources waits in a lane. The worker that takes it shares it with its site. So
    faster sites make more groups, and all sites make lost ones again.
    """

    def __init__(self, cluster: Cluster, backlogs: Backlogs) -> None:
        self._cluster = cluster
        self._backlogs = backlogs
        self._layout: Layout | None = None
        self._introductions = Introductions(cluster)
        self._is_current = False  # its workers have been checked since the last `reset`
        self._staying: list[Worker] = []
        self._worked = 0.0  # when teams were last seen at work
        self._members: dict[tuple[int, int, int], deque[Worker]] = {}
        self._takers: dict[tuple[Job, int], Worker] = {}  # of groups that are being made
        self._sites: dict[tuple[Job, int], Slots] = {}  # of those made, until the next `reset`

    def reset(self) -> None:
        """The workers may have changed. Thousands may do so in one turn, so this is cheap."""
        sent = (task for worker in self._staying for task in islice(worker.assigned.values(), 1))
        if self._is_current:
            self._worked = self._cluster.now
        elif self._cluster.now - self._worked > RESTING_SECONDS:
            if any(map(has_team, sent)):
                self._worked = self._cluster.now
            else:
                self._layout, self._staying, self._members = None, [], {}
        self._is_current, self._sites = False, {}
        self._takers = {key: w for key, w in self._takers.items() if key[0].active and w.alive}

    def member_for(self, task: Task, taker: Worker | None = None) -> Worker | None:
        """None if none takes work, or if no site has its group and no `taker` offers to."""
        options, layout = task.options, self._lay_out()
        assert options is not None and options.team is not None
        if not options.source_group:
            return self._least_loaded(task, layout.slots, *options.team)
        key = task.group.job, options.source_group
        if options.regroups:  # where most blocks are, since sources may have followed their inputs
            self._takers.pop(key, None)
            if (site := self._sites.get(key)) is None:
                blocks = task.deps[0].task.deps if task.deps else ()
                holders = (each.holders or () for each in blocks[:: len(blocks) // SAMPLE + 1])
                site = self._sites[key] = layout.site_of_most(chain.from_iterable(holders))
            member = self._least_loaded(task, site, *options.team) if site else None
            if member:
                self._introductions.make(member, layout, teams=options.team[1])
            return member
        if (first := self._takers.get(key)) not in layout.sites:
            if taker is not None:
                self._takers[key] = taker
            return taker
        return self._least_loaded(task, layout.sites[first], 0, 1)

    def is_behind(self, worker: Worker, source: Task, share: Share) -> bool:
        """Whether a worker's site has too many other groups' tasks to take this source's group.

        Its quickest member would otherwise go on taking groups that all must regroup. And the first
        sites to have a hot input would take all that a slow sender gives them time for.
        """
        if group_made(source) and self._backlogs.is_fuller(worker):
            return True
        for member in self._lay_out().sites.get(worker, ()) if group_made(source) else ():
            queue = self._backlogs[member].queues.get(share)
            head = queue.first() if queue and len(queue) > MOST_BEHIND * member.slots else None
            if head and head.options and head.options.source_group:
                return priority(head) >= priority(source)
        return False

    def _lay_out(self) -> Layout:
        if not (self._layout and self._is_current):
            workers, self._is_current = self._backlogs.pool.workers, True
            staying = [each for each in workers if not each.retiring]
            if not self._layout or staying != self._staying:
                self._layout = Layout(workers, self._layout.weights if self._layout else {})
                self._staying, self._members = staying, {}
        return self._layout

    def _least_loaded(self, task: Task, slots: Slots, index: int, count: int) -> Worker | None:
        """Of the next few members that take work."""
        if (members := self._members.get(key := (id(slots), index, count))) is None:
            members = self._members[key] = deque(part(slots, index, count))
        members.rotate(-1)
        able = (
            w for w in members if w.worth_waiting_for and not is_held_up(self._cluster, task, w)
        )
        sample = islice(able, MEMBERS_COMPARED)
        return min(sample, key=lambda w: self._backlogs[w].queued_and_sent / w.slots, default=None)
