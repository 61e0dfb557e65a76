"""A generator's items that share many objects are replayed as if each had been looked at alone."""

import random
import sys
from collections import OrderedDict, deque

import pytest

from slackwater.dask_compat import partitions


class Node:
    __slots__ = ("__dict__", "all", "held", "slot")


def edited(seed):
    rng, nodes = random.Random(seed), []
    for at in range(60):
        nodes.append(node := Node())
        node.all, node.slot, node.entry = nodes, at, at
        node.held = [[0], {0: 0}, {0}, deque([0]), OrderedDict(a=0, b=0), bytearray(1)]
    edits = [
        lambda node, n: setattr(node, rng.choice(["slot", "entry"]), n),
        lambda node, n: node.held[rng.choice([0, 1, 3, 5])].__setitem__(0, n),
        lambda node, n: node.held[rng.choice([0, 3])].append(n),
        lambda node, n: node.held[2].add(n),
        lambda node, n: node.held[4].move_to_end("a"),
    ]
    for at in range(30):
        if rng.random() < 0.25:
            rng.choice(edits)(rng.choice(nodes), 100 + at)
        yield rng.choice([(nodes[at],), [nodes[at]]])


def shown(items):
    def one(node):
        return node.slot, node.entry, sorted(node.held[2]), repr(node.held[:2] + node.held[3:])

    return [list(map(one, item[0].all)) for item in items]


@pytest.mark.parametrize("least", [partitions.LEAST_COMMON, sys.maxsize])
def test_each_item_is_seen_as_it_was_yielded(monkeypatch, least):
    monkeypatch.setattr(partitions, "LEAST_COMMON", least)
    for seed in range(15):
        assert shown(partitions.copied(edited(seed))) == shown(edited(seed))
