"""Deals a graph's parts to teams of workers, a round at a time: see journal/parts.md.

A team is the fewest workers that a part fits in, and each strand goes to one of them. That places
the roots. Other tasks follow their inputs as ever, but their team keeps them from being stolen.
"""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from slackwater.config.limits import LONGEST_RUN
from slackwater.graph.edges import Edges, Numbers
from slackwater.graph.grids import Survey, Team
from slackwater.graph.ordering import Sizes
from slackwater.graph.parts import Flags, Parts, find

FITTING = 0.6  # of a worker's memory; tasks need the rest
NOTICEABLE = 1 / 8  # of it; a lane's run has room for a part that needs less
STAGES = 8  # times that a path may enter parts that run side by side, through halos or a model
MOST_MACHINES = 2  # that a part needs; a larger one is as well off on the whole cluster

Room = Callable[[], tuple[int, int]]  # the cluster's slots, and the least memory for one


def homes(
    edges: Edges, order: Numbers, sizes: Sizes, is_section: Flags, survey: Survey, room: Room
) -> dict[int, Team]:
    """Where the tasks of parts should run. `order` is the running order."""
    place = np.empty_like(order)
    place[order] = np.arange(len(order), dtype=np.int32)
    edges = edges.renumbered(edges.size, place)
    if (parts := find(edges, sizes[order], is_section[order])) is None:
        return {}
    (workers, machines), (slots, memory) = survey(), room()
    teams = deal(parts, workers, machines, memory * slots / workers) if slots and workers else {}
    found, latest = {}, dict[int, Team]()
    for node, (chain, strand) in enumerate(zip(order.tolist(), parts.strand.tolist(), strict=True)):
        if team := teams.get(node) or latest.get(strand):
            found[chain] = latest[strand] = team
    return found


def deal(parts: Parts, workers: int, machines: int, memory: float) -> dict[int, Team]:
    """Where each root should run, or nothing if that would not pay. `memory` is one worker's."""
    count, need = len(parts.needs), float(np.median(parts.needs))
    if workers < 2 or _fit_in_runs(parts, memory):
        return {}
    together = workers // machines
    fitting, to_use_all = min(need / (FITTING * memory), workers), workers / count
    if max(fitting, to_use_all) > MOST_MACHINES * together:
        return {}
    fitting += float(np.median(parts.held)) / (FITTING * memory)
    least = max(min(fitting, together), to_use_all)  # a machine's disk is faster than its link
    widths = (w for w in range(1, workers + 1) if together % w == 0 or w % together == 0)
    width = next((w for w in widths if w >= least), workers)
    at_once, teams = workers // width, {}
    if parts.depth > max(2 * count / at_once, STAGES):  # they would wait for one another in turn
        return {}
    roots = parts.roots[np.argsort(parts.part[parts.roots], kind="stable")]
    starts = np.searchsorted(parts.part[roots], np.arange(1, count))
    for part, own in enumerate(np.split(roots, starts)):
        turn, team = divmod(part, at_once)
        sharing = min(at_once, count - turn * at_once)  # the last few get larger teams
        if turn % 2:  # so a round's last part and its neighbour, whose halo it needs, share a team
            team = sharing - 1 - team
        members = workers // sharing
        for root, member in zip(own.tolist(), _members(parts, own, members), strict=True):
            teams[root] = team * members + member, sharing * members
    return teams


def _fit_in_runs(parts: Parts, memory: float) -> bool:
    """Whether the scheduler's runs of neighbours would keep most of each part together."""
    return bool(
        np.median(parts.needs) < NOTICEABLE * memory
        and len(parts.roots) <= LONGEST_RUN * len(parts.needs)
        and (parts.feeder[parts.roots] < 0).all()
    )


def _members(parts: Parts, roots: Numbers, count: int) -> list[int]:
    """Gives each member a run of the strands before an exchange, and of those after it.

    A strand that is more than a member's share is dealt root by root.
    """
    _, strand, sizes = np.unique(parts.strand[roots], return_inverse=True, return_counts=True)
    units = np.where(sizes[strand] * count <= len(roots), parts.strand[roots], roots)
    _, firsts, unit = np.unique(units, return_index=True, return_inverse=True)
    members, feeders = np.empty(len(firsts), np.intp), parts.feeder[roots[firsts]]
    for feeder in np.unique(feeders):
        alike = np.flatnonzero(feeders == feeder)
        members[alike] = np.arange(len(alike)) * count // len(alike)
    return list(members[unit].tolist())
