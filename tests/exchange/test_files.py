"""Parquet files that are filtered or shuffled one by one give what Dask gives, which joins them."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from slackwater.dask_compat import reads
from slackwater.dask_compat.exchanges import files

from .test_differential import SEEDS, check, describe_with_blocks, parts

INDEXES = {
    "none": None,
    "ranges": lambda n, start: pd.RangeIndex(start, start + n),
    "numbers": lambda n, start: pd.Index(np.arange(start, start + n), name="row"),
    "times": lambda n, start: pd.Index(np.arange(start, start + n).astype("M8[s]"), name="at"),
}
FILTERS = [
    lambda f: f,
    lambda f: f[f.x > 0.5],
    lambda f: f[f.x > -1],
    lambda f: f[f.x > 2],
    lambda f: f[f.x > f.x.mean()],
    lambda f: f[(f.n > 2**60 + 1) | f.flag.isna()],
    lambda f: f[f.word.isin(["ant"]) & ~f.day.between(pd.Timestamp(0), pd.Timestamp("1971"))],
    lambda f: f[f.word.str.contains("e") | (f.x < f.y)],
    lambda f: f[f.k % 2 == 0],
]


def write(folder, pick, is_uneven):
    """In an uneven folder, nulls or a narrower type give a few files' frames other types."""
    rng, index, start = np.random.default_rng(pick.getrandbits(32)), pick.choice([*INDEXES]), 0
    for number in range(pick.choice([4, 9, 9, 16])):
        rows = pick.choice([0, 1, 20, 20, 20])
        odd = pick.choice(["nulls", "narrow"]) if is_uneven and pick.random() < 0.2 else ""
        nulls = rng.random(rows) < 0.2
        columns = {
            "k": rng.integers(0, 30, rows, "i4" if odd == "narrow" else "i8"),
            "x": rng.random(rows),
            "y": np.where(nulls, np.nan, rng.random(rows)),
            "n": pa.array(2**60 + rng.integers(0, 4, rows), mask=nulls & (odd == "nulls")),
            "flag": pa.array(rng.random(rows) < 0.5, mask=nulls & (odd == "nulls")),
            "z": rng.random(rows),
            "word": pa.array(rng.choice(["ant", "bee"], rows), "string", mask=nulls),
            "day": pa.array(rng.integers(0, 10**14, rows).astype("M8[us]"), mask=nulls),
        }
        table = pa.table(columns | {f"unused{at}": np.zeros(rows) for at in range(20)})
        if INDEXES[index]:
            table = pa.Table.from_pandas(table.to_pandas().set_axis(INDEXES[index](rows, start)))
        pq.write_table(table, folder / f"{number:03}.parquet", row_group_size=8)
        start += rows


def describe(part):
    strides = [getattr(block.values, "flags", {"C": 0})["C"] for block in part._mgr.blocks]
    return describe_with_blocks(part), sorted(strides) if len(part) > 1 else None


@pytest.fixture(autouse=True)
def _small_files_as_computed(monkeypatch, request):
    monkeypatch.setattr(files, "LEAST_APART", 0)
    if "as_persisted" in request.fixturenames:
        return
    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)


@pytest.fixture
def as_persisted():
    """Leaves Dask's own fusion on."""


def merged(rows, partitions=3):
    keys = dd.from_pandas(pd.DataFrame({"k": np.arange(40), "w": 0.5}), partitions)
    return rows.merge(keys, "left", on="k", broadcast=False)


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_files_give_what_their_partition_gives(tmp_path, seed, is_shuffled):
    pick = random.Random(seed)
    write(tmp_path, pick, is_uneven=seed % 2)
    some = pick.sample(["x", "y", "n", "flag", "z", "word", "day"], pick.randint(1, 6))
    some = ["k", *(some if seed % 5 == 0 else sorted(some, key="x y n flag z word day".find))]
    chosen, partitions = pick.choice(FILTERS), pick.choice([3, 7])

    def build():
        rows = chosen(dd.read_parquet(tmp_path))[some]
        return merged(rows, partitions) if is_shuffled else rows

    check(build, describe_with_blocks if is_shuffled else describe, all_hops=[1 + seed // 2 % 2])


@pytest.mark.parametrize("seed", SEEDS[:12])
def test_fused_files_give_what_their_partition_gives(tmp_path, seed, as_persisted):
    test_files_give_what_their_partition_gives(tmp_path, seed + 500, is_shuffled=True)


def test_fused_files_are_shuffled_apart(tmp_path, monkeypatch, as_persisted):
    test_alike_files_are_never_joined_whole(tmp_path, monkeypatch, merged)


@pytest.mark.parametrize(("count", "partitions"), [(9, 0), (9, 3), (9, 7), (136, 40)])
@pytest.mark.parametrize("odd", ["", "nulls", "narrow"])
def test_a_filter_sees_the_types_and_blocks_of_the_joined_files(tmp_path, count, odd, partitions):
    """As floats, no `n` passes. And `n` keeps `x` and `y` apart, though it is then dropped."""
    for number in range(count):
        n = pa.array(2**60 + np.arange(10), mask=np.full(10, odd == "nulls" and number == 4))
        k = np.arange(10, dtype="i1" if odd == "narrow" and number else "i8")
        columns = {"k": k, "x": k / 3, "n": n, "y": k / 7} | {f"_{at}": k for at in range(12)}
        pq.write_table(pa.table(columns), tmp_path / f"{number:03}.parquet")

    def build():
        rows = dd.read_parquet(tmp_path)
        rows = rows[(rows.n > 2**60 + 1) | (rows.k == 0)][["k", "x", "y"]]
        return merged(rows, partitions) if partitions else rows

    check(build, describe_with_blocks, all_hops=[1])


@pytest.mark.parametrize("use", [lambda rows: rows, merged])
def test_alike_files_are_never_joined_whole(tmp_path, monkeypatch, use):
    for number in range(9):
        columns = {name: np.arange(10) for name in ["k", *"abcdefgh"]}
        pq.write_table(pa.table(columns), tmp_path / f"{number}.parquet")
    lengths, run = [], reads.Steps.run

    def counting(steps, rows, *others):
        lengths.append(len(rows))
        return run(steps, rows, *others)

    def build():
        rows = dd.read_parquet(tmp_path)
        return use(rows[rows.a > 4][["k"]])

    monkeypatch.setattr(reads.Steps, "run", counting)
    assert sum(map(len, parts(build, hops=1))) == 45
    assert lengths == [10] * 9


def test_filters_may_leave_no_file(client, tmp_path):
    for number in range(6):
        pd.DataFrame(dict.fromkeys("xabcdefgh", np.arange(9.0))).to_parquet(
            tmp_path / f"{number}.parq"
        )
    frame = dd.read_parquet(tmp_path, filters=[("x", ">", 99)])[["a"]]
    pd.testing.assert_frame_equal(client.compute(frame).result(), frame.compute(scheduler="sync"))
