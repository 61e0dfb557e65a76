"""How many workers the present work could use."""

from __future__ import annotations

from itertools import islice
from math import ceil

from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.cluster import SAMPLED_HOT
from slackwater.core.state.records import Group

TARGET_SECONDS = 5.0  # in which the backlog should be done; about twice a worker's start
AWAIT_SECONDS = 3.0  # for which a client that asked for workers is taken to be waiting still
FULLNESS = 0.7  # of their room that results should take, leaving the rest for tasks and copies


class Demand:
    """The more of what the backlog needs and what the kept results need, in average workers."""

    def __init__(self, engine: Engine) -> None:
        self._cluster = engine.cluster
        self._placement = engine.placement
        self._gangs = engine.gangs
        self._progress: dict[Group, tuple[int, float]] = {}  # finished tasks, and since when
        self._awaited = 0, 0.0  # workers, and until when

    def expect(self, workers: int) -> None:
        """A client is waiting for this many, as `scatter` does for one."""
        if workers > len(self._cluster.workers):
            self._awaited = max(workers, self._still_awaited()), self._cluster.now + AWAIT_SECONDS

    def _still_awaited(self) -> int:
        workers, until = self._awaited
        return workers if self._cluster.now < until else 0

    def wanted_workers(self) -> int:
        return max(self._needed(), self._still_awaited())

    def _needed(self) -> int:
        cluster = self._cluster
        workers = cluster.workers.values()
        if cluster.recovering:
            return max(len(workers), 1)
        slots = min(self._seconds_of_work() / TARGET_SECONDS, self._placement.count_ready())
        slots = max(slots, self._gangs.slots_wanted())
        least = int(bool(self._progress or cluster.requested_copies))
        if not workers:
            return least  # their size is not known yet
        room = sum(worker.health.room or worker.memory_limit for worker in workers)
        share = max(slots / cluster.slots, self._kept_bytes() / (FULLNESS * room))
        return max(ceil(share * len(workers)), least)

    def _seconds_of_work(self) -> float:
        """A group's tasks are taken to last at least as long as none of them has finished."""
        now, before, seconds = self._cluster.now, self._progress, 0.0
        self._progress = {}
        for job in self._cluster.jobs.values():
            for group in job.groups.values() if job.active else ():
                if group.active:
                    finished, since = before.get(group, (-1, now))
                    since = since if finished == group.report.tasks else now
                    self._progress[group] = group.report.tasks, since
                    seconds += group.active * max(group.seconds, now - since)
        return seconds

    def _kept_bytes(self) -> int:
        cluster = self._cluster
        if cluster.objects.count and not self._progress:  # at rest, the store can keep its own
            return max(min(self._single_copies(), cluster.stored - cluster.objects.also_held), 0)
        return self._single_copies()

    def _single_copies(self) -> int:
        """Without further copies of shared results, which would grow with every new worker."""
        cluster = self._cluster
        keys = {*islice(reversed(cluster.hot), SAMPLED_HOT)}
        keys.update(islice(cluster.requested_copies, SAMPLED_HOT))
        shared = filter(None, map(cluster.result, keys))
        return cluster.stored - sum(r.size * (len(r.holders) - 1) for r in shared if r.holders)
