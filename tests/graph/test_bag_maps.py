"""`Bag.map` gives the same with Python's own `map` as with Dask's iterator."""

import pickle
import random
from itertools import islice, repeat

import dask.bag
import pytest
from dask.bag.core import map_chunk

from slackwater import Client, LocalCluster
from slackwater.dask_compat.bag_maps import _map_chunk
from slackwater.serialization.values import in_former_way


def fussy(*args, **kwargs):
    if error := {(3,): StopIteration, (4,): KeyError}.get(args):
        raise error(args)
    return args, kwargs


def outcomes(make, seed):
    """Of each `next`, with how much of its inputs had been taken by then."""
    draw, taken = random.Random(seed), []

    def source():
        items = [draw.randrange(12) for _ in range(draw.choice([0, 5, 5, 5, 6]))]
        return draw.choice([items, (taken.append(each) or each for each in items), repeat(7)])

    sources = [source() for _ in range(draw.choice([1, 1, 1, 2, 3]))]
    chunk = make(fussy, sources, draw.choice([None, [], ["a"]]), draw.choice([None, {"b": 1}]))
    while True:
        try:
            yield next(chunk), len(taken)
        except Exception as error:
            yield repr(error), len(taken)


def quick(*arguments):
    return _map_chunk(map_chunk, *arguments)


def test_items_errors_and_laziness_are_those_of_dask():
    for seed in range(500):
        ours, dasks = ([*islice(outcomes(make, seed), 9)] for make in (quick, map_chunk))
        assert pickle.dumps(ours) == pickle.dumps(dasks), seed


@pytest.mark.parametrize("is_former", [False, True])
def test_only_a_releases_task_keeps_dasks_iterator_for_one_bag(is_former):
    token = in_former_way.set(is_former)
    try:
        assert (type(quick(abs, [[1]], [], {})) is map) != is_former
    finally:
        in_former_way.reset(token)


def test_a_cluster_uses_it():
    def kind_of_iterator():
        return type(map_chunk(abs, [[1]])).__name__

    with LocalCluster(n_workers=1, memory_limit="512MiB") as cluster, Client(cluster) as client:
        assert client.submit(kind_of_iterator).result() == "map" != kind_of_iterator()
        numbers = dask.bag.from_sequence(range(6), npartitions=2)
        assert numbers.map(pow, exp=2).map(max, numbers.map(abs)).compute() == [0, 1, 4, 9, 16, 25]
