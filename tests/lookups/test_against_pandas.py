"""Merges, `isin` and `map` through an index give what pandas gives, for keys of any types.

EXCHANGE_SEEDS=2000 runs that many seeds of each test.
"""

import random
import warnings
from unittest import mock

import numpy as np
import pandas as pd
import pytest
from dask.dataframe.multi import merge_chunk

from slackwater.dask_compat.lookups import merging, series
from slackwater.exchange import index, matching
from slackwater.exchange.index import LEFT, RIGHT
from slackwater.exchange.keys import UnlikeKeysError

from ..exchange import kinds
from ..exchange.test_differential import SEEDS, describe_frame, describe_with_blocks

KINDS = kinds.KINDS | {
    "whole floats": lambda n: np.where(n % 5, n - 3.0, np.nan),
    "zeros": lambda n: np.array([0.0, -0.0, np.nan, -np.nan, np.inf, 2.0, 2.0**60])[n % 7],
    "negative": lambda n: n - 3,
    "uint8": lambda n: n.astype("u1"),
    "high uint64": lambda n: -n.astype("u8"),
    "UInt64": lambda n: pd.array(kinds.numbers(n), "UInt64"),
    "full Int64": lambda n: pd.array(n, "Int64"),
    "full objects": lambda n: kinds.objects(map(str, n.tolist())),
    "long text": lambda n: pd.array(["ab\0" * each for each in n.tolist()], "string[pyarrow]"),
    "short text": lambda n: pd.array([str(each % 50 or "") for each in n], "string[pyarrow]"),
    "chunks": lambda n: pd.concat([kinds.column("string", each) for each in (n[:3], n[3:])]).array,
    "sliced": lambda n: KINDS["short text"](np.r_[7, n, 8])[1:-1],
}
NUMBERS = ["int", "large int", "int8", "uint64", "float", "float32", "whole floats", "zeros"]
NUMBERS += ["negative", "uint8", "high uint64", "UInt64", "full Int64", "Int32", "bool"]
TEXT = ["str", "string", "python string", "object text", "arrow string", "full objects", "unknown"]
TEXT += ["long text", "short text", "chunks", "sliced"]
HASHABLE = [each for each in KINDS if each != "arrow list"]
REFUSALS = ValueError, TypeError, NotImplementedError, OverflowError, IndexError  # by pandas
ROUNDS = 25


def two_kinds(pick):
    family = pick.choice([[pick.choice(HASHABLE)], NUMBERS, TEXT, pick.choice(kinds.FAMILIES)])
    return pick.choices(family, k=2) if pick.random() < 0.7 else [pick.choice(family)] * 2


def numbers(pick, count, spread):
    drawn = pick.choice([pick.choices, pick.sample])(range(max(spread, count)), k=count)
    return np.array(sorted(drawn) if pick.random() < 0.25 else drawn, "i8")


def random_side(pick, key_kinds, names, payload):
    count, spread = pick.choice([0, 1, 2, 3, 3, 4, 4, 20, 50]), pick.choice([2, 4, 8, 60])
    keys = {
        n: KINDS[k](numbers(pick, count, spread)) for n, k in zip(names, key_kinds, strict=True)
    }
    rows = np.arange(count)
    others = {name: KINDS[pick.choice([*KINDS])](rows) for name in payload}
    frame = pd.DataFrame(keys | {f"{payload[0]} row": rows} | others)
    return frame.set_axis(kinds.index(pick.choice(["range", "gaps", "days", "str"]), rows, 4))


def random_merge(pick):
    types = list(zip(*(two_kinds(pick) for _ in range(pick.choice([1, 1, 1, 2, 3]))), strict=True))
    how, count = pick.choice(["inner", "inner", "left", "right", "leftsemi"]), len(types[0])
    names = [[*"abc"[:count]], [*pick.choice(["abc", "def"])[:count]]]
    sides = [random_side(pick, *each) for each in zip(types, names, ["xz", "yz"], strict=True)]
    options = {"how": how, "indicator": pick.random() < 0.1, "suffixes": ("_x", "_y")}
    if how == "leftsemi":
        sides[RIGHT] = sides[RIGHT][names[RIGHT]]
    for side, name in enumerate(["left", "right"]):
        form = pick.choice(["columns"] * 4 + ["level", "index"]) if how != "leftsemi" else "columns"
        by_index = form == "index" and not options.get("left_index")
        options |= {f"{name}_index": by_index, f"{name}_on": None if by_index else names[side]}
        if form != "columns":
            sides[side] = sides[side].set_index(names[side])
    like = options | {"how": how.removesuffix("semi")}
    return *sides, options | {"result_meta": sides[0].merge(sides[1], **like).iloc[:0]}


def outcome(describe, function, *args, **kwargs):
    copies = (each.copy() if isinstance(each, pd.DataFrame) else each for each in args)
    try:
        return describe(function(*copies, **kwargs))
    except Exception as error:
        return type(error)


@pytest.fixture(autouse=True)
def _quiet_and_always_indexed(monkeypatch):
    monkeypatch.setattr(series, "LEAST_VALUES", 1)
    monkeypatch.setattr(index, "FEW_KEYS", 2)
    monkeypatch.setattr(matching, "LEAST_ROWS", 0)
    with warnings.catch_warnings(action="ignore"):
        yield


@pytest.mark.parametrize("seed", SEEDS)
def test_merges(seed):
    pick = random.Random(seed)
    for _ in range(ROUNDS):
        try:
            *sides, options = random_merge(pick)
        except REFUSALS:
            continue
        expected = outcome(describe_with_blocks, merge_chunk, *sides, **options)
        got = outcome(describe_with_blocks, merging.merge_partitions, *sides, **options)
        assert got == expected
        for table in filter(lambda side: merging.can_be_table(side, options), (LEFT, RIGHT)):
            made = merging.index_of(sides[table], merging.labels_of(table, options))
            got = outcome(describe_with_blocks, merging.merge, *sides, made, table=table, **options)
            assert got == expected


def test_a_users_own_merge_is_left_to_pandas(monkeypatch):
    monkeypatch.setattr(matching, "pairs_between", found := mock.Mock(return_value=None))
    rows = pd.DataFrame({"k": ["a", "b"]})
    merging.merge_partitions(rows, rows, on="k", how="inner", result_meta=rows.iloc[:0])
    found.assert_called_once()
    assert len(rows.merge(rows, on="k")) == 2
    found.assert_called_once()


@pytest.mark.parametrize("keys", [[1.0, 2.0, np.nan], ["Bern", "Oslo", None]])
def test_a_multiindex_of_one_level_with_a_null_label(keys):
    rows = pd.DataFrame({"k": pd.Series(keys * 9, dtype=np.array(keys).dtype)})
    counts = rows.value_counts(["k"], dropna=False).to_frame()
    options = {"how": "left", "left_on": "k", "left_index": False, "right_index": True}
    options["result_meta"] = rows.merge(counts, **options).iloc[:0]
    expected = describe_with_blocks(merge_chunk(rows, counts, **options))
    made = merging.index_of(counts, None)
    got = merging.merge(rows, counts, made, table=RIGHT, **options)
    assert describe_with_blocks(got) == expected


def two_series(pick):
    own, theirs = (pd.Series(KINDS[each](numbers(pick, 12, 30))) for each in two_kinds(pick))
    own = own.iloc[: pick.choice([0, 12, 12, 12])].rename(pick.choice([None, "k"]))
    own.index, own.attrs = own.index * 3, {"unit": "m"}
    return own, theirs.dropna() if pick.random() < 0.7 else theirs


@pytest.mark.parametrize("seed", SEEDS)
def test_isin(seed):
    pick = random.Random(seed)
    for _ in range(ROUNDS):
        own, values = two_series(pick)
        forms = pd.Series, np.asarray, list, lambda v: np.asarray(list(v), object).tolist()
        values = pick.choice([*forms, lambda v: np.array([*map(str, v)])])(values)
        got = outcome(describe_frame, series.isin, own, values, series.index_of_values(values))
        assert got == outcome(describe_frame, own.isin, values)


@pytest.mark.parametrize("seed", SEEDS)
def test_map(seed):
    pick = random.Random(seed)
    for _ in range(ROUNDS):
        own, labels = two_series(pick)
        mapper = pd.Series(KINDS[pick.choice([*KINDS])](np.arange(len(labels))), name="v")
        mapper.index = pd.Index(labels, dtype=labels.dtype, tupleize_cols=False)
        given = mapper, pick.choice([None, "ignore"])
        got = outcome(
            describe_frame, series.map_values, own, *given, series.index_of_mapper(mapper)
        )
        assert got == outcome(describe_frame, own.map, *given)


@pytest.mark.parametrize("kind", ["int", "float", "string", "Int32", "arrow time", "Tokyo"])
def test_pandas_does_not_hash_the_usual_keys(kind):
    rng = np.random.default_rng(0)
    left, right = (
        pd.DataFrame({"k": KINDS[kind](n), "j": n % 3, name: n})
        for name, n in [
            ("x", rng.integers(0, 900, 1000) * 5 + 1),
            ("y", rng.integers(0, 5000, 900)),
        ]
    )
    for on in ["k"], ["k", "j"]:
        expected = left.merge(right, "left", on=on)
        with mock.patch("pandas.core.reshape.merge.get_join_indexers", None), matching.sought():
            merged = left.merge(right, "left", on=on)
        pd.testing.assert_frame_equal(merged, expected)


def test_keys_with_one_hash_are_told_apart(monkeypatch):
    monkeypatch.setattr(index, "_words", lambda parts: np.diff(parts[0].offsets))  # their lengths
    made = index.Index.of([pd.array(["a", "bb", "a"], "string[pyarrow]")])
    assert made.matches([pd.array(["b", "bb", "a", "ba"], "string[pyarrow]")]).tolist() == [
        0,
        1,
        2,
        0,
    ]
    with pytest.raises(UnlikeKeysError):
        index.Index.of([pd.array(["a", "b"], "string[pyarrow]")])
