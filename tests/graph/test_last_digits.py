"""Array jobs give the bytes that they give on one machine, though each result is stored."""

import pickle

import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest

from slackwater import program
from slackwater.graph import encoding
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


@pytest.mark.parametrize("flags", [(), (False, False, True)])
def test_a_task_of_a_release_fills_its_broadcasts(flags):
    program.load(pickle.dumps([("old", (), None, *flags)]))
    try:
        stored = serialize([np.broadcast_to(each, (50, 50)) for each in (0.0, np.arange(50))])
    finally:
        program.unload()
    assert all(each.flags.c_contiguous for each in deserialize(memoryview(stored.tobytes())))


def test_a_task_of_a_release_hands_on_arrays_and_frames_as_that_did():
    whole, frame = np.arange(9.0), pd.DataFrame({"a": [1]})
    frame.source = "a file"
    program.load(pickle.dumps([("old", (), None)]))
    try:
        stored = serialize((whole, whole[:3], frame)).tobytes()
    finally:
        program.unload()
    whole, part, frame = deserialize(memoryview(stored))
    assert not np.shares_memory(whole, part) and not hasattr(frame, "source")


def test_a_view_keeps_its_gaps_among_very_many_inputs(client, monkeypatch):
    monkeypatch.setattr(encoding, "MOST_UNPACKED", 3)
    views = client.map(lambda at: np.full((5, 5), at)[:, :2], range(5))
    assert not client.submit(lambda *all: any(each.flags.forc for each in all), *views).result()
