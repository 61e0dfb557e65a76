"""Divisions decide the order of a sort's ties, so they must be one machine's."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.dask_expr import _shuffle


def through_a_bag(rows):
    return rows.to_bag().to_dataframe(meta=rows._meta)


def through_an_array(rows):
    return dd.from_dask_array(rows.to_dask_array(), columns=rows.columns)


@pytest.mark.parametrize("route", [through_a_bag, through_an_array])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_divisions_are_one_machines(default, tmp_path, route, is_shuffled):
    compare(tmp_path, lambda rows: route(rows.shuffle("x") if is_shuffled else rows))


@pytest.mark.xfail(strict=True, reason="journal/bugs/ties-differ-after-two-conversions.md")
def test_so_they_are_after_two_conversions(default, tmp_path):
    compare(tmp_path, lambda rows: through_a_bag(through_an_array(rows)))


def compare(tmp_path, route):
    for number, keys in enumerate(np.random.default_rng(0).random((16, 500))):
        pd.DataFrame({"k": keys, "x": number}).to_csv(tmp_path / f"{number}.csv", index=False)

    def divisions():
        _shuffle.divisions_lru.clear()
        rows = dd.read_csv(f"{tmp_path}/*.csv")
        return route(rows).set_index("k").divisions

    with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
        wanted = divisions()
    assert divisions() == wanted
