"""Tasks that share a random generator never draw the same numbers in silence."""

import copy
import random

import dask
import dask.array as da
import dask.dataframe as dd
import joblib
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


def test_a_generator_that_is_shared_between_computations_is_noticed(client):
    generator, first = np.random.default_rng(0), draw(3, np.random.default_rng(0))
    assert client.compute(delayed(draw)(3, generator)).result() == first
    with pytest.raises(Exception, match="because they share a generator"):
        client.compute(delayed(draw)(3, generator)).result()


def test_blocks_with_generators_of_their_own_can_be_used_in_two_computations(client):
    own = np.random.default_rng(0).spawn(3)
    array = da.concatenate(
        [da.from_delayed(delayed(np.array)(delayed(draw)(4, g)), (4,), float) for g in own]
    )
    assert client.compute(array.max()).result() == client.compute(array + 0).result().max()


def test_dask_may_copy_the_task_of_a_random_choice(client):
    picks = da.random.default_rng(0).choice(10, size=1_000, chunks=200)
    table = dd.concat(
        [dd.from_dask_array(picks, "a"), dd.from_dask_array(picks + 0.5, "b")], axis=1
    )
    got = client.compute(table).result()
    assert (got.b == got.a + 0.5).all()
    assert (got.a == picks.compute(scheduler="sync")).all()


def test_joblibs_batches_each_draw_from_a_copy_as_in_its_own_processes(client):
    generator = np.random.RandomState(0)
    with client.as_current(), joblib.parallel_config(backend="slackwater"):
        got = joblib.Parallel(2, batch_size=1)(joblib.delayed(draw)(2, generator) for _ in range(4))
    assert got == [draw(2, np.random.RandomState(0))] * 4
