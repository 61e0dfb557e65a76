"""Results that workers keep although the state folder does not know them."""

from __future__ import annotations

from collections.abc import Generator, Iterable

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.pauses import UNCLAIMED
from slackwater.protocol.workers import DeleteUnclaimed


def with_unclaimed(lack: str, workers: Iterable[Worker]) -> str:
    """Adds to the reason for these workers' lack of room."""
    return f"{lack}. {UNCLAIMED}" if any(each.health.unclaimed for each in workers) else lack


def unclaimed_bytes(cluster: Cluster) -> dict[str, int]:
    workers = cluster.workers.values()
    return {each.name: each.health.unclaimed for each in workers if each.health.unclaimed}


def delete_unclaimed(cluster: Cluster) -> Generator[None, None, dict[str, int]]:
    """Returns the bytes that each worker has deleted. One that is lost meanwhile is left out."""
    sizes = {worker: worker.health.unclaimed for worker in cluster.workers.values()}
    for worker in sizes:
        cluster.tell(worker, DeleteUnclaimed())
    for worker in sizes:
        while worker.alive and worker.health.unclaimed:
            yield
    return {each.name: size for each, size in sizes.items() if size and not each.health.unclaimed}
