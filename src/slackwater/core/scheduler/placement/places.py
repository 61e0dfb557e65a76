"""Keeps some places for submitted scripts free, as one may run for hours and never gives way."""

from __future__ import annotations

from collections import defaultdict
from math import ceil, inf

from slackwater.config.limits import SCRIPT_PLACES
from slackwater.core.scheduler.placement.constraints import resources_of
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.core.state.users import User

KEPT_ONE_IN = 5
CLOSED_SECONDS = 30.0  # for which a disk that has refused a script gets no other of that user


def places_of(task: Task) -> float:
    """Without the sliver that a script's own script takes."""
    return round(resources_of(task).get(SCRIPT_PLACES, 0.0), 6)


class Places:
    """An environment's last fifth is for users who have none, and its very last is for a user
    with a least number of slots. Neither binds a lone user, or keeps every place empty."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._booked: dict[Task, Worker] = {}
        self._counts: dict[str, tuple[float, dict[User, float]]] = {}  # by environment
        self._closed: dict[tuple[User, int], float] = {}  # until when, by the worker's process

    def close(self, task: Task, process: int) -> None:
        now = self._cluster.now
        self._closed = {each: until for each, until in self._closed.items() if until > now}
        self._closed[task.group.session.principal, process] = now + CLOSED_SECONDS

    def is_closed(self, task: Task, worker: Worker) -> bool:
        user = task.group.session.principal
        return self._closed.get((user, worker.process), -inf) > self._cluster.now

    def book(self, task: Task, worker: Worker) -> None:
        if places_of(task):
            self._booked[task] = worker
            self.recount()

    def release(self, task: Task) -> None:
        if self._booked.pop(task, None) is not None:
            self.recount()

    def recount(self) -> None:
        self._counts.clear()

    def admits(self, task: Task) -> bool:
        if not (wanted := places_of(task)):
            return True
        total, held = self._count(task.group.session.environment)
        return not held or self.needed(task, sum(held.values()) + wanted) <= total

    def awaited(self, task: Task) -> str:
        """What a queued script waits for, in words, if that is a place."""
        total, held = self._count(task.group.session.environment)
        if sum(held.values()) + places_of(task) > total:
            return "a worker with room for another script"
        if not self.admits(task):
            return "more room for scripts, as the last is kept for other users"
        user, now = task.group.session.principal, self._cluster.now
        if any(each is user and until > now for (each, _), until in self._closed.items()):
            return "a worker whose spill disk has room for it"
        return ""

    def needed(self, task: Task, taken: float) -> float:
        """How many there must be for this task to start, if so many are then taken."""
        session, users = task.group.session, self._cluster.users.values()
        user, (_, held) = session.principal, self._count(session.environment)
        if user in held:
            is_alone = all(each is user or not each.name for each in users)
            return taken if is_alone else taken + ceil(taken / (KEPT_ONE_IN - 1))
        is_owed = any(each.min_slots and each not in held for each in users)
        return taken + bool(held and is_owed and not user.min_slots)

    def _count(self, environment: str) -> tuple[float, dict[User, float]]:
        """All its places, and those that each user holds. A leaving worker has no free ones."""
        if environment not in self._counts:
            workers = (w for w in self._cluster.workers.values() if w.environment == environment)
            staying = dict.fromkeys(w for w in workers if not (w.retiring or w.health.draining))
            total = sum(each.resources.get(SCRIPT_PLACES, 0.0) for each in staying)
            held = defaultdict[User, float](float)
            for task, worker in self._booked.items():
                if worker.environment == environment:
                    held[task.group.session.principal] += places_of(task)
                    total += places_of(task) * (worker not in staying)
            self._counts[environment] = total, dict(held)
        return self._counts[environment]
