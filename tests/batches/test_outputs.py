"""Partitions that are sorted, grouped or concatenated on disk give what Dask gives, bit for bit."""

import math
import random

import dask.dataframe as dd
import pytest

from slackwater.dask_compat.batches import parts
from slackwater.task.data.unloaded import Unloaded
from tests.exchange import kinds

from .programs import check, from_frames, program, rows, seeds

SORTABLE = [
    "int",
    "float",
    "float32",
    "bool",
    "str",
    "Int32",
    "known",
    "time",
    "Tokyo",
    "arrow int",
]


@pytest.fixture(autouse=True)
def parts_do_not_fit_together(monkeypatch):
    joined = parts._joined

    def unloaded(values, copies):
        return joined([Unloaded(lambda each=each: each, math.inf) for each in values], copies)

    monkeypatch.setattr(parts, "_joined", unloaded)


def table(pick, kind, count=None, size=100):
    count = count or pick.choice([1, 3, 4])
    return from_frames(pick, [rows(pick, size, kind, size * at) for at in range(count)])


@seeds(12)
def test_a_sort(monkeypatch, seed):
    pick = random.Random(seed)
    frame, by = table(pick, pick.choice(SORTABLE)), pick.choice(["k", "k", ["k", "x"], ["k", "t"]])
    if frame.npartitions == 1:
        by = pick.choice([by, "x", "x", "v", ["x", "v"]])
    options = {
        "ascending": pick.choice([True, False, [True, False] if type(by) is list else False]),
        "na_position": pick.choice(["first", "last"]),
        "ignore_index": pick.random() < 0.3,
    }
    run = program(pick) if seed % 2 else lambda each: each
    print(by, options)
    if seed % 5:
        ended = check(monkeypatch, pick, lambda: run(frame.sort_values(by, **options)), 10_000)
    else:
        ended = check(monkeypatch, pick, lambda: frame.set_index("k"), 10_000)
    assert ended["_Sorted"] or seed % 2


@pytest.mark.parametrize("is_sorted", [True, False])
def test_rows_that_are_on_disk_go_straight_to_their_writer(monkeypatch, tmp_path, is_sorted):
    frame, folders = table(pick := random.Random(0), "Tokyo", 4), ["ours", "dask's"]
    frame = frame.sort_values(["k", "x"]) if is_sorted else frame.repartition(npartitions=1)

    def build():
        return frame.to_parquet(tmp_path / folders.pop(), compute=False, row_group_size=70)

    assert "_Sorted" not in check(monkeypatch, pick, build, 10_000)
    ours, theirs = ([e.read_bytes() for e in sorted(it.iterdir())] for it in tmp_path.iterdir())
    assert ours == theirs


@seeds(9)
def test_a_merge_of_two_large_sides(monkeypatch, seed):
    pick = random.Random(seed)
    kind = pick.choice(["int", "bool", "str", "known", "Tokyo", "Int32", "object text"])
    left, right = table(pick, kind, 3, 150), table(pick, kind, 2, 150)
    on, how = pick.choice([["a"], ["a", "t"], ["a", "k"]]), ["inner", "left", "right"][seed % 3]
    merged = left.merge(right, how, on=on, suffixes=("", "2"), broadcast=False)
    run = program(pick) if seed % 2 else lambda each: each
    assert check(monkeypatch, pick, lambda: run(merged), 30_000)["Hashed"] or seed % 2


@pytest.mark.xfail(strict=True, reason="journal/bugs/outer-merges-smaller-side-must-fit.md")
def test_an_outer_merge_of_two_large_sides(monkeypatch):
    pick = random.Random(0)
    left, right = table(pick, "int", 3, 150), table(pick, "int", 2, 150)
    merged = left.merge(right, "outer", on="a", suffixes=("", "2"), broadcast=False)
    assert check(monkeypatch, pick, lambda: merged, 30_000)["Hashed"]


GROUPED = {
    "distinct rows": lambda f, _: f[["a", "x"]].drop_duplicates(),
    "last rows": lambda f, out: f.drop_duplicates(["a", "t"], keep="last", split_out=out),
    "distinct values": lambda f, out: f.u.round(2).unique(split_out=out),
    "counts": lambda f, out: (f.a * 3 + f.k).value_counts(split_out=out + 1),
    "distinct counts": lambda f, out: f.groupby("k").u.nunique(split_out=out),
    "sum": lambda f, out: f.groupby("a").u.sum(split_out=out, split_every=2),
    "sums": lambda f, out: f.groupby(["a", "t"])[["u", "v"]].sum(split_out=out),
    "means": lambda f, out: f.groupby(["t", "k"])[["u", "v"]].mean(split_out=out).reset_index(),
    "variances": lambda f, out: f.groupby("a").u.var(split_out=out),
    "in order": lambda f, _: f.groupby(["t", "a"], sort=True).u.sum(split_out=1),
    "several": lambda f, out: f.groupby(["a", "k"]).agg(
        {"u": ["sum", "std"], "x": "first"}, split_out=out
    ),
    "each alone": lambda f, out: f.groupby(["u", "k"]).a.sum(split_out=out),
}


@seeds(1)
@pytest.mark.parametrize("name", GROUPED)
def test_rows_are_grouped_by_their_whole_key(monkeypatch, name, seed):
    pick = random.Random(f"{name} {seed}")
    frame, outputs = table(pick, pick.choice(SORTABLE), 4), pick.choice([1, 1, 2])
    ended = check(monkeypatch, pick, lambda: GROUPED[name](frame, outputs), 8_000)
    assert ended["_Totals"] or ended["_Kept"]


JOINED = {
    "totals": lambda f: f.groupby(["a", "t"])[["u", "v"]].sum(split_out=3),
    "one key": lambda f: f.groupby("u").v.mean(split_out=3),
    "a sort": lambda f: f.sort_values(["k", "x"]).reset_index(drop=True),
    "an index": lambda f: f.set_index("a"),
    "words": lambda f: f.assign(t=f.t.str.split()).explode("t"),
}


@seeds(1)
@pytest.mark.parametrize("name", [*JOINED, "branches", "distinct rows", "distinct values"])
def test_parts_are_stored_as_their_batches(monkeypatch, name, seed):
    pick = random.Random(f"{name} {seed}")
    frame, drops = table(pick, pick.choice(SORTABLE), 4), pick.random() < 0.3
    count = pick.choice([1, 2])

    def build():
        if name == "branches":
            return frame.groupby(["a", "t"])[["u", "v"]].sum(split_out=1, split_every=2)
        if name == "distinct rows":
            return frame.drop_duplicates(["a", "t"], split_out=1, split_every=3)
        if name == "distinct values":
            return frame.u.unique(split_out=1, split_every=2)
        joined = JOINED[name](frame).repartition(npartitions=count)
        return joined.isna() if name == "one key" else joined.reset_index(drop=drops)

    monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    assert check(monkeypatch, pick, build, 8_000)["Streamed"]


@seeds(12)
def test_a_concatenation(monkeypatch, seed):
    pick = random.Random(seed)
    family = pick.choice([*kinds.FAMILIES, ["unknown"], *zip(kinds.KINDS, strict=False)])
    index, frames = pick.choice([*kinds.SPECIAL_INDEXES, "str", "object text"]), []
    for at in range(pick.choice([2, 5])):
        frame = rows(pick, pick.choice([0, 1, 60, 60]), pick.choice(family))
        frames.append(frame.set_axis(kinds.index(index, frame.a.to_numpy() % 60, 60 * at)))
    run = program(pick)
    print(family, index)

    def build():
        return run(from_frames(random.Random(seed), frames).repartition(npartitions=1))

    check(monkeypatch, pick, build)
