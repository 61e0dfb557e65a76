"""How many workers the present work could use."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection
from itertools import islice
from math import ceil, inf
from statistics import median_low
from typing import NamedTuple

from slackwater.config.limits import SCRIPT_PLACES
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.placement.constraints import resources_of
from slackwater.core.scheduler.placement.places import places_of
from slackwater.core.scheduler.placement.rooms import room_of
from slackwater.core.state.cluster import SAMPLED_HOT
from slackwater.core.state.records import Group, Job, Task, Worker
from slackwater.core.state.users import User

TARGET_SECONDS = 5.0  # in which the backlog should be done; about twice a worker's start
AWAIT_SECONDS = 3.0  # for which a client that asked for workers is taken to be waiting still
FULLNESS = 0.7  # of their room that results should take, leaving the rest for tasks and copies
ROUNDING = 1e-9


class _Size(NamedTuple):
    """Of an average worker."""

    slots: float
    room: float
    resources: dict[str, float]
    for_one_task: int  # on the median worker

    @classmethod
    def of(cls, workers: Collection[Worker]) -> _Size:
        count, resources = len(workers), defaultdict[str, float](float)
        for worker in workers:
            for name, amount in worker.resources.items():
                resources[name] += amount / count
        room = sum(each.health.room or each.memory_limit for each in workers)
        slots, most = sum(each.all_slots for each in workers), median_low(map(room_of, workers))
        return cls(slots / count, room / count, resources, most)

    def slots_for(self, task: Task) -> float:
        """How many come with the resources that it needs. None would help if no worker has them."""
        needs = [(n, self.resources.get(name, 0.0)) for name, n in resources_of(task).items() if n]
        if not all(offered for _, offered in needs):
            return 0.0
        return max([1.0, *(self.slots * needed / offered for needed, offered in needs)])


class Demand:
    """The more of what the backlog needs and what the kept results need, in average workers.

    It counts only tasks that a further worker could run, and does not fall as workers are lost.
    """

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._cluster = engine.cluster
        self._sizes: dict[str, _Size] = {}  # by environment, as of when it last had workers
        self._lasted: dict[Group, tuple[int, float]] = {}  # its runs, and seconds with no further
        self._awaited: dict[str, tuple[int, float]] = {}  # workers, and until when

    def expect(self, workers: int, environment: str) -> None:
        """A client is waiting for this many, as `scatter` does for one."""
        placement = self._engine.placement.get(environment)
        if workers > len(placement.pool.workers if placement else ()):
            most = max(workers, self._still_awaited().get(environment, 0))
            self._awaited[environment] = most, self._cluster.now + AWAIT_SECONDS

    def _still_awaited(self) -> dict[str, int]:
        self._awaited = {
            name: it for name, it in self._awaited.items() if self._cluster.now < it[1]
        }
        return {name: workers for name, (workers, _) in self._awaited.items()}

    def wanted_workers(self, by_environment: dict[str, int] | None = None) -> int:
        cluster = self._cluster
        if cluster.recovering:
            return max(len(cluster.workers) + self._engine.recovery.workers_awaited, 1)
        needed = sum((by_environment or self.by_environment()).values())
        return max(needed, int(bool(cluster.requested_copies)))

    def by_environment(self) -> dict[str, int]:
        cluster, jobs = self._cluster, defaultdict[str, list[Job]](list)
        for job in cluster.jobs.values():
            if job.active:
                jobs[job.session.environment].append(job)
        self._time_unfinished()
        kept = self._kept_bytes(is_at_rest=not jobs) / max(cluster.stored, 1)
        names = dict.fromkeys([*self._engine.placement, *jobs, *(awaited := self._still_awaited())])
        return {it: max(self._needed(it, jobs[it], kept), awaited.get(it, 0)) for it in names}

    def _needed(self, environment: str, jobs: list[Job], kept: float) -> int:
        """`kept` is the share of the workers' bytes that must stay."""
        placement = self._engine.placement.get(environment)
        if workers := list(placement.pool.workers) if placement else []:
            self._sizes[environment] = _Size.of(workers)
        if (size := self._sizes.get(environment)) is None:
            return int(bool(jobs))  # the first one will show what they are like
        ready = placement.count_untied() if placement else Counter[User]()
        idled = defaultdict[User, float](float)  # slots that come with resources, and go unused
        for first, count in self._engine.reservations.untied(environment):
            if each := size.slots_for(first):
                ready[first.group.session.principal] += count
                idled[first.group.session.principal] += count * (each - 1)
        work = defaultdict[User, float](float)
        for job in jobs:
            fitting = (
                each for each in job.groups.values() if each.needs.whole <= size.for_one_task
            )
            seconds = sum(group.active * self._seconds(group) for group in fitting)
            work[job.session.principal] += seconds / TARGET_SECONDS
        slots = sum(
            min(work[user], tasks, user.max_slots or inf) * (1 + idled[user] / tasks)
            for user, tasks in ready.items()
        )
        slots = max(slots, self._engine.gangs.slots_wanted(environment))
        by_bytes = kept * sum(each.stored for each in workers) / (FULLNESS * size.room)
        by_work = max(slots / size.slots, self._for_scripts(environment, workers, size))
        return max(ceil(by_work - ROUNDING), ceil(by_bytes), int(bool(jobs)))

    def _for_scripts(self, environment: str, workers: list[Worker], size: _Size) -> float:
        """A submitted script takes no slot, but may keep another from its place for hours."""
        reservations = self._engine.reservations
        tasks = [(t, 1) for t, at in reservations.booked.items() if at.environment == environment]
        waiting = [each for each in reservations.untied(environment) if places_of(each[0])]
        taken = sum(count * places_of(task) for task, count in tasks + waiting)
        taken = max([taken, *(reservations.script_places.needed(it, taken) for it, _ in waiting)])
        offers = [size.resources, *(each.resources for each in workers)]
        most = max(each.get(SCRIPT_PLACES, 0.0) for each in offers)
        return taken / most if most else 0.0

    def _seconds(self, group: Group) -> float:
        runs, lasted = self._lasted.get(group, (-1, 0.0))
        return max(group.seconds, lasted * (runs == group.report.runs))

    def _time_unfinished(self) -> None:
        """A group's tasks last at least as long as all of those that are running have."""
        ages = defaultdict[Group, float](lambda: inf)
        for worker in self._cluster.workers.values():
            for group in {task.group for task in islice(worker.assigned.values(), worker.slots)}:
                ages[group] = min(ages[group], self._cluster.now - worker.busy_since)
        self._lasted = {group: noted for group, noted in self._lasted.items() if group.active}
        for group, age in ages.items():
            self._lasted[group] = group.report.runs, max(age, self._seconds(group))

    def _kept_bytes(self, is_at_rest: bool) -> int:
        cluster = self._cluster
        if cluster.objects.count and is_at_rest:  # the store can keep its own
            return max(min(self._single_copies(), cluster.stored - cluster.objects.also_held), 0)
        return self._single_copies()

    def _single_copies(self) -> int:
        """Without further copies of shared results, which would grow with every new worker."""
        cluster = self._cluster
        keys = {*islice(reversed(cluster.hot), SAMPLED_HOT)}
        keys.update(islice(cluster.requested_copies, SAMPLED_HOT))
        shared = filter(None, map(cluster.result, keys))
        return cluster.stored - sum(r.size * (len(r.holders) - 1) for r in shared if r.holders)
