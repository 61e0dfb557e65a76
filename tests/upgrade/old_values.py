"""The functions of the jobs in values-2.tar.xz and values-3.tar.xz, which have this file too."""

import datetime
import os

import dask.dataframe as dd
import numpy as np
import pandas as pd

INDEXES = {
    "levels": lambda n: pd.MultiIndex.from_arrays([n // 100, n % 100], names=["shop", "day"]),
    "dates": lambda n: pd.Index([datetime.date.fromordinal(1 + each) for each in n.tolist()]),
}


def part(at):
    n = np.arange(at * 300, (at + 1) * 300)
    return pd.DataFrame({"k": n * 7919 % 50, "v": n, "w": n * 2, "x": n / 2}, index=n)


def indexed(kind, at):
    return part(at).set_axis(INDEXES[kind](part(at).v.to_numpy()))


def rows():
    return dd.from_map(part, range(4), meta=part(0).iloc[:0])


COLLECTIONS = {
    "shuffled": lambda: rows().shuffle("k"),
    "merged": lambda: rows().merge(rows(), on="v"),
    "sorted": lambda: rows().set_index("w", divisions=[0, 100, 1000, 2400]),
    "sums": lambda: rows().groupby("k").sum(split_out=3),
}


def view():
    return np.random.default_rng(0).normal(size=(120, 120))[::2, 1:-1]


def total(array):
    return float(array.sum())


def masked():
    array = np.ma.masked_all(1000)
    array[::2] = 1.5
    return array


def drawn():
    return pd.DataFrame({"x": np.frombuffer(os.urandom(8000), "i8")})
