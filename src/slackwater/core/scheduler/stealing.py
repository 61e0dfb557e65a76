"""Gives idle workers tasks that would wait longer where they are than their inputs take to move."""

from __future__ import annotations

from itertools import islice

from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.placement import SAMPLE, Placement, missing_bytes
from slackwater.core.scheduler.records import QUEUED, Task, Worker
from slackwater.protocol.workers import Recall

THIEVES_AT_ONCE = 256
LEAST_GAIN = 0.004  # seconds; about what the messages of a move cost


class Stealing:
    def __init__(self, cluster: Cluster, placement: Placement) -> None:
        self._cluster = cluster
        self._placement = placement
        self._recalled: dict[int, tuple[Worker, Worker]] = {}  # victim and thief

    def balance(self) -> None:
        idle, loaded = self._placement.idle, self._placement.loaded
        self._recalled = {k: pair for k, pair in self._recalled.items() if k in pair[0].assigned}
        if not idle:
            return
        fruitless = 0
        for thief in list(islice(idle, THIEVES_AT_ONCE)):
            victims = self._victims()
            if not victims or fruitless > SAMPLE:
                return
            if not any(self._steal(victim, thief) for victim in victims[:3]):
                fruitless += 1
                idle[thief] = idle.pop(thief)
            for victim in victims[1:]:
                loaded[victim] = loaded.pop(victim)

    def returned(self, task: Task) -> None:
        _, thief = self._recalled.pop(task.key, (None, None))
        if thief is not None and thief.open:
            task.state = QUEUED
            self._placement.enqueue(task, thief)
        else:
            self._placement.requeue(task)

    def _victims(self) -> list[Worker]:
        loaded = self._placement.loaded
        victims: list[Worker] = []
        while loaded and not victims:
            for worker in list(islice(loaded, SAMPLE)):
                if worker.alive and worker.queued > worker.slots:
                    victims.append(worker)
                else:
                    del loaded[worker]
        return sorted(victims, key=lambda worker: -worker.queued)

    def _steal(self, victim: Worker, thief: Worker) -> bool:
        placement, now = self._placement, self._cluster.now
        sent = list(victim.assigned.values())
        queued = sum(task.group.seconds for task in sent[victim.slots :]) / victim.slots
        wait = abs(victim.due - now) + queued
        for session, orders in list(victim.backlog.items()):
            orders.sort()
            # The far half, so that both workers keep a run of neighbours.
            stolen = 0
            for _ in range(min((len(orders) + 1) // 2, 512)):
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
        for task in reversed(sent[victim.slots :]):
            wait -= task.group.seconds / victim.slots
            if task.key not in self._recalled and self._pays(task, victim, thief, wait, 0):
                self._recalled[task.key] = victim, thief
                self._cluster.tell(victim, Recall([task.key]))
                return True
        return False

    def _pays(self, task: Task, victim: Worker, thief: Worker, wait: float, stolen: int) -> bool:
        options = task.options
        if options is not None and options.workers:
            allowed = self._cluster.find_workers(options.workers)
            if thief not in allowed and (victim in allowed or not options.allow_other_workers):
                return False
        inputs = tuple(dep for dep in task.deps if not (stolen and dep.hot))
        moving = missing_bytes(inputs, thief) / self._cluster.network_rate
        return wait > moving + stolen * (moving + task.group.seconds) / thief.slots + LEAST_GAIN
