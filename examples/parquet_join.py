"""Joins Parquet files of sales to a lookup table, and writes each region's revenue.

    pip install "dask[dataframe]"
    python examples/parquet_join.py [ROWS]

Uses the cluster at SLACKWATER_ADDRESS, or starts one. Workers must be able to reach the
temporary folder, so set TMPDIR to shared storage if they are on other machines.
"""

import sys
import tempfile
from pathlib import Path

import dask.dataframe as dd
import numpy as np
import pandas as pd

from slackwater import Client

STORES = 1_000
ROWS_PER_FILE = 100_000


def sales(file: int) -> pd.DataFrame:
    random = np.random.default_rng(file)
    return pd.DataFrame(
        {
            "store": random.integers(STORES, size=ROWS_PER_FILE),
            "cents": random.integers(100, 10_000, size=ROWS_PER_FILE),
        }
    )


def stores() -> pd.DataFrame:
    regions = np.array(["east", "north", "south", "west"])
    return pd.DataFrame({"store": range(STORES), "region": regions[np.arange(STORES) % 4]})


def main(client: Client, folder: Path, rows: int = 2_000_000) -> pd.Series:
    files = range(max(1, rows // ROWS_PER_FILE))
    dd.from_map(sales, files).to_parquet(folder / "sales")

    # Published once, the table's copies are shared by every user who asks for it by name.
    table = dd.from_pandas(stores(), npartitions=1).persist()
    client.publish_dataset(table, name="example-stores", override=True)

    joined = dd.read_parquet(folder / "sales").merge(client.get_dataset("example-stores"))
    joined.groupby("region")[["cents"]].sum().to_parquet(folder / "revenue")
    client.unpublish_dataset("example-stores")
    return pd.read_parquet(folder / "revenue")["cents"].sort_index()


if __name__ == "__main__":
    with Client() as client, tempfile.TemporaryDirectory() as folder:
        print(main(client, Path(folder), *map(int, sys.argv[1:])))
