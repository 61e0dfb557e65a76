"""Lets a worker that was told to stop run what its own tasks and scripts wait for."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from itertools import islice

from slackwater.core.scheduler.placement.constraints import eligible
from slackwater.core.scheduler.placement.filling import Assignment
from slackwater.core.scheduler.placement.pools import Placements
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker

TASKS_A_SLOT = 4  # as windows are filled only once a tick


class LastWork:
    """Only while no worker of its environment is staying. Otherwise they go there as usual."""

    def __init__(self, cluster: Cluster, placement: Placements) -> None:
        self._cluster = cluster
        self._placement = placement
        self.script_clients: Callable[[int], Iterable[int]] = lambda _: ()  # by its driver's key

    def assignments(self) -> list[Assignment]:
        cluster, found = self._cluster, list[Assignment]()
        hosts = [each for each in cluster.retiring if each.health.draining and each.has_tasks]
        if not hosts:
            return found
        served = {each.environment for each in cluster.workers.values() if not each.retiring}
        for worker in hosts:
            if worker.environment in served or worker.health.paused:
                continue
            placement, sessions = self._placement[worker.environment], self._clients_in(worker)
            while sessions and len(worker.assigned) < TASKS_A_SLOT * worker.slots:
                own = (each for each in placement.heads() if each.group.session.number in sessions)
                if (
                    task := next((each for each in own if self._may_run(each, worker)), None)
                ) is None:
                    break
                placement.adopt(task, worker)
                found.append((task, worker, False))
        return found

    def _clients_in(self, worker: Worker) -> set[int]:
        sessions = set[int]()
        for key in [*worker.assigned, *worker.seceded]:
            latest = islice(reversed(self._cluster.offspring.get(key, {})), 1)
            sessions.update(child.group.session.number for child in latest)
            sessions.update(self.script_clients(key))
        return sessions

    def _may_run(self, task: Task, worker: Worker) -> bool:
        """What must not be cut short is not begun so near a deadline."""
        is_delicate = task.is_once or (task.made and task.has_effect)
        return not is_delicate and eligible(self._cluster, task, worker)
