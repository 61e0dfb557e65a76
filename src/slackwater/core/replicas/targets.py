"""Chooses the workers that get the copies which users order."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from heapq import heapify, heappop, heappush

from slackwater.core.replicas.tuning import ORDER_SECONDS
from slackwater.core.state.records import Result, Worker

_Heap = list[tuple[float, int, Worker]]
NEARBY_PASSED = 128  # workers on machines that have a copy, in the search for one on another


def room_of(worker: Worker) -> int:
    return worker.memory_limit - worker.health.overhead


def is_on_disks_only(result: Result) -> bool:
    """Whether no holder's memory could have it. Its copies then go from disk to disk."""
    holders = () if result.literal else result.holders or ()
    return bool(holders) and all(result.size > room_of(each) for each in holders)


class Targets:
    """Open workers, emptiest first. Those that have lately declined come last, the latest last."""

    def __init__(self, workers: Iterable[Worker], now: float) -> None:
        self._now = now
        self._zones: dict[str, _Heap] = {}
        for at, worker in enumerate(workers):
            if worker.open:
                self._zones.setdefault(worker.zone, []).append((self._fullness(worker), at, worker))
        for heap in self._zones.values():
            heapify(heap)

    def choose(self, result: Result, count: int, beside: list[Worker]) -> list[Worker]:
        """Workers that lack a result, in other zones and on other machines than those `beside`."""
        hosts, copies = {each.host for each in beside}, Counter(each.zone for each in beside)
        zones, chosen = dict(self._zones), list[Worker]()

        def rank(zone: str) -> tuple[bool, int, float]:
            fullness, _, emptiest = zones[zone][0]
            return self._resting(emptiest) > 0, copies[zone], fullness

        while zones and len(chosen) < count:
            zone, share = min(zones, key=rank), max((count - len(chosen)) // len(zones), 1)
            chosen += (taken := _take(zones[zone], result, share, hosts, set(chosen)))
            copies[zone] += len(taken)
            if len(taken) < share:
                del zones[zone]
        return chosen

    def _fullness(self, worker: Worker) -> float:
        others = (worker.health.on_disk + worker.health.task_memory) / worker.memory_limit
        return worker.load + others + self._resting(worker)

    def _resting(self, worker: Worker) -> float:
        return max(worker.declined_at + ORDER_SECONDS - self._now, 0.0)


def _take(
    heap: _Heap, result: Result, count: int, hosts: set[str], taken: set[Worker]
) -> list[Worker]:
    """On machines other than `hosts` where there are any."""
    seen, to_disk = [], is_on_disks_only(result)
    chosen: list[Worker] = []
    nearby: list[Worker] = []
    while heap and len(chosen) < count and len(nearby) < count + NEARBY_PASSED:
        seen.append(heappop(heap))
        worker = seen[-1][2]
        if result.key in worker.held or result.key in worker.asked or worker in taken:
            continue
        if result.size < (worker.health.disk_room if to_disk else worker.memory_limit):
            (nearby if worker.host in hosts else chosen).append(worker)
            hosts.add(worker.host)
    chosen = (chosen + nearby)[:count]
    for fullness, index, worker in seen:
        added = result.size / worker.memory_limit if worker in chosen else 0
        heappush(heap, (fullness + added, index, worker))
    return chosen
