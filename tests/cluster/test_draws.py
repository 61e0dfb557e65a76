"""Tasks that share a random generator never draw the same numbers in silence."""

import copy
import random

import dask
import numpy as np
import pytest
from dask import delayed

from tests.cluster.rig import MIB, Rig


@pytest.fixture(scope="module")
def client():
    with Rig(2, cap=512 * MIB) as rig:
        yield rig.client


def draw(count, holder):
    generator = holder["generator"] if isinstance(holder, dict) else holder
    return [generator.random() for _ in range(count)]


def sharing(client, way, generator):
    if way == "result":
        return client.compute([delayed(draw)(n, g) for g in [delayed(generator)] for n in (1, 2)])
    if way == "kept":
        value = client.submit(dict, generator=generator, words=list(range(20_000)))
        return client.map(draw, [1, 2, 3, 4], holder=value)
    if way == "chain":
        return client.compute(delayed(draw)(delayed(lambda: len(draw(1, generator)))(), generator))
    if way == "closure":
        return client.map(lambda n: draw(n, generator), [1, 2])
    return [client.submit(draw, n, generator) for n in (1, 2000)]


@pytest.mark.parametrize("way", ["result", "kept", "chain", "closure", "argument"])
@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_tasks_that_draw_from_one_generator_fail_with_the_cause(client, way, make):
    with pytest.raises(Exception, match="because they share a generator"):
        client.gather(sharing(client, way, make(3)))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_other_uses_of_generators_give_one_machines_numbers(client, make):
    def tasks():
        shared = delayed(make)(0)
        return [
            *(delayed(draw)(n, make(0)) for n in (1, 2)),  # equal, but not shared
            *(delayed(lambda g: draw(1, copy.deepcopy(g)))(g) for g in [make(1)] * 2),
            *(delayed(draw)(n, shared) for n in (0, 0, 3)),  # only one draws
        ]

    graph, expected = tasks(), dask.compute(tasks(), scheduler="sync")[0]
    assert [client.gather(client.compute(graph)) for _ in range(2)] == [expected] * 2


@pytest.mark.parametrize("make", [np.random.RandomState, random.Random])
def test_tasks_may_seed_a_shared_generator_for_themselves(client, make):
    draws = client.map(lambda seed, g: g.seed(seed) or g.random(), range(4), g=make())
    assert client.gather(draws) == [make(seed).random() for seed in range(4)]


def test_a_random_collection_can_be_computed_again(client):
    picks = pytest.importorskip("dask.array").random.default_rng(0).choice(9, 20, chunks=5)
    assert client.compute(picks.sum()).result() == client.compute(picks + 0).result().sum()
