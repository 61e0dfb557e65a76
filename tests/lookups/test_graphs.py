"""Each way of using a lookup table builds one index, and gives Dask's own partitions."""

import random
from unittest.mock import Mock

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.batches import joins, sizes
from slackwater.exchange import matching
from slackwater.exchange.index import Index

from ..exchange import test_skew
from ..exchange.test_differential import SEEDS, check, describe_with_blocks, parts

PARTS = 5
KEYS = {"numbers": lambda n: n * 7, "text": lambda n: pd.array(n.astype(str), "string[pyarrow]")}


def sales(keys, count=PARTS):
    def part(at):
        n = np.random.default_rng(at).integers(0, 150, 40 * (at != 2))
        return pd.DataFrame({"k": keys(n), "j": n % 2, "units": n % 5})

    return dd.from_map(part, range(count), meta=part(0).iloc[:0], label=f"sales{keys(np.r_[1])[0]}")


def table(keys, repeats=0):
    n = np.random.default_rng(9).permutation(100 + repeats) % 100
    return pd.DataFrame({"k": keys(n), "j": n % 3, "price": np.arange(len(n))})


def one(frame, partitions=1):
    return dd.from_pandas(frame, partitions, sort=False)


def prices(keys):
    return table(keys).set_index("k").price


META = "k", "f8"
USES = {  # with how many indexes each builds
    "left": (1, lambda k: sales(k).merge(one(table(k)), "left", on="k")),
    "pandas": (1, lambda k: sales(k).merge(table(k, 30), on="k")),
    "two keys": (1, lambda k: sales(k).merge(table(k), "left", on=["k", "j"])),
    "table first": (1, lambda k: one(table(k, 30)).merge(sales(k), on="k")),
    "right": (1, lambda k: one(table(k)).merge(sales(k), "right", on="k")),
    "semi": (1, lambda k: sales(k).merge(one(table(k, 30)), "leftsemi", on="k")),
    "join": (1, lambda k: sales(k).join(one(prices(k).to_frame()), on="k")),
    "twice": (1, lambda k: sales(k).merge(t := one(table(k)), on="k").merge(t, on="k")),
    "pieces": (3, lambda k: sales(k).merge(one(table(k, 30), 3), on="k", broadcast=True)),
    "left pieces": (3, lambda k: sales(k).merge(one(table(k), 3), "left", "k", broadcast=True)),
    "first pieces": (2, lambda k: one(table(k), 2).merge(sales(k), "right", "k", broadcast=True)),
    "isin a list": (1, lambda k: (s := sales(k))[s.k.isin(table(k).k.tolist())]),
    "isin a set": (1, lambda k: sales(k).k.isin(set(table(k).k.tolist()))),
    "isin a series": (1, lambda k: sales(k).k.isin(one(table(k)).k)),
    "isin a few": (0, lambda k: sales(k).k.isin(table(k).k.tolist()[:3])),
    "map a dict": (1, lambda k: sales(k).k.map(prices(k).to_dict(), meta=META)),
    "map pandas": (1, lambda k: sales(k).k.map(prices(k), meta=META)),
    "map a series": (1, lambda k: sales(k).k.map(one(prices(k), 3), meta=META)),
}


@pytest.mark.parametrize("fuse", [False, True])
@pytest.mark.parametrize("keys", KEYS)
@pytest.mark.parametrize("use", USES)
def test_the_index_is_built_once(use, keys, fuse, monkeypatch):
    count, build = USES[use]
    built, original = [], Index.of
    monkeypatch.setattr(Index, "of", lambda keys: built.append(keys) or original(keys))
    expected, got = (parts(lambda: build(KEYS[keys]).optimize(fuse), hops) for hops in (0, 1))
    assert list(map(describe_with_blocks, got)) == list(map(describe_with_blocks, expected))
    assert len(built) == count


@pytest.mark.parametrize("repeats", [0, 5000])
def test_a_table_with_more_rows_than_a_partition_is_not_cut_up(repeats, monkeypatch):
    """Only the partition and its matches need room."""
    n = np.r_[np.arange(20_000), np.arange(repeats)]
    monkeypatch.setattr(sizes, "memory_limit", lambda: 100_000)
    monkeypatch.delattr(joins.Join, "_plan")

    def build():
        return sales(KEYS["numbers"]).merge(pd.DataFrame({"k": n, "price": n}), "left", on="k")

    assert [len(each) > 0 for each in parts(build, 1)] == [at != 2 for at in range(PARTS)]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_shuffled_merge_uses_the_index_that_measured_it(monkeypatch, seed):
    """With the smaller caps some are opened, and then turn out to need slices."""
    pick = random.Random(seed)
    key = test_skew.KEYS[pick.choice(list(test_skew.KEYS))]
    sides = [test_skew.table(pick, key, "axu", 100, pick.choice([0, 0.7]), [7])]
    sides.append(
        test_skew.table(pick, key, "byv", pick.choice([4, 60]), pick.choice([0, 0.7]), [7])
    )
    left, right = sides[:: pick.choice([1, -1])]
    how, on = pick.choice(["left", "right", "inner", "inner"]), pick.choice(["k", ["k", "j"]])
    cap = pick.choice([150_000, 2**30])
    monkeypatch.setattr(sizes, "memory_limit", lambda: cap)
    monkeypatch.setattr(matching, "LEAST_ROWS", 1)
    check(
        lambda: left.merge(right, how, on=on, broadcast=False), describe_with_blocks, all_hops=[1]
    )


@pytest.mark.parametrize("repeats", [0, 30])
def test_a_shuffled_merge_builds_one_index_for_each_output(monkeypatch, repeats):
    built, original, keys = [], Index.of, KEYS["text"]
    monkeypatch.setattr(Index, "of", lambda keys: built.append(keys) or original(keys))
    monkeypatch.setattr(matching, "LEAST_ROWS", 1)
    monkeypatch.delattr(joins.Join, "_plan")
    small = one(table(keys, repeats), 2)
    merged = parts(lambda: sales(keys, 12).merge(small, on="k", broadcast=False, npartitions=3), 1)
    assert len(built) == len(merged) == 3


@pytest.mark.parametrize("order", [1, -1])
def test_an_outer_merge_that_widens_both_sides_has_dasks_blocks(monkeypatch, order):
    large = pd.DataFrame({"k": np.random.default_rng(0).integers(0, 60, 6000), "a": 1, "u": 0.5})
    small = pd.DataFrame({"k": np.arange(3, 63), "b": 1, "v": 0.5})
    left, right = (one(each, 8) for each in (large, small)[::order])
    monkeypatch.setattr(sizes, "memory_limit", lambda: 150_000)
    merged = left.merge(right, "outer", on="k", broadcast=False, npartitions=2)
    check(lambda: merged, describe_with_blocks, all_hops=[1])


def test_a_merge_of_shuffled_partitions_builds_an_index(monkeypatch):
    monkeypatch.setattr(matching, "LEAST_ROWS", 0)
    monkeypatch.setattr(joins, "_can_use_index", lambda *_: False)  # which is the cutter's way
    monkeypatch.setattr(matching, "pairs_between", found := Mock(wraps=matching.pairs_between))
    left, right = (dd.from_pandas(pd.DataFrame({"k": range(99), name: 1}), 3) for name in "ab")
    assert sum(map(len, parts(lambda: left.merge(right, on="k", broadcast=False), 1))) == 99
    assert found.call_count == 3
