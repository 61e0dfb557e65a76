"""Failure domains: the workers that one fault may take together. See journal/zones.md."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import chain, zip_longest

from slackwater.core.state.records import Worker

DOMINANT_SHARE = 0.75  # of the workers, past which the others could not hold a zone's second copies


class Domains:
    """Keeps `Worker.domain`, which the policies' second copies must leave.

    That is its zone. It is its machine if it names none, or if its zone is most of the cluster.
    """

    def __init__(self, workers: dict[str, Worker]) -> None:
        self.zones: Counter[str] = Counter()  # workers, in each that is named
        self.regroupings = 0  # times that a zone has become a domain, or stopped being one
        self._workers = workers
        self._counts: Counter[str] = Counter()
        self._apart: set[str] = set()  # the zones that are domains

    def __len__(self) -> int:
        return len(self._counts)

    @property
    def has_zones(self) -> bool:
        return len(self.zones) > 1

    def joined(self, worker: Worker) -> None:
        self.zones.update(filter(None, [worker.zone]))
        self._place(worker)
        self._review()

    def left(self, worker: Worker) -> None:
        self.zones -= Counter([worker.zone])
        self._counts[worker.domain] -= 1
        if not self._counts[worker.domain]:
            del self._counts[worker.domain]
        self._review()

    def widest(self, worker: Worker) -> str:
        """What the copies that a user asks for must leave: its zone, however large that is."""
        return _named(worker.zone) if worker.zone and self.has_zones else worker.host

    def spread(self, workers: Iterable[Worker]) -> tuple[bool, bool]:
        """Whether they are in several zones, where there are several, and on several machines."""
        places = [(self.widest(each), each.host) for each in workers]
        zones, hosts = ({place[at] for place in places} for at in (0, 1))
        return len(zones) > 1, len(hosts) > 1

    def _place(self, worker: Worker) -> None:
        worker.domain = _named(worker.zone) if worker.zone in self._apart else worker.host
        self._counts[worker.domain] += 1

    def _review(self) -> None:
        most = DOMINANT_SHARE * len(self._workers) if self.has_zones else 0
        if (apart := {zone for zone, count in self.zones.items() if count <= most}) != self._apart:
            self._apart = apart
            self.regroupings += 1
            self._counts.clear()
            for worker in self._workers.values():
                self._place(worker)


def _named(zone: str) -> str:
    return f"zone {zone}"  # as no host can be


def zone_by_zone(workers: Iterable[Worker]) -> list[Worker]:
    """One from each zone in turn, and otherwise in the same order."""
    zones: dict[str, list[Worker]] = {}
    for worker in workers:
        zones.setdefault(worker.zone, []).append(worker)
    return list(filter(None, chain.from_iterable(zip_longest(*zones.values()))))
