"""Each partition has a generator of its own, and the collection is computed twice."""

import dask.array as da
import dask.bag as db
import numpy as np
import pytest


def a_bag(generators):
    return db.from_sequence(generators, npartitions=4).map(lambda each: each.random())


def an_array(generators):
    def draw(block, own, block_id=None):
        return block * own[block_id[0]].random()

    return da.ones(4, chunks=1).map_blocks(draw, generators, meta=np.array((), float))


@pytest.mark.parametrize("make", [a_bag, an_array])
def test_a_collection_with_spawned_generators_can_be_reduced_twice(fleet, make):
    fleet.start(workers=1, cap="512MiB")
    expected = [each.random() for each in np.random.default_rng(1).spawn(4)]
    values = make(np.random.default_rng(1).spawn(4))
    with fleet.client(set_as_default=True):
        assert values.min().compute() == min(expected)
        assert values.max().compute() == max(expected)
