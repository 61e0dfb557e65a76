"""A NaN changes how pandas adds sorted groups in all of its block, so outputs have Dask's."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.batches import sizes
from slackwater.exchange import frames, sharing
from slackwater.serialization import in_former_way

from .test_differential import SEEDS, check
from .test_skew import describe


def source(at, layout):
    rng = np.random.default_rng(at)
    u, v, w, z = rng.normal(size=(4, 300))
    v[::9] = np.nan
    keys, groups = np.where(rng.random(300) < 0.8, 7, rng.integers(0, 3, 300)), np.full(300, at)
    between = pd.Categorical(groups, range(5)) if layout == "categories" else groups
    is_apart = layout == "apart" or (layout == "mixed" and at == 2)
    values = {"u": u, "c": between, "v": v, "w": w, "z": z, "k": keys, "g": groups}
    frame = pd.DataFrame(values, copy=not is_apart)
    return frame.assign(z=z) if layout == "two" else frame


def merged(frame):
    other = pd.DataFrame({"k": [0, 1, 7], "n": 1, "p": 0.1, "q": np.nan})
    return frame.merge(dd.from_pandas(other, 2), "left", on="k", broadcast=False)


OPERATIONS = {
    "shuffle": lambda frame: frame.shuffle("k"),
    "stages": lambda frame: frame.shuffle("k", max_branch=2),
    "a piece each": lambda frame: frame.set_index("g", divisions=list(range(6))),
    "two pieces each": lambda frame: frame.set_index("g", divisions=[0, 2, 4, 5]),
    "merge": merged,
    "slices": merged,
}


@pytest.mark.parametrize("layout", ["one", "two", "apart", "mixed", "categories"])
@pytest.mark.parametrize("name", OPERATIONS)
def test_sorted_groups_have_dasks_last_digits(monkeypatch, name, layout):
    monkeypatch.setattr(sizes, "memory_limit", lambda: 20_000 if name == "slices" else 2**40)
    frame = OPERATIONS[name](dd.from_map(source, range(5), args=[layout]))
    totals = frame.map_partitions(lambda part: part.groupby("g").sum(numeric_only=True))
    check(lambda: totals, describe)
    check(lambda: frame.groupby("g")[["u", "v", "w", "z"]].mean(), describe, all_hops=[1])


def integers(at, kind, is_mixed):
    rng = np.random.default_rng(at)
    a, b = rng.integers(0, 100, 300, np.int8), np.zeros(300, np.int8)  # only a's totals overflow
    if kind == "some floats":
        a, b = rng.normal(size=(2, 300)) if at == 2 else rng.integers([[1], [0]], 9, (2, 300))
        b = np.where(np.arange(300) % 9, b, np.nan) if at == 2 else b
    values = {"a": a, "b": b, "k": rng.integers(0, 9, 300), "g": at}
    return pd.DataFrame(values, copy=not (is_mixed and at == 3))


@pytest.mark.parametrize("is_mixed", [False, True])
@pytest.mark.parametrize("kind", ["short", "some floats"])
@pytest.mark.parametrize("name", ["shuffle", "stages", "two pieces each"])
def test_integers_are_widened_in_dasks_blocks(name, kind, is_mixed):
    frame = OPERATIONS[name](dd.from_map(integers, range(5), args=[kind, is_mixed]))
    check(lambda: frame.map_partitions(lambda part: part.groupby("g").sum()), describe)


def test_integers_that_become_floats_later_are_in_dasks_blocks():
    def totals(part):
        pair = part[["a", "b"]]
        return (pair / (pair * pair + pair)).groupby(part["g"].to_numpy()).sum()  # 0 / 0 in b

    frame = dd.from_map(integers, [0, 1, 3, 4], args=["some floats", False]).shuffle("k")
    check(lambda: frame.map_partitions(totals), describe)


def group_totals(rows):
    values = np.random.default_rng(0).random((7, rows))
    frame = pd.DataFrame(
        {"k": np.arange(rows) * 7 % rows // 2} | dict(zip("abcdefg", values, strict=True))
    )
    totals = frame.groupby("k", sort=False).sum().assign(to=np.arange(rows // 2) % 4)
    assert sharing.by_rows(totals)
    return totals


def test_a_group_bys_totals_are_sent_as_flat_columns():
    """Joining pickles takes an output's memory once more, and hides how many rows it has."""
    totals = group_totals(1000)
    rows = frames.cut(totals, "to", totals[:0], frames.KEPT)
    assert (rows.count, len(rows.columns)) == (500, 8)


def test_a_task_of_an_earlier_release_does_not_say_how_floats_lie():
    totals, token = group_totals(1000), in_former_way.set(True)
    try:
        assert frames.cut(totals, "to", totals[:0], frames.KEPT).layout == b"[[0,1,2,3,4,5,6]]\n"
    finally:
        in_former_way.reset(token)


def matrix_part(at, layout, rows):
    rng = np.random.default_rng(at)
    rows = 1 if layout == "some of one row" and at in (1, 2) else rows
    matrix = rng.normal(size=(rows, 20))
    matrix = matrix[:, :18] if layout == "gaps" else matrix[:, :18].copy()
    floats = pd.DataFrame(matrix, copy=layout == "mixed" and at == 2).add_prefix("u")
    others = pd.DataFrame({"k": rng.permutation(rows), "g": rng.permutation(rows) % 5})
    if layout == "categories":
        floats.insert(9, "c", pd.Categorical(others.g, range(5)))
    return pd.concat([others, floats], axis=1).set_axis(rng.permutation(rows) + 0.5)


@pytest.mark.parametrize("rows", [5, 300])
@pytest.mark.parametrize("layout", ["rows", "gaps", "mixed", "some of one row", "categories"])
@pytest.mark.parametrize("name", ["shuffle", "stages", "a piece each", "two pieces each", "merge"])
def test_floats_lie_as_dask_leaves_them(name, layout, rows):
    frame = OPERATIONS[name](dd.from_map(matrix_part, range(5), args=[layout, rows]))
    check(lambda: frame, lambda part: (sharing.by_rows(part), describe(part)))


def random_part(seed, kinds):
    rng = np.random.default_rng(seed)
    rows, kind = rng.choice([0, 1, 1, 2, 3, 6, 20]), rng.choice(kinds)
    matrix = rng.normal(size=(rows, 6))[:, :4]
    floats = pd.DataFrame(matrix if kind == "gaps" else matrix.copy(), copy=kind == "columns")
    short = pd.DataFrame(rng.random((rows, 2), np.float32), copy=rng.random() < 0.1)
    keys = pd.DataFrame({"k": rng.integers(0, 30, rows)})
    return pd.concat([keys, floats.add_prefix("u"), short.add_prefix("s")], axis=1)


EXTRAS = [
    lambda part: part,
    lambda part: part.assign(c=pd.Categorical(part.k, range(30))),
    lambda part: part.assign(i=pd.arrays.IntervalArray.from_arrays(part.k, part.k + 1)),
]


@pytest.mark.parametrize("seed", SEEDS)
def test_floats_of_random_small_pieces_lie_as_dask_leaves_them(seed):
    rng = random.Random(seed)
    kinds = rng.choice([["rows"], ["rows", "gaps"], ["rows"] * 5 + ["columns"]])
    count, extra = rng.randint(2, 12), rng.choice(EXTRAS)
    frame = dd.from_map(lambda at: extra(random_part([seed, at], kinds)), range(count))
    outputs = rng.choice([count, rng.randint(1, 14)])
    options = {"max_branch": rng.choice([2, 3, 32]), "ignore_index": rng.random() < 0.3}
    frame = frame.shuffle("k", npartitions=outputs, **options)
    check(lambda: frame, lambda part: (sharing.by_rows(part), describe(part)))


def test_a_single_row_is_cut_whatever_the_step_of_its_range():
    frame = pd.DataFrame({"to": [0], "u": 1.0, "v": 2.0}, pd.RangeIndex(5, 6, 2**64))
    assert len(frames.cut(frame, "to", frame[:0], frames.DROPPED).labels) == 1
