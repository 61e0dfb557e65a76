"""What system/native/graph speeds up, for a client without it. The arguments are the same.

Nothing is cast from a mould, every node is left to a `Reader`, and the order makes no detours.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]


def pick(values: Array, numbers: Array, picked: Array) -> Array:
    return np.take(values, numbers, out=picked)


def cast_call(*_: Any) -> None:
    return None


def cast_chains(*_: Any) -> tuple[list[Any], int, None]:
    return [], 0, None


def count_each(_: int, numbers: Array, counts: Array) -> None:
    counts += np.bincount(numbers, minlength=len(counts)).astype(counts.dtype)


def keep_chosen(_: int, chosen: Array, owners: Array, needed: Array, *kept: Array) -> None:
    kept[0][:-1], kept[1][:-1] = owners[chosen], needed[chosen]


def repeat_each(size: int, counts: Array, owners: Array) -> None:
    owners[: counts.sum()] = np.arange(size).repeat(counts)


def sort_by_owner(count: int, owners: Array, starts: Array, places: Array) -> None:
    places[:] = np.argsort(owners, kind="stable")
    count_each(count, owners, starts)


def sort_edges(count: int, owners: Array, needed: Array, starts: Array, *ordered: Array) -> None:
    sort_by_owner(count, owners, starts, places := np.empty(count, np.intp))
    ordered[0][:], ordered[1][:] = owners[places], needed[places]


def mark_distinct(_: int, __: Any, owners: Array, needed: Array, seen: Array, first: Array) -> None:
    first[:] = False
    first[np.unique(owners.astype(np.int64) * len(seen) + needed, return_index=True)[1]] = True


def mark_needed(_: int, ends: Array, __: int, owners: Array, needed: Array, *rest: Array) -> None:
    live, order = rest[-1], np.argsort(owners, kind="stable")
    starts = np.searchsorted(owners[order], np.arange(len(live) + 1)).tolist()
    inputs, stack, found = needed[order].tolist(), ends.tolist(), set[int]()
    while stack:
        if (node := stack.pop()) not in found:
            found.add(node)
            stack += inputs[starts[node] : starts[node + 1]]
    live[list(found)] = True


def find_ends(size: int, end: Array, distance: Array, _: Array) -> None:
    distance[:] = end != np.arange(size)
    for _round in range(size.bit_length()):  # each doubles the way that has been gone
        distance += distance[end]
        end[:] = end[end]


def find_levels(_: int, order: Array, starts: Array, needed: Array, *rest: Array) -> None:
    crosses, level = rest
    for node in order.tolist():
        edges = slice(starts[node], starts[node + 1])
        level[node] = (level[needed[edges]] + crosses[edges]).max(initial=0)


def find_depths(
    _: int, starts: Array, users: Array, waiting: Array, __: Array, depth: Array
) -> int:
    ready = np.flatnonzero(waiting == 0).tolist()
    first, user_of, left, found = starts.data, users.data, waiting.data, depth.data
    for node in ready:
        for user in user_of[first[node] : first[node + 1]]:
            left[user] -= 1
            if not left[user]:
                found[user] = found[node] + 1
                ready.append(user)
    return len(ready)


def walk_in_order(_: int, outputs: Array, *arrays: Any) -> int:
    """Depth-first, and after each node, those of its users that can then run."""
    starts, needed, user_starts, users = (each.tolist() for each in arrays[:4])
    cursor, done, stack = starts.copy(), dict[int, None](), outputs.tolist()[::-1]

    def is_ready(node: int) -> bool:
        while cursor[node] < starts[node + 1] and needed[cursor[node]] in done:
            cursor[node] += 1
        return bool(cursor[node] == starts[node + 1])

    while stack:
        if not is_ready(stack[-1]):
            stack.append(needed[cursor[stack[-1]]])
            continue
        pending = [stack.pop()]
        while pending:
            if (node := pending.pop()) not in done and is_ready(node):
                done[node] = None
                pending += reversed(users[user_starts[node] : user_starts[node + 1]])
    arrays[-1][: len(done)] = list(done)
    return len(done)


def find_sizes(
    keys: list[Any], at: int, stop: int, by_name: dict[str, float], sizes: Array
) -> None:
    names = (key[0] if type(key) is tuple and key else None for key in keys[at:stop])
    sizes[at:stop] = [by_name.get(name, np.nan) for name in names]  # type: ignore[arg-type]


def read_calls(_: Any, nodes: list[Any], at: int, stop: int, *rest: Any) -> int:
    modern: Callable[[int], Any] = rest[2]
    nodes[at:stop], rest[3][at:stop] = map(modern, range(at, stop)), -1
    return 0
