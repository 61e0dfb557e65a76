"""One Placement for each environment, so that no rule of placement can cross between two."""

from __future__ import annotations

from collections import Counter

from slackwater.core.scheduler.placement.dispatch import Placement
from slackwater.core.scheduler.placement.filling import Assignment
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session, Task, Worker


class Placements(dict[str, Placement]):
    """A ready task goes to that of its session, and a window belongs to that of its worker."""

    def __init__(self, cluster: Cluster, by_memory: bool) -> None:
        self._cluster = cluster
        self._by_memory = by_memory
        self.has_new_pool = False  # one has its first worker; `Environments` resets this

    def __missing__(self, environment: str) -> Placement:
        placement = self[environment] = Placement(self._cluster, self._by_memory)
        return placement

    @property
    def busy(self) -> bool:
        for each in self.values():  # noqa: SIM110  asked several times in every turn
            if each.busy:
                return True
        return False

    @property
    def idle_workers(self) -> int:
        count = 0
        for each in self.values():
            count += each.idle_workers
        return count

    def count_ready(self) -> int:
        return sum(each.count_ready() for each in self.values())

    def parked(self) -> list[Task]:
        return [task for each in self.values() for task in each.parked()]

    def idle_slots(self) -> Counter[Session]:
        return sum((each.pacing.idle_slots() for each in self.values()), Counter[Session]())

    def longest_wait(self, now: float) -> float:
        return max([0.0, *[each.turns.longest_wait(now) for each in self.values() if each.turns]])

    def home(self, task: Task) -> Worker | None:
        return self[task.group.session.environment].home(task)

    def adopt(self, task: Task, worker: Worker) -> None:
        self[worker.environment].adopt(task, worker)

    def remove(self, task: Task) -> None:
        if task.worker is not None:
            self[task.worker.environment].remove(task)

    def opened(self, worker: Worker) -> None:
        self._of(worker).opened(worker)

    def closed(self, worker: Worker) -> list[Task]:
        return self._of(worker).closed(worker)

    def assignments(self, behind: bool = False) -> list[Assignment]:
        found = []
        for each in self.values():
            found += each.assignments(behind)
        return found

    def steal(self) -> None:
        for each in self.values():
            each.steal()

    def tick(self) -> None:
        speeds = self._cluster.speeds
        were_slow = list(speeds.spared)
        speeds.review()
        for environment, each in list(self.items()):
            each.tick([*were_slow, *speeds.spared])
            if not (each.pool.workers or each.count_ready()):
                del self[environment]

    def hand_on(self, environment: str) -> None:
        """It has no workers, and some of its sessions have gone over to others."""
        for task in self.pop(environment).unplaced() if environment in self else ():
            self[task.group.session.environment].add([task])

    def _of(self, worker: Worker) -> Placement:
        placement = self[worker.environment]
        self.has_new_pool |= not placement.pool.workers
        return placement
