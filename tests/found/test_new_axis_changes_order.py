"""NumPy gives an axis that was added with None a stride of 0, although it repeats nothing."""

import numpy as np
import pytest


@pytest.mark.parametrize("axes", [(...,), (None,), (..., None, slice(None))])
def test_a_transposed_array_is_added_as_on_one_machine(fleet, axes):
    def make():
        return np.random.default_rng(0).normal(size=(300, 200)).T[axes]

    def sums(array):
        return array.sum(axis=-1).tolist()

    client = fleet.start(workers=1)
    assert client.submit(sums, client.submit(make)).result(60) == sums(make())
