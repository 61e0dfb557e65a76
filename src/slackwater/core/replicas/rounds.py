"""Goes round all that the workers hold, a slice at a time, so that nothing is missed for good."""

from __future__ import annotations

from itertools import islice

from slackwater.core.replicas.tuning import ROUND_REST_SECONDS, ROUND_SLICE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker


def slice_of(worker: Worker, start: int, count: int) -> list[Result]:
    """Of its results, oldest first. Any that go shift the rest, so a scan must come round."""
    return list(islice(worker.held.values(), start, start + count))


class Rounds:
    """No event says that a result's copies have come to share a domain, or that it now matters."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._workers: list[Worker] = []  # that this round has yet to finish, the next last
        self._position = 0
        self._rests_until = cluster.now + ROUND_REST_SECONDS
        self._regroupings = 0

    def next_slice(self) -> list[Result]:
        cluster, found = self._cluster, list[Result]()
        is_due = cluster.now >= self._rests_until or self._regroupings < cluster.domains.regroupings
        if is_due and not self._workers and len(cluster.domains) > 1:
            self._workers = list(cluster.workers.values())
            self._regroupings = cluster.domains.regroupings
        while self._workers and (wanted := ROUND_SLICE - len(found)):
            found += (some := slice_of(self._workers[-1], self._position, wanted))
            self._position += len(some)
            if len(some) < wanted:
                self._workers.pop()
                self._position, self._rests_until = 0, cluster.now + ROUND_REST_SECONDS
        return found
