"""Lays the cluster's slots out by zone, machine and name, as a whole and site by site."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import groupby

from slackwater.core.state.records import Worker
from slackwater.exchange.sites import sites_of

ONE_MACHINE = 0.75  # of a part's slots; with that many on one machine, it keeps to that machine

Slots = list[Worker]  # each worker as many times as it weighs


class Layout:
    """Leaves out retiring workers. Those that `earlier` has keep their weights."""

    def __init__(self, workers: Iterable[Worker], earlier: dict[Worker, int]) -> None:
        workers = sorted(workers, key=lambda w: (w.zone, w.host, w.name))
        self.weights = {each: earlier.get(each, _weight(each)) for each in workers}
        staying = [each for each in workers if not each.retiring]
        self.slots = self._slots_of(staying)
        self.sites: dict[Worker, Slots] = {}  # each worker's own
        for site in sites_of([[*each] for _, each in groupby(staying, lambda w: w.host)]):
            self.sites.update(dict.fromkeys(site, self._slots_of(site)))

    def site_of_most(self, workers: Iterable[Worker]) -> Slots:
        firsts = Counter(self.sites[each][0] for each in workers if each in self.sites)
        return self.sites[firsts.most_common(1)[0][0]] if firsts else []

    def _slots_of(self, workers: list[Worker]) -> Slots:
        return [each for each in workers for _ in range(self.weights[each])] or workers


def part(slots: Slots, index: int, count: int) -> list[Worker]:
    """The workers in one of so many equal parts."""
    start, stop = (len(slots) * each // count for each in (index, index + 1))
    slots = slots[start : max(stop, start + 1)]
    for host, share in Counter(each.host for each in slots).most_common(1):
        if share >= ONE_MACHINE * len(slots):
            slots = [each for each in slots if each.host == host]
    return list(dict.fromkeys(slots))


def _weight(worker: Worker) -> int:
    """Its slots, or fewer in proportion as it is slow."""
    return worker.slots if worker.slow is None else round(worker.slots / max(worker.slow))
