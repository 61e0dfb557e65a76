"""The native passes over a graph give what plain Python does."""

import random

import numpy as np
import pytest
from dask.task_spec import Task, TaskRef

from slackwater.graph import topology
from slackwater.graph.edges import Edges, follow, pick


def pairs(edges):
    return list(zip(edges.owners.tolist(), edges.needed.tolist(), strict=True))


def test_random_edges_are_sorted_and_made_distinct():
    for seed in range(100):
        rng = np.random.default_rng(seed)
        size = int(rng.integers(1, 30))
        edges = Edges(size, *rng.integers(size, size=(2, rng.integers(200)), dtype=np.int32))
        by_owner, starts = edges.sorted()
        assert pairs(by_owner) == sorted(pairs(edges), key=lambda pair: pair[0])
        assert starts.tolist() == [(edges.owners < node).sum() for node in range(size + 1)]
        assert pairs(edges.distinct()) == [*dict.fromkeys(pairs(edges))]
        assert pairs(by_owner.distinct(are_together=True)) == [*dict.fromkeys(pairs(by_owner))]
        for kind in (bool, np.int32, np.int64, float):
            values = rng.integers(-2, 3, size).astype(kind)
            np.testing.assert_array_equal(
                edges.at_needed(values), values[edges.needed], strict=True
            )


@pytest.mark.parametrize("numbers", [np.int32([0, 3]), np.int32([-1]), np.int64([0])])
def test_picking_never_reads_outside_its_array(numbers):
    with pytest.raises(IndexError):
        pick(np.arange(3), numbers)


def test_random_paths_are_followed_to_their_ends():
    for seed in range(100):
        successor = np.random.default_rng(seed).integers(12, size=12, dtype=np.int32)
        for node, (end, distance) in enumerate(zip(*follow(successor), strict=True)):
            path = [node]
            while (further := successor[path[-1]]) not in path:
                path.append(further)
            assert end in (cycle := path[path.index(further) :])
            assert len(cycle) > 1 or distance == len(path) - 1


def test_references_are_numbered_whether_keys_are_identical_or_only_equal(monkeypatch):
    for seed in range(30):
        rng = random.Random(seed)
        monkeypatch.setattr(topology, "READ_AT_ONCE", rng.choice([7, 4096]))
        keys = [("x", at) for at in range(rng.choice([3, 40, 1500]))]
        needs = [
            [(at + int(rng.gauss(0, rng.choice([2, 500])))) % len(keys) for _ in range(count)]
            for at, count in enumerate(rng.choices([0, 1, 1, 3], k=len(keys)))
        ]
        graph = {
            key: Task(key, max, *(TaskRef(rng.choice([keys[at], ("x", at)])) for at in own))
            for key, own in zip(keys, needs, strict=True)
        }
        read, reached = topology.Topology(graph, keys[:3], {}), {0, 1, 2}
        assert read.references.tolist() == [at for own in needs for at in own]
        while more := {at for node in reached for at in needs[node]} - reached:
            reached |= more
        assert set(np.flatnonzero(read.live)) == reached


@pytest.mark.parametrize("length", [1, 2, 3])
def test_a_cycle_that_no_output_needs_is_culled_with_its_inputs(machine, length):
    graph = {f"c{at}": (max, f"c{(at + 1) % length}", "fails") for at in range(length)}
    assert machine.get(graph | {"fails": (int, "text"), "a": (abs, -1)}, ["a"]) == (1,)
    assert len(machine.tasks) == 1
