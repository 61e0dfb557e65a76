"""Chooses the order in which tasks run, so that few results are alive at once.

The walk is depth-first from the outputs, deepest input first. Alone, that would finish one
output before starting the next, and keep everything that they share. So after each task it
also takes that task's other users, if they can run now or after a little more work.
"""

from __future__ import annotations

from array import array
from collections.abc import Iterable

import numpy as np

from slackwater.graph.edges import Edges, compact
from slackwater.graph.fusion import WIDELY_SHARED

DETOUR_TASKS = 12  # the most that is brought forward so that one result can be let go

_NEW, _OPEN, _DONE = range(3)


class Cycle(Exception):
    def __init__(self, members: list[int]) -> None:
        self.members = members


def order(edges: Edges, outputs: Iterable[int]) -> array[int]:
    """Returns the nodes that `outputs` need, each after its inputs. Raises Cycle."""
    uses, inputs = edges.uses(), edges.reversed().uses()
    depth = np.asarray(_depths(edges, compact(inputs)))
    deepest_first = edges.where(np.argsort(-depth[edges.needed], kind="stable"))
    starts, needed = deepest_first.by_owner()

    # A widely used result is either a table that will stay anyway, or one of many parts that are
    # each about to be split up, as in a shuffle. Only the splitting is worth hurrying.
    wide = uses >= WIDELY_SHARED
    is_split = (uses <= 2 * wide.sum())[edges.needed] & (inputs[edges.owners] == 1)
    user_starts, users = edges.where(~wide[edges.needed] | is_split).reversed().by_owner()

    state, result = bytearray(edges.size), array("i")
    cursor = starts[:-1]  # the first input of each node that may not be done

    def detour(goal: int) -> list[int]:
        """What `goal` still needs, itself last; nothing if that is much, or is under way."""
        path: dict[int, None] = {}
        stack = [goal]
        for _ in range(4 * DETOUR_TASKS):
            node = stack[-1]
            if starts[node + 1] - cursor[node] > DETOUR_TASKS:
                return []
            for other in needed[cursor[node] : starts[node + 1]]:
                if state[other] == _OPEN:
                    return []
                if state[other] == _NEW and other not in path:
                    stack.append(other)
                    break
            else:
                path[stack.pop()] = None
                if not stack:
                    return list(path)
            if len(path) + len(stack) > DETOUR_TASKS:
                break
        return []

    def take_users(first: int) -> None:
        pending = [first]
        while pending:
            node = pending.pop()
            begin, stop = user_starts[node], user_starts[node + 1]
            taken: list[int] = []
            for user in users[begin:stop]:
                if state[user] != _NEW:
                    continue
                at, end = cursor[user], starts[user + 1]
                while at < end and state[needed[at]] == _DONE:
                    at += 1
                cursor[user] = at
                if at == end:
                    state[user] = _DONE
                    taken.append(user)
                elif stop - begin > 1 and state[needed[at]] == _NEW:
                    for other in detour(user):
                        state[other] = _DONE
                        taken.append(other)
            if taken:
                result.extend(taken)
                pending += reversed(taken)

    for output in outputs:
        if state[output] != _NEW:
            continue
        stack = [output]
        state[output] = _OPEN
        while stack:
            node = stack[-1]
            at, end = cursor[node], starts[node + 1]
            while at < end and state[needed[at]] == _DONE:
                at += 1
            if at < end:
                cursor[node] = at + 1
                stack.append(needed[at])
                state[needed[at]] = _OPEN
            else:
                stack.pop()
                state[node] = _DONE
                result.append(node)
                if user_starts[node + 1] - user_starts[node] > bool(stack):
                    take_users(node)
    return result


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
