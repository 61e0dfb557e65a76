"""Chooses the order in which tasks run, so that few results are alive at once.

The walk is depth-first from the outputs, deepest input first. Alone, that would finish one
output before starting the next, and keep everything that they share. So after each task it
also takes that task's other users, if they can run now or after a little more work. That work
never leads to a further detour, or the walk would race along a stencil and leave its sums behind.
A block that was made for its halos may wait, so its detour is undone if that leaves more to keep.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import ArrayLike, NDArray

from slackwater.graph import native
from slackwater.graph.edges import Edges, Numbers, pick
from slackwater.graph.fusion import WIDELY_SHARED

DETOUR_TASKS = 12  # the most that is brought forward so that one result can be let go
CROSSED_USES = 4  # a task whose inputs all have this many users is unlikely to free any
ALIVE_A_SUM = 3  # parts of a reduction that are waiting at a time

Sizes = NDArray[np.float64]


class Cycle(Exception):
    def __init__(self, members: list[int]) -> None:
        self.members = members


def order(edges: Edges, outputs: ArrayLike, sizes: Sizes | None = None) -> Numbers:
    """Returns the nodes that `outputs` need, each after its inputs. Raises Cycle.

    `sizes` has the bytes of each node's result, or NaN where that isn't known.
    """
    uses, inputs = edges.uses(), edges.reversed().uses()
    hurried = _worth_hurrying(edges, uses, inputs)
    counts = edges.where(hurried).uses()
    leads = (counts > 1) & (counts < WIDELY_SHARED)
    if sizes is not None:
        reducing = _reducing(edges, inputs, sizes)
        hurried |= reducing
        leads[edges.needed[reducing]] = True
    outputs = np.asarray(outputs, np.int32)
    return walk(_deepest_first(edges, inputs), edges.where(hurried), leads, outputs, sizes)


def _deepest_first(edges: Edges, inputs: Numbers) -> Edges:
    depth = _depths(edges, inputs.copy())
    highest = int(depth.max(initial=0))
    by_height = Edges(highest + 1, edges.at_needed(highest - depth), edges.needed).places()
    return Edges(edges.size, pick(edges.owners, by_height), pick(edges.needed, by_height))


def walk(
    edges: Edges, hurried: Edges, leads: NDArray[np.bool_], outputs: Numbers, sizes: Sizes | None
) -> Numbers:
    """Takes users along the `hurried` edges, and makes detours to those of a node that `leads`."""
    edges, starts = edges.sorted()
    users, user_starts = hurried.reversed().sorted()
    del hurried  # this is where compiling needs most memory
    stack, result = np.empty((2, edges.size), np.int32)
    pending = np.empty(len(users.needed) + DETOUR_TASKS + 1, np.int32)
    graph = starts, edges.needed, user_starts, users.needed, leads
    known = np.full(edges.size, np.nan if sizes is None else sizes, np.float32)
    limits = known / 2
    if sizes is not None:  # only where all users but one are small
        limits[np.bincount(edges.needed, sizes[edges.owners], edges.size) > 1.5 * sizes] = np.nan
    scratch = edges.uses(), starts.copy(), np.zeros(edges.size, np.uint8), stack, pending
    given = len(outputs), outputs, *graph, DETOUR_TASKS, known, limits, *scratch, result
    found: Numbers = result[: native.call("walk_in_order", *given)]
    return found


def just_in_time(edges: Edges, sequence: Numbers, chosen: NDArray[np.bool_]) -> Numbers:
    """Moves each chosen node to just before its first user."""
    place, edges = 2 * np.argsort(sequence), edges.where(edges.at_needed(chosen))
    users = edges.at_owners(place)
    place[edges.needed] = 2 * edges.size
    np.minimum.at(place, edges.needed, users - 1)
    return sequence[np.argsort(place[sequence], kind="stable")]


def _reducing(edges: Edges, inputs: Numbers, sizes: Sizes) -> NDArray[np.bool_]:
    """The edges into tasks whose every input is larger than all that is made from it.

    However many they are, as in `x.T @ x` with many columns of blocks, running them frees memory.
    """
    made = np.bincount(edges.needed, edges.at_owners(sizes / np.maximum(inputs, 1)), edges.size)
    other_inputs = edges.where(edges.at_needed(~(made < sizes))).reversed().uses()
    return edges.at_owners(np.equal(other_inputs, 0))


def _worth_hurrying(edges: Edges, uses: Numbers, inputs: Numbers) -> NDArray[np.bool_]:
    """The edges along which finishing the input is a reason to run its user next."""
    wide = uses >= WIDELY_SHARED
    narrow = ~edges.at_needed(wide)
    # One of many parts that are each split up, as in a shuffle, rather than a table or a seed.
    splits = edges.at_needed(uses <= 2 * wide.sum()) & edges.at_owners(inputs == 1)
    # The user of a mean, say, lets go of the part that was waiting for it.
    narrow_inputs = edges.where(narrow).reversed().uses()
    frees = (narrow_inputs > 0) & (uses <= 1)
    worthwhile: NDArray[np.bool_] = narrow | splits | edges.at_owners(frees)
    worthwhile &= edges.at_owners(~_crossing(edges, uses, narrow_inputs > 1))
    return worthwhile


def _crossing(edges: Edges, uses: Numbers, joins: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Tasks that pair each with each, as in a matrix product, and would outnumber their inputs.

    Hurrying them frees the inputs, but starts a sum for every pair. That pays in a long product
    of a few blocks, such as `x.T @ x`, and not in a square one.
    """

    def all_have(least: float) -> NDArray[np.bool_]:
        lesser = edges.where(edges.at_needed(uses < least)).reversed().uses()
        return np.where(lesser, False, joins)

    blocks = np.count_nonzero(edges.where(all_have(CROSSED_USES)[edges.owners]).uses())
    return all_have(max(CROSSED_USES, (blocks / ALIVE_A_SUM) ** 0.5))


def _depths(edges: Edges, waiting: Numbers) -> Numbers:
    """The longest path from each node back to a root."""
    users, starts = edges.reversed().sorted()
    ready, depth = np.empty(edges.size, np.int32), np.zeros(edges.size, np.int32)
    reached = native.call("find_depths", edges.size, starts, users.needed, waiting, ready, depth)
    if reached < edges.size:
        raise Cycle(_find_cycle(edges, waiting))
    return depth


def _find_cycle(edges: Edges, waiting: Numbers) -> list[int]:
    starts, needed = edges.by_owner()
    path: dict[int, int] = {}
    node = int(np.flatnonzero(waiting)[0])
    while node not in path:
        path[node] = len(path)
        node = next(n for n in needed[starts[node] : starts[node + 1]] if waiting[n])
    return list(path)[path[node] :]
