"""The collections in exchanges-2.tar.xz, which has this file too."""

import os

import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd


def part(at):
    n = np.arange(at * 100, (at + 1) * 100)
    columns = {"k": n * 7919 % 50, "v": n, "text": n.astype(str), "day": n.astype("M8[s]")}
    return pd.DataFrame(columns, index=n)


def drawn(at):
    return part(at).assign(v=np.frombuffer(os.urandom(800), "i8"))


def rows(function, count):
    return dd.from_map(function, range(count), meta=part(0).iloc[:0])


def last_digit(number):
    return number % 10


SEEDED = {
    "staged": lambda: rows(part, 9).shuffle("k", max_branch=3),
    "evened": lambda: rows(part, 2).repartition(npartitions=7),
    "rechunked": lambda: da.arange(3600, chunks=600).reshape(60, 60).rechunk((60, 7)),
    "grouped": lambda: db.range(100, npartitions=4).groupby(last_digit, shuffle="tasks"),
}
UNSEEDED = {"drawn": lambda: rows(drawn, 4).shuffle("k")}
