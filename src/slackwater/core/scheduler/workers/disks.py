"""Divides a file system's free space among the workers that spill to it."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable

from slackwater.core.state.records import Worker


def shares_of_room(workers: Iterable[Worker]) -> dict[Worker, float]:
    """The part of its `disk_room` that each could have if all filled their disks together.

    Those that could have all of it are left out.
    """
    by_disk = defaultdict[int, list[Worker]](list)
    for worker in workers:
        if worker.health.file_system:
            by_disk[worker.health.file_system].append(worker)
    shares: dict[Worker, float] = {}
    for sharers in (each for each in by_disk.values() if len(each) > 1):
        reports = [each.health for each in sharers]
        free = max(each.disk_free for each in reports)  # they were measured at different times
        there_is = free + sum(each.disk_warm for each in reports)
        if there_is < (claimed := sum(each.disk_room for each in reports)):
            shares |= dict.fromkeys(sharers, there_is / claimed)
    return shares
