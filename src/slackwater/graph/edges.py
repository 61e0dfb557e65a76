"""A graph's edges as two arrays, so that millions of them cost neither objects nor the GIL."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from slackwater.graph import native

Numbers = NDArray[np.int32]
Values = TypeVar("Values", bound=NDArray[Any])


def pick(values: Values, numbers: Numbers) -> Values:
    """`values[numbers]`, for which numpy would first widen the numbers, and take thrice as long."""
    picked: Values = native.builtin("pick")(values, numbers, np.empty(len(numbers), values.dtype))
    return picked


@dataclass(slots=True)
class Edges:
    """`owners[i]` takes the result of `needed[i]`. An owner's edges are in argument order."""

    size: int  # nodes
    owners: Numbers
    needed: Numbers

    def at_owners(self, by_node: Values) -> Values:
        return pick(by_node, self.owners)

    def at_needed(self, by_node: Values) -> Values:
        return pick(by_node, self.needed)

    def renumbered(self, size: int, numbers: Numbers) -> Edges:
        return Edges(size, self.at_owners(numbers), self.at_needed(numbers))

    def where(self, chosen: NDArray[np.bool_]) -> Edges:
        if (count := np.count_nonzero(chosen)) == len(self.owners):
            return self
        owners, needed = np.empty((2, count + 1), np.int32)
        native.call("keep_chosen", len(chosen), chosen, self.owners, self.needed, owners, needed)
        return Edges(self.size, owners[:-1], needed[:-1])

    def distinct(self, are_together: bool = False) -> Edges:
        """If each owner's edges `are_together`, they need no sorting."""
        count, seen = len(self.owners), np.full(self.size, -1, np.int32)
        places, is_first = None if are_together else self.places(), np.empty(count, np.bool_)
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
        starts, (owners, needed) = self._starts(), np.empty((2, len(self.owners)), np.int32)
        given = len(owners), self.owners, self.needed
        native.call("sort_edges", *given, starts[1:], owners, needed)
        return Edges(self.size, owners, needed), starts[:-1]

    def places(self) -> Numbers:
        """The edges' numbers, by owner."""
        places = np.empty(len(self.owners), np.int32)
        native.call("sort_by_owner", len(places), self.owners, self._starts()[1:], places)
        return places

    def _starts(self) -> Numbers:
        """One place late. A sort moves each on to its owner's end, which is the next's start."""
        starts = np.zeros(self.size + 2, np.int32)
        native.call("count_each", len(self.owners), self.owners, starts[2:])
        return np.cumsum(starts, dtype=np.int32, out=starts)


def compact(numbers: NDArray[np.integer]) -> Sequence[int]:
    """For loops in Python: quicker to index than numpy, and a ninth the size of a list."""
    return np.ascontiguousarray(numbers, np.int32).data


def follow(successor: Numbers) -> tuple[Numbers, Numbers]:
    """Where each node's path ends, at a node that is its own successor, and how far that is.

    A path that leads into a cycle ends somewhere on it.
    """
    end, distance = successor.copy(), np.full(len(successor), -1, np.int32)
    native.call("find_ends", len(end), end, distance, np.empty_like(end))
    return end, distance
