"""Cuts a graph of very many chains into tiles, each of which is scheduled as one task.

Neighbouring roots make a *band*, and every other chain joins the band of its inputs. A chain's
*level* is the most times that any path to it crosses between tiles. A tile is the chains of one
band and level. So tiles form no cycle, and no path through them crosses more often than it must.

The results that leave a tile are stored together, so they had better be wanted together. A result
that is kept for much later, or that a user or many tasks want, therefore ends its tile.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from slackwater.config.limits import MIB, MOST_MEMBERS, TILE_SHARE
from slackwater.graph import native
from slackwater.graph.edges import Edges, Numbers
from slackwater.graph.fusion import WIDELY_SHARED
from slackwater.graph.ordering import Sizes

FEWEST_CHAINS = 512  # a smaller graph costs the scheduler less than a twentieth of a second
# The least bands for each slot. Few will do if results are surely small, as idle workers are given
# the last tiles' tails. Where other results go matters more than what they cost to schedule.
MANY_BANDS, FEW_BANDS = 32, 4
NARROWEST, WIDEST = 4, 32  # roots in a band
ASSUMED_BYTES = MIB  # of a result whose size is not known; a tile of larger ones is cut as it runs
FEARED_BYTES = 16 * MIB  # likewise, for which few bands must leave room
USES_A_SLOT = 4  # of an input that every worker will hold
MOST_INPUTS = 1_024  # of a member, so that a tile is within the limit on inputs
LEAST_GAIN = 1.5  # times fewer tasks for the scheduler
MOST_WASTE = 3.0  # results that tiles are brought, for each that they take
FEW_KEPT = 0.01  # of the chains: so many kept results may be wasted beyond that

Flags = NDArray[np.bool_]
Room = Callable[[], tuple[int, int]]  # the cluster's slots, and the least memory for one


@dataclass(slots=True)
class Tiles:
    """Tiles are numbered from 0."""

    tile: Numbers  # by chain
    members: Numbers  # every chain, tile by tile, each after its inputs
    edges: Edges  # between tiles


def cut(edges: Edges, outputs: Numbers, sizes: Sizes | None, room: Room) -> Tiles | None:
    """None if tiles would not pay."""
    if edges.size < FEWEST_CHAINS:
        return None
    slots, memory = room()
    uses = edges.uses()
    popular = uses >= WIDELY_SHARED
    local = edges.where(uses[edges.needed] < max(WIDELY_SHARED, USES_A_SLOT * slots))
    roots = np.count_nonzero(local.reversed().uses() == 0)
    if not slots or not (width := band_width(roots / slots, memory, sizes)):
        return None
    edges, starts = edges.sorted()
    if (order := _depth_first(edges, starts, outputs)) is None:
        return None
    band, (local, local_starts) = np.empty(edges.size, np.int32), local.sorted()
    native.call("find_bands", edges.size, order, local_starts, local.needed, popular, width, band)
    alone = popular | (np.diff(starts) > MOST_INPUTS)
    alone[outputs] = True
    level = _levels(edges, starts, order, band, alone)
    tiles = _grouped(edges, order, band, level, alone)
    return tiles if pays(tiles, edges, level) else None


def band_width(roots_a_slot: float, memory: int, sizes: Sizes | None) -> int:
    """A power of two, as the branches of Dask's reductions are. 0 if it would be too narrow."""
    known = np.empty(0) if sizes is None else sizes[~np.isnan(sizes)]
    usual, budget = np.quantile(known, 0.9) if len(known) else 0, memory // TILE_SHARE
    width = min(roots_a_slot / MANY_BANDS, budget / (usual or ASSUMED_BYTES))
    if known.max(initial=0) <= ASSUMED_BYTES:
        width = max(width, min(roots_a_slot / FEW_BANDS, budget / (usual or FEARED_BYTES)))
    most = int(min(width, WIDEST))
    return 1 << most.bit_length() - 1 if most >= NARROWEST else 0


def pays(tiles: Tiles, edges: Edges, level: Numbers) -> bool:
    """Results that are kept for later are also judged by themselves, as they fill the memory."""
    tile, count = tiles.tile, tiles.edges.size
    leaving = edges.where(tile[edges.owners] != tile[edges.needed])
    stored = np.bincount(tile[leaving.uses() > 0], minlength=count)

    def excess(uses: Edges) -> float:
        taken = Edges(edges.size, tile[uses.owners], uses.needed).distinct()
        brought = Edges(count, taken.owners, tile[taken.needed]).distinct()
        return float(stored[brought.needed].sum() - MOST_WASTE * len(taken.needed))

    kept = leaving.where(level[leaving.owners] > level[leaving.needed] + 1)
    is_close = excess(leaving) <= 0 and excess(kept) <= FEW_KEPT * edges.size
    return count * LEAST_GAIN <= edges.size and is_close


def _depth_first(edges: Edges, starts: Numbers, outputs: Numbers) -> Numbers | None:
    """None if there is a cycle, which ordering then reports."""
    order, stack = np.empty(edges.size, np.int32), np.empty(edges.size, np.int32)
    scratch = starts.copy(), np.zeros(edges.size, np.uint8), stack
    count = native.call("walk", starts, edges.needed, len(outputs), outputs, *scratch, order)
    return order if count == edges.size else None


def _levels(edges: Edges, starts: Numbers, order: Numbers, band: Numbers, alone: Flags) -> Numbers:
    owners, needed, level = edges.owners, edges.needed, np.empty(edges.size, np.int32)
    crosses = (band[owners] != band[needed]) | alone[owners] | alone[needed]
    native.call("find_levels", edges.size, order, starts, needed, crosses, level)
    kept = np.zeros(edges.size, np.bool_)
    kept[needed[level[owners] > level[needed] + 1]] = True
    native.call("find_levels", edges.size, order, starts, needed, crosses | kept[needed], level)
    return level


def _grouped(edges: Edges, order: Numbers, band: Numbers, level: Numbers, alone: Flags) -> Tiles:
    place = level.astype(np.int64) << 33 | (band.astype(np.int64) + edges.size) << 1 | alone
    members = order[np.argsort(place[order], kind="stable")]
    place, count = place[members], np.arange(edges.size, dtype=np.int32)
    begins = alone[members]
    begins[0], begins[1:] = True, begins[1:] | (place[1:] != place[:-1])
    begins |= (count - np.maximum.accumulate(np.where(begins, count, 0))) % MOST_MEMBERS == 0
    tile = np.empty(edges.size, np.int32)
    tile[members] = np.cumsum(begins, dtype=np.int32) - 1
    between = Edges(int(begins.sum()), tile[edges.owners], tile[edges.needed])
    return Tiles(tile, members, between.where(between.owners != between.needed).distinct())
