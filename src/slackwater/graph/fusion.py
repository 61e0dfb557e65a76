"""Joins linear chains of tasks, whose intermediate results then never leave their process."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slackwater.graph.edges import Edges, Numbers, follow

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
    uses = edges.uses()
    narrow = edges.where(uses[edges.needed] < WIDELY_SHARED)
    only_user = uses == 1
    only_user[ends] = False
    joins = only_user[narrow.needed] & (narrow.reversed().uses()[narrow.owners] == 1)
    if kinds is not None:
        joins &= kinds[narrow.owners] == kinds[narrow.needed]
    links = narrow.where(joins)

    end, distance = _ends(links)
    stays = distance[links.needed] % MAX_CHAIN_STEPS != 0
    if alone is not None:
        stays &= ~alone[links.needed]
    if not stays.all():
        linear = np.flatnonzero(~stays & (edges.reversed().uses()[links.owners] == 1))
        stays[linear] = list(map(is_block, links.needed[linear].tolist()))
        links = links.where(stays)
        end, _ = _ends(links)

    previous = np.full(edges.size, -1, dtype=np.int32)
    previous[links.owners] = links.needed
    is_last = live.copy()
    is_last[links.needed] = False
    chain = np.cumsum(is_last, dtype=np.int32) - 1
    last = np.flatnonzero(is_last).astype(np.int32)
    outer = edges.where(is_last[edges.needed] & is_last[end[edges.owners]])
    between = Edges(len(last), chain[end[outer.owners]], chain[outer.needed])
    return Chains(last, chain, previous, between.distinct())


def _ends(links: Edges) -> tuple[Numbers, Numbers]:
    successor = np.arange(links.size, dtype=np.int32)
    successor[links.needed] = links.owners
    return follow(successor)
