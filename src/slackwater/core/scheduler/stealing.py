"""Gives idle workers tasks that would wait longer where they are than their inputs take to move.

Thieves look on their own machine first. A machine's link is shared by all its workers, so
each move between machines waits behind those already promised.
"""

from __future__ import annotations

from collections import defaultdict
from heapq import heapify, heappop, heapreplace
from itertools import islice

from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.lanes import missing_bytes
from slackwater.core.scheduler.placement import Placement
from slackwater.core.scheduler.records import QUEUED, Task, Worker
from slackwater.protocol.workers import Recall

THIEVES_AT_ONCE = 256
TASKS_AT_ONCE = 512  # for one thief
TRIES = 3  # victims that one thief looks at, on its machine and then anywhere
LEAST_GAIN = 0.002  # seconds; about what the messages of a move cost
SECONDS_A_WORKER = 1e-4  # between rounds, since each round looks at every loaded worker
SAME_MACHINE_RATE = 500e6
LINK_SHARE = 0.5  # of a machine's link that stolen inputs may take
PIECE_PATIENCE = 0.5  # seconds that a wait must last before a whole is moved for a piece of it

_Victims = list[tuple[int, int, Worker]]  # a heap, with the longest queue first


class Stealing:
    def __init__(self, cluster: Cluster, placement: Placement) -> None:
        self._cluster = cluster
        self._placement = placement
        self._recalled: dict[int, tuple[Worker, Worker]] = {}  # victim and thief
        self._link_free: defaultdict[str, float] = defaultdict(float)
        self._next_round = 0.0

    def balance(self) -> None:
        cluster, idle = self._cluster, self._placement.idle
        if not idle or not self._placement.loaded or cluster.now < self._next_round:
            return
        self._next_round = cluster.now + LEAST_GAIN + SECONDS_A_WORKER * len(cluster.workers)
        self._next_round += 2 * cluster.lag
        self._recalled = {k: pair for k, pair in self._recalled.items() if k in pair[0].assigned}
        everywhere = self._victims()
        nearby: defaultdict[str, _Victims] = defaultdict(list)
        for entry in sorted(everywhere) if len(cluster.hosts) > 1 else ():
            nearby[entry[2].host].append(entry)
        for thief in list(islice(idle, THIEVES_AT_ONCE)) if everywhere else ():
            if not (self._rob(nearby[thief.host], thief) or self._rob(everywhere, thief)):
                idle[thief] = idle.pop(thief)

    def returned(self, task: Task) -> None:
        _, thief = self._recalled.pop(task.key, (None, None))
        if thief is not None and thief.open:
            task.state = QUEUED
            self._placement.enqueue(task, thief)
        else:
            self._placement.requeue(task)

    def _victims(self) -> _Victims:
        loaded, victims = self._placement.loaded, []
        for index, worker in enumerate(list(loaded)):
            if worker.alive and (surplus := worker.queued - worker.slots * worker.open) > 0:
                victims.append((-surplus // worker.slots, index, worker))
            else:
                del loaded[worker]
        heapify(victims)
        return victims

    def _rob(self, victims: _Victims, thief: Worker) -> bool:
        for _ in range(min(TRIES, len(victims))):
            surplus, index, victim = victims[0]
            if victim is not thief and self._steal(victim, thief):
                heapreplace(victims, (-(-surplus // 2), index, victim))
                return True
            heappop(victims)
        return False

    def _steal(self, victim: Worker, thief: Worker) -> bool:
        placement = self._placement
        unstarted = list(victim.assigned.values())[victim.slots :]
        # A task that is overdue is likely to stay so for as long again.
        wait = abs(victim.due - self._cluster.now)
        wait += sum(task.group.seconds for task in unstarted) / victim.slots
        for session, orders in list(victim.backlog.items()):
            orders.sort()
            stolen = 0
            # The far half, so that both workers keep a run of neighbours.
            for _ in range(min((len(orders) + 1) // 2, TASKS_AT_ONCE)):
                if task := placement.queued_at(orders[-1], victim):
                    ahead = (len(orders) - 1) * task.group.seconds / victim.slots
                    if not self._pays(task, victim, thief, wait + ahead, stolen):
                        break
                    placement.enqueue(task, thief)
                    stolen += 1
                orders.pop()
            if not orders:
                del victim.backlog[session]
            if stolen:
                return True
        for task in reversed(unstarted):
            wait -= task.group.seconds / victim.slots
            if task.key not in self._recalled and self._pays(task, victim, thief, wait, 0):
                self._recalled[task.key] = victim, thief
                self._cluster.tell(victim, Recall([task.key]))
                return True
        return False

    def _pays(self, task: Task, victim: Worker, thief: Worker, wait: float, stolen: int) -> bool:
        """Whether the task would start sooner on the thief. If so, its move is booked."""
        cluster, options = self._cluster, task.options
        if options is not None and options.workers:
            allowed = cluster.find_workers(options.workers)
            if thief not in allowed and (victim in allowed or not options.allow_other_workers):
                return False
        cuts_a_piece = len(task.deps) == 1 and task.deps[0].divided
        if cuts_a_piece and abs(victim.due - cluster.now) < PIECE_PATIENCE:
            return False
        size = missing_bytes(tuple(dep for dep in task.deps if not (stolen and dep.hot)), thief)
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
