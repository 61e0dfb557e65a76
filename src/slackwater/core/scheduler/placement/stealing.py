"""Gives idle workers tasks that would wait longer where they are than their inputs take to move.

Thieves look on their own machine first. A machine's link is shared by all its workers, so
each move between machines waits behind those already promised.
"""

from __future__ import annotations

from collections import defaultdict
from heapq import heappop, heapreplace
from itertools import islice

from slackwater.core.scheduler.placement.backlogs import Backlogs, Idle
from slackwater.core.scheduler.placement.locality import missing_bytes
from slackwater.core.scheduler.placement.teams import has_team, is_two_hop_source
from slackwater.core.scheduler.placement.tuning import (
    LEAST_GAIN,
    LEAST_LEAVING_SECONDS,
    LINK_SHARE,
    ROUND_SECONDS_A_WORKER,
    SAME_MACHINE_RATE,
    SOURCE_MOVE_SECONDS,
    STOLEN_AT_ONCE,
    THIEVES_AT_ONCE,
    VICTIMS_TRIED,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.protocol.workers import Recall

_Victims = list[tuple[float, int, Worker]]  # a heap, with the most tasks for each slot first


class Stealing:
    """Moves tasks between backlogs, and recalls those that were sent but have not started."""

    def __init__(self, cluster: Cluster, backlogs: Backlogs, idle: Idle) -> None:
        self._cluster = cluster
        self._backlogs = backlogs
        self._idle = idle
        self.recalled: dict[int, tuple[Worker, Worker]] = {}  # victim and thief
        self._link_free: defaultdict[str, float] = defaultdict(float)  # when, by machine
        self._next_round = 0.0

    def balance(self) -> None:
        cluster, idle = self._cluster, self._idle
        if not idle.workers or not self._backlogs.any_long or cluster.now < self._next_round:
            return
        pause = LEAST_GAIN + ROUND_SECONDS_A_WORKER * len(cluster.workers) + 2 * cluster.lag
        self._next_round = cluster.now + pause
        self.recalled = {k: pair for k, pair in self.recalled.items() if k in pair[0].assigned}
        everywhere: _Victims = sorted(
            (-surplus / worker.slots, index, worker)
            for index, (worker, surplus) in enumerate(self._backlogs.surpluses())
        )
        nearby: defaultdict[str, _Victims] = defaultdict(list)
        for entry in everywhere if len(cluster.hosts) > 1 else ():
            nearby[entry[2].host].append(entry)
        for thief in list(islice(idle.workers, THIEVES_AT_ONCE)) if everywhere else ():
            if not (self._try(nearby[thief.host], thief) or self._try(everywhere, thief)):
                idle.move_to_end(thief)

    def thief_of(self, task: Task) -> Worker | None:
        """The worker that a task was recalled for, if it can still take it."""
        victim, thief = self.recalled.pop(task.key, (None, None))
        if victim is None or thief is None or not thief.open:
            return None
        return thief if self._may_move(task, victim, thief) else None

    def _try(self, victims: _Victims, thief: Worker) -> bool:
        for _ in range(min(VICTIMS_TRIED, len(victims))):
            surplus, index, victim = victims[0]
            if victim is not thief and self._steal(victim, thief):
                heapreplace(victims, (surplus / 2, index, victim))
                return True
            heappop(victims)
        return False

    def _steal(self, victim: Worker, thief: Worker) -> bool:
        backlog = self._backlogs[victim]
        unstarted = list(victim.assigned.values())[victim.slots :]
        wait = backlog.seconds_to_a_free_slot(self._cluster.now)
        wait += sum(task.group.seconds for task in unstarted) / victim.slots
        for share, queue in backlog.queues.items():
            # From the far end, so that both workers keep a run of neighbours.
            part = -(-len(queue) * thief.slots // (thief.slots + victim.slots))
            stolen = 0
            for task in queue.last(min(part, STOLEN_AT_ONCE)):
                before = (len(queue) - stolen - 1) * task.group.seconds / victim.slots
                if not self._book(task, victim, thief, wait + before, stolen):
                    break
                self._backlogs.add(task, share, thief)
                stolen += 1
            if stolen:
                queue.trim()
                return True
        for task in reversed(unstarted):
            wait -= task.group.seconds / victim.slots
            if victim.open and any(dep.task.exchange for dep in task.deps):
                continue  # its inputs are being gathered there already
            if task.key not in self.recalled and self._book(task, victim, thief, wait, 0):
                self.recalled[task.key] = victim, thief
                self._cluster.tell(victim, Recall([task.key]))
                return True
        return False

    def _may_move(self, task: Task, victim: Worker, thief: Worker) -> bool:
        job = task.group.job
        if job.received < job.declared and task.options is not None and task.options.team:
            return False  # the thief's own part may be yet to arrive
        options = task.options
        if task.reserves:
            return False
        if options is None or not options.workers:
            return True
        named = self._cluster.find_workers(options.workers)
        return thief in named or (options.allow_other_workers and victim not in named)

    def _book(self, task: Task, victim: Worker, thief: Worker, wait: float, stolen: int) -> bool:
        """Books the links for a move, unless the task would start no sooner on the thief."""
        cluster = self._cluster
        if not self._may_move(task, victim, thief):
            return False
        size = missing_bytes((dep for dep in task.deps if not (stolen and dep.hot)), thief)
        is_source = is_two_hop_source(task)
        if is_source or (has_team(task) and victim.host != thief.host):
            running = islice(victim.assigned.values(), victim.slots)
            if task.group.seconds < LEAST_LEAVING_SECONDS and all(map(has_team, running)):
                return False
            if is_source:
                wait -= SOURCE_MOVE_SECONDS
            else:
                size = sum(dep.size for dep in task.deps)  # its team's machine has or wants them
        wait -= stolen * task.group.seconds / thief.slots + LEAST_GAIN + 2 * cluster.lag
        if victim.host == thief.host:
            return wait > (stolen + 1) * size / max(cluster.network_rate, SAME_MACHINE_RATE)
        links = self._link_free
        start = max(links[victim.host], links[thief.host], cluster.now) if size else cluster.now
        arrival = start + size / (cluster.network_rate * LINK_SHARE)
        if wait <= arrival - cluster.now:
            return False
        if size:
            links[victim.host] = links[thief.host] = arrival
        return True
