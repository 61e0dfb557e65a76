"""Categories travel once for each source, and each output has those that Dask would give it."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.exchange import steps

from .test_differential import SEEDS, check, describe_with_blocks

TYPES = {
    "text": lambda n: pd.Index([f"page {each}" for each in n], "string[pyarrow]"),
    "other text": lambda n: pd.Index([f"page {each}" for each in n], "string[python]"),
    "integers": pd.Index,
    "floats": lambda n: pd.Index(n / 2),
    "objects": lambda n: pd.Index(n, object),
    "times": lambda n: pd.to_datetime(n),
}


def table(frames, label):
    meta = dd.utils.clear_known_categories(frames[0][:0])
    options = {"meta": meta, "enforce_metadata": False, "label": label}
    return dd.from_map(lambda at: frames[at].copy(), range(len(frames)), **options)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_categories(seed):
    pick, rng = random.Random(seed), np.random.default_rng(seed)
    usual, most, keys = pick.choice([*TYPES]), pick.choice([3, 60]), pick.choice([3, 40])
    odd, names = pick.choice([usual, usual, *TYPES]), "xy"[: pick.randint(1, 2)]

    def column(rows):
        kind = odd if pick.random() < 0.1 else usual
        categories = TYPES[kind](rng.permutation(300)[: pick.choice([0, 2, 5, 200])])
        return pd.Categorical.from_codes(rng.integers(-1, len(categories), rows), categories)

    def source(rows):
        k = rng.integers(keys, size=rows)
        return pd.DataFrame({"a": k / 2} | {e: column(rows) for e in names} | {"b": k / 3, "k": k})

    count = pick.randint(2, 9)
    frame = table([source(pick.randint(0, most)) for _ in range(count)], f"table-{seed}")
    other = dd.from_pandas(pd.DataFrame({"k": range(30), "z": 1}), 3)
    options = {"max_branch": pick.choice([2, 3, None]), "npartitions": pick.choice([count, 4])}
    operations = [
        lambda: frame.shuffle("k", ignore_index=seed % 2 == 0, **options),
        lambda: frame.shuffle("x", **options),
        lambda: frame.shuffle("k", **options).partitions[[1]],
        lambda: frame.merge(other, "left", on="k", broadcast=False),
        lambda: frame.sort_values("k", **options),
    ]
    check(pick.choice(operations), describe_with_blocks)


@pytest.mark.parametrize(("max_branch", "most_copies"), [(32, 2), (4, 8)])
def test_categories_are_not_sent_to_each_output(monkeypatch, max_branch, most_copies):
    sizes, divide = [], steps.divide

    def measured(*arguments):
        sizes.append((block := divide(*arguments)).size)
        return block

    monkeypatch.setattr(steps, "divide", measured)
    pages = [TYPES["text"](np.arange(2000) + 2000 * at) for at in range(16)]
    frames = [pd.DataFrame({"k": range(100), "x": pd.Categorical(e[:100], e)}) for e in pages]
    frame = table(frames, "pages")
    check(lambda: frame.shuffle("k", max_branch=max_branch), len, all_hops=[1])
    assert 0 < sum(sizes) < most_copies * sum(each.nbytes for each in pages)


@pytest.mark.parametrize(
    "columns",
    [
        [pd.Categorical([0.0]), pd.Categorical([-0.0])],
        [np.array([1]), pd.Categorical([2]), pd.Categorical([np.nan]), pd.Categorical([3])],
    ],
    ids=["zeros of both signs", "types that only a plain column unites"],
)
@pytest.mark.parametrize("keys", [[0, 1, 2, 3], [1, 1, 1, 1]])
def test_categories_that_pandas_would_not_only_append(columns, keys):
    frames = [pd.DataFrame({"k": key, "x": each}) for key, each in zip(keys, columns, strict=False)]
    meta = dd.utils.clear_known_categories(frames[-1][:0])
    frame = dd.from_map(
        lambda at: frames[at], range(len(frames)), meta=meta, enforce_metadata=False
    )
    check(lambda: frame.shuffle("k"), describe_with_blocks)
