"""Cuts a cluster into sites, at each of which some of a wide exchange's sources are regrouped.

An output is read from one worker of each site, and a loss costs that site's sources. So there are
as many sites as a reader may have links: see journal/sites.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from itertools import chain, pairwise
from typing import TypeVar

from slackwater.exchange.blocks import MOST_PEERS

LEAST_SITES = 8  # with fewer machines, each is cut into several

T = TypeVar("T")


def sites_of(machines: Sequence[Sequence[T]]) -> list[list[T]]:
    """Takes each machine's workers. A site is a worker, a machine or a run of machines."""
    workers = sum(map(len, machines))
    most = 1 if workers <= MOST_PEERS else -(-workers // LEAST_SITES)
    units = [part for each in machines for part in _cut(each, -(-len(each) // most))]
    return [list(chain(*run)) for run in _cut(units, min(len(units), MOST_PEERS))]


def _cut(items: Sequence[T], count: int) -> list[Sequence[T]]:
    ends = (len(items) * at // max(count, 1) for at in range(count + 1))
    return [items[start:stop] for start, stop in pairwise(ends)]
