"""`nlargest` gives the same rows whether or not its partition is read in batches."""

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 3_000_000


def test_a_key_of_arrows_floats_may_have_nans(client, tmp_path):
    rng, path = np.random.default_rng(0), tmp_path / "all.parquet"
    x = rng.random(ROWS)
    x[rng.random(ROWS) < 0.01] = np.nan
    pq.write_table(pa.table({"x": x} | dict.fromkeys("abcdef", np.arange(ROWS))), path)
    with client.as_current():
        frame = dd.read_parquet(path, dtype_backend="pyarrow", split_row_groups=False)
        got = frame.nlargest(10, "x").compute()
    whole = pd.read_parquet(path, dtype_backend="pyarrow")
    assert got.a.tolist() == whole.nlargest(10, "x").nlargest(10, "x").a.tolist()
