"""A graph's edges as two arrays, so that millions of them cost neither objects nor the GIL."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slackwater.graph import native

Numbers = NDArray[np.int32]


@dataclass(slots=True)
class Edges:
    """`owners[i]` takes the result of `needed[i]`. An owner's edges are in argument order."""

    size: int  # nodes
    owners: Numbers
    needed: Numbers

    def where(self, chosen: NDArray[np.bool_] | NDArray[np.integer]) -> Edges:
        if chosen.dtype != np.bool_:
            return Edges(self.size, self.owners.take(chosen), self.needed.take(chosen))
        if (count := np.count_nonzero(chosen)) == len(self.owners):
            return self
        owners, needed = np.empty((2, count + 1), np.int32)
        native.call("keep_chosen", len(chosen), chosen, self.owners, self.needed, owners, needed)
        return Edges(self.size, owners[:-1], needed[:-1])

    def distinct(self) -> Edges:
        count, seen = len(self.owners), np.full(self.size, -1, np.int32)
        places, is_first = self._places()[0], np.empty(count, np.bool_)
        native.call("mark_distinct", count, places, self.owners, self.needed, seen, is_first)
        return self.where(is_first)

    def uses(self) -> Numbers:
        counts = np.zeros(self.size, np.int32)
        native.call("count_each", len(self.needed), self.needed, counts)
        return counts

    def reversed(self) -> Edges:
        return Edges(self.size, self.needed, self.owners)

    def by_owner(self) -> tuple[Sequence[int], Sequence[int]]:
        """Returns (starts, needed), where node n needs `needed[starts[n] : starts[n + 1]]`."""
        edges, starts = self.sorted()
        return compact(starts), compact(edges.needed)

    def sorted(self) -> tuple[Edges, Numbers]:
        """The edges by owner, and where each owner's begin."""
        places, starts = self._places()
        return self.where(places), starts

    def _places(self) -> tuple[Numbers, Numbers]:
        starts, places = np.zeros(self.size + 1, np.int32), np.empty(len(self.owners), np.int32)
        np.cumsum(self.reversed().uses(), dtype=np.int32, out=starts[1:])
        native.call("sort_by_owner", len(places), self.owners, starts.copy(), places)
        return places, starts


def compact(numbers: NDArray[np.integer]) -> Sequence[int]:
    """For loops in Python: quicker to index than numpy, and a ninth the size of a list."""
    return np.ascontiguousarray(numbers, np.int32).data


def follow(successor: Numbers) -> tuple[Numbers, Numbers]:
    """Where each node's path ends, at a node that is its own successor, and how far that is."""
    distance = (successor != np.arange(len(successor))).astype(np.int32)
    for _ in range(len(successor).bit_length()):
        further = successor[successor]
        if np.array_equal(further, successor):
            break
        distance += distance[successor]
        successor = further
    return successor, distance
