"""An array whose chunks are too large is made in smaller ones, with the same values."""

import random

import dask.array as da
import numpy as np
import pytest

from slackwater.dask_compat.batches import arrays
from slackwater.dask_compat.exchanges import declaring

from .programs import seeds

MEMORY = 48_000


class File:
    """Notes the most bytes that were read at once."""

    def __init__(self, values):
        self.values, self.most = values, 0
        self.shape, self.dtype, self.ndim = values.shape, values.dtype, values.ndim

    def __getitem__(self, slices):
        self.most = max(self.most, self.values[slices].nbytes)
        return self.values[slices].copy()


@pytest.fixture(autouse=True)
def little_memory(monkeypatch):
    monkeypatch.setattr(arrays, "LEAST_LARGE", 0)
    monkeypatch.setattr(arrays, "slot_memory", lambda: MEMORY)


STEPS = [
    lambda x: x,
    lambda x: x.astype("f4"),
    lambda x: x.transpose(2, 0, 1),
    lambda x: x * np.arange(x.shape[-1]) + 1,
    lambda x: x.rechunk(-1),
]
ENDS = [
    lambda x: x.rechunk({0: 3}),
    lambda x: x.rechunk({0: -1, 2: 2}),
    lambda x: da.nanquantile(x.rechunk({2: -1}), [0.1, 0.5], axis=2),
    lambda x: da.nanmedian(x.rechunk({1: -1}), axis=1, keepdims=True),
    lambda x: da.quantile(x.rechunk({0: -1, 2: -1}), 0.3, axis=(0, 2)),
    lambda x: da.nanargmin(x, axis=-1),
]


@seeds(18)
def test_no_large_chunk_is_read(seed):
    pick, rng = random.Random(seed), np.random.default_rng(seed)
    shapes = [(pick.randint(25, 40), 16, 20) for _ in range(pick.randint(1, 3))]
    files = [File(np.where(rng.random(each) < 0.01, np.nan, rng.random(each))) for each in shapes]
    first, second = pick.choices(STEPS, k=2)

    def build():
        whole = da.concatenate([da.from_array(each, -1, name=False) for each in files])
        return ENDS[seed % len(ENDS)](second(first(whole)))

    with declaring():
        ours = build()
    got, most = ours.compute(scheduler="sync"), max(each.most for each in files)
    assert most <= MEMORY / 3
    theirs = build()
    assert ours.chunks == theirs.chunks
    np.testing.assert_array_equal(got, theirs.compute(scheduler="sync"), strict=True)


def test_an_input_that_is_assigned_to_later_keeps_its_values():
    values = np.arange(40_000.0).reshape(200, 200)
    with declaring():
        first = da.from_array(File(values), -1, name=False)
        doubled = first * 2
        first[:] = 0
        got = doubled.rechunk(10)
    np.testing.assert_array_equal(got.compute(scheduler="sync"), values * 2)


@pytest.mark.parametrize("name", ["max", "median", "nanquantile"])
def test_a_later_sum_adds_in_the_same_order(name):
    file, shares = (
        File(np.random.default_rng(0).random((30, 16, 20))),
        [[0.1, 0.5]] * (name[0] == "n"),
    )

    def total():
        chosen = getattr(da, name)(da.from_array(file, -1, name=False).T, *shares, axis=1)
        return chosen.sum(axis=-2).compute(scheduler="sync")

    with declaring():
        got = total()
    np.testing.assert_array_equal(got, total(), strict=True)


@pytest.mark.parametrize("chunks", [{0: 1, 1: 10}, {1: 3}, {0: 5, 2: 20}])
@pytest.mark.parametrize("lengths", [[30], [30, 2]])
def test_a_rechunk_of_a_transposed_array_lies_as_dasks_does(chunks, lengths):
    files = [File(np.random.default_rng(0).random((each, 16, 20))) for each in lengths]

    def strides():
        whole = da.concatenate([da.from_array(each, -1, name=False) for each in files])
        blocks = whole.transpose(1, 2, 0).rechunk(chunks).to_delayed().ravel()
        return [each.compute(scheduler="sync").strides for each in blocks]

    with declaring():
        got = strides()
    assert files[0].most <= MEMORY / 3
    assert got == strides()
