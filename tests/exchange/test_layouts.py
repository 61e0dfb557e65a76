"""Exchanged values keep one machine's layout."""

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest


@pytest.mark.parametrize("axes", [(...,), (None,), (..., None, slice(None))])
def test_a_transposed_array_is_added_as_on_one_machine(fleet, axes):
    """NumPy gives an axis that was added with None a stride of 0, although it repeats nothing."""

    def make():
        return np.random.default_rng(0).normal(size=(300, 200)).T[axes]

    def sums(array):
        return array.sum(axis=-1).tolist()

    client = fleet.start(workers=1)
    assert client.submit(sums, client.submit(make)).result(60) == sums(make())


# Skewed merges of frames whose floats lie row by row, as those made from a matrix do.


NAMES, ROWS = list("abcdefghijlmopqr"), 50_000


def table(keys, first, names, layout):
    def part(at):
        k = keys(at)
        matrix = np.random.default_rng(at).normal(size=(len(k), len(names)))
        floats = pd.DataFrame(matrix, columns=names, copy=layout == "columns")
        counted = pd.DataFrame({"k": k, first: np.arange(len(k)) + at * len(k)})
        return pd.concat([counted, floats], axis=1) if names else counted

    return part


def rare_sums(fleet, large, small, names):
    merged = large.merge(small, on="k", broadcast=False, shuffle_method="tasks")
    sums = merged[(merged.n * 3000 + merged.z) % 100_003 == 7][names].sum(axis=1)
    client = fleet.start(workers=1, cap="256MiB")
    return [sums.compute(scheduler=each).tolist() for each in (client.get, "sync")]


@pytest.mark.parametrize("layout", ["columns", "rows"])
def test_a_skewed_merge_fits(fleet, layout):
    large = dd.from_map(table(lambda _: np.zeros(ROWS, int), "n", NAMES[:9], layout), range(12))
    small = dd.from_map(table(lambda at: np.arange(3) + 3 * at, "z", [], layout), range(3))
    got, wanted = rare_sums(fleet, large, small, NAMES[:9])
    assert got == pytest.approx(wanted)


@pytest.mark.parametrize("layout", ["columns", "rows"])
def test_a_rare_filter_keeps_every_bit(fleet, layout):
    wide = dd.from_map(table(lambda _: np.zeros(2, int), "n", NAMES, layout), range(3))
    plain = dd.from_map(table(lambda _: np.zeros(ROWS, int), "z", [], layout), range(6))
    got, wanted = rare_sums(fleet, wide, plain, NAMES)
    assert got == wanted
