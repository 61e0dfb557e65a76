"""Group-bys whose rows we number and add up have pandas' own bits.

EXCHANGE_SEEDS=2000 runs that many seeds.
"""

import random

import numpy as np
import pandas as pd
import pytest
from pandas.core import algorithms, sorting
from pandas.core.groupby import ops

from slackwater.exchange import grouping, index, native

from ..exchange.test_differential import SEEDS, describe_with_blocks

KEYS = [
    lambda n: n,
    lambda n: n * 7919 - 2**62,
    lambda n: (n * 2**61 + n).astype("i8"),
    lambda n: (n * 99_991).astype("i4"),
    lambda n: -n.astype("u8"),
    lambda n: np.sort(n),
    lambda n: np.repeat(n, 2)[::2],
    lambda n: np.where(n % 5, n, np.nan),
    lambda n: pd.arrays.IntegerArray(n, n % 7 == 0),
    lambda n: pd.Categorical(n, range(-2, 5000)),
    lambda n: n.astype("M8[s]"),
    lambda n: np.where(n == 2, np.timedelta64("NaT"), (n << 30).astype("m8[us]")),
    lambda n: pd.to_datetime(n << 40, utc=True).array,
]
ODD = [np.nan, np.nan, -0.0, np.inf, -np.inf, 3e38, 1.7e308]


@pytest.fixture
def change(monkeypatch):
    """Installs the changes until the test ends. Returns the kernels that have been called."""
    called, call = set(), native.call

    def install():
        for module in native, index:
            monkeypatch.setattr(module, "call", lambda *a: called.add(a[0]) or call(*a))
        for name in "LEAST_ROWS", "LEAST_GROUPS":
            monkeypatch.setattr(grouping, name, 1)
        monkeypatch.setattr(index, "IN_CACHE", 2)
        monkeypatch.setattr(index, "FEW_KEYS", 3)
        kind = ops.WrappedCythonOp
        monkeypatch.setattr(algorithms, "factorize_array", algorithms.factorize_array)
        monkeypatch.setattr(sorting, "compress_group_index", sorting.compress_group_index)
        monkeypatch.setattr(kind, "_call_cython_op", kind._call_cython_op)
        grouping._change_factorize(algorithms)
        grouping._change_compress(sorting)
        grouping._change_sums(ops)
        monkeypatch.setattr(ops, "compress_group_index", sorting.compress_group_index)
        return called

    return install


def random_case(seed):
    pick, draw = random.Random(seed), np.random.default_rng(seed)
    count, spread = pick.choice([0, 1, 2, 9, 700]), pick.choice([1, 3, 40, 4000])
    values = draw.normal(size=(count, 3)) * 10.0 ** draw.integers(-9, 9, (count, 3))
    for _ in range(pick.choice([0, 0, 1, 5]) if count else 0):
        values[pick.randrange(count), pick.randrange(3)] = pick.choice(ODD)
    with np.errstate(over="ignore"):
        values = values.astype(pick.choice(["f8", "f8", "f4"]), pick.choice("CF"))
    frame = pd.DataFrame(values, columns=list("xyz"), copy=False)
    frame["i"] = draw.integers(-(2**63), 2**63, count) >> pick.choice([0, 50])
    frame["masked"] = pd.array(draw.integers(0, 9, count), "Int64")
    for name in "jk":
        frame[name] = pick.choice(KEYS)(draw.integers(0, spread, count))
    options = {name: pick.random() < 0.5 for name in ("sort", "dropna")} | {"observed": True}
    by, least = pick.choice(["k", ["j", "k"]]), pick.choice([0, 0, 0, 2])
    chosen = pick.choice([["x"], ["x", "y", "z"], ["i", "y", "masked"]])
    frame = frame.iloc[:: pick.choice([1, 1, -1, 2])]

    def run():
        sums = frame.groupby(by, **options)[chosen].sum(min_count=least)
        codes, keys = pd.factorize(frame["k"]._values, sort=options["sort"])
        bits = [np.asarray(sums[name].fillna(0)).tobytes() for name in chosen]
        return describe_with_blocks(sums), bits, codes.tolist(), codes.dtype, repr(keys), keys.dtype

    return run


@pytest.mark.parametrize("seed", SEEDS)
def test_sums_and_codes_are_pandas_own(change, seed):
    cases = [random_case(seed * 100 + each) for each in range(12)]
    expected = [each() for each in cases]
    change()
    assert [each() for each in cases] == expected


def test_every_kernel_is_used(change):
    called, numbers = change(), np.arange(500) * 37 % 101
    frame = pd.DataFrame({"k": numbers, "far": numbers << 40, "x": numbers / 3})
    frame.assign(y=frame.x.astype("f4")).groupby(["k", "far"]).sum()
    frame.groupby("k").far.sum()
    assert called >= {"number_range", "number_words", "sum_float64", "sum_float32", "sum_int64"}


def test_a_pandas_that_adds_otherwise_keeps_its_own_sums():
    def plainly(columns, ngroups, comp_ids, **_):
        return np.bincount(comp_ids, columns[0], ngroups)[None]

    assert not grouping._agrees(plainly, "float64")
