"""Lets a worker that was told to stop run what its own tasks and scripts wait for."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from itertools import islice

from slackwater.core.scheduler.placement.constraints import candidates, eligible
from slackwater.core.scheduler.placement.filling import Assignment
from slackwater.core.scheduler.placement.pools import Placements
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker

TASKS_A_SLOT = 4


def _is_finishing(worker: Worker) -> bool:
    return bool(worker.health.draining and worker.has_tasks) and not worker.health.paused


class LastWork:
    """Only what no staying worker could run. Its replacement may not start until it has gone."""

    def __init__(self, cluster: Cluster, placement: Placements) -> None:
        self._cluster = cluster
        self._placement = placement
        self.script_clients: Callable[[int], Iterable[int]] = lambda _: ()  # by its driver's key

    def assignments(self) -> list[Assignment]:
        found: list[Assignment] = []
        for worker in filter(_is_finishing, self._cluster.retiring):
            placement, sessions = self._placement[worker.environment], self._clients_in(worker)
            while sessions and len(worker.assigned) < TASKS_A_SLOT * worker.slots:
                own = (each for each in placement.heads() if each.group.session.number in sessions)
                able = (each for each in own if self._falls_to(each, worker))
                if (task := next(able, None)) is None:
                    break
                placement.adopt(task, worker)
                found.append((task, worker, False))
        return found

    def takes(self, task: Task, worker: Worker) -> bool:
        """For one that reserves, and so is not in `Placements`."""
        is_own = _is_finishing(worker) and task.group.session.number in self._clients_in(worker)
        return is_own and self._falls_to(task, worker)

    def _falls_to(self, task: Task, worker: Worker) -> bool:
        able = candidates(self._cluster, task)
        return eligible(self._cluster, task, worker) and all(each.retiring for each in able)

    def _clients_in(self, worker: Worker) -> set[int]:
        sessions = set[int]()
        for key in [*worker.assigned, *worker.seceded]:
            latest = islice(reversed(self._cluster.offspring.get(key, {})), 1)
            sessions.update(child.group.session.number for child in latest)
            sessions.update(self.script_clients(key))
        return sessions
