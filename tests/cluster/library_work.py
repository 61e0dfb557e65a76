"""Work in libraries that have allocators, thread pools and ways of failing of their own."""

import numpy as np

ROWS = 400_000


def columns(seed):
    rng = np.random.default_rng(seed)
    return {"key": rng.integers(0, 1_000, ROWS), "value": rng.integers(0, 1 << 20, ROWS)}


def expected(seed):
    """What every function in WORK returns: the largest sum of one key's values."""
    table = columns(seed)
    return int(np.bincount(table["key"], table["value"]).max())


def with_pandas(seed, folder):
    import pandas as pd

    pd.DataFrame(columns(seed)).to_csv(path := folder / f"{seed}.csv")
    return int(pd.read_csv(path, dtype={"key": str}).groupby("key").value.sum().max())


def with_arrow(seed, folder):
    import pyarrow as pa
    import pyarrow.parquet as pq

    pq.write_table(pa.table(columns(seed)), path := folder / f"{seed}.parquet", compression="zstd")
    sums = pq.read_table(path).group_by("key").aggregate([("value", "sum")])
    return max(sums["value_sum"].to_pylist())


def with_polars(seed, folder):
    import polars as pl

    frame = pl.DataFrame(columns(seed)).with_columns(pl.col("key").cast(pl.String)).sort("value")
    return frame.group_by("key").agg(pl.col("value").sum())["value"].max()


def with_duckdb(seed, folder):
    import duckdb

    with duckdb.connect() as database:
        database.register("rows", columns(seed))
        sums = "select sum(value) as total from (from rows order by value) group by key::text"
        return database.sql(f"select max(total) from ({sums})").fetchall()[0][0]


def with_numba(seed, folder):
    import numba

    @numba.njit
    def largest_sum(keys, values):
        sums = np.zeros(1 << 22, np.int64)
        for row in range(len(keys)):
            sums[keys[row]] += values[row]
        return sums.max()

    return largest_sum(*columns(seed).values())


def with_sklearn(seed, folder):
    from sklearn.preprocessing import OneHotEncoder

    table = columns(seed)
    return int((OneHotEncoder().fit_transform(table["key"][:, None]).T @ table["value"]).max())


def with_zarr(seed, folder):
    import zarr

    rows = np.stack(list(columns(seed).values()))
    zarr.create_array(folder / f"{seed}.zarr", data=rows, chunks=(1, ROWS // 16))
    return int(np.bincount(*zarr.open_array(folder / f"{seed}.zarr")[:]).max())


WORK = [with_pandas, with_arrow, with_polars, with_duckdb, with_numba, with_sklearn, with_zarr]


def noted(work, seed, folder):
    with open(folder / "starts", "a") as starts:
        print(seed, file=starts)
    return work(seed, folder)
