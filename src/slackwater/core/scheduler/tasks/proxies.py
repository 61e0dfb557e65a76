"""Has workers serve the sections of blocks that only the store has, if those can't be fetched back.

Such a *proxy* is named in directories like a holder, so readers need to know nothing of the store.
"""

from __future__ import annotations

from collections import Counter
from itertools import islice

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task, Worker
from slackwater.exchange.blocks import MOST_PEERS
from slackwater.protocol.store import Object, Proxy

FETCHED_BACK = 0.45  # of the cluster's capacity; below the share at which they would leave again


def to_read_by_range(cluster: Cluster, task: Task) -> list[Result]:
    """An exchange's blocks that only the store has, unless the workers have room for them all."""
    if not cluster.objects.count:
        return []
    blocks = [each for each in task.deps if _is_only_stored(cluster, each)]
    fits = cluster.stored + sum(each.size for each in blocks) < FETCHED_BACK * cluster.capacity
    return [] if fits or not _able(cluster) else blocks


def _is_only_stored(cluster: Cluster, block: Result) -> bool:
    return block.ready and not block.holders and cluster.objects.of(block) is not None


def _is_able(cluster: Cluster, worker: Worker) -> bool:
    is_going = worker.silent or worker.retiring or worker.shunned or worker.unreachable
    return worker.alive and not (is_going or worker.name in cluster.objects.unserved)


def _able(cluster: Cluster) -> list[Worker]:
    """No more than a reader may have links to."""
    able = [each for each in cluster.workers.values() if _is_able(cluster, each)]
    return list(islice(able, 0, None, -(-len(able) // MOST_PEERS) or 1))


class Proxies:
    """Those of one open exchange."""

    def __init__(self, cluster: Cluster, task: Task) -> None:
        self.of: dict[Result, Worker] = {}
        self._cluster = cluster
        self._task = task
        self._counts = Counter[Worker]()
        self._told: dict[Worker, None] = {}
        self._reviewed = cluster.now, 0  # and among how many workers

    @property
    def are_outdated(self) -> bool:
        cluster, (when, workers) = self._cluster, self._reviewed
        if cluster.objects.dropped_at >= when:
            return True
        has_changed = self._counts and workers != len(cluster.workers)
        return bool(has_changed) or not all(_is_able(cluster, each) for each in self._counts)

    def review(self) -> None:
        """A block keeps its proxy, which has had to read it whole, unless that has far too many."""
        cluster, wanted = self._cluster, to_read_by_range(self._cluster, self._task)
        self._reviewed = cluster.now, len(cluster.workers)
        if not (wanted or self.of):
            return
        able, earlier = _able(cluster), self.of.copy()
        most = 2 * len(wanted) // len(able) + 1 if wanted else len(earlier)
        self.of.clear()
        self._counts = counts = Counter[Worker]()
        for block, worker in earlier.items():
            is_fit = counts[worker] < most and _is_able(cluster, worker)
            if is_fit and _is_only_stored(cluster, block):
                self.of[block] = worker
                counts[worker] += 1
        orders: dict[Worker, list[Object]] = {}
        for block in wanted:
            if block not in self.of and (stored := cluster.objects.of(block)):
                self.of[block] = worker = min(able, key=counts.__getitem__)
                counts[worker] += 1
                orders.setdefault(worker, []).append(stored)
        for worker, objects in orders.items():
            self._told[worker] = None
            cluster.tell(worker, Proxy(self._task.key, objects))

    def close(self) -> None:
        for worker in self._told:
            if worker.alive:
                self._cluster.tell(worker, Proxy(self._task.key, []))
