"""Which of an output's floats lie row by row, once Dask has joined its rows in several steps.

NumPy joins pieces in that way if all of those with several rows lie so, and there is one. Dask's
pieces also hold other outputs' rows, so the survey follows each step. See `notes` for the nodes.

Each step first sorts a node's rows by their next nodes. That turns a block with gaps column by
column, unless they are in order already. Only a source, or a lone piece of one, can have gaps.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from slackwater.exchange import sharing
from slackwater.exchange.notes import Route
from slackwater.exchange.rows import Numbers
from slackwater.exchange.tallies import Tally, total


class Order(NamedTuple):
    """What a source says of itself, after its note."""

    rows: int
    as_it_is: list[int]  # the places of the floats that lie row by row
    once_taken: list[int]
    counts: list[bytes]  # for each step but the last, its rows in each node: none, one or several
    moved: list[bytes]  # if it has gaps, for each step, the earlier nodes whose rows it reorders


Layouts = tuple[frozenset[int], frozenset[int]]  # a partition's floats that lie so, as in an Order


class Summary(NamedTuple):
    """What some neighbouring sources say."""

    layouts: list[Layouts]  # by partition
    is_any_by_rows: bool
    counts: list[Tally]  # by step
    moved: list[Tally]


class LastStep(NamedTuple):
    """What an output needs, beside its own rows' sources, to follow Dask's last step itself."""

    places: list[list[int]]  # of floats that lie alike in every partition
    nodes: Any  # by group, as `_after_step` takes them
    firsts: list[int]  # each group's first source
    partitions: int

    def of(self, output: int, sources: Callable[[], Numbers]) -> set[int]:
        counts = np.diff(np.append(np.searchsorted(own := sources(), self.firsts), len(own)))
        node = output % self.partitions % self.nodes.shape[2]
        flags = _after_step(self.nodes[:, :, node : node + 1], counts[:, None])[0, 0]
        return {place for at in np.flatnonzero(flags) for place in self.places[at]}


class Orders(NamedTuple):
    """As the surveys that 0.5 stored have it."""

    places: list[list[int]]
    in_rows: Any  # by output, a flag for each of those lists

    def of(self, output: int, sources: Callable[[], Numbers]) -> set[int]:
        flags = self.in_rows[output]
        return {place for at in np.flatnonzero(flags) for place in self.places[at]}


def of_source(route: Route, frame: Any, labels: Numbers) -> Order:
    as_it_is = sharing.by_rows(frame)
    once_taken = as_it_is and sharing.by_rows_once_taken(frame)
    order = Order(len(frame), sorted(as_it_is), sorted(once_taken), [], [])
    totals, before = np.bincount(labels), 1
    outputs, widths = np.flatnonzero(totals), _widths(route)
    for width in widths:
        nodes = outputs % route.partitions % width
        order.counts.append(_packed(np.bincount(nodes, totals[outputs], width).clip(max=2)))
    for width in [*widths, 0] if once_taken != as_it_is else ():
        own = labels.astype(np.intp) % route.partitions % width if width else labels.astype(np.intp)
        own = own[np.argsort(own % before, kind="stable")]
        falls = own[1:][(own[1:] < own[:-1]) & (own[1:] % before == own[:-1] % before)]
        order.moved.append(_packed(np.bincount(falls % before, minlength=before) > 0))
        before = width
    return order


def summarise(partitions: list[list[Order]], route: Route, first: int) -> Summary:
    """Of the sources of some neighbouring partitions, from number `first`."""
    sources = [(at, each) for at, own in enumerate(partitions, first) for each in own]
    counts, moved, widths = [], [], _widths(route)
    for step, before in enumerate([1, *widths]):
        size = route.splits**step
        groups = range(first // size, (first + len(partitions) - 1) // size + 1)
        gapped = ((at // size, _unpacked(each.moved[step])) for at, each in sources if each.moved)
        moved.append(Tally.of(groups, before, gapped))
        if step < len(widths):
            rows = ((at // size, _unpacked(each.counts[step])) for at, each in sources)
            counts.append(Tally.of(groups, widths[step], rows))
    distinct: dict[Layouts, Layouts] = {}
    layouts = [distinct.setdefault(each, each) for each in map(_joined, partitions)]
    return Summary(layouts, any(each.as_it_is for _, each in sources), counts, moved)


def follow(parts: list[Summary], route: Route, bounds: list[int]) -> LastStep | None:
    """None if no source's floats lie row by row."""
    if not any(part.is_any_by_rows for part in parts):
        return None
    numbers: dict[Layouts, int] = {}
    kinds = [numbers.setdefault(each, len(numbers)) for part in parts for each in part.layouts]
    layouts = [each for pair in numbers for each in pair]
    alike: dict[tuple[bool, ...], list[int]] = {}
    for place in sorted(frozenset[int]().union(*layouts)):
        alike.setdefault(tuple(place in each for each in layouts), []).append(place)
    flags = np.array(list(alike), bool).T.reshape(len(numbers), 2, 1, len(alike))
    nodes, last = flags[kinds], len(_widths(route))
    for step in range(last + 1):
        is_moved = total([part.moved[step] for part in parts]) > 0
        nodes[:, 0][is_moved] = nodes[:, 1][is_moved]
        if step < last:
            counts = total([part.counts[step] for part in parts])
            spans = (slice(at, at + route.splits) for at in range(0, len(nodes), route.splits))
            nodes = np.stack([_after_step(nodes[span], counts[span]) for span in spans])
    return LastStep([*alike.values()], nodes, bounds[: -1 : route.splits**last], route.partitions)


def _widths(route: Route) -> list[int]:
    """How many nodes each step but the last makes of one group."""
    earlier = [route.splits**level for level in range(1, route.stages)]
    return earlier + [route.partitions] * route.is_cut_again


def _joined(neighbours: list[Order]) -> Layouts:
    filled = [each for each in neighbours if each.rows]
    if len(filled) == 1:
        return frozenset(filled[0].as_it_is), frozenset(filled[0].once_taken)
    says = [frozenset(each.as_it_is) for each in filled if each.rows > 1]
    return (joined := frozenset.intersection(*says) if says else frozenset()), joined


def _after_step(nodes: Any, counts: Any) -> Any:
    """Joins some groups into one, given how many rows each has for each of its nodes.

    A group's nodes are flags: as they are and once taken, by node, by list of places.
    """
    laid = nodes[:, :, np.arange(counts.shape[1]) % nodes.shape[2]]
    in_rows = (laid | (counts < 2)[:, None, :, None]).all(axis=0)
    is_joined, is_said = (counts > 0).sum(axis=0) > 1, (counts > 1).any(axis=0)
    return np.where(is_joined[:, None], in_rows[0], in_rows) & is_said[:, None]


def _packed(numbers: Any) -> bytes:
    return zlib.compress(numbers.astype(np.uint8).data)


def _unpacked(data: bytes) -> Any:
    return np.frombuffer(zlib.decompress(data), np.uint8)
