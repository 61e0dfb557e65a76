"""Finds where a chain must end, since its steps' tables may not fit in memory together.

The scheduler can then run each part for many chains in a row. See journal/several-tables.md.
"""

from __future__ import annotations

import numpy as np
from dask.sizeof import sizeof

from slackwater.dask_compat.stage_ends import UNKNOWN_SHARE, end_of_stage, room_for_tables
from slackwater.graph.batch import Handle
from slackwater.graph.deals import Room
from slackwater.graph.edges import Edges, Numbers
from slackwater.graph.fusion import MAX_CHAIN_STEPS, WIDELY_SHARED, Firsts
from slackwater.graph.grids import Survey
from slackwater.graph.ordering import Sizes
from slackwater.graph.parts import Flags
from slackwater.graph.topology import Topology


def stage_ends(topology: Topology) -> Numbers:
    """The nodes at which a dataframe's plan has ended its stages."""
    if not any(each is end_of_stage for each in topology.functions):
        return np.empty(0, np.int32)
    is_end = topology.by_node(lambda node: getattr(node, "func", None) is end_of_stage)
    return np.flatnonzero(is_end).astype(np.int32)


def first_steps(
    topology: Topology, sizes: Sizes | None, effects: Numbers, survey: Survey, room: Room
) -> Firsts | None:
    """For any other graph. A table is an input of many nodes, unless it is there for its effect."""
    is_table = topology.uses >= WIDELY_SHARED
    is_table[effects] = False
    if np.count_nonzero(is_table) < 2:
        return None

    def firsts(end: Numbers, distance: Numbers) -> Numbers:
        made, given = topology.edges, topology.constant_edges
        owners, needed = np.append(made.owners, given.owners), np.append(made.needed, given.needed)
        edges = Edges(made.size, owners, needed)
        edges = edges.where(edges.at_needed(is_table))
        steps = np.flatnonzero(edges.reversed().uses())
        if not len(steps) or np.bincount(end[steps]).max() < 2:
            return np.empty(0, np.int32)
        shares = _shares(topology, sizes, is_table, survey, room)
        by_chain = Edges(edges.size, edges.at_owners(end), edges.needed).distinct()
        is_over = np.bincount(by_chain.owners, by_chain.at_needed(shares), edges.size) > 1
        is_large = edges.at_needed(shares > 1 / MAX_CHAIN_STEPS)
        return _changes(edges.where(is_large & edges.at_owners(is_over[end])), end, distance)

    return firsts


def _shares(
    topology: Topology, sizes: Sizes | None, is_table: Flags, survey: Survey, room: Room
) -> Sizes:
    """Of the memory that one task's tables may take, by node."""
    known = np.full(len(is_table), np.nan) if sizes is None else sizes.copy()
    for number, value in topology.constants.items():
        if is_table[number] and not isinstance(value, Handle):
            known[number] = sizeof(value)
    (workers, _), (slots, memory) = survey(), room()
    most = room_for_tables(memory * slots / max(workers, 1))
    return np.nan_to_num(known / most, nan=UNKNOWN_SHARE)


def _changes(edges: Edges, end: Numbers, distance: Numbers) -> Numbers:
    """The steps that take a table which the last one to take any in their chain does not."""
    steps = np.unique(edges.owners)
    steps = steps[np.lexsort((-distance[steps], end[steps]))]
    follows = end[steps[1:]] == end[steps[:-1]]
    before = np.full(edges.size, -1, np.int64)
    before[steps[1:][follows]] = steps[:-1][follows]
    earlier = before[edges.owners]
    pairs = edges.owners.astype(np.int64) * edges.size + edges.needed
    is_new = ~np.isin(earlier * edges.size + edges.needed, pairs)
    return np.unique(edges.owners[is_new & (earlier >= 0)])
