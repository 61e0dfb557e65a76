"""Finds the few machines that are about to run out of disk, while most have plenty."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection
from heapq import nlargest
from statistics import median_low

from slackwater.core.state.records import Worker

NEARLY_FULL = 0.7  # of a machine's room for results, in memory and on disk
FAR_FULLER = 2.0  # times the usual machine's share
ONE_FULL_IN = 4  # machines at most, or too many cores would go without work


def far_fuller(workers: Collection[Worker]) -> dict[str, float]:
    """Each with its share of its room, over the most that is not far fuller."""
    if not any(w.spilled_bytes and w.stored >= NEARLY_FULL * w.capacity for w in workers):
        return {}
    stored, capacity = Counter[str](), Counter[str]()
    for worker in workers:
        stored[worker.host] += worker.stored
        capacity[worker.host] += worker.capacity
    shares = {host: stored[host] / max(room, 1) for host, room in capacity.items()}
    most = max(NEARLY_FULL, FAR_FULLER * median_low(shares.values()))
    fullest = nlargest(len(shares) // ONE_FULL_IN, shares, key=shares.__getitem__)
    return {host: shares[host] / most for host in fullest if shares[host] > most}
