"""Joins linear chains of tasks, whose intermediate results then never leave their process."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slackwater.graph.edges import Edges, Numbers, follow, pick

WIDELY_SHARED = 16  # uses; such an input will be on most workers wherever its users run
MAX_CHAIN_STEPS = 8  # bounds the work that a failure repeats, and the wait of other jobs


@dataclass(slots=True)
class Chains:
    """Chains are numbered from 0. Only a chain's last node is used outside it."""

    last: Numbers  # by chain
    chain: Numbers  # by node; meaningful only for last nodes
    previous: Numbers  # by node: the step before it, or -1
    edges: Edges  # between chains


def fuse(
    edges: Edges,
    live: NDArray[np.bool_],
    ends: Numbers,
    kinds: Numbers | None,
    is_block: Callable[[int], bool] = lambda _: False,
    alone: NDArray[np.bool_] | None = None,
) -> Chains:
    """`kinds` numbers the nodes' options, where they differ. `ends` are outputs, or have effects.

    A chain runs again whole, so it is cut after each node that is `alone`, and when it is long.
    But it is never cut after an array's block that is a step's only input. Dask hands that on as
    it is, and numpy may sum a stored copy of a view in another order.
    """
    links, end = _cut(edges, _links(edges, ends, kinds), is_block, alone)
    previous = np.full(edges.size, -1, dtype=np.int32)
    previous[links.owners] = links.needed
    is_last = live.copy()
    is_last[links.needed] = False
    chain = np.cumsum(is_last, dtype=np.int32) - 1
    last = np.flatnonzero(is_last).astype(np.int32)
    of_node = pick(chain, end)
    del links, end
    between = edges.where(edges.at_needed(is_last)).renumbered(len(last), of_node)
    return Chains(last, chain, previous, between.distinct())


def _links(edges: Edges, ends: Numbers, kinds: Numbers | None) -> Edges:
    uses = edges.uses()
    narrow = edges.where(edges.at_needed(uses < WIDELY_SHARED))
    only_user = uses == 1
    only_user[ends] = False
    joins = narrow.at_needed(only_user) & narrow.at_owners(narrow.reversed().uses() == 1)
    if kinds is not None:
        joins &= narrow.at_owners(kinds) == narrow.at_needed(kinds)
    return narrow.where(joins)


def _cut(
    edges: Edges, links: Edges, is_block: Callable[[int], bool], alone: NDArray[np.bool_] | None
) -> tuple[Edges, Numbers]:
    """The links that stay, and where each node's chain ends."""
    end, distance = _ends(links)
    stays = links.at_needed(distance) % MAX_CHAIN_STEPS != 0
    if alone is not None:
        stays &= ~links.at_needed(alone)
    if not stays.all():
        linear = np.flatnonzero(~stays & links.at_owners(edges.reversed().uses() == 1))
        stays[linear] = list(map(is_block, links.needed[linear].tolist()))
        links = links.where(stays)
        end, _ = _ends(links)

    return links, end


def _ends(links: Edges) -> tuple[Numbers, Numbers]:
    successor = np.arange(links.size, dtype=np.int32)
    successor[links.needed] = links.owners
    return follow(successor)
