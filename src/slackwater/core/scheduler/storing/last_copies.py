"""Lets the last workers give up what the state folder has, which never goes to the store.

The folder vouches as any holder does: its copy is on record, and is read whole after the drop
was proposed. Until then the worker keeps its own, and spills it if it must stop.
"""

from __future__ import annotations

from dataclasses import dataclass, field
from functools import partial

from slackwater.config.limits import MIB
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.scheduler.storing.deposits import PATIENCE_SECONDS, RETRY_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker

SLOWEST_READ = 10 * MIB  # a second, that a worker waits for


@dataclass(slots=True)
class _Check:
    since: float
    drops: dict[Worker, tuple[int, str]] = field(default_factory=dict)  # copy's number, and reason
    is_reading: bool = False
    retry_at: float = 0.0


class LastCopies:
    def __init__(self, cluster: Cluster, arbiter: Arbiter) -> None:
        self._cluster = cluster
        self._arbiter = arbiter
        self._checks: dict[int, _Check] = {}  # by key
        self._due: list[int] = []
        self._vouched_at = 0.0

    def may_go(self, result: Result) -> bool:
        """Whether its worker should wait for that."""
        if not (result.literal or result.kept) or self._cluster.staying:
            return False
        if (check := self._checks.get(result.key)) is None:
            return True
        waited = self._cluster.now - max(check.since, self._vouched_at)
        return waited < PATIENCE_SECONDS + result.size / SLOWEST_READ * check.is_reading

    def propose(self, result: Result, worker: Worker, reason: str) -> None:
        cluster = self._cluster
        check = self._checks.setdefault(result.key, _Check(cluster.now))
        if check.is_reading or cluster.now < check.retry_at:
            return
        if not check.drops:
            cluster.history.after_disk(partial(self._recorded, result.key))
            cluster.history.awaited = True
        check.drops[worker] = (result.holders or {})[worker], reason

    def take_due(self) -> list[Result]:
        """For the driver to read back."""
        if not self._due:
            return []
        keys, self._due = self._due, []
        for key in keys:
            if self._cluster.result(key) is None:
                del self._checks[key]
        return list(self._cluster.results(keys))

    def was_read(self, key: int, whole: bool) -> None:
        cluster, check = self._cluster, self._checks.pop(key)
        if not (whole and (result := cluster.result(key)) and result.ready):
            self._checks[key] = _Check(check.since, retry_at=cluster.now + RETRY_SECONDS)
        elif not cluster.staying:
            for worker, (copy, reason) in check.drops.items():
                if (result.holders or {}).get(worker) == copy and worker.alive:
                    self._vouched_at = cluster.now
                    self._arbiter.commit(result, worker, f"{reason}; the state folder has it whole")

    def cycle(self) -> None:
        """Forgets the failures of those that nobody has proposed since."""
        lately = self._cluster.now - PATIENCE_SECONDS
        self._checks = {k: c for k, c in self._checks.items() if c.drops or c.retry_at > lately}

    def _recorded(self, key: int) -> None:
        self._checks[key].is_reading = True
        self._due.append(key)
