"""A graph's edges as two arrays, so that millions of them cost neither objects nor the GIL."""

from __future__ import annotations

from array import array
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
        if chosen.dtype == np.bool_ and chosen.all():
            return self
        return Edges(self.size, self.owners[chosen], self.needed[chosen])

    def distinct(self) -> Edges:
        count, seen = len(self.owners), np.full(self.size, -1, np.int32)
        places, is_first = self._places()[0], np.empty(count, np.bool_)
        native.call("mark_distinct", count, places, self.owners, self.needed, seen, is_first)
        return self.where(is_first)

    def uses(self) -> NDArray[np.intp]:
        return np.bincount(self.needed, minlength=self.size)

    def reversed(self) -> Edges:
        return Edges(self.size, self.needed, self.owners)

    def by_owner(self) -> tuple[array[int], array[int]]:
        """Returns (starts, needed), where node n needs `needed[starts[n] : starts[n + 1]]`."""
        edges, starts = self.sorted()
        return compact(starts), compact(edges.needed)

    def sorted(self) -> tuple[Edges, Numbers]:
        """The edges by owner, and where each owner's begin."""
        places, starts = self._places()
        return self.where(places), starts

    def _places(self) -> tuple[Numbers, Numbers]:
        starts, places = np.zeros(self.size + 1, np.int32), np.empty(len(self.owners), np.int32)
        np.cumsum(np.bincount(self.owners, minlength=self.size), out=starts[1:])
        native.call("sort_by_owner", len(places), self.owners, starts.copy(), places)
        return places, starts


def compact(numbers: NDArray[np.integer]) -> array[int]:
    """For loops in Python: quicker to index than numpy, and a ninth the size of a list."""
    return array("i", numbers.astype(np.int32, copy=False).tobytes())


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
