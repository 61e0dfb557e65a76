"""Array jobs give the bytes that they give on one machine, though each result is stored."""

import pickle

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater import program
from slackwater.serialization import deserialize, serialize


def constant_blocks(rng):
    weights = da.full((200, 700), rng.random(), chunks=(100, 500))
    return weights @ np.ones(700), weights


def gram_matrix(rng):
    x = da.from_array(rng.normal(size=(1_000, 20)), (500, 20)) + 1
    turned = x.T if rng.random() < 0.5 else x.swapaxes(0, 1)
    return turned @ x, turned @ rng.random(1_000), x @ turned


def mean_of_integers(rng):
    tables = rng.integers(10**17, size=(4, 200, 300))
    return [da.from_array(each, (200, 150)).mean() for each in tables]


def masks_after_a_rechunk(rng):
    values = np.ma.array(rng.random((40, 60)), mask=rng.random((40, 60)) < 0.004)
    rows = da.from_array(values, (-1, 2)).rechunk((2, -1))
    return [dask.delayed(lambda block: block.mask.size)(each) for each in rows.to_delayed().flat]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "job", [constant_blocks, gram_matrix, mean_of_integers, masks_after_a_rechunk]
)
def test_a_jobs_bytes(machine, job, seed):
    def on(scheduler):
        with dask.config.set(scheduler=scheduler):
            results = dask.compute(*job(np.random.default_rng(seed)))
        return [serialize(np.asarray(each)).checksum() for each in results]

    assert on(machine.get) == on("sync")


def test_a_task_of_a_release_stores_views_as_that_did():
    program.load(pickle.dumps([("old", (), None)]))
    try:
        for view in (np.broadcast_to(0.1, (50, 50)), np.ones((50, 50), np.int64)[:, :20]):
            assert deserialize(memoryview(serialize(view).tobytes())).flags.c_contiguous
    finally:
        program.unload()
