"""A sliced merge whose rows are in the order of the side that is whole."""

import numpy as np
import pandas as pd
import pytest

from slackwater.exchange.slices import LEFT, RIGHT, CannotSliceError, Slicing

TYPES = ["int64", "float64", "Int64", "string[pyarrow]", "object", "category"]


def merged_in_slices(how, on, large, other, step):
    at = LEFT if how == "right" else RIGHT

    def slices():
        return (large.iloc[start : start + step] for start in range(0, len(large), step))

    pairs = Slicing(how, (on, on), at, slices, other, step).pairs()
    return pd.concat([a.merge(b, how, on=on) for a, b in pairs], ignore_index=True)


@pytest.mark.parametrize("dtype", TYPES)
@pytest.mark.parametrize("how", ["left", "right", "inner"])
def test_its_rows_are_pandas(how, dtype):
    random = np.random.default_rng(TYPES.index(dtype))
    for on, shift in (["k"], 0), (["k"], 30), (["k"], 99), (["k", "j"], 20):
        keys = pd.Series([*random.integers(0, 50, 200), *random.integers(0, 40, 30) + shift])
        keys = keys.astype(dtype).where((random.random(230) > 0.03) | (dtype == "int64"))
        rows = pd.DataFrame({"k": keys, "j": random.integers(0, 2, 230), "x": np.arange(230.0)})
        large, other = rows[:200], rows[200:]
        wanted = (
            large.merge(other, how, on=on) if how == "right" else other.merge(large, how, on=on)
        )
        got = merged_in_slices(how, on, large, other, 32)
        pd.testing.assert_frame_equal(got, wanted, check_index_type=False)


@pytest.mark.parametrize("how", ["left", "right", "inner"])
def test_the_large_sides_keys_are_never_all_in_memory(monkeypatch, how):
    lengths, merge = [], pd.DataFrame.merge

    def noting(left, right, *args, **kwargs):
        lengths.extend([len(left), len(right)])
        return merge(left, right, *args, **kwargs)

    monkeypatch.setattr(pd.DataFrame, "merge", noting)
    large = pd.DataFrame({"k": [f"sku-{each}" for each in range(5000)]})
    assert len(merged_in_slices(how, ["k"], large, large[::100], 100)) == 50
    assert max(lengths) <= 100


def test_no_row_is_lost_if_a_key_is_mistaken_for_a_duplicate(monkeypatch):
    """As pandas 2 does with one of several keys, if its texts differ only after a NUL."""
    large = pd.DataFrame({"k": pd.Series(["a\0b", "a\0c"], dtype=object), "j": 0})
    monkeypatch.setattr(pd.DataFrame, "drop_duplicates", lambda keys: keys.iloc[:1])
    with pytest.raises(CannotSliceError):
        merged_in_slices("outer", ["k", "j"], large, large[:1], 2)
