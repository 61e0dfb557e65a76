"""Which of an output's floats lie row by row, once Dask has joined its rows in several steps.

NumPy joins pieces in that way if all of those with several rows lie so, and there is one. Dask's
pieces also hold other outputs' rows, so the survey follows each step. See `notes` for the nodes.

Each step first sorts a node's rows by their next nodes. That turns a block with gaps column by
column, unless they are in order already. Only a source, or a lone piece of one, can have gaps.
"""

from __future__ import annotations

import zlib
from collections.abc import Collection
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from slackwater.exchange import sharing
from slackwater.exchange.notes import Route
from slackwater.exchange.rows import Numbers


class Order(NamedTuple):
    """What a source says of itself, after its note."""

    rows: int
    as_it_is: list[int]  # the places of the floats that lie row by row
    once_taken: list[int]
    counts: list[bytes]  # for each step, its rows in each node: none, one or several
    moved: list[bytes]  # if it has gaps, for each step, the earlier nodes whose rows it reorders


class Orders(NamedTuple):
    places: list[list[int]]  # of floats that lie alike in every source
    in_rows: Any  # by output, a flag for each of those lists

    def of(self, output: int) -> set[int]:
        flags = self.in_rows[output]
        return {place for at in np.flatnonzero(flags) for place in self.places[at]}


def of_source(route: Route, frame: Any, labels: Numbers) -> Order:
    as_it_is = sharing.by_rows(frame)
    once_taken = as_it_is and sharing.by_rows_once_taken(frame)
    order = Order(len(frame), sorted(as_it_is), sorted(once_taken), [], [])
    totals, before = np.bincount(labels, minlength=route.outputs), 1
    for width in _widths(route):
        nodes = np.arange(route.outputs)
        if len(order.counts) < route.stages > 1:
            nodes = nodes % route.partitions % width
        order.counts.append(_packed(np.bincount(nodes, totals, width).clip(max=2)))
        if once_taken != as_it_is:
            own = nodes[labels]
            own = own[np.argsort(own % before, kind="stable")]
            falls = own[1:][(own[1:] < own[:-1]) & (own[1:] % before == own[:-1] % before)]
            order.moved.append(_packed(np.bincount(falls % before, minlength=before) > 0))
        before = width
    return order


def follow(sources: list[Order], route: Route, bounds: list[int]) -> Orders | None:
    """None if no source's floats lie row by row."""
    layouts = list(
        {frozenset(e) for source in sources for e in (source.as_it_is, source.once_taken)}
    )
    alike: dict[tuple[bool, ...], list[int]] = {}
    for place in sorted(frozenset[int]().union(*layouts)):
        alike.setdefault(tuple(place in each for each in layouts), []).append(place)
    if not (places := list(alike.values())):
        return None
    groups = [sources[start:stop] for start, stop in pairwise(bounds)]
    nodes = [
        np.array([[[own[0] in each for own in places]] for each in _joined(group)])
        for group in groups
    ]
    for step, width in enumerate(_widths(route)):
        spans = [slice(at, at + route.splits) for at in range(0, len(groups), route.splits)]
        nodes = [_after_step(groups[span], nodes[span], step, width) for span in spans]
        groups = [[source for group in groups[span] for source in group] for span in spans]
    return Orders(places, nodes[0][0])


def _widths(route: Route) -> list[int]:
    """How many nodes each step makes of one group. The last one's are the outputs."""
    earlier = [route.splits**level for level in range(1, route.stages)]
    return [*earlier, *[route.partitions] * route.is_cut_again, route.outputs]


def _joined(neighbours: list[Order]) -> tuple[Collection[int], Collection[int]]:
    """As it is, and once taken."""
    filled = [each for each in neighbours if each.rows]
    if len(filled) == 1:
        return filled[0].as_it_is, filled[0].once_taken
    says = [set(each.as_it_is) for each in filled if each.rows > 1]
    return (joined := set.intersection(*says) if says else set()), joined


def _after_step(groups: list[list[Order]], nodes: list[Any], step: int, width: int) -> Any:
    """A group's nodes are flags: as they are and once taken, by node, by list of places."""
    in_rows = np.ones((2, width, nodes[0].shape[2]), bool)
    pieces, is_said = np.zeros((width, 1), np.intp), np.zeros((width, 1), bool)
    for group, earlier in zip(groups, nodes, strict=True):
        counts, laid = np.zeros((width, 1), np.intp), earlier.copy()
        for source in group:
            counts[:, 0] += _unpacked(source.counts[step])
            if source.moved:
                is_moved = _unpacked(source.moved[step]) > 0
                laid[0, is_moved] = laid[1, is_moved]
        in_rows &= laid[:, np.arange(width) % laid.shape[1]] | (counts < 2)
        pieces += counts > 0
        is_said |= counts > 1
    return np.where(pieces > 1, in_rows[0], in_rows) & is_said


def _packed(numbers: Any) -> bytes:
    return zlib.compress(numbers.astype(np.uint8).data)


def _unpacked(data: bytes) -> Any:
    return np.frombuffer(zlib.decompress(data), np.uint8)
