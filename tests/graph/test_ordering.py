"""The native walk gives the order that a plain one in Python does."""

import numpy as np

from slackwater.graph.edges import Edges
from slackwater.graph.ordering import DETOUR_TASKS, walk

NEW, OPEN, DONE = range(3)


def plain_walk(edges, hurried, leads, outputs):
    starts, needed = map(list, edges.by_owner())
    user_starts, users = map(list, hurried.reversed().by_owner())
    state, result, cursor = bytearray(edges.size), [], starts[:-1]

    def is_ready(node: int) -> bool:
        at, end = cursor[node], starts[node + 1]
        while at < end and state[needed[at]] == DONE:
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
                if state[other] == OPEN:
                    return []
                if state[other] == NEW and other not in path:
                    stack.append(other)
                    break
            else:
                path[stack.pop()] = None
        return list(path)

    def take(pending: list[int]) -> None:
        """Runs those that are ready, last first, and whatever that makes ready."""
        while pending:
            node = pending.pop()
            if state[node] != DONE and is_ready(node):
                state[node] = DONE
                result.append(node)
                pending += users[user_starts[node] : user_starts[node + 1]][::-1]

    for output in outputs:
        stack = [output]
        while stack:
            node = stack[-1]
            if state[node] == DONE:
                stack.pop()
            elif not is_ready(node):
                state[node] = OPEN
                stack.append(needed[cursor[node]])
            else:
                take([node])
                if leads[node]:
                    for user in users[user_starts[node] : user_starts[node + 1]]:
                        if state[user] == NEW:
                            take(detour(user)[::-1])
    return result


def test_random_graphs():
    for seed in range(200):
        rng = np.random.default_rng(seed)
        size = int(rng.integers(2, 200))
        owners = rng.integers(1, size, rng.integers(4 * size), np.int32)
        back = rng.integers(1, rng.choice([3, 10, 200]), len(owners), np.int32)
        edges = Edges(size, owners, np.maximum(owners - back, 0)).distinct()
        hurried = edges.where(rng.random(len(edges.owners)) < rng.random())
        given = edges, hurried, rng.random(size) < 0.7, rng.integers(0, size, 8, np.int32)
        assert walk(*given, None).tolist() == plain_walk(*given), seed

        sized = walk(*given, rng.random(size) ** 3).tolist()  # so that many detours are undone
        place = np.full(size, size)
        place[sized] = range(len(sized))
        used = edges.where(place[edges.owners] < size)
        assert len(set(sized)) == len(sized) and set(given[-1]) <= set(sized)
        assert (place[used.needed] < place[used.owners]).all()


def test_a_detour_is_undone_if_it_leaves_more_to_keep():
    block, edge, first, neighbour, second, last = range(6)
    pairs = [(edge, block), (first, edge), (second, block), (second, neighbour), (last, neighbour)]
    edges = Edges(6, *np.array(pairs, np.int32).T.copy())
    hurried, outputs = edges.where(edges.needed == block), np.array([first, second, last], np.int32)

    def order(size):
        sizes = np.array([8, 1, 1, 8, size, 1], float)
        return walk(edges, hurried, np.arange(6) == block, outputs, sizes).tolist()

    assert order(1) == [block, edge, neighbour, second, first, last]
    assert order(8) == [block, edge, first, neighbour, second, last]
