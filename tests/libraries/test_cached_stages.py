"""A cached step may also be the first of a stage."""

import dask
import dask.dataframe as dd
import pandas as pd


def test_cached_steps_take_a_table_each(default):
    def priced(rows, table, name):
        return rows.assign(**{name: rows.k.map(table)})

    rows = dd.from_pandas(pd.DataFrame({"k": range(160)}), npartitions=16)
    with dask.annotate(cache=True):
        for start, name in enumerate(["price", "weight"]):
            table = dask.delayed(pd.Series, pure=True)(range(start, start + 160))
            rows = rows.map_partitions(priced, table, name, meta=rows._meta.assign(**{name: 0}))
    assert rows.compute().weight.tolist() == list(range(1, 161))
