"""A collection that gives each generator to one task can be computed any number of times."""

import dask.bag as db
import numpy as np
import pytest


@pytest.mark.parametrize("partitions", [2, 1])
def test_a_bag_of_spawned_generators_can_be_reduced_twice(fleet, partitions):
    client = fleet.start(1)
    generators = np.random.default_rng(0).spawn(2)
    draws = db.from_sequence(generators, npartitions=partitions).map(lambda each: each.random())
    expected = [each.random() for each in np.random.default_rng(0).spawn(2)]
    assert client.compute(draws.min()).result(60) == min(expected)
    assert client.compute(draws.max()).result(60) == max(expected)
