"""One call's arguments have the objects in common that they have on one machine."""

import random
from itertools import combinations

import dask
import dask.array as da
import dask.bag as db
import pandas as pd
import pytest

from slackwater.graph import compile_calls


class Node:
    def __init__(self, *near):
        self.near = list(near)

    def compared(self, *others):
        return in_common(self, *others)


def reached(value):
    if type(value) is not tuple:
        yield id(value)
    for each in [value.near] if type(value) is Node else value:
        yield from () if type(each) is bytes else reached(each)


def in_common(*args, **kwargs):
    ids = [set(reached(each)) for each in (*args, *kwargs.values())]
    return [len(one & other) for one, other in combinations(ids, 2)]


def some_arguments(pick):
    nodes = [Node(bytes(pick.choice([1, 9_000]))) for _ in range(3)]
    for _ in range(4):
        nodes.append(Node(*pick.sample(nodes, 2)))
    choices = [*nodes, *(each.near for each in nodes[3:]), tuple(nodes[:2])]
    return lambda: pick.choices(choices, k=3)


def mapped(machine, function, rows, **keywords):
    calls = [(("call", at), tuple(row), keywords) for at, row in enumerate(rows)]
    return list(machine.run(compile_calls(function, calls, machine.reserve)).values())


@pytest.mark.parametrize("seed", range(20))
def test_calls_of_a_map(machine, seed):
    draw = some_arguments(random.Random(seed))
    rows, last = [draw() for _ in range(4)] * 4, draw()[0]
    expected = [in_common(*row, last=last) for row in rows]
    assert mapped(machine, in_common, rows, last=last) == expected


def as_number(item, *others):
    return item + sum(in_common(*others))


GRAPHS = {
    "delayed": lambda a, b, c: dask.delayed(in_common)(a, b, last=c),
    "delayed data": lambda *given: dask.delayed(in_common)(*map(dask.delayed, given)),
    "one key twice": lambda a, *_: dask.delayed(in_common)(*[dask.delayed(a)] * 2),
    "a method": lambda a, b, c: dask.delayed(a.compared)(b, c),
    "a bag": lambda *given: db.range(8, npartitions=4).map(as_number, *given),
    "blocks": lambda *given: da.zeros(8, chunks=1).map_blocks(as_number, *given, dtype=float).sum(),
}


@pytest.mark.parametrize("kind", GRAPHS)
def test_tasks_of_a_graph(machine, kind):
    for seed in range(10):
        job = GRAPHS[kind](*map(Node, some_arguments(random.Random(seed))()))
        assert job.compute(scheduler=machine.get) == job.compute(scheduler="sync"), seed


def test_a_functions_own_objects_are_those_of_its_arguments(machine):
    network = Node(Node(), Node())
    assert mapped(machine, lambda node: network.near.index(node), zip(network.near)) == [0, 1]


def test_what_many_calls_refer_into_is_sent_once(machine):
    network = Node(*(Node(bytes([at]) * 10_000) for at in range(50)))
    trips = [[Node(each)] for each in network.near]
    places = mapped(machine, lambda trip, on: on.near.index(*trip.near), trips, on=network)
    assert places == list(range(50))
    assert sum(t.literal.size if t.literal else len(t.payload) for t in machine.tasks) < 600_000


def test_frames_that_share_a_column_are_still_written_apart(machine):
    def write(frames, others):
        frames[0].iloc[0, 0] = 0
        return others[0].iloc[0, 0]

    frame = pd.DataFrame({"a": pd.array([1, 2])})
    assert mapped(machine, write, [([frame], [frame.assign(b=1)])]) == [1]
