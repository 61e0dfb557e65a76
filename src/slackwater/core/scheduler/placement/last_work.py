"""Lets a worker that was told to stop run what its own tasks and scripts wait for."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from itertools import islice

from slackwater.core.scheduler.placement.constraints import candidates, eligible
from slackwater.core.scheduler.placement.filling import Assignment
from slackwater.core.scheduler.placement.pools import Placements
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, Session, Task, Worker

TASKS_A_SLOT = 4
REST_SECONDS, REST_SECONDS_A_TASK = 0.5, 2e-5  # between searches for other clients' tasks


def _is_finishing(worker: Worker) -> bool:
    health = worker.health
    return bool(worker.alive and health.draining and worker.has_tasks) and not health.paused


class LastWork:
    """Only what no staying worker could run. Its replacement may not start until it has gone."""

    def __init__(self, cluster: Cluster, placement: Placements) -> None:
        self._cluster = cluster
        self._placement = placement
        self.script_clients: Callable[[int], Iterable[int]] = lambda _: ()  # by its driver's key
        self._hosts: dict[int, list[Worker]] = {}  # by session: those that wait for its work
        self._others: dict[Task, int] = {}  # that such a session's work needs, each with its number
        self._others_until = 0.0

    def assignments(self) -> list[Assignment]:
        finishing = filter(_is_finishing, self._cluster.retiring)
        clients = {each: own for each in finishing if (own := self._clients_in(each))}
        self._hosts, self._others = {}, self._others if clients else {}
        for host, sessions in clients.items():
            for session in sessions:
                self._hosts.setdefault(session, []).append(host)
        found: list[Assignment] = []
        for placement in dict.fromkeys(self._placement[each.environment] for each in clients):
            while match := self._match(placement.heads()):
                placement.adopt(*match)
                found.append((*match, False))
        for task in list(self._others) if clients else ():
            if task.state == QUEUED and not task.worker and (match := self._match([task])):
                self._placement[match[1].environment].adopt(*match)
                found.append((*match, False))
        return found

    def _find_others(self) -> None:
        """Other clients' unfinished tasks that the awaited sessions' results are made from."""
        cluster, seen = self._cluster, set[Task]()
        self._others = {}
        for number in filter(cluster.sessions.__contains__, self._hosts):
            stack = list(cluster.sessions[number].held.values())
            while stack:
                if (task := stack.pop().task).active and task not in seen:
                    seen.add(task)
                    stack += task.deps
                    if task.group.session.number not in self._hosts:
                        self._others[task] = number
        self._others_until = cluster.now + REST_SECONDS + REST_SECONDS_A_TASK * len(seen)

    def _hosts_of(self, task: Task) -> list[Worker]:
        if (hosts := self._hosts.get(task.group.session.number)) is not None:
            return hosts
        is_due = bool(self._hosts) and self._cluster.now >= self._others_until
        if is_due and self._is_stranded(task):
            self._find_others()
        return self._hosts.get(self._others.get(task, 0), [])

    def takes(self, task: Task, worker: Worker) -> bool:
        """For one that reserves, and so is not in `Placements`."""
        return worker in self._takers(task) and self._is_stranded(task)

    def is_awaited(self, session: Session) -> bool:
        """Whether it is the client of a task or script that a stopping worker waits for."""
        return any(map(_is_finishing, self._hosts.get(session.number, ())))

    def _match(self, tasks: list[Task]) -> tuple[Task, Worker] | None:
        for task in tasks:
            free = (w for w in self._takers(task) if len(w.assigned) < TASKS_A_SLOT * w.slots)
            if (worker := next(free, None)) and self._is_stranded(task):
                return task, worker
        return None

    def _takers(self, task: Task) -> Iterable[Worker]:
        """Those that wait for it. If they can't run it, other stopping workers, which may be
        waiting for them in turn."""
        cluster, hosts = self._cluster, self._hosts_of(task)
        able = [each for each in hosts if eligible(cluster, task, each)]
        return filter(_is_finishing, candidates(cluster, task) if hosts and not able else able)

    def _is_stranded(self, task: Task) -> bool:
        return all(each.retiring for each in candidates(self._cluster, task))

    def _clients_in(self, worker: Worker) -> set[int]:
        sessions = set[int]()
        for key in [*worker.assigned, *worker.seceded]:
            latest = islice(reversed(self._cluster.offspring.get(key, {})), 1)
            sessions.update(child.group.session.number for child in latest)
            sessions.update(self.script_clients(key))
        return sessions
