"""Cuts a graph into parts, between which few bytes cross: the bands of an array, say.

Results that are *light* are cheap to send anywhere: halos, partial sums, a table that many tasks
read. The other edges join tasks into *parts*. Without its exchanges, a part falls into *strands*,
and a strand's *roots* are the tasks that could start anywhere: those with no heavy input, and those
that take a piece of an exchange or of a split. graph/deals.py places them.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slackwater.config.limits import MIB
from slackwater.graph import native
from slackwater.graph.edges import Edges, Numbers, compact, follow
from slackwater.graph.fusion import WIDELY_SHARED
from slackwater.graph.ordering import Sizes

LEAST_BYTES = 256 * MIB  # of all results; fewer cost less to copy than to plan for
LIGHT_SIZE = 1 / 4  # of the usual result, at most
LIGHT_TOTAL = 1 / 16  # of all bytes, for all that are light by their size
SPREAD = 4  # times a table's size, at least, is made from it or read beside it
MOST_CROSSING = 1 / 8  # of all bytes; with more, as in a matrix product, there are no parts
FEWEST_ROOTS = 8  # of a part; fewer are neighbours in the order, and run together anyway
SMALLEST, LARGEST = 1 / 8, 2.5  # times the usual part's bytes; teams are equal, so parts must be

Flags = NDArray[np.bool_]


@dataclass(slots=True)
class Parts:
    """Of a graph whose nodes are numbered in running order. Parts are numbered likewise."""

    part: Numbers  # by node, or -1
    strand: Numbers  # by node: the strand's first
    roots: Numbers
    feeder: Numbers  # by node: the exchange or split that it takes a piece of, or -1
    needs: Sizes  # by part: the most bytes that it keeps at once
    held: Sizes  # by part: the bytes of later parts that are made early, for their halos
    depth: int  # the most times that any path enters a part


def find(edges: Edges, sizes: Sizes, is_section: Flags) -> Parts | None:
    """None unless there are several. `sizes` has NaN for those that aren't known."""
    if edges.size < 2 * FEWEST_ROOTS or np.nansum(sizes) < LEAST_BYTES:
        return None
    sizes, wholes = estimate(edges, sizes)
    is_heavy = _heavy(edges, sizes, wholes)
    heavy = edges.where(edges.at_needed(is_heavy))
    is_exchange = is_section.copy()
    is_exchange[edges.needed[is_section[edges.owners]]] = True
    inner = heavy.where(~(heavy.at_needed(is_exchange) | heavy.at_owners(is_exchange)))
    feeder = _feeders(edges, heavy, is_section)
    is_root = (((inner.reversed().uses() == 0) & is_heavy) | (feeder >= 0)) & ~is_exchange
    first, roots = _components(heavy), np.flatnonzero(is_root).astype(np.int32)
    counts = np.bincount(first[roots], minlength=edges.size)
    chosen = np.flatnonzero(counts >= FEWEST_ROOTS)
    if len(chosen) < 2 or _crossing(edges, first, sizes) > MOST_CROSSING * sizes.sum():
        return None
    volumes = np.bincount(first, sizes)[chosen]
    usual = _usual(volumes, volumes)
    chosen = chosen[(SMALLEST * usual <= volumes) & (volumes <= LARGEST * usual)]
    if len(chosen) < 2:
        return None
    middle = np.bincount(first[roots], roots, edges.size)[chosen] / counts[chosen]
    number = np.full(edges.size, -1, np.int32)
    number[chosen[np.argsort(middle, kind="stable")]] = np.arange(len(chosen))
    part = number[first]
    needs = _needs(edges, np.where(is_section, 0, sizes), part, len(chosen))
    roots, held = roots[part[roots] >= 0], _held(edges, heavy, sizes, part, len(chosen))
    return Parts(part, _components(inner), roots, feeder, needs, held, _depth(edges, part))


def estimate(edges: Edges, known: Sizes) -> tuple[Sizes, Sizes]:
    """Each result's size, and that of the whole that it is a piece of.

    A task of unknown size is taken to pass on its share of each input, as a rechunk's steps do.
    """
    sizes: Any = np.nan_to_num(known).data
    wholes: Any = np.array(sizes).data
    (starts, needed), uses = edges.by_owner(), compact(edges.uses())
    for node in np.flatnonzero(np.isnan(known)).tolist():
        for other in needed[starts[node] : starts[node + 1]]:
            sizes[node] += sizes[other] / uses[other]
            wholes[node] = max(wholes[node], wholes[other])
    return np.asarray(sizes), np.asarray(wholes)


def _heavy(edges: Edges, sizes: Sizes, wholes: Sizes) -> Flags:
    classes, of_node = np.unique(wholes, return_inverse=True)
    up_to = np.cumsum(np.bincount(of_node, sizes))
    usual = _usual(wholes, sizes)
    is_large = ((classes > LIGHT_SIZE * usual) | (up_to > LIGHT_TOTAL * up_to[-1]))[of_node]
    # Unlike a split's, a table's users make much more of it, or take other large inputs.
    large = edges.where(edges.at_needed(is_large))
    taken = np.bincount(large.owners, large.at_needed(sizes), edges.size)
    others = large.at_owners(taken) - large.at_needed(sizes)
    spread = np.bincount(large.needed, large.at_owners(sizes) + others, edges.size)
    return np.where((edges.uses() >= WIDELY_SHARED) & (spread >= SPREAD * sizes), False, is_large)


def _usual(values: NDArray[np.number], weights: NDArray[np.number]) -> float:
    rising = np.argsort(values)
    up_to = np.cumsum(weights[rising])
    return float(values[rising[up_to.searchsorted(up_to[-1] / 2)]])


def _feeders(edges: Edges, heavy: Edges, is_section: Flags) -> Numbers:
    feeder = np.full(edges.size, -1, np.int32)
    splits = heavy.where(heavy.uses()[heavy.needed] >= WIDELY_SHARED)
    for fed in (splits, edges.where(edges.at_owners(is_section))):
        feeder[fed.owners] = fed.needed
    fed = edges.where(edges.at_needed(is_section))
    feeder[fed.owners] = fed.at_needed(feeder)
    return feeder


def _depth(edges: Edges, part: Numbers) -> int:
    (edges, starts), order = edges.sorted(), np.arange(edges.size, dtype=np.int32)
    enters = (edges.at_owners(part) >= 0) & (edges.at_owners(part) != edges.at_needed(part))
    level = np.empty(edges.size, np.int32)
    native.call("find_levels", edges.size, order, starts, edges.needed, enters, level)
    return int(level.max())


def _components(edges: Edges) -> Numbers:
    """For each node, the first of those that it is connected to."""
    first = np.arange(edges.size, dtype=np.int32)
    while len((edges := edges.where(edges.at_owners(first) != edges.at_needed(first))).owners):
        ends = edges.at_owners(first), edges.at_needed(first)
        np.minimum.at(first, np.maximum(*ends), np.minimum(*ends))
        first, _ = follow(first)
    return first


def _crossing(edges: Edges, first: Numbers, sizes: Sizes) -> float:
    """The bytes that components take from others."""
    between = edges.where(edges.at_owners(first) != edges.at_needed(first))
    taken = Edges(edges.size, between.at_owners(first), between.needed).distinct()
    return float(taken.at_needed(sizes).sum())


def _held(edges: Edges, heavy: Edges, sizes: Sizes, part: Numbers, count: int) -> Sizes:
    halos = edges.where(
        (edges.at_owners(part) >= 0) & (edges.at_owners(part) < edges.at_needed(part))
    )
    taker = np.full(edges.size, -1, np.int32)
    taker[halos.needed] = halos.at_owners(part)
    blocks = Edges(edges.size, heavy.at_owners(taker), heavy.needed)
    blocks = blocks.where(blocks.owners >= 0).distinct()
    return np.bincount(blocks.owners, blocks.at_needed(sizes), count).astype(float)


def _needs(edges: Edges, sizes: Sizes, part: Numbers, count: int) -> Sizes:
    """What each part would keep if it ran alone. What is kept to the end is no reason to spread."""
    edges = edges.where(edges.at_owners(part) == edges.at_needed(part))
    last_use = np.arange(edges.size)
    np.maximum.at(last_use, edges.needed, edges.owners)
    growth = sizes - np.bincount(last_use, sizes, edges.size)
    members = np.argsort(part, kind="stable")[np.count_nonzero(part < 0) :]
    needs = np.zeros(count)
    np.maximum.at(needs, part[members], np.cumsum(growth[members]))  # each part's sum is 0
    return needs
