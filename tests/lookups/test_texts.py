"""Text that we number or sort, and repeats that we find, are as pandas has them.

EXCHANGE_SEEDS=2000 runs that many seeds.
"""

import random

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dask.dataframe.shuffle import set_partitions_pre
from pandas._libs import hashtable
from pandas.core.arrays.arrow import array as arrow

from slackwater.exchange import grouping, index, keys, native, texts

from ..exchange.test_differential import SEEDS, describe_with_blocks

TYPES = ["string[pyarrow]", pd.ArrowDtype(pa.string()), pd.ArrowDtype(pa.large_string()), "str"]
ALPHABETS = ["a", "\0a", "0123456789", "\0\x7fé€\U0010ffff"]


@pytest.fixture
def change(monkeypatch):
    """Installs the changes until the test ends. Returns the kernels that have been called."""
    called, call, kind = set(), native.call, arrow.ArrowExtensionArray

    def install():
        for module in index, keys, texts:
            monkeypatch.setattr(module, "call", lambda *a: called.add(a[0]) or call(*a))
        monkeypatch.setattr(grouping, "LEAST_ROWS", 1)
        monkeypatch.setattr(texts, "LEAST_DISTINCT", 1)
        monkeypatch.setattr(index, "IN_CACHE", 2)
        monkeypatch.setattr(index, "FEW_KEYS", 3)
        monkeypatch.setattr(hashtable, "duplicated", hashtable.duplicated)
        for name in grouping._OF_TEXTS:
            monkeypatch.setattr(kind, name, getattr(kind, name))
        grouping._change_duplicated(hashtable)
        grouping._change_texts(arrow)
        return called

    return install


def random_text(pick, count):
    """Texts share starts of any length, in a column of several chunks that may begin within one."""
    letters, words = pick.choice(ALPHABETS), [""]
    for _ in range(pick.choice([0, 3, 40, 600])):
        start = pick.choice(words)[: pick.choice([0, 6, 7, 8, 14, 99])]
        words.append(start + "".join(pick.choices(letters, k=pick.randrange(10))))
    words += [None] * pick.choice([0, 0, 0, 2, 999])
    dtype, cuts = pick.choice(TYPES), sorted(pick.choices(range(count + 1), k=pick.randrange(3)))
    column = pd.Series(pick.choices(words, k=count + 2), dtype=dtype)[2:]
    chunks = [column.iloc[a:b] for a, b in zip([0, *cuts], [*cuts, count], strict=True)]
    return pd.concat(chunks, ignore_index=True)


def described(value):
    if isinstance(value, tuple):
        return list(map(described, value))
    if isinstance(value, pd.DataFrame | pd.Series):
        return describe_with_blocks(pd.DataFrame(value))
    return type(value), value.dtype, value.nbytes, repr(value.tolist())


def random_case(seed):
    pick = random.Random(seed)
    text = random_text(pick, count := pick.choice([1, 2, 30, 900]))
    numbers = np.random.default_rng(seed).integers(-9, pick.choice([1, 400]), count)
    numbers = (numbers << pick.choice([0, 20])).astype(pick.choice(["i8", "u4", "M8[s]"]))
    frame = pd.DataFrame({"text": text, "number": numbers, "row": range(count)})
    sort, drops, ascending = (pick.random() < 0.5 for _ in range(3))
    keep, nulls = pick.choice(["first", "last", False]), pick.choice(["first", "last"])
    cuts, side = text[:: pick.choice([1, 9])].dropna(), pick.choice(["left", "right"])
    cuts = cuts.sort_values() if pick.random() < 0.8 else cuts
    calls = [
        lambda: cuts.searchsorted(text.dropna(), side),
        lambda: pd.factorize(text.array, sort=sort, use_na_sentinel=drops),
        text.unique,
        lambda: text.value_counts(sort=sort, dropna=drops),
        lambda: text.array.argsort(ascending=ascending, na_position=nulls),
        lambda: frame.sort_values(["text", "number"], ascending=ascending, na_position=nulls),
        lambda: frame.groupby("text", sort=sort, dropna=drops).row.sum(),
        lambda: tuple(frame.duplicated(on, keep) for on in ("text", "number", ["text", "number"])),
    ]
    return lambda: [described(each()) for each in calls]


@pytest.mark.parametrize("seed", SEEDS)
def test_results_are_pandas_own(change, seed):
    cases = [random_case(seed * 100 + each) for each in range(6)]
    expected = [each() for each in cases]
    change()
    assert [each() for each in cases] == expected


@pytest.mark.parametrize(
    ("method", "kernel"),
    [
        *((name, "confirm_text") for name in ("factorize", "unique", "value_counts")),
        ("sort_values", "sort_text"),
        ("duplicated", "number_range"),
    ],
)
def test_each_method_uses_its_kernel(change, method, kernel):
    called = change()
    getattr(pd.Series(list("mississippi"), dtype=TYPES[0]), method)()
    assert kernel in called


def test_dask_finds_a_sorts_partitions_with_the_kernel(change):
    called, rows = change(), pd.Series(list("dcba"), dtype=TYPES[0])
    assert set_partitions_pre(rows, rows[::-1].reset_index(drop=True)).tolist() == [2, 2, 1, 0]
    assert "search_text" in called


def test_texts_that_share_a_hash_are_left_to_pandas(change, monkeypatch):
    change()
    monkeypatch.setattr(keys.Text, "mix_into", lambda *_: None)
    assert pd.array(list("abab"), TYPES[0]).factorize()[0].tolist() == [0, 1, 0, 1]


def test_texts_that_each_begin_with_the_last_need_no_deep_stack():
    lengths = np.random.default_rng(0).permutation(12_000)
    column = pd.array(["a" * each for each in lengths], TYPES[0])
    assert np.array_equal(texts.argsort(column), lengths.argsort())
