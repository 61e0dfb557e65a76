"""A write to one part of a loaded value reaches what it would reach in the original."""

import random
import threading
from collections import Counter, defaultdict
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

from slackwater.client.naming import shared_token, token_of
from slackwater.serialization import deserialize, serialize


def round_trip(value):
    return deserialize(memoryview(bytearray(serialize(value).tobytes())))


DTYPES = ["str", "string[python]", "Int64", "category", "float64", "datetime64[s, UTC]", object]
DERIVED = [
    lambda frame: frame.assign(b=frame["a"]),
    lambda frame: frame.rename(columns={"n": "m"}),
    lambda frame: frame.reset_index(drop=True),
    lambda frame: frame.set_index("a", drop=False),
    lambda frame: frame.astype(dict(frame.dtypes)),
    lambda frame: frame.copy(deep=False),
    lambda frame: frame[["a"]],
    lambda frame: frame[:],
]


def relatives(seed):
    pick = random.Random(seed)
    numbers = pd.Series(range(pick.choice([3, 90])))
    frames = [pd.DataFrame({"a": numbers.astype(DTYPES[seed % len(DTYPES)]), "n": numbers})]
    for _ in range(4):
        frames.append(pick.choice(DERIVED)(pick.choice(frames)))
    frames += [pick.choice(frames)["a"] for _ in range(2)]
    return pick.sample(frames, len(frames))


@pytest.mark.parametrize("seed", range(35))
def test_a_write_to_one_column_reaches_no_other(seed):
    for at in range(7):
        original, loaded = relatives(seed), round_trip(relatives(seed))
        for table in (original[at], loaded[at]):
            column = (0,) * (table.ndim - 1)
            table.iloc[(1, *column)] = table.iloc[(0, *column)]
        assert [each.to_csv() for each in loaded] == [each.to_csv() for each in original]


VIEWS = [
    lambda array: array[1:],
    lambda array: array[::-2],
    lambda array: array.T,
    lambda array: array[..., :-1],
    lambda array: array[None],
    lambda array: array.reshape(-1),
    np.copy,
]


def family(seed):
    pick = random.Random(seed)
    whole = np.arange(pick.choice([24, 600])).astype(pick.choice(["f8", "i2", "m8[s]"]))
    arrays = [whole.reshape(6, -1)]
    for _ in range(4):
        arrays.append(pick.choice(VIEWS)(pick.choice(arrays)))
    others = [SimpleNamespace(n=n) for n in range(pick.choice([0, 1_500]))]  # stored as records
    return pick.sample(arrays, len(arrays)), others


@pytest.mark.parametrize("seed", range(30))
def test_views_stay_views_of_their_array(seed):
    original, loaded = family(seed)[0], round_trip(round_trip(family(seed)))[0]
    for at in range(len(original)):
        original[at] += 1
        loaded[at] += 1
        assert all(map(np.array_equal, original, loaded))


def test_windows_that_overlap_are_stored_once():
    items = np.arange(10_000.0)
    windows = [items[at : at + 1_000] for at in range(0, 2_000, 100)]
    assert serialize(windows).size < 8 * 3_500
    assert all(map(np.array_equal, round_trip(windows), windows))


class Scaled(np.ndarray):
    pass


class Votes(Counter):
    pass


class Groups(defaultdict):
    pass


@pytest.mark.parametrize(
    "make",
    [
        lambda: np.ones(3).view(Scaled),
        lambda: pd.DataFrame({"a": [1]}),
        lambda: pd.Series(["a"]),
        lambda: Votes("aab"),
        lambda: Groups(list, a=[1]),
    ],
)
def test_attributes_that_pickle_leaves_out_are_kept_if_they_can_be(make):
    value = make()
    vars(value).update(scale=1_000, itself=value, lock=threading.Lock())
    loaded = round_trip(value)
    assert repr(loaded) == repr(value)
    assert loaded.scale == 1_000 and loaded.itself is loaded and not hasattr(loaded, "lock")


@pytest.mark.parametrize(
    "pair",
    [
        (object(), object()),
        (np.ma.array([1], mask=[0]), np.ma.array([1], mask=[0], hard_mask=True)),
        (AttributeError(name="a"), AttributeError(name="b")),
    ],
)
def test_values_that_arrive_unlike_have_their_own_keys(pair):
    list(map(serialize, pair))  # which gives an exception its `__dict__`
    assert token_of(pair[0]) == token_of(pair[0]) != token_of(pair[1])


def test_the_order_of_keywords_is_part_of_a_key():
    assert shared_token(dict, {"a": 1, "b": 2}) != shared_token(dict, {"b": 2, "a": 1})
