"""Keeps a worker's resources for a task that asks for much, while narrower ones overtake it."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from slackwater.core.scheduler.placement.constraints import candidates, resources_of
from slackwater.core.scheduler.placement.queues import priority
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RESERVING, Task, Worker
from slackwater.core.state.users import User

FIRST_SECONDS = 30.0  # for which a worker is kept


@dataclass(slots=True)
class _Earmark:
    worker: Worker
    seconds: float
    until: float


def _is_wider(task: Task, other: Task) -> bool:
    """In some resource that both take, and narrower in none."""
    theirs = resources_of(other)
    excess = [n - theirs[name] for name, n in resources_of(task).items() if theirs.get(name)]
    return bool(excess) and max(excess) > 0 <= min(excess)


class Earmarks:
    """The tasks that are in its way may never end, or may wait for the narrower ones. So an earmark
    lapses for as long as it has held, and is then made again for twice as long."""

    def __init__(self, cluster: Cluster, usage: Callable[[User], float]) -> None:
        self._cluster = cluster
        self._usage = usage
        self._marks: dict[Task, _Earmark] = {}
        self._in_force: dict[Worker, list[Task]] = {}

    def review(
        self, waiting: Iterable[Task], booked: Iterable[Task], load: Callable[[Worker], int]
    ) -> None:
        """`booked` has one of each kind of task that has lately been given a worker."""
        now, former = self._cluster.now, self._marks
        self._marks, self._in_force = {}, {}
        for task in waiting:
            mark = former.get(task)
            if mark and not mark.worker.open:
                mark = None
            is_due = mark is None or now > mark.until + mark.seconds
            if is_due and any(_is_wider(task, each) for each in booked):
                mark = self._next_mark(task, mark, load)
            if mark:
                self._marks[task] = mark
                if now < mark.until:
                    self._in_force.setdefault(mark.worker, []).append(task)

    def _next_mark(
        self, task: Task, last: _Earmark | None, load: Callable[[Worker], int]
    ) -> _Earmark | None:
        """On the worker with the fewest tasks in its way, and not the last one again."""
        tried, seconds = (last.worker, 2 * last.seconds) if last else (None, FIRST_SECONDS)
        able = (each for each in candidates(self._cluster, task) if each.open)
        worker = min(able, key=lambda each: (each is tried, load(each)), default=None)
        return _Earmark(worker, seconds, self._cluster.now + seconds) if worker else None

    def ahead_of(self, task: Task, worker: Worker) -> list[Task]:
        """Those that it must leave room for there. A nested one's parent may be in their way."""
        if worker not in self._in_force or (task.options and task.options.depth):
            return []
        waiting = (each for each in self._in_force[worker] if each.state == RESERVING)
        return [each for each in waiting if _is_wider(each, task) and self._precedes(each, task)]

    def _precedes(self, task: Task, other: Task) -> bool:
        user, others = task.group.session.principal, other.group.session.principal
        if user is not others:
            return self._usage(user) <= self._usage(others)
        if priority(task) != priority(other):
            return priority(task) > priority(other)
        return task.group.session is not other.group.session or task.key < other.key
