"""A shuffle's keys may be a collection of their own."""

import dask.dataframe as dd
import pytest


@pytest.mark.parametrize("keys_of", [lambda e: e.k % 4, lambda e: e[["k"]], lambda e: e.index])
def test_a_frame_is_shuffled_on_a_collection(default, keys_of):
    rows = dd.from_dict({"k": range(40), "x": [0.5] * 40}, npartitions=4)
    assert sorted(rows.shuffle(keys_of(rows)).compute().k) == list(range(40))
