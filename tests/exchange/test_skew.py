"""A merge's output that is too large for its worker is joined in slices, with Dask's result."""

import os
import pickle
import random
from operator import getitem
from unittest.mock import Mock

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dask.dataframe.dask_expr._groupby import _mean_chunk, _var_chunk
from dask.task_spec import Task, TaskRef

from slackwater import Client, LocalCluster
from slackwater.config.limits import MIB
from slackwater.dask_compat.batches import joins, sizes
from slackwater.dask_compat.batches.partitions import Spooled
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.exchanges.sliced import Recipe
from slackwater.dask_compat.exchanges.totals import Total
from slackwater.exchange import frames, notes, steps, surveys
from slackwater.exchange.columns import is_flat
from slackwater.exchange.rows import Rows
from slackwater.exchange.slices import Side

from . import kinds
from .test_differential import check, describe_with_blocks

ROUNDS = int(os.environ.get("SKEW_ROUNDS", 1))
FLAT = [
    kind
    for kind in kinds.KINDS
    if kind != "unknown" and is_flat(pd.DataFrame({"x": kinds.column(kind, np.arange(3))}), False)
]
KEYS = {
    "integers": lambda n: n,
    "floats": lambda n: np.where(n == 0, np.nan, n / 2),
    "text": lambda n: pd.array(np.where(n == 0, None, n.astype(str)), "string[pyarrow]"),
    "categories": lambda n: pd.Categorical(n, range(300)),
}
USES = {
    "all": lambda f: f,
    "filtered": lambda f: f[f.a + f.b > 150][["k", "b", "y"]],
    "none left": lambda f: f[f.a + f.b > 1000],
    "assigned": lambda f: f.assign(c=f.a * f.b.fillna(1).astype(int), d=f.a > 5),
    "types that vary": lambda f: f.a.where(f.a != 7).fillna(3) * 2,
    "with a scalar": lambda f: f.a - f.a.max(),
    "by partition": lambda f: f.map_partitions(lambda part: part.a.cumsum()),
    "totals": lambda f: f[["a", "b"]].sum(),
    "least": lambda f: f[f.a + f.b > 170].b.min().to_series(),
    "length": lambda f: dd.dask_expr.new_collection(dd.dask_expr._reductions.Len(f.expr)),
    "groups": lambda f: f.groupby("b", dropna=False).a.sum(),
    "firsts": lambda f: f.groupby(["a", "k"], observed=True).b.first(),
    "several": lambda f: f.groupby("a").b.agg(["mean", "last", "count"]),
    "among": lambda f: f[f.a.isin([1, 2, 50]) | f.b.isna()].dropna(subset=["k"]),
    "means": lambda f: f.groupby(f.a % 7).b.mean(split_out=2),
    "filtered twice": lambda f: f[f.a + f.b > 150].dropna(subset=["k"]).a,
    "aligned": lambda f: f.a[f.u > f.v] + f.b,
    "a user's function": lambda f: f.u.where(lambda u: u > u.mean(), 0.0),
    "relabelled": lambda f: (f.u + f.v).rename(lambda label: -label),
    "labels": lambda f: f.index * 2,
    "sum": lambda f: (f.u * f.v).sum(),
    "sums": lambda f: f[["u", "a", "v"]].sum(),
    "products": lambda f: (f[["u", "v"]] / 1000 + 1).prod(),
    "columns' means": lambda f: f[f.a + f.b > 50][["u", "v"]].mean(),
    "variances": lambda f: f[["u", "v"]].var(),
    "groups' sum": lambda f: f.groupby("b").u.sum(),
    "groups' sums": lambda f: f.groupby("k", observed=False, dropna=False)[["v", "a", "u"]].sum(),
    "groups' means": lambda f: f[["u", "v", "b"]].groupby(f.a % 3).mean(),
    "groups' variances": lambda f: f[["b", "u", "k", "v"]].groupby(["b", "k"]).var(),
    "deviations": lambda f: f.groupby("b").agg({"v": ["std", "first"], "u": ["sum", "mean"]}),
    "columns' firsts": lambda f: f.groupby("b")[["x", "u", "y"]].first(),
    "sizes": lambda f: f.groupby(["k", "b"], sort=True).size(),
    "unseen": lambda f: f.groupby(["k", "b"], observed=False).agg({"u": "sum", "a": "max"}),
    "no groups": lambda f: f[f.a + f.b > 1000].groupby("b")[["u", "v"]].sum(),
}


def table(pick, key, names, rows, share, counts=(7, 9, 9, 9, 34)):
    """`share` of its rows have one of two keys."""
    rng, kind, frames = np.random.default_rng(pick.getrandbits(32)), pick.choice(FLAT), []
    heavy = [pick.choice([0, 1, 299]), pick.randint(0, 9)]
    for _ in range(pick.choice(counts)):
        n = rng.integers(0, pick.choice([20, 200]), rows * (pick.random() < 0.9))
        n = np.where(rng.random(len(n)) < share, rng.choice(heavy, len(n), p=[0.8, 0.2]), n)
        values = rng.integers(0, 100, len(n)), kinds.column(kind, rng.integers(0, 60, len(n)))
        values += (rng.normal(size=len(n)),)
        frames.append(
            pd.DataFrame({"k": key(n), "j": n % 2} | dict(zip(names, values, strict=True)))
        )
    label, meta = f"table-{pick.getrandbits(64)}", frames[0][:0]
    return dd.from_map(lambda at: frames[at].copy(), range(len(frames)), meta=meta, label=label)


def describe(part):
    if isinstance(part, pd.DataFrame):
        part = part.set_axis(part.columns.to_flat_index(), axis=1)
    if isinstance(part, pd.Index):
        part = part.to_series()
    return describe_with_blocks(part) if isinstance(part, pd.Series | pd.DataFrame) else repr(part)


@pytest.mark.parametrize(
    ("seed", "use", "cap"),
    [*((*each, 20_000) for each in enumerate([*USES] * ROUNDS)), (149, "among", 7_000)],
)
def test_slices_give_what_dask_gives(monkeypatch, seed, use, cap):
    """A float is described by its `repr`, which tells every bit."""
    pick = random.Random(seed)
    key = KEYS[pick.choice(list(KEYS))]
    sides = [table(pick, key, "axu", 300, 0.7), table(pick, key, "byv", 4, 0)]
    left, right = sides[:: pick.choice([1, -1])]
    how = pick.choice(["left", "right", "inner", "outer"])
    on = pick.choice(["k", ["k", "j"]])
    print(how, on)
    monkeypatch.setattr(sizes, "memory_limit", lambda: cap)
    if seed % 3:  # as when it is computed, and not persisted
        monkeypatch.setattr(dd.dask_expr._expr, "optimize_blockwise_fusion", lambda expr: expr)
    merged = left.merge(right, how, on=on, broadcast=False)
    monkeypatch.setattr(joins, "_Merged", run := Mock(wraps=joins._Merged))
    check(lambda: USES[use](merged), describe, all_hops=[1 + seed % 2])
    assert run.called


def hours(n, zone, unit="us"):
    return pd.DatetimeIndex(n.astype("M8[h]").astype(f"M8[{unit}]"), tz="UTC").tz_convert(zone)


UNLIKE_KEYS = {
    "zones": (lambda n: hours(n, "UTC"), lambda n: hours(n, "Europe/Paris")),
    "units": (lambda n: hours(n, "UTC", "s"), lambda n: hours(n, "UTC")),
    "spans": (lambda n: n.astype("m8[s]"), lambda n: n.astype("m8[s]").astype("m8[ms]")),
    "widths": (lambda n: n.astype("i2"), lambda n: n),
    "floats": (lambda n: n, lambda n: n * 1.0),
    "huge": (lambda n: n + 2**53, lambda n: n + 2.0**53),
    "nullable": (lambda n: n, lambda n: pd.array(n, "Int64")),
    "booleans": (lambda n: n % 2 == 1, lambda n: n),
    "category": (KEYS["categories"], lambda n: n),
    "category of floats": (KEYS["categories"], lambda n: n * 1.0),
    "categories": (KEYS["categories"], lambda n: pd.Categorical(n, range(400, -1, -1))),
    "category of text": (
        lambda n: pd.Categorical(n.astype(str), np.arange(300).astype(str)),
        lambda n: pd.array(n.astype(str), "str"),
    ),
    "texts": (KEYS["text"], lambda n: pd.array(n.astype(str), "str")),
    "objects": (KEYS["text"], lambda n: pd.Series(n.astype(str), dtype=object)),
}
HOWS = ["left", "right", "inner", "outer"]


@pytest.mark.filterwarnings("ignore:Merging dataframes")
@pytest.mark.parametrize("turn", range(4 * ROUNDS))
@pytest.mark.parametrize("name", UNLIKE_KEYS)
def test_keys_of_unlike_types_get_the_type_and_order_that_dask_gives(monkeypatch, name, turn):
    pick = random.Random(f"{name} {turn}")
    one, other = UNLIKE_KEYS[name][:: pick.choice([1, -1])]
    sides = [table(pick, one, "axu", 100, 0.7, [5]), table(pick, other, "byv", 4, 0, [3, 5])]
    left, right = sides[:: pick.choice([1, -1])]
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    check(
        lambda: left.merge(right, HOWS[turn % 4], on="k", broadcast=False), describe, all_hops=[1]
    )


@pytest.mark.parametrize(
    ("seed", "use"),
    [*((each, None) for each in range(24 * ROUNDS)), *((each, "labels") for each in (11, 14, 16))],
)
def test_a_merge_with_one_sides_index_is_sliced(monkeypatch, seed, use):
    """Labels have seeds of their own, since those that are times can't be multiplied."""
    pick = random.Random(seed)
    key = KEYS[pick.choice(list(KEYS))]
    counts = [5, 5, 5, 5, 34]
    sides = [table(pick, key, "axu", 100, 0.7, counts), table(pick, key, "byv", 4, 0, [3, 5])]
    plain, indexed = sides[:: pick.choice([1, 1, -1])]
    if (kind := pick.choice([None, None, "str", "time", "Int32", "days"])) is not None:
        plain = plain.map_partitions(lambda p: p.set_axis(kinds.index(kind, np.arange(len(p)), 0)))
    indexed = indexed.drop(columns="j").map_partitions(pd.DataFrame.set_index, "k")
    left, right, on = pick.choice(
        [
            (plain, indexed, {"left_on": "k", "right_index": True}),
            (indexed, plain, {"right_on": "k", "left_index": True}),
            (plain, indexed, {"on": "k"}),
            (indexed, plain, {"on": "k"}),
        ]
    )
    use = use or pick.choice(["all", "all", "filtered", "none left", "sum", "groups", "among"])
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    monkeypatch.setattr(joins, "_Merged", run := Mock(wraps=joins._Merged))
    merged = left.merge(right, HOWS[seed % 4], **on, broadcast=False)
    check(lambda: USES[use](merged), describe, all_hops=[1 + seed // 4 % 2])
    assert run.called


def in_rows(frame, names):
    """With a block of floats as a matrix has them, each row in one piece."""

    def widened(part):
        matrix = np.outer(part[names[-1]], np.arange(1, 10) / 7)
        floats = pd.DataFrame(
            matrix, part.index, [names[-1] + each for each in "123456789"], copy=False
        )
        return pd.concat([part[["k", names[0]]], floats], axis=1)

    return frame.map_partitions(widened)


@pytest.mark.parametrize("cap", [20_000, 1 << 30])
@pytest.mark.parametrize("seed", range(8 * ROUNDS))
def test_floats_that_lie_row_by_row_are_added_as_dask_adds_them(monkeypatch, seed, cap):
    pick = random.Random(seed)
    large = in_rows(table(pick, KEYS["integers"], "axu", 100, 0.7, [5]), "axu")
    small = table(pick, KEYS["integers"], "byv", 4, 0, [3, 5])[["k", "b"]]
    left, right = (large, small)[:: pick.choice([1, -1])]
    merged = left.merge(right, HOWS[seed % 4], on="k", broadcast=False)
    floats = merged[[f"u{each}" for each in "123456789"]]
    monkeypatch.setattr(sizes, "memory_limit", lambda: cap)
    monkeypatch.setattr(joins, "_Merged", run := Mock(wraps=joins._Merged))
    check(floats.sum if seed // 4 % 2 else lambda: floats.sum(axis=1), describe, all_hops=[1])
    assert run.called == (cap == 20_000)


@pytest.mark.parametrize("is_rare", [False, True])
@pytest.mark.parametrize("axis", [0, 1])
@pytest.mark.parametrize("is_copied", [False, True])
def test_slices_of_one_row_do_not_decide_how_floats_lie(monkeypatch, is_copied, axis, is_rare):
    def part(at):
        floats = pd.DataFrame(np.random.default_rng(at).normal(size=(3, 16)), copy=is_copied)
        return floats.add_prefix("w").assign(k=0)

    merged = dd.from_map(part, range(4)).merge(heavy(300, "u"), on="k", broadcast=False)
    floats = (merged[merged.u + merged.k * merged.w0 == 0] if is_rare else merged)[
        [f"w{at}" for at in range(16)]
    ]
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    monkeypatch.setattr(joins, "_Merged", run := Mock(wraps=joins._Merged))
    check(lambda: floats.sum(axis=axis), describe, all_hops=[1])
    assert run.called


def largest_merge(monkeypatch, build, hops=1):
    """The most bytes that a pair of slices gave, under a cap of 2 MiB."""
    seen, merge_of = [], joins._Merged._merge_of

    def measured(run, pair):
        seen.append((merged := merge_of(run, pair)).memory_usage().sum())
        return merged

    monkeypatch.setattr(sizes, "memory_limit", lambda: 2 * MIB)
    monkeypatch.setattr(joins._Merged, "_merge_of", measured)
    check(build, describe, all_hops=[hops])
    assert seen, "it was merged whole"
    return max(seen)


def heavy(rows, name):
    keys = np.append(np.zeros(rows, int), np.arange(1, 9))
    return dd.from_pandas(pd.DataFrame({"k": keys, name: np.sqrt(np.arange(len(keys)))}), 3)


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("rows", [(2000, 20), (20, 2000), (200, 200)])
def test_a_key_that_both_sides_repeat_is_sliced_by_the_rows_that_it_gives(monkeypatch, how, rows):
    merged = heavy(rows[0], "u").merge(heavy(rows[1], "v"), how, on="k", broadcast=False)
    assert largest_merge(monkeypatch, lambda: (merged.u - merged.v).sum()) < MIB / 8


@pytest.mark.parametrize("hops", [1, 2])
@pytest.mark.parametrize("kind", ["str", pd.ArrowDtype(pa.string())])
def test_long_text_is_sliced_within_a_piece_and_through_string_functions(monkeypatch, kind, hops):
    names = pd.DataFrame({"k": range(9), "name": pd.array(["é" * 200, *"abcdefgh"], kind)})
    with dask.config.set({"dataframe.convert-string": False}):
        merged = heavy(9000, "u").merge(dd.from_pandas(names, 3), on="k", broadcast=False)
    monkeypatch.setattr(Spooled, "whole", None)  # nothing is put together
    lengths = merged.name.str.upper().str.len().astype(int)
    assert largest_merge(monkeypatch, lengths.sum, hops) < MIB / 8


def dates(n):
    return np.asarray(n).astype("M8[D]").astype(object)


@pytest.mark.parametrize(
    ("seed", "labels"),
    [
        *((seed, None) for seed in range(24 * ROUNDS)),
        *((seed, dates) for seed in range(4 * ROUNDS)),
    ],
)
def test_slices_of_two_indexes_give_what_dask_gives(monkeypatch, seed, labels):
    pick = random.Random(seed)
    key = pick.choice([*KEYS.values(), KEYS["integers"], lambda n: hours(n, "Europe/Paris")])
    key = labels or key
    is_sorted, is_unique = pick.random() < 0.3, pick.random() < 0.5

    def indexed(part, name, is_small):
        part = part.drop(columns="j").set_index("k").rename_axis(name)
        part = part[~part.index.duplicated()] if is_small and is_unique else part
        return part.sort_index(kind="stable") if is_sorted else part

    large = table(pick, key, "axu", 200, 0.7, [5, 5, 5, 2, 34])
    small = table(pick, key, "byv", pick.choice([2, 4, 12]), 0.2, [2, 3, 5])
    sides = [
        each.map_partitions(indexed, pick.choice(["k", "k", "other", None]), each is small)
        for each in (large, small)
    ]
    left, right = sides[:: pick.choice([1, -1])]
    options = {"left_index": True, "right_index": True, "broadcast": False}
    use = USES[pick.choice(["all", "all", "all", "filtered", "sum", "sums", "by partition"])]
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    check(lambda: use(left.merge(right, HOWS[seed % 4], **options)), describe, all_hops=[1])


@pytest.mark.parametrize("labels", [np.asarray, dates])
def test_a_merge_of_two_indexes_is_sliced(monkeypatch, labels):
    def indexed(part):
        return part.assign(k=labels(part.k)).set_index("k")

    sides = heavy(40_000, "u"), heavy(1, "v")
    left, right = (each.map_partitions(indexed).clear_divisions() for each in sides)
    merged = left.merge(right, left_index=True, right_index=True, broadcast=False)
    assert largest_merge(monkeypatch, lambda: (merged.u - merged.v).sum()) < MIB / 8


@pytest.mark.parametrize("kind", [int, str, bool, "M8[us]", "M8[D]"])
@pytest.mark.parametrize("count", [3, 30])
def test_labels_that_are_objects_get_the_type_that_dask_infers(monkeypatch, kind, count):
    def labelled(part):
        return part.set_axis(pd.Index(part.k.to_numpy().astype(kind).astype(object), dtype=object))

    def merged():
        left = (
            dd.from_pandas(heavy(3000, "u").compute(), count)
            .map_partitions(labelled)
            .clear_divisions()
        )
        right = heavy(1, "v").map_partitions(pd.DataFrame.set_index, "k").clear_divisions()
        return left.merge(right, left_on="k", right_index=True, broadcast=False)

    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    check(merged, describe, all_hops=[1])


def zeros(n):
    return np.where(n == 1, -0.0, n)


def keyed(labels, name, on_index):
    """Dask can't describe intervals, so it is told that the keys are floats."""
    frame = pd.DataFrame({name: range(len(labels))}, labels.rename("k"))
    meta = frame[:0].set_axis(pd.Index([], float, name="k"))
    frame, meta = (each if on_index else each.reset_index() for each in (frame, meta))
    step = -(-len(frame) // 20)
    return dd.from_map(lambda at: frame.iloc[at : at + step], range(0, len(frame), step), meta=meta)


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("on_index", [True, False])
@pytest.mark.parametrize(
    "index",
    [
        lambda n: pd.Index(zeros(n)),
        lambda n: pd.Index(zeros(n), dtype="double[pyarrow]"),
        lambda n: pd.IntervalIndex.from_arrays(n, n + 1),
    ],
    ids=["zeros", "Arrow's zeros", "intervals"],
)
def test_keys_that_a_slice_would_treat_otherwise_give_what_dask_gives(
    monkeypatch, index, on_index, how
):
    left = keyed(index(np.repeat([1, 0, 5], [900, 900, 1])), "u", on_index)
    right = keyed(index(np.array([0, 1, 0, *range(6, 90)])), "v", on_index)
    on = {"left_index": True, "right_index": True} if on_index else {"on": "k"}
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    plan = Mock(wraps=joins.Join._plan)
    monkeypatch.setattr(joins.Join, "_plan", lambda *args: plan(*args))
    check(lambda: left.merge(right, how, **on, broadcast=False), describe, all_hops=[1])
    assert plan.called


@pytest.mark.parametrize("seed", range(8 * ROUNDS))
def test_slices_of_a_merge_on_levels_give_what_dask_gives(monkeypatch, seed):
    pick = random.Random(seed)
    key = [*KEYS.values(), UNLIKE_KEYS["objects"][1]][seed % 5]
    sides = [table(pick, key, "axu", 300, 0.7, [7, 9]), table(pick, key, "byv", 4, 0, [7, 9])]
    levels, at = pick.choice([["k", "j"], ["j", "k"], ["k"]]), pick.choice([0, 0, 1])
    sides[at] = sides[at].map_partitions(pd.DataFrame.set_index, levels).clear_divisions()
    left, right = sides[:: pick.choice([1, -1])]
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    merged = left.merge(right, HOWS[seed % 4], on=pick.choice(["k", ["k", "j"]]), broadcast=False)
    monkeypatch.setattr(joins, "_Merged", run := Mock(wraps=joins._Merged))
    use = USES[pick.choice(["all", "all", "filtered", "sum"])]
    check(lambda: use(merged), describe, all_hops=[1])
    assert run.called


@pytest.mark.parametrize("partitions", [3, 34])
def test_a_merge_on_a_level_is_sliced(monkeypatch, partitions):
    large = heavy(40_000, "u").repartition(npartitions=partitions).assign(j=0)
    large = large.map_partitions(pd.DataFrame.set_index, ["k", "j"])
    merged = large.clear_divisions().merge(heavy(1, "v"), on="k", broadcast=False)
    assert largest_merge(monkeypatch, lambda: (merged.u - merged.v).sum()) < MIB / 8


def test_an_outer_merge_on_intervals_is_sliced(monkeypatch):
    def with_intervals(part):
        return part.assign(k=pd.arrays.IntervalArray.from_arrays(part.k, part.k + 1))

    sides = heavy(40_000, "u"), heavy(1, "v")  # Dask can't describe intervals
    left, right = (e.map_partitions(with_intervals, meta=e._meta.astype(float)) for e in sides)
    merged = left.merge(right, "outer", on="k", broadcast=False)
    assert largest_merge(monkeypatch, lambda: (merged.u - merged.v).sum()) < MIB / 8


@pytest.mark.parametrize("seed", range(8 * ROUNDS))
def test_intervals_get_the_type_that_dask_gives(monkeypatch, seed):
    pick = random.Random(seed)

    def side(name, rows):
        n = np.array([*[0] * rows, *pick.choices(range(pick.choice([1, 9, 60])), k=40)])
        n = n + pick.choice([0, 0, 5]) + pick.choice([0, 0.0]) * (seed % 3 == 0)
        return keyed(pd.IntervalIndex.from_arrays(n, n + 1), name, on_index=False)

    left, right = [side("u", 900), side("v", pick.choice([0, 2]))][:: pick.choice([1, -1])]
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000)
    merged = left.merge(right, ["outer", "right"][seed % 2], on="k", broadcast=False)
    check(lambda: merged, describe, all_hops=[1])


@pytest.mark.parametrize("cap", [20_000, 1 << 30])
def test_a_recipe_that_an_earlier_release_stored_still_runs(monkeypatch, cap):
    def side(frame):
        frame = frame.assign(_partitions=0)
        halves = frame[: len(frame) // 2], frame[len(frame) // 2 :]
        cut = (frames.cut(each, "_partitions", frame[:0], frames.DROPPED) for each in halves)
        section = steps.section(steps.meet(1, *cut), 0)
        return Side(section, "_partitions", frame[:0], frames.DROPPED, 0, None)

    left, right = (heavy(*each).compute(scheduler="sync") for each in [(900, "u"), (2, "v")])
    tasks = [
        Task("left", getitem, TaskRef("a"), ["k", "u"]),
        Task("right", getitem, TaskRef("b"), ["k", "v"]),
        Task("merged", pd.merge, TaskRef("left"), TaskRef("right"), on="k"),
        Task("u", getitem, TaskRef("merged"), "u"),
        Task("total", pd.Series.sum, TaskRef("u")),
    ]
    by_key = {each.key: each for each in tasks}
    recipe = Recipe(
        "inner", (["k"], ["k"]), ["a", "b"], [], by_key, ["merged", "u"], Total("u", None)
    )
    monkeypatch.setattr(sizes, "memory_limit", lambda: cap)
    assert recipe(side(left), side(right)) == left.merge(right, on="k").u.sum()


def test_sources_are_alike_if_their_forms_are_equal_whatever_their_pickles():
    def differ(*forms):
        route = notes.Route(2, 2, 1, 2, False)
        said = [Rows(0, [], note=notes.write(route, each, np.arange(2), None)) for each in forms]
        section = steps.section(steps.meet(1, *said), 0)
        return steps.join(surveys.survey, section, route, [0, 1, 2]).differences is not None

    def form(unit, protocol):
        return pickle.dumps((pd.DataFrame({"t": np.zeros(0, f"M8[{unit}]")}), None), protocol)

    assert not differ(form("us", 4), form("us", 5))
    assert differ(form("us", 5), form("ms", 5)) and differ(form("us", 5), b"")


def test_a_step_that_nothing_follows_keeps_its_key():
    both = heavy(5, "u").merge(heavy(1, "v"), "left", on="k", broadcast=False)
    centred = both.assign(u=both.u - both.v.mean())

    def partitions():
        with dask.config.set({"dataframe.shuffle.method": "tasks"}):
            parts = centred.to_delayed(optimize_graph=False)
            return list(map(describe, dask.compute(*parts, scheduler="sync")))

    expected = partitions()
    with declaring():
        assert partitions() == expected


@pytest.mark.parametrize("seed", range(40))
def test_groups_are_added_as_pandas_adds_them(seed):
    """It has one way for sorted groups and another for the rest, and NaNs change the choice."""
    pick, rng = random.Random(seed), np.random.default_rng(seed)
    n = np.where(
        rng.random(600) < 0.7, pick.choice([0, 1, 3]), rng.integers(0, pick.choice([2, 5]), 600)
    )
    n = np.sort(n) if seed % 2 else n
    frame = pd.DataFrame({"k": pick.choice(list(KEYS.values()))(n), "j": n // 2})
    frame[["u", "v"]] = np.where(
        rng.random((600, 1)) < pick.choice([0, 0.1]), np.nan, rng.normal(size=(600, 2))
    )
    options = {"observed": pick.random() < 0.5, "dropna": pick.random() < 0.5}
    chunk, by = pick.choice([_mean_chunk, _var_chunk]), pick.choice([["k"], ["j", "k"]])
    frame = frame[[*by, "u", "v"]]
    task = Task("total", chunk, TaskRef("rows"), *by, **options)

    def slices():
        return ({"rows": frame[at : at + 70]} for at in range(0, 600, 70))

    got = Total("rows", ["u", "v"]).run(task, slices, width=1)
    assert describe(got) == describe(task({"rows": frame}))


def orders(at):
    rng = np.random.default_rng(at)
    keys = np.where(rng.random(50_000) < 0.7, 7, rng.integers(0, 20_000, 50_000))
    return pd.DataFrame({"k": keys, **{f"v{n}": np.full(len(keys), n + 0.5) for n in range(8)}})


def customers(at):
    keys = np.arange(at, 10_000, 10)
    return pd.DataFrame({"k": keys, "group": keys % 5})


@pytest.fixture(scope="module")
def client():
    cluster = LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="400MiB")
    with cluster, Client(cluster, set_as_default=False) as client:
        yield client


@pytest.mark.parametrize("is_large_first", [True, False])
def test_one_key_may_have_a_third_of_the_cap(client, is_large_first):
    sides = [dd.from_map(orders, range(60)), dd.from_map(customers, range(10))]
    left, right = sides if is_large_first else sides[::-1]
    totals = left.merge(right, "left", on="k", broadcast=False).groupby("group").sum()
    keys = np.concatenate([orders(at).k for at in range(60)])
    counts = np.bincount(keys[keys < 10_000] % 5)
    assert list(client.compute(totals).result().sort_index().v7) == list(7.5 * counts)


def test_a_partition_may_be_taken_whole_that_does_not_fit_beside_its_section(client):
    left, right = dd.from_map(orders, range(60)), dd.from_map(customers, range(10))
    merged = client.persist(left.merge(right, "left", on="k", broadcast=False))
    sums = client.compute(merged.map_partitions(lambda part: part.k.sum())).result()
    assert sums.sum() == sum(orders(at).k.sum() for at in range(60))


def stored(folder):
    return {each.name: each.read_bytes() for each in folder.iterdir()}


def with_room_to_spare(part):
    """Takes more memory than is left beside the section."""
    return len(part) + np.ones(180 * MIB * (len(part) > 2_000_000), bool).all()


def test_a_skewed_merge_is_written_to_the_files_that_dask_writes(client, tmp_path):
    def write(folder, scheduler):
        left, right = dd.from_map(orders, range(60)), dd.from_map(customers, range(10))
        right = right.assign(level=right.group.astype("Int64"))
        merged = left.merge(right, "left", on="k", broadcast=False, shuffle_method="tasks")
        merged.to_parquet(folder, compute_kwargs={"scheduler": scheduler})
        return stored(folder)

    assert write(tmp_path / "ours", client.get) == write(tmp_path / "dask's", "sync")


def test_a_skewed_merge_is_written_as_json(client, tmp_path):
    left, right = dd.from_map(orders, range(60)), dd.from_map(customers, range(10))
    merged = left.merge(right, "left", on="k", broadcast=False, shuffle_method="tasks")
    with client.as_current():  # it makes its graph at once
        files = merged.to_json(tmp_path)
    assert len(files) == merged.npartitions


def test_a_skewed_merge_is_written_as_json_by_a_scheduler_that_is_passed(client, tmp_path):
    left, right = dd.from_map(orders, range(60)), dd.from_map(customers, range(10))
    merged = left.merge(right, "left", on="k", broadcast=False, shuffle_method="tasks")
    files = merged.to_json(tmp_path, compute_kwargs={"scheduler": client.get})
    assert len(files) == merged.npartitions


def test_a_skewed_merge_is_written_in_folders(client, tmp_path):
    left, right = dd.from_map(orders, range(60)), dd.from_map(customers, range(10))
    merged = left.merge(right, "left", on="k", broadcast=False, shuffle_method="tasks")
    merged = merged.assign(odd=merged.k % 2)
    merged.to_parquet(tmp_path, partition_on="odd", compute_kwargs={"scheduler": client.get})
    assert len(pd.read_parquet(tmp_path, columns=["k"])) == 60 * 50_000


def test_wide_text_that_a_heavy_key_repeats_is_merged_in_slices(client, tmp_path):
    def facts(at):
        return pd.DataFrame({"k": np.where(np.arange(50_000) % 7, 7, at), "x": at})

    def names(at):
        keys = np.arange(at * 1000, at * 1000 + 1000)
        return pd.DataFrame({"k": keys, "name": [str(key).zfill(200 * (key == 7)) for key in keys]})

    left, right = dd.from_map(facts, range(24)), dd.from_map(names, range(8))
    merged = left.merge(right, "left", on="k", broadcast=False, shuffle_method="tasks")
    merged.to_parquet(tmp_path, compute_kwargs={"scheduler": client.get})
    assert pd.read_parquet(tmp_path, columns=["x"]).x.sum() == 50_000 * sum(range(24))


@pytest.mark.parametrize("is_fused", [True, False])
def test_what_follows_a_merge_has_the_memory_of_its_section(client, is_fused):
    """`persist` applies Dask's fusion, which puts the merge and the function in one step."""
    left, right = dd.from_map(orders, range(60)), dd.from_map(customers, range(10))
    merged = left.merge(right, "left", on="k", broadcast=False)
    counts = merged.map_partitions(with_room_to_spare, meta=(None, int))
    counts = client.persist(counts) if is_fused else counts
    assert client.compute(counts).result().sum() == 60 * 50_000 + counts.npartitions
