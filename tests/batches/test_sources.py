"""Files, joins and explosions that are taken in batches give what Dask gives, bit for bit."""

import gzip
import json
import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.exchanges.totals import Total
from tests.exchange import kinds

from .programs import PRICES, STEPS, check, from_frames, program, rows, seeds

STORED = [
    *("int", "float32", "bool", "bool or none", "none", "object text", "str", "Int32", "boolean"),
    *("arrow list", "decimal", "unknown", "time", "Tokyo", "delta", "period"),
]


@seeds(12)
def test_a_parquet_file(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    kind, index = pick.choice(STORED), pick.choice([None, None, "str", "time"])
    folders = pick.random() < 0.3
    for at in range(pick.choice([1, 2, 4])):
        frame = rows(pick, pick.choice([300, 500]), kind, start=7 * at)
        if index:
            frame.index = kinds.index(index, np.arange(len(frame)) % 59 * 5 + 1, 0)
        table = pa.Table.from_pandas(frame)
        if pick.random() < 0.3:  # a late null, which makes all of them floats
            numbers = pa.array(frame.a, mask=np.arange(len(frame)) == 250)
            table = table.set_column(1, "a", numbers)
        (folder := tmp_path / f"year={at % 2}" if folders else tmp_path).mkdir(exist_ok=True)
        pq.write_table(table, folder / f"{at}.parquet", pick.choice([70, 1000]))
    options = pick.choice(
        [{}, {}, {"dtype_backend": "pyarrow"}, {"filters": [("a", ">", 5)]}, {"index": False}]
    )
    run = program(pick)
    print(kind, index, folders, options)
    check(monkeypatch, pick, lambda: run(dd.read_parquet(tmp_path, **options)))


@pytest.mark.parametrize("is_filtered", [False, True])
def test_row_groups_have_the_nulls_and_categories_of_the_whole(monkeypatch, tmp_path, is_filtered):
    def group(at):
        names = pa.array([f"name {at * (not is_filtered) + n % 3}" for n in range(200)])
        numbers = pa.array(np.arange(200), mask=np.arange(200) + at == 202)
        return pa.table({"name": names.dictionary_encode(), "n": numbers, "a": np.arange(200)})

    (tmp_path / "year=1").mkdir()
    with pq.ParquetWriter(tmp_path / "year=1" / "0.parquet", group(0).schema) as writer:
        for at in range(5):
            writer.write_table(group(at))
    filters = [("a", ">", 5)] if is_filtered else None

    def build():
        frame = dd.read_parquet(tmp_path, filters=filters)
        return frame.assign(twice=frame.n * 2)

    assert check(monkeypatch, random.Random(0), build, 20_000)["_Parquet"]


def test_text_that_is_short_in_its_dictionary_is_read_in_batches(monkeypatch, tmp_path):
    pd.DataFrame({"t": ["long " * 200, "longer " * 200] * 500}).to_parquet(tmp_path / "0.parquet")
    lengths = dd.read_parquet(tmp_path).t.str.len()
    assert check(monkeypatch, random.Random(0), lengths.sum, 500_000)["_Parquet"]


def test_a_file_that_fits_is_cut_before_it_is_split_into_words(monkeypatch, tmp_path):
    rows(pick := random.Random(0), 500).to_parquet(tmp_path / "0.parquet")
    ended = check(monkeypatch, pick, lambda: STEPS["words"](dd.read_parquet(tmp_path)), 250_000)
    assert ended["Spooled"] and not ended["_Parquet"]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/stored-partition-is-paged-by-every-task.md",
)
@pytest.mark.parametrize("method", ["describe", "cumsum"])
def test_a_file_that_several_tasks_take_is_read_in_batches(monkeypatch, tmp_path, method):
    rows(pick := random.Random(0), 1000).to_parquet(tmp_path / "0.parquet")
    numbers = dd.read_parquet(tmp_path)[["a", "u", "v"]]
    assert check(monkeypatch, pick, numbers.mean, 15_000)["_Parquet"]
    if not check(monkeypatch, pick, getattr(numbers, method), 15_000)["_Parquet"]:
        pytest.fail("it was read whole")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/one-partitions-groups-must-fit.md",
)
def test_a_partitions_groups_need_not_fit_in_memory(monkeypatch, tmp_path):
    keys = [f"user-{each}" for each in range(3000)]
    pd.DataFrame({"t": keys, "k": 1, "u": 0.5}).to_parquet(tmp_path / "0.parquet")
    run, held, cap = Total.run, [0], 30_000

    def measured(*args):
        held.append(sizes.bytes_of((totals := run(*args)).reset_index()))
        return totals

    def build():
        return dd.read_parquet(tmp_path).groupby(["t", "k"]).agg({"u": "sum"})

    monkeypatch.setattr(Total, "run", measured)
    assert check(monkeypatch, random.Random(0), build, cap)["_Parquet"]
    if max(held) > cap:
        pytest.fail("all of its groups were in memory at once")


@seeds(10)
def test_a_csv_file(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    kind = pick.choice(["int", "float", "bool", "bool or none", "str", "time", "objects"])
    for at in range(pick.choice([1, 2])):
        frame = rows(pick, 400, kind)
        if pick.random() < 0.3:
            frame.loc[200:, "t"] = pick.choice([None, "007", 'two\n"lines"'])
        frame.to_csv(tmp_path / f"{at}.csv{pick.choice(['', '.gz']) * (seed % 2)}", index=False)
    options = pick.choice(
        [
            {},
            {"assume_missing": True},
            {"dtype": {"t": "category"}},
            {"parse_dates": ["x"]} if kind == "time" else {"dtype": {"x": "str"}},
            {"include_path_column": True},
            {"dtype_backend": "pyarrow"},
        ]
    )
    paths, run = sorted(map(str, tmp_path.iterdir()))[: 2 - seed % 2], program(pick)
    options["blocksize"] = None if seed % 2 else pick.choice([None, 15_000])
    print(kind, options)
    check(monkeypatch, pick, lambda: run(dd.read_csv(paths, **options)))


def test_a_csv_files_dates_have_the_format_of_the_first(monkeypatch, tmp_path):
    days = ["13/01/2020", *["02/03/2020"] * 999]
    (path := tmp_path / "days.csv.gz").write_bytes(gzip.compress("\n".join(["d", *days]).encode()))

    def build():
        return dd.read_csv(path, blocksize=None, parse_dates=["d"]).d.dt.month

    assert check(monkeypatch, random.Random(0), build, 20_000)["_Csv"]


def test_a_csv_file_is_cut_where_pandas_infers_types_anew(monkeypatch, tmp_path):
    """It takes 2**11 rows of this width at a time, and doesn't sort their categories together."""
    lines = [",".join(["name", "n", *map("c{}".format, range(298))])]
    for at in range(5000):
        lines.append(f"n{999 - at // 50},{at}{'.5' * (at % 4500 == 0)}" + ",0" * 298)
    (path := tmp_path / "wide.csv").write_text("\n".join(lines))

    def build():
        frame = dd.read_csv(path, blocksize=None, dtype={"name": "category"})
        return frame.assign(n=frame.n * 2)[["name", "n"]]

    assert check(monkeypatch, random.Random(0), build, 16_000_000, 1 / 24)["_Csv"]


LATE_VALUES = [None, 1.5, "7", "text", True, [1, 2], {"in": 1}, 2**63]


@seeds(8)
def test_lines_of_json(monkeypatch, tmp_path, seed):
    pick = random.Random(seed)
    records = json.loads(
        rows(pick, 150, pick.choice(["int", "bool", "str"])).to_json(orient="records")
    )
    for at, record in enumerate(records):
        record["seen_at"] = pick.choice([1_600_000_000, 1_600_000_000_000]) if at > 99 else 10**9
    for _ in range(pick.randint(0, 3)):
        record, name = pick.choice(records), pick.choice(["x", "x", "new", "seen_at"])
        record[name] = pick.choice(LATE_VALUES)
    pick.choice(records).pop("x")
    (tmp_path / "0.json").write_text("\n".join(map(json.dumps, records)) + "\n" * (seed % 3))
    run = program(pick) if seed % 2 else lambda frame: frame.assign(w=frame.u)
    check(monkeypatch, pick, lambda: run(dd.read_json(tmp_path / "0.json")), 100_000)


def test_late_lines_of_json_decide_the_types_of_early_ones(monkeypatch, tmp_path):
    lines = ['{"n": -0.0, "code": "007", "seen_at": 1000000000}'] * 500
    lines += ['{"n": 0.5, "code": "x", "seen_at": 1600000000000, "new": true}']
    (tmp_path / "0.json.gz").write_bytes(gzip.compress("\n".join(lines).encode()))

    def build():
        return dd.read_json(tmp_path / "0.json.gz").assign(one=1)

    assert check(monkeypatch, random.Random(0), build, 100_000)["_Json"]


@seeds(16)
def test_a_join_with_a_small_table(monkeypatch, seed):
    pick = random.Random(seed)
    kind = pick.choice(list(kinds.KINDS))
    large = from_frames(pick, [rows(pick, 150, kind, 150 * at) for at in range(1 + seed % 2)])
    small = PRICES if pick.random() < 0.7 else PRICES[:6]
    join = pick.choice(
        [
            lambda: large.merge(small, on="k"),
            lambda: large.merge(small, "left", on="k"),
            lambda: dd.from_pandas(small, 1).merge(large, on="k"),
            lambda: dd.from_pandas(small, 1).merge(large, "right", on="k"),
            lambda: large.merge(small.set_index("k"), "left", left_on="k", right_index=True),
        ]
    )
    run = program(pick)
    print(kind)
    check(monkeypatch, pick, lambda: run(join()))


def test_a_column_that_only_its_meta_calls_categorical_is_joined_whole(monkeypatch):
    frame = rows(pick := random.Random(0), 300, "float")
    large = dd.from_map(frame.head, [300], meta=frame[:0].astype({"u": "category"}))
    assert not check(monkeypatch, pick, lambda: large.merge(PRICES, on="k"), 50_000)


def test_a_key_that_is_cast_to_the_other_sides_type_loses_its_sign(monkeypatch):
    small = pd.DataFrame({"k": [0] * 5, "j": pd.array([1] * 5, "Int32")})
    frame = pd.DataFrame({"k": np.arange(900) // 300, "j": np.where(np.arange(900) % 2, 1, -0.0)})

    def build():
        return dd.from_pandas(small, 1).merge(dd.from_pandas(frame, 2), "right", on=["k", "j"])

    assert not check(monkeypatch, random.Random(0), build, 15_000)


@seeds(8)
def test_an_explosion(monkeypatch, seed):
    pick = random.Random(seed)
    frame = rows(pick, 120, pick.choice(list(kinds.KINDS)))
    lists = [pick.choice([None, [], *[list(range(each % 9))] * 8]) for each in frame.a]
    frame["a"] = kinds.arrow(pa.list_(pa.int64()), lists) if seed % 2 else kinds.objects(lists)
    frame.index = kinds.index(pick.choice(["range", "days", "levels", "str"]), np.arange(120), 0)
    run = program(pick) if seed % 2 else lambda frame: frame[["a", "u", "v"]]
    ended = check(monkeypatch, pick, lambda: run(from_frames(pick, [frame]).explode("a")), 20_000)
    assert ended["_Exploded"] or seed % 2


@pytest.mark.parametrize("options", [{}, {"write_index": False, "write_metadata_file": True}])
def test_a_file_is_written_a_row_group_at_a_time(monkeypatch, tmp_path, options):
    pick = random.Random(0)
    rows(pick, 700, "Int32").to_csv(tmp_path / "in.csv", index=False)
    folders = [tmp_path / "ours", tmp_path / "dask's"]

    def build():
        joined = STEPS["join"](STEPS["filter"](dd.read_csv(tmp_path / "in.csv", blocksize=None)))
        return joined.to_parquet(folders.pop(), compute=False, row_group_size=500, **options)

    assert {"_Csv", "_Merged"} <= {*check(monkeypatch, pick, build, 50_000)}
    ours, theirs = (
        {each.name: each.read_bytes() for each in (tmp_path / name).iterdir()}
        for name in ("ours", "dask's")
    )
    assert ours == theirs
