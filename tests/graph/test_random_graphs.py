"""Random graphs and arrays give one machine's answers, whatever room the cluster has."""

import random

import dask
import dask.array as da
import numpy as np
import pytest
from dask.task_spec import Task, TaskRef

from slackwater.config.limits import GIB
from slackwater.dask_compat.legacy import modernise
from slackwater.graph import native
from slackwater.graph.topology import Topology


def spoil(number, *inputs):
    """Changes its inputs, which no other user of them may see."""
    total = hash((number, *map(tuple, inputs)))
    for each in inputs:
        each.append(number)
    return [total]


def random_graph(seed, size=150):
    rng, graph = random.Random(seed), {}
    for at in range(size):
        near = range(max(at - rng.choice([2, 5, size]), 0), at)
        inputs = rng.sample(near, min(len(near), rng.choice([0, 1, 1, 2, 3])))
        graph["t", at] = Task(("t", at), spoil, at, *(TaskRef(("t", each)) for each in inputs))
    return graph, [*rng.sample(list(graph), 12), ("t", size - 1)]


def one_by_one(graph, keys):
    values = {}
    for key, task in graph.items():
        values[key] = task({each: [*values[each]] for each in task.dependencies})
    return tuple(values[key] for key in keys)


@pytest.mark.parametrize("seed", range(20))
def test_no_task_sees_what_another_did_to_its_input(machine, seed):
    graph, keys = random_graph(seed)
    machine.room = 1, GIB
    assert machine.get(graph, keys) == one_by_one(graph, keys)


@pytest.mark.parametrize("seed", range(4))
def test_nor_on_a_cluster(client, seed):
    graph, keys = random_graph(seed)
    assert tuple(client.get(graph, keys)) == one_by_one(graph, keys)


@pytest.mark.parametrize("seed", [2, 8])
def test_arrays_match_dask(machine, seed):
    x = da.random.default_rng(seed).random((24, 24), chunks=3)
    smooth = x.map_overlap(lambda block: block + np.roll(block, 1), depth=1, boundary=0)
    jobs = (smooth - x.mean()).std(axis=0), (x @ x.T).sum(), x.cumsum(axis=1)[::5].max(axis=0)
    machine.room = 1, GIB
    for got, expected in zip(dask.compute(*jobs, scheduler=machine.get), jobs, strict=True):
        np.testing.assert_array_equal(got, expected.compute(scheduler="sync"))


def test_random_tuples_become_the_tasks_that_python_would_make():
    rng, keys = random.Random(0), ["a", ("b", 1), 7, 2.5]
    leaves = [*keys, "c", ("b", 2), 8, None, (), ("b", [7]), {"a": 7}, {"d": TaskRef("a")}, {7}]

    def call(depth):
        return (max, *(argument(depth) for _ in range(rng.randrange(4))))

    def argument(depth):
        makers = [lambda: call(depth - 1), lambda: [argument(depth - 1)], lambda: TaskRef(7)]
        return rng.choice(makers)() if depth and rng.random() < 0.4 else rng.choice(leaves)

    calls = {("t", at): call(2) for at in range(500)}
    graph = calls | dict.fromkeys(keys, b"data")
    for node, legacy in zip(Topology(graph, [*calls], {}).nodes, calls.values(), strict=False):
        assert repr(node.__getstate__()[2:]) == repr(modernise(legacy, graph).__getstate__()[2:])
        assert node.dependencies == modernise(legacy, graph).dependencies


@pytest.mark.parametrize("seed", range(10))
def test_a_client_without_the_native_library_gets_the_same_answers(machine, seed, monkeypatch):
    monkeypatch.setattr(native, "library", lambda: None)
    monkeypatch.setattr(native, "builtin", native.builtin.__wrapped__)
    graph, keys = random_graph(seed)
    machine.room = 1, GIB
    assert machine.get(graph, keys) == one_by_one(graph, keys)
