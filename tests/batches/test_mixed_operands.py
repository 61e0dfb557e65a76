"""Steps for which pandas looks at all of a column, though each operand's type is listed."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd

from .programs import check

N = np.arange(900)


def compare(monkeypatch, tmp_path, program, **columns):
    pd.DataFrame(columns | {"n": N}).to_parquet(path := tmp_path / "rows.parquet")
    frame = dd.read_parquet(path)
    check(monkeypatch, random.Random(1), lambda: frame.assign(made=program(frame)), 12_000)


def test_times_compared_with_text(monkeypatch, tmp_path):
    times = N.astype("M8[D]")
    texts = np.where(N == 899, "unknown", times.astype(str))
    compare(monkeypatch, tmp_path, lambda f: f.x == f.y, x=times.astype("M8[us]"), y=texts)


def test_integers_replaced_by_floats(monkeypatch, tmp_path):
    floats = np.where(N == 899, np.nan, N)
    compare(monkeypatch, tmp_path, lambda f: f.x.where(f.x > 0, f.y), x=N, y=floats)


def test_times_with_and_without_offsets(monkeypatch, tmp_path):
    texts = np.where(N == 0, "2020-01-01T12:00+05:00", "2020-01-01T12:00")
    options = {"format": "ISO8601", "utc": True}
    compare(monkeypatch, tmp_path, lambda f: dd.to_datetime(f.x, **options), x=texts)


def test_times_compared_with_categories(monkeypatch, tmp_path):
    times = (N % 5).astype("M8[D]")
    texts = pd.Categorical(np.where(N == 899, "unknown", times.astype(str)))
    compare(monkeypatch, tmp_path, lambda f: f.x == f.y, x=times.astype("M8[us]"), y=texts)
