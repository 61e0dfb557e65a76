"""Grants the leases under which workers' tasks run, and says when a lost worker's has run out."""

from __future__ import annotations

from math import inf

from slackwater.core.scheduler.tuning import LEASE_SHARE, LONGEST_LEASE_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.tasks import Lease, Renew


class Leases:
    """The only writer of `Worker.lease_ends`, but for the last leases of `Parting`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def renew(self, worker: Worker, renew: Renew) -> None:
        """Not while recovering: the worker must first be told which of its runs may go on."""
        cluster = self._cluster
        worker.renewal = renew
        if not cluster.recovering:
            usual = LEASE_SHARE * cluster.settings.worker_timeout
            seconds = max(usual, min(renew.seconds, LONGEST_LEASE_SECONDS))
            worker.lease_ends = max(worker.lease_ends, cluster.now + seconds / LEASE_SHARE)
            cluster.tell(worker, Lease(renew.asked, seconds))

    def inherit(self, worker: Worker) -> None:
        """It has joined with runs, perhaps under an earlier scheduler's lease."""
        inherited = self._cluster.started + self._cluster.settings.worker_timeout
        worker.lease_ends = max(worker.lease_ends, inherited)

    def carry_over(self, earlier: Worker, worker: Worker) -> None:
        """The same process has connected again."""
        worker.lease_ends = max(worker.lease_ends, earlier.lease_ends)

    def has_run_out(self, worker: Worker) -> bool:
        """Whether a lost worker's runs are certain to be held still. Asked until they are."""
        return worker.lease_ends <= self._cluster.now

    def was_granted(self, worker: Worker) -> bool:
        """If not, none of its runs has begun."""
        return worker.lease_ends != -inf
