"""Divisions decide the order of a sort's ties, so they must be one machine's."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.dask_expr import _shuffle


@pytest.mark.xfail(strict=True, reason="journal/bugs/ties-differ-after-csv-and-a-bag.md")
def test_csv_that_went_through_a_bag_has_one_machines_divisions(default, tmp_path):
    for number, keys in enumerate(np.random.default_rng(0).random((16, 500))):
        pd.DataFrame({"k": keys, "x": number}).to_csv(tmp_path / f"{number}.csv", index=False)

    def divisions():
        _shuffle.divisions_lru.clear()
        rows = dd.read_csv(f"{tmp_path}/*.csv")
        return rows.to_bag().to_dataframe(meta=rows._meta).set_index("k").divisions

    with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
        wanted = divisions()
    assert divisions() == wanted
