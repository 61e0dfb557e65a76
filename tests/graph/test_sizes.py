"""Chunks' sizes decide the order where counts of results would mislead."""

import dask.array as da
import numpy as np
import pytest


@pytest.mark.filterwarnings("ignore:Increasing number of chunks")
def test_a_long_product_of_many_columns_lets_each_row_of_blocks_go(machine):
    tall = da.random.default_rng(0).random((30 * 200, 10 * 2), chunks=(200, 2))
    product = tall.T @ tall
    assert np.array_equal(product.compute(scheduler=machine.get), product.compute(scheduler="sync"))
    last_use = {dep: place for place, task in enumerate(machine.tasks) for dep in task.deps}
    blocks = [(at, last_use[task.key]) for at, task in enumerate(machine.tasks) if not task.deps]
    assert len(blocks) == 300
    assert max(sum(made <= at < used for made, used in blocks) for at, _ in blocks) <= 20
