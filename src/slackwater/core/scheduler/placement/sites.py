"""Gives each group of an exchange's sources a site, where it is made and regrouped.

A site is a worker, a machine, or a run of machines: see graph/grids.py. Groups are dealt in
proportion to slots, and those of a site that loses a worker are dealt again, among all sites.
"""

from __future__ import annotations

from collections import defaultdict
from dataclasses import dataclass
from itertools import groupby

from slackwater.core.state.records import Job, Worker

Slots = list[Worker]  # each worker once for each of its slots, by machine and name


@dataclass(slots=True)
class Seat:
    """Where one group is."""

    site: Slots
    start: float  # of its makers, as a share of the site; they follow those of the last group
    share: float

    def makers(self) -> Slots:
        count = len(self.site)
        start, stop = (round(count * each) for each in (self.start, self.start + self.share))
        return [self.site[at % count] for at in range(start, max(stop, start + 1))]


class Sites:
    def __init__(self) -> None:
        self._slots: Slots = []
        self._sites: dict[int, list[Slots]] = {}  # by span
        self._seats: dict[Job, dict[int, Seat]] = {}  # by group

    def lay_out(self, slots: Slots) -> None:
        """Takes the cluster as it is now. A group whose site is still whole keeps its seat."""
        if slots != self._slots:
            self._slots, self._sites = slots, {}
            for seats in self._seats.values():
                for group, seat in list(seats.items()):
                    if not all(each.alive and not each.retiring for each in seat.site):
                        del seats[group]

    def forget_idle_jobs(self) -> None:
        self._seats = {job: seats for job, seats in self._seats.items() if job.active}

    def seat(self, job: Job, group: int, span: int, parts: int) -> Seat:
        """Its sources are made in one of so many parts of its site."""
        seats = self._seats.setdefault(job, {})
        if group not in seats:
            taken: defaultdict[Worker, list[float]] = defaultdict(list)
            for seat in seats.values():
                taken[seat.site[0]].append(seat.share)
            site = min(self._find(span), key=lambda each: (len(taken[each[0]]) + 0.5) / len(each))
            seats[group] = Seat(site, sum(taken[site[0]]), 1 / parts)
        return seats[group]

    def _find(self, span: int) -> list[Slots]:
        """`span` is the machines in a site, or 0 if each worker is one."""
        if span not in self._sites:
            units = [[*each] for _, each in groupby(self._slots, lambda w: w.host if span else w)]
            count = -(-len(units) // max(span, 1))
            self._sites[span] = sites = [Slots() for _ in range(count)]
            for at, unit in enumerate(units):
                sites[at * count // len(units)] += unit
        return self._sites[span]
