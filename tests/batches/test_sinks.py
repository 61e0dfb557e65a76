"""Counts, pivots, CSV files and lookups of partitions that are too large give what Dask gives."""

import random
from unittest.mock import Mock

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.core import _concat
from pandas.io.formats import csvs

from slackwater.dask_compat.batches import counting, lines, parquet, sizes
from slackwater.dask_compat.batches import parts as joining
from slackwater.dask_compat.batches.partitions import Spooled
from slackwater.dask_compat.exchanges import declaring
from slackwater.exchange import sharing
from tests.exchange.test_differential import parts
from tests.exchange.test_skew import describe

from .programs import check, from_frames, rows, seeds

KINDS = ["int", "float", "bool", "str", "Int32", "time", "Tokyo", "arrow int"]


@pytest.fixture
def unfused(monkeypatch):
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)


def one_file(folder, pick, kind, count=400):
    rows(pick, count, kind).to_parquet(folder / "one.parquet")
    return dd.read_parquet(folder / "one.parquet")


@seeds(8)
def test_values_are_counted(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    frame = one_file(tmp_path, pick, KINDS[seed % len(KINDS)], 900)
    options = {"sort": pick.choice([None, True]), "ascending": pick.random() < 0.5}
    monkeypatch.setattr(counting, "counted", counted := Mock(wraps=counting.counted))
    check(monkeypatch, pick, lambda: frame.x.value_counts(**options), 10_000)
    assert counted.called


@seeds(8)
def test_words_are_cut_whatever_made_their_text(monkeypatch, seed):
    pick = random.Random(seed)
    frame = from_frames(pick, [rows(pick, 300, start=300 * at) for at in range(2)])
    frame = frame.repartition(npartitions=1) if seed % 2 else frame
    words = frame.assign(t=frame.t.str.split()).explode("t")
    ends = (
        words.t if seed % 3 else words,
        words.t.value_counts(),
        words.t.count(),
        words.groupby("t").u.sum(),
    )
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    assert check(monkeypatch, pick, lambda: ends[seed // 2 % 4], 10_000)["_Exploded"]


@pytest.mark.parametrize("count", [0, 1, 5, 170, 500, -3])
def test_the_first_rows(monkeypatch, tmp_path, count):
    frame = one_file(tmp_path, pick := random.Random(count), "Int32")
    frame = frame[frame.a > 9] if count % 2 else frame
    check(monkeypatch, pick, lambda: frame.head(count, compute=False), 10_000)


@seeds(8)
def test_the_top_rows(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    frame = one_file(tmp_path, pick, pick.choice(["Int32", "float", "bool", "time"]))
    frame = pick.choice([frame, frame[frame.a > 9], frame.set_index("t", sort=False)])
    count, key, how = (
        pick.choice([1, 2, 3]),
        pick.choice("kavx"),
        pick.choice(["largest", "smallest"]),
    )
    frame, keys = pick.choice([(frame, [key]), (frame, [key]), (frame[key], [])])
    check(
        monkeypatch, pick, lambda: getattr(frame, "n" + how)(count, *keys), 10_000, may_unfuse=True
    )


@seeds(10)
def test_a_pivot(monkeypatch, tmp_path, seed):
    pick, how = random.Random(seed), ["sum", "mean", "count", "first", "last"][seed % 5]
    table = rows(pick, 600, pick.choice(["int", "str", "time", "Int32"]))
    table = table.assign(k=pd.Categorical(table.k, range(14)), b=table.a % 20)
    index = "b" if seed < 5 else pick.choice(["a", "t", "x"])
    table = table.sort_values([index, "k"], ignore_index=True) if seed % 3 == 2 else table
    frame = from_frames(pick, [table, table[:300]][: pick.choice([1, 2])])
    values = "u" if seed < 5 else pick.choice(["v", "a", ["u", "v"], ["a", "u"]])
    pivot = frame.drop(columns="b" if index != "b" else []).pivot_table(index, "k", values, how)
    end = pivot.sum(axis=1) if seed % 2 else pivot
    assert check(monkeypatch, pick, lambda: end, 20_000)["_Pivoted"] or seed >= 5


@pytest.mark.usefixtures("unfused")
@seeds(8)
def test_a_large_file_that_dask_takes_for_a_lookup_table(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    table = one_file(tmp_path, pick, pick.choice(KINDS))
    table = table[table.a > 9] if seed % 2 else table
    other = dd.from_pandas(pd.DataFrame({"a": range(0, 120, 7), "n": range(18)}), 3)
    sides = [table, other][:: -1 if seed % 4 > 1 else 1]
    how = "inner" if seed < 4 else "left" if seed % 4 > 1 else "right"
    assert check(monkeypatch, pick, lambda: sides[0].merge(sides[1], how, on="a"), 10_000)[
        "_Merged"
    ]


@seeds(8)
def test_a_csv_file(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    table = rows(pick, 400, pick.choice(KINDS))
    hours = [pick.choice([0] * 40 + [5]) + 24 * at for at in range(400)]  # most show no time
    table.assign(day=pd.to_datetime(hours, unit="h")).to_parquet(tmp_path / "one.parquet")
    frame = dd.read_parquet(tmp_path / "one.parquet")
    frame = [frame, frame[frame.a > 9], frame.set_index("day", sort=False), frame.day][seed % 4]
    options = pick.choice([{}, {"index": False}, {"header": False}, {"chunksize": 7}])
    options |= {"columns": ["t", "a"]} if seed == 4 else {}
    monkeypatch.setattr(csvs, "_DEFAULT_CHUNKSIZE_CELLS", 100)
    monkeypatch.setattr(lines, "CHUNK_CELLS", 100)
    monkeypatch.setattr(sizes, "memory_limit", lambda: 10_000)
    monkeypatch.setattr(sizes, "BATCH", 1 / 4)
    (whole,) = parts(lambda: frame, 0)
    with declaring():
        (cut,) = dask.compute(*lines.ForCsv(frame).to_delayed(), scheduler="sync")
    monkeypatch.setattr(Spooled, "whole", None)
    with open(tmp_path / "cut.csv", "w", newline="") as file:
        cut.to_csv(file, **options)
    assert type(cut) is not type(whole)
    assert (tmp_path / "cut.csv").read_text() == whole.to_csv(**options)


@pytest.mark.usefixtures("unfused")
@seeds(6)
def test_a_file_is_written_to_folders(monkeypatch, tmp_path, seed):
    pick, names = random.Random(seed), ["ours", "dask's"]
    frame = one_file(
        tmp_path, pick, pick.choice(["Int32", "str", "bool", "known"][: seed + 1]), 300
    )
    frame = frame.assign(x=frame.x.where(frame.a < 9)) if seed % 2 else frame
    frame = frame[frame.a > 2] if seed % 3 else frame.sort_values(["a", "u"])
    columns = [["k"], ["x"], ["k", "t"], ["x", "k"]][seed % 4]
    options = {"write_index": pick.random() < 0.5, "write_metadata_file": True, "compute": False}
    monkeypatch.setattr(parquet, "by_groups", dealt := Mock(wraps=parquet.by_groups))

    def build():
        return frame.to_parquet(tmp_path / names.pop(), partition_on=columns, **options)

    def written(folder):
        return {e.relative_to(folder): e.read_bytes() for e in folder.rglob("*") if e.is_file()}

    check(monkeypatch, pick, build, 10_000)
    assert dealt.called or seed >= 6
    assert written(tmp_path / "ours") == written(tmp_path / "dask's")


@seeds(20)
def test_a_client_joins_parts_as_dask_does(monkeypatch, seed):
    pick = random.Random(seed)
    kind, frames, start = pick.choice([*KINDS, "known", "objects"]), [], 0
    for count in pick.choices([0, 1, 2, 30, 30], k=4):
        frames.append(rows(pick, count, kind, start))
        frames[-1]["a"] *= pick.choice([1] * 9 + [1.0])
        start += count * (seed % 2)
    change = pick.choice(
        [
            lambda f: f,
            lambda f: f.x,
            lambda f: f.set_index("x"),
            lambda f: f.set_index(["k", "t"]),
            lambda f: pd.DataFrame(np.ascontiguousarray(f[["u", "v"]]), f.index, copy=False),
        ]
    )
    frames = list(map(change, frames))
    monkeypatch.setattr(joining, "LEAST_FREED", 0)
    got, wanted = joining.concatenated(frames.copy()), _concat(frames)
    assert describe(got) == describe(wanted)
    assert got.ndim == 1 or sharing.by_rows(got) == sharing.by_rows(wanted)


def test_a_column_of_several_files_is_written_as_that_many(client, tmp_path):
    for at in range(4):
        rows(random.Random(at), 10).to_parquet(tmp_path / f"{at}.parquet")
    column = dd.read_parquet(tmp_path)[["a"]]
    assert len(column.to_csv(tmp_path / "*.csv", compute_kwargs={"scheduler": client})) == 4


def test_pandas_formats_as_many_cells_together_as_we_think():
    assert csvs._DEFAULT_CHUNKSIZE_CELLS == lines.CHUNK_CELLS
