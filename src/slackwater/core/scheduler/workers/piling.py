"""Keeps a shuffle's outputs from piling up on the few workers that are not kept waiting."""

from __future__ import annotations

from collections import Counter
from itertools import islice

from slackwater.core.scheduler.base.tuning import FAILED_RELAY_SECONDS
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Worker

BEHIND = 0.5  # of their own shares, so that a machine which is twice as fast is never held
STILL_SECONDS, STILL_TIMES = 0.2, 4  # and times a task's usual time, with none finished
REST_SECONDS_A_WORKER = 1e-3  # after a look at what each one keeps
SAMPLED = 16  # workers, which stand for all


class Piling:
    """Once most of a shuffle's readers stand still, a worker that already keeps its whole share
    of the outputs takes no task. Its disk would fill, and it would set the pace of every later
    step. That ends when they have caught up, or have had time for a detour or a verdict."""

    def __init__(self, cluster: Cluster, membership: Membership) -> None:
        self._cluster = cluster
        self._membership = membership
        self._since: dict[Group, float] = {}  # when a worker first got ahead
        self._ahead: set[Worker] = set()
        self._rests_until = cluster.now

    def tick(self) -> None:
        cluster, workers = self._cluster, self._cluster.workers.values()
        if cluster.now < self._rests_until:
            return
        self._since = {group: at for group, at in self._since.items() if group.active}
        group = self._held_up_group()
        self._rests_until = cluster.now + bool(group) * REST_SECONDS_A_WORKER * len(workers)
        ahead = [each for each in workers if self._has(each, 1, group)] if group else []
        if ahead or self._ahead:
            self._ahead = set(ahead)
            for worker in cluster.workers.values():
                if worker.is_ahead != (worker in self._ahead):
                    worker.is_ahead = not worker.is_ahead
                    self._membership.review(worker)

    def _held_up_group(self) -> Group | None:
        cluster, now = self._cluster, self._cluster.now
        sample = [*islice(cluster.workers.values(), 0, None, len(cluster.workers) // SAMPLED + 1)]
        behind = Counter[Group]()
        for worker in sample:
            task = next(iter(worker.assigned.values()), None)
            if task and any(dep.task.exchange for dep in islice(task.deps, SAMPLED)):
                group = task.group
                is_still = now - worker.busy_since > STILL_SECONDS + STILL_TIMES * group.seconds
                if is_still or self._ahead:
                    behind[group] += not self._has(worker, BEHIND, group)
        for group, count in behind.most_common(1) if len(cluster.hosts) > 2 else ():
            if 2 * count > len(sample):
                since = (
                    self._since.setdefault(group, now) if self._ahead else self._since.get(group)
                )
                return group if since is None or now < since + FAILED_RELAY_SECONDS else None
        return None

    def _has(self, worker: Worker, shares: float, group: Group) -> bool:
        """Whether it keeps so many times its share. Tiny results take no room."""
        least = shares * worker.slots * max(group.live / self._cluster.slots, 1)
        kept = (each.group is group and each.data is None for each in worker.held.values())
        return len(worker.held) >= least and sum(kept) >= least
