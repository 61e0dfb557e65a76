"""python -m benchmarks.arrays: array and xarray jobs whose graphs have many slices.

It prints what each moved and wrote, and a digest of its answer, to compare two versions by.
journal/slices.md has the record.
"""

from __future__ import annotations

import argparse
import hashlib
import time
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr

from slackwater import Client
from slackwater.config.limits import MIB

SHAPE = 2880, 256, 256  # 1.4 GiB


def _field(seed: int = 0, days: int = 30) -> Any:
    return da.random.default_rng(seed).random(SHAPE, chunks=(days, 128, 256))


def _labelled(x: Any) -> Any:
    day = np.arange(len(x))
    seasons = {"month": ("day", day // 30 % 12), "date": ("day", day % 90)}
    return xr.DataArray(x, dims=("day", "y", "x"), coords=seasons)


def stencil() -> Any:
    x = _field()
    for _ in range(2):
        x = x.map_overlap(lambda block: block + np.roll(block, 1, 0), {0: 1, 1: 1}, "reflect")
    return x.mean(axis=0)


def rolling() -> Any:
    data = _labelled(_field()[:1440])
    return (data - data.rolling(day=3, center=True).mean()).std("day").data


def monthly() -> Any:
    months = _labelled(_field()).groupby("month")
    return abs(months - months.mean().chunk(month=-1)).max("day").data


def daily() -> Any:
    dates = _labelled(_field(days=90)).groupby("date")
    return abs(dates - dates.mean().chunk(date=-1)).max("day").data


def differences() -> Any:
    return abs(da.diff(_field(), axis=0)).sum(axis=0)


def misaligned() -> Any:
    return (_field() * _field(1, days=48)).sum(axis=0)


def standardised() -> Any:
    x = _field()
    return ((x[:, 8:-8] - x.mean(axis=0)[8:-8]) ** 2).sum(axis=(1, 2))


def product() -> Any:
    x = da.random.default_rng(0).random((4200, 4200), chunks=700)
    return (x[100:, 100:] @ x[:-100, :-100]).sum(axis=0)


JOBS = {
    job.__name__: job
    for job in (stencil, rolling, monthly, daily, differences, misaligned, standardised, product)
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.arrays", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(JOBS))
    with Client(n_workers=4, threads_per_worker=1, memory_limit="1GiB") as client:
        _labelled(_field()[:240]).mean().compute()  # so that workers import the libraries
        for name in parser.parse_args().names or JOBS:
            began = time.monotonic()
            digest = hashlib.sha256(JOBS[name]().compute().tobytes()).hexdigest()[:8]
            seconds = time.monotonic() - began
            groups = client.report()["groups"]
            moved = sum(each["bytes_copied"] + each["bytes_exchanged"] for each in groups) // MIB
            written = sum(each["bytes_spilled"] for each in groups) // MIB
            print(f"{name:14}{seconds:6.1f} s{moved:6} MiB moved{written:6} written  {digest}")


if __name__ == "__main__":
    main()
