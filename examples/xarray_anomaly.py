"""Finds each day's temperature anomaly in a dataset larger than the cluster's memory.

    pip install xarray
    python examples/xarray_anomaly.py [YEARS]

Starts two workers of 256 MiB. Eight years of data are 730 MiB, and every day must be kept, in
memory or on disk, until the monthly means are known.
"""

import sys

import dask.array as da
import numpy as np
import xarray as xr

from slackwater import Client

GRID = (128, 256)
DAYS_PER_CHUNK = 31


def temperatures(years: int) -> xr.DataArray:
    """A seasonal cycle, warming of 0.1 degrees a year, and noise."""
    time = xr.date_range("2001-01-01", f"{2000 + years}-12-31")
    day, year = time.day_of_year.to_numpy(), time.year.to_numpy() - 2001
    shape, chunks = (len(time), *GRID), (DAYS_PER_CHUNK, *GRID)
    noise = da.random.default_rng(0).normal(size=shape, chunks=chunks)
    climate = 10 * np.sin(2 * np.pi * day / 365) + 0.1 * year
    return xr.DataArray(noise + climate[:, None, None], {"time": time}, ("time", "lat", "lon"))


def main(years: int = 8) -> xr.DataArray:
    """Runs on the default client."""
    by_month = temperatures(years).groupby("time.month")
    anomaly = by_month - by_month.mean()
    return anomaly.mean(["lat", "lon"]).groupby("time.year").mean().compute()


if __name__ == "__main__":
    with Client(n_workers=2, threads_per_worker=1, memory_limit="256MiB"):
        print(main(*map(int, sys.argv[1:])).to_series().round(3))
