"""What random programs have found."""

import random

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from dask.dataframe.io.csv import text_blocks_to_pandas

from slackwater.dask_compat.batches import sizes, texts
from tests.batches import programs
from tests.exchange.test_differential import check, describe_frame, parts


def test_an_empty_partition_whose_categories_are_too_large(monkeypatch):
    monkeypatch.setattr(sizes, "memory_limit", lambda: 10_000)
    rows = pd.DataFrame({"k": range(9), "c": pd.Categorical(range(9), range(2000))})
    frame = dd.from_pandas(rows.astype({"k": float}), 1)
    check(lambda: frame.set_index("k", divisions=[0, 10, 20, 21]), describe_frame, all_hops=[1])


def test_a_file_with_views_of_text_is_read_in_batches(tmp_path, monkeypatch):
    words = pa.array([f"a long word, {n}" for n in range(900)], pa.string_view())
    pq.write_table(pa.table({"t": words, "n": [*range(899), None]}), tmp_path / "a.parquet")

    def build():
        frame = dd.read_parquet(tmp_path)
        return frame[frame.n > 5]

    assert programs.check(monkeypatch, random.Random(0), build, cap=30_000)["_Parquet"]


@pytest.mark.parametrize("end", ["\r", "~"])
def test_batches_of_text_are_as_long_whatever_ends_its_lines(end, tmp_path, monkeypatch):
    def build():
        frame = dd.read_csv(tmp_path / "a.csv", blocksize=None, lineterminator=end)
        return frame[frame.n > 5]

    (tmp_path / "a.csv").write_text(end.join(["n", *map(str, range(2000))]), newline="")
    rows, parsed = [], texts._Csv._parsed
    monkeypatch.setattr(texts._Csv, "_parsed", lambda *a: rows.append(a[-1]) or parsed(*a))
    programs.check(monkeypatch, random.Random(0), build, cap=15_000)
    assert min(rows) > 500


@pytest.mark.parametrize("method", ["cov", "corr"])
def test_a_reduction_whose_first_step_has_no_meta(method):
    frame = dd.from_pandas(pd.DataFrame({"k": [0, 1] * 6, "x": range(12), "y": [1, 5, 2] * 4}), 3)
    check(getattr(frame.groupby("k"), method), describe_frame, all_hops=[1])


def test_many_files_through_arrows_file_system(tmp_path, client):
    for at in range(20):
        pd.DataFrame({"n": [at, 1]}).to_parquet(tmp_path / f"{at:02}.parquet")
    with dask.config.set(scheduler=client):
        got = dask.compute(*dd.read_parquet(str(tmp_path), filesystem="arrow").to_delayed())
    assert sorted(each.n.tolist() for each in got) == [[at, 1] for at in range(20)]


@pytest.mark.parametrize("kind", [np.float32, np.dtype("f4"), "f4"])
def test_a_large_chunk_is_cast_to_any_form_of_type(kind):
    assert da.ones(10**7, chunks=-1).astype(kind).dtype == "f4"


@pytest.mark.filterwarnings("ignore:\\s*You did not provide metadata")
@pytest.mark.parametrize("count", [1, 3])
def test_a_series_is_mapped_through_a_lazy_one_with_no_meta(count, client):
    keys, mapper = pd.Series([3, 1, 4, 1, 5, 9], name="k"), pd.Series(range(0, 20, 2))
    frame = dd.from_pandas(keys.to_frame().assign(unused=0), 3)
    with dask.config.set(scheduler=client):
        got = frame.k.map(dd.from_pandas(mapper, count)).compute()
    assert got.tolist() == [6, 2, 8, 2, 10, 18]


def test_blocks_of_text_that_are_in_memory_already():
    def build():
        blocks, head = [[b"n\n1\n", b"2\n"]], pd.DataFrame({"n": [1]})
        return text_blocks_to_pandas(pd.read_csv, blocks, b"n\n", head, {}) + 1

    check(build, describe_frame, all_hops=[1])


def test_levels_of_totals_that_fit_one_batch_are_in_the_order_of_their_rows(monkeypatch):
    rows = pd.DataFrame({"k": np.arange(30)[::-1], "j": [2, 1, 3] * 10, "x": 1.0})

    def build():
        frame = programs.from_frames(random.Random(0), [rows] * 30)
        return frame.groupby(["k", "j"]).agg({"x": "mean"}, split_out=2)

    assert programs.check(monkeypatch, random.Random(0), build, cap=30_000)["_Totals"]


def test_a_level_of_even_times_gains_no_freq(tmp_path, monkeypatch):
    times = pd.to_timedelta(np.random.default_rng(0).integers(0, 400, 3000), "us")
    rows = pd.DataFrame({"k": times, "j": 1, "x": 1.0}).set_index(["k", "j"])
    rows.to_parquet(tmp_path / "a.parquet")

    def build():
        return dd.read_parquet(tmp_path) + 1

    monkeypatch.setattr(sizes, "memory_limit", lambda: 30_000)
    got, wanted = (parts(build, hops)[0].index.levels[0] for hops in (1, 0))
    assert got.freq == wanted.freq


@pytest.mark.parametrize("ascending", [True, False])
def test_a_sort_of_sorted_rows_keeps_their_range(ascending, monkeypatch):
    def build():
        return dd.from_pandas(pd.DataFrame({"k": np.arange(3000), "x": 1.0}), 1).sort_values(
            "k", ascending=ascending
        )

    assert programs.check(monkeypatch, random.Random(0), build, cap=30_000)["_Sorted"]


def test_a_keys_categories_keep_their_order_in_a_count_of_distinct_values(tmp_path, monkeypatch):
    keys = pd.Categorical([1, 0, 2] * 300)
    flags = pd.array([True, None, False, True] * 225, "boolean")
    pd.DataFrame({"j": keys, "b": flags, "x": np.arange(900.0)}).to_parquet(tmp_path / "a.parquet")

    def build():
        groups = dd.read_parquet(tmp_path).groupby(["j", "b"], observed=True)
        return groups.x.nunique().to_frame("n").reset_index()

    programs.check(monkeypatch, random.Random(0), build, cap=15_000)


@pytest.mark.parametrize("index", [None, "j"])
@pytest.mark.parametrize("keys", [[1, 0, 2], ["b", "a", "c"]])
def test_categories_that_are_asked_for_keep_the_order_of_rows(keys, index, tmp_path, monkeypatch):
    counts = pd.array([1, None, 3] * 600, "Int64")
    pd.DataFrame({"j": keys * 600, "n": counts, "x": 1.0}).to_parquet(tmp_path / "a.parquet")

    def build():
        return dd.read_parquet(tmp_path, categories=["j"], index=index).dropna()

    programs.check(monkeypatch, random.Random(0), build, cap=15_000)
