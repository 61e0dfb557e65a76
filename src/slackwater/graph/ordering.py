"""Chooses the order in which tasks run, so that few results are alive at once.

The walk is depth-first from the outputs, deepest input first. Alone, that would finish one
output before starting the next, and keep everything that they share. So after each task it
also takes that task's other users, if they can run now or after a little more work. That work
never leads to a further detour, or the walk would race along a stencil and leave its sums behind.
"""

from __future__ import annotations

from array import array
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from slackwater.graph.edges import Edges, Numbers, compact
from slackwater.graph.fusion import WIDELY_SHARED

DETOUR_TASKS = 12  # the most that is brought forward so that one result can be let go
CROSSED_USES = 4  # a task whose inputs all have this many users is unlikely to free any
ALIVE_A_SUM = 3  # parts of a reduction that are waiting at a time

_NEW, _OPEN, _DONE = range(3)
Sizes = NDArray[np.float64]


class Cycle(Exception):
    def __init__(self, members: list[int]) -> None:
        self.members = members


def order(edges: Edges, outputs: Iterable[int], sizes: Sizes | None = None) -> array[int]:
    """Returns the nodes that `outputs` need, each after its inputs. Raises Cycle.

    `sizes` has the bytes of each node's result, or NaN where that isn't known.
    """
    uses, inputs = edges.uses(), edges.reversed().uses()
    depth = np.asarray(_depths(edges, compact(inputs)))
    deepest_first = edges.where(np.argsort(-depth[edges.needed], kind="stable"))
    starts, needed = deepest_first.by_owner()

    hurried = _worth_hurrying(edges, uses, inputs)
    counts = np.bincount(edges.needed[hurried], minlength=edges.size)
    leads = (counts > 1) & (counts < WIDELY_SHARED)
    if sizes is not None:
        reducing = _reducing(edges, inputs, sizes)
        hurried |= reducing
        leads[edges.needed[reducing]] = True
    starts_detours = leads.tobytes()
    user_starts, users = edges.where(hurried).reversed().by_owner()
    state, result = bytearray(edges.size), array("i")
    cursor = starts[:-1]  # each node's inputs before this one are done

    def is_ready(node: int) -> bool:
        at, end = cursor[node], starts[node + 1]
        while at < end and state[needed[at]] == _DONE:
            at += 1
        cursor[node] = at
        return at == end

    def detour(goal: int) -> list[int]:
        """What `goal` still needs, itself last; nothing if that is much, or is under way."""
        path: dict[int, None] = {}
        stack = [goal]
        while stack:
            node = stack[-1]
            if len(path) + len(stack) + starts[node + 1] - cursor[node] > DETOUR_TASKS:
                return []
            for other in needed[cursor[node] : starts[node + 1]]:
                if state[other] == _OPEN:
                    return []
                if state[other] == _NEW and other not in path:
                    stack.append(other)
                    break
            else:
                path[stack.pop()] = None
        return list(path)

    def take(pending: list[int]) -> None:
        """Runs those that are ready, last first, and whatever that makes ready."""
        while pending:
            node = pending.pop()
            if state[node] != _DONE and is_ready(node):
                state[node] = _DONE
                result.append(node)
                pending += users[user_starts[node] : user_starts[node + 1]][::-1]

    for output in outputs:
        stack = [output]
        while stack:
            node = stack[-1]
            if state[node] == _DONE:
                stack.pop()
            elif not is_ready(node):
                state[node] = _OPEN
                stack.append(needed[cursor[node]])
            else:
                take([node])
                if starts_detours[node]:
                    for user in users[user_starts[node] : user_starts[node + 1]]:
                        if state[user] == _NEW:
                            take(detour(user)[::-1])
    return result


def just_in_time(edges: Edges, sequence: Numbers, chosen: NDArray[np.bool_]) -> Numbers:
    """Moves each chosen node to just before its first user."""
    place, edges = 2 * np.argsort(sequence), edges.where(chosen[edges.needed])
    users = place[edges.owners]
    place[edges.needed] = 2 * edges.size
    np.minimum.at(place, edges.needed, users - 1)
    return sequence[np.argsort(place[sequence], kind="stable")]


def _reducing(edges: Edges, inputs: NDArray[np.intp], sizes: Sizes) -> NDArray[np.bool_]:
    """The edges into tasks whose every input is larger than all that is made from it.

    However many they are, as in `x.T @ x` with many columns of blocks, running them frees memory.
    """
    made = np.bincount(edges.needed, (sizes / np.maximum(inputs, 1))[edges.owners], edges.size)
    other_inputs = edges.where(~(made < sizes)[edges.needed]).reversed().uses()
    return np.equal(other_inputs[edges.owners], 0)


def _worth_hurrying(
    edges: Edges, uses: NDArray[np.intp], inputs: NDArray[np.intp]
) -> NDArray[np.bool_]:
    """The edges along which finishing the input is a reason to run its user next."""
    wide = uses >= WIDELY_SHARED
    narrow = ~wide[edges.needed]
    # One of many parts that are each split up, as in a shuffle, rather than a table or a seed.
    splits = (uses <= 2 * wide.sum())[edges.needed] & (inputs == 1)[edges.owners]
    # The user of a mean, say, lets go of the part that was waiting for it.
    narrow_inputs = edges.where(narrow).reversed().uses()
    frees = (narrow_inputs > 0) & (uses <= 1)
    worthwhile = narrow | splits | frees[edges.owners]
    return np.where(_crossing(edges, uses, narrow_inputs > 1)[edges.owners], False, worthwhile)


def _crossing(edges: Edges, uses: NDArray[np.intp], joins: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Tasks that pair each with each, as in a matrix product, and would outnumber their inputs.

    Hurrying them frees the inputs, but starts a sum for every pair. That pays in a long product
    of a few blocks, such as `x.T @ x`, and not in a square one.
    """

    def all_have(least: float) -> NDArray[np.bool_]:
        lesser = edges.where(uses[edges.needed] < least).reversed().uses()
        return np.where(lesser, False, joins)

    blocks = np.count_nonzero(edges.where(all_have(CROSSED_USES)[edges.owners]).uses())
    return all_have(max(CROSSED_USES, (blocks / ALIVE_A_SUM) ** 0.5))


def _depths(edges: Edges, waiting: array[int]) -> array[int]:
    """The longest path from each node back to a root."""
    starts, users = edges.reversed().by_owner()
    depth = array("i", bytes(4 * edges.size))
    ready = compact(np.flatnonzero(np.asarray(waiting) == 0))
    for node in ready:  # grows as we go, a level at a time
        for user in users[starts[node] : starts[node + 1]]:
            waiting[user] = left = waiting[user] - 1
            if not left:
                depth[user] = depth[node] + 1
                ready.append(user)
    if len(ready) < edges.size:
        raise Cycle(_find_cycle(edges, waiting))
    return depth


def _find_cycle(edges: Edges, waiting: array[int]) -> list[int]:
    starts, needed = edges.by_owner()
    path: dict[int, int] = {}
    node = int(np.flatnonzero(np.asarray(waiting))[0])
    while node not in path:
        path[node] = len(path)
        node = next(n for n in needed[starts[node] : starts[node + 1]] if waiting[n])
    return list(path)[path[node] :]
