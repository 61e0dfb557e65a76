"""Each shortcut gives what the long way does, on random values."""

import collections
import dataclasses
import datetime
import functools
import math
import pickle
import random
import weakref
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest

from slackwater import program
from slackwater.former import meanings as former
from slackwater.former import payloads
from slackwater.serialization import (
    deserialize,
    meaning_of,
    native,
    numbers,
    serialize,
    serialize_result,
    storing,
    values,
)
from slackwater.system.collector import collector_paused

CODES = [*"?bBhHiIlLqQefdgFD", ">i4", ">f8", "M8[ns]", "m8[5s]", "S3", "U2"]
SHAPES = [(), (0,), (1,), (3,), (1, 1), (2, 0, 300), (2, 1, 2, 2), (32,), (33,), (300,), (70_000,)]
Pair = collections.namedtuple("Pair", "left right")


@dataclasses.dataclass
class Box:
    item: object


@dataclasses.dataclass(slots=True)
class Slotted:
    item: object


class Tagged(list):
    pass


def numpy_value(rng):
    dtype, shape = np.dtype(rng.choice(CODES)), rng.choice(SHAPES)
    size = dtype.itemsize * math.prod(shape)
    like_opcodes = rng.choice([b"\x91\x94", b"\x91", b"\x8f\x94(", b"G\x7f\xf8" + bytes(6)])
    data = rng.randbytes(size) if rng.random() < 0.8 else (like_opcodes * size)[:size]
    array = np.frombuffer(data, dtype).reshape(shape)
    if dtype.kind in "bU":
        array = np.full(shape, rng.randrange(2)).astype(dtype)
    return rng.choice([array, array.T, array.copy(), *array.flat[:2]])


def any_value(rng, made, depth=0):
    """Its parts come from so few that unrelated values are often equal, or nearly."""
    if made and rng.random() < 0.2:
        return rng.choice(made)
    n = rng.randrange(2)
    if depth > 2 or rng.random() < 0.4:
        plain = [n, float(n), bool(n), -0.0, None, "ab" * n, b"ab" * n, "é" * (600 + n), 2**70 + n]
        others = [math.nan, "\ud800" * n, Decimal(n), datetime.date(2000, 1, 1 + n), bytearray(n)]
        others += [{n, 8}, frozenset({n, None}), np.float64(n), np.int8(n), np.arange(n), len, Box]
        others += [datetime.datetime(2000, 1, 1, fold=n), np.array([n, "a"], object), n + 1j]
        return rng.choice(rng.choice([plain, others]))
    parts = [any_value(rng, made, depth + 1) for _ in range(1 + n)]
    builders = [list, tuple, Tagged, Box, Slotted, collections.deque, lambda p: Pair(p[0], p[-1])]
    builders += [
        lambda p, kind=kind: kind(enumerate(p)) for kind in (dict, collections.OrderedDict)
    ]
    made.append(rng.choice(builders)(parts))
    return made[-1]


@pytest.fixture
def long_way(monkeypatch):
    def switch():
        monkeypatch.setattr(native, "needs_no_hooks", lambda _: False)
        monkeypatch.setattr(native, "unless_usual", lambda hook, _: hook)
        monkeypatch.setattr(values, "_of_numbers", lambda _: None)
        monkeypatch.setattr(numbers, "loaded", lambda *_: None)
        storing.former_meaning.set(former.meaning_of)  # which looks for sets in a pass of its own

    yield switch
    storing.former_meaning.set(None)


def test_values_are_stored_as_the_same_bytes(long_way):
    rng = random.Random(1)
    found = [each for _ in range(1500) if (each := numpy_value(rng)).nbytes <= 256]
    found += [any_value(rng, []) for _ in range(3000)]
    quick = [serialize(each).tobytes() for each in found]
    long_way()
    assert [serialize(each).tobytes() for each in found] == quick


@pytest.mark.parametrize("copy", [True, False])
def test_numbers_are_loaded_alike(long_way, copy):
    def load(data):
        value = deserialize(memoryview(data), copy=copy)
        layout = value.dtype.str, value.shape, value.strides, value.flags.writeable
        return type(value), type(value.base), layout, value.tobytes()

    rng = random.Random(2)
    stored = [serialize(numpy_value(rng)).tobytes() for _ in range(1000)]
    quick = list(map(load, stored))
    long_way()
    assert list(map(load, stored)) == quick


def test_values_have_one_meaning_just_when_a_second_pickle_says_so():
    rng = random.Random(3)
    found = [[any_value(rng, [])] for _ in range(6000)]
    one, other = Box(1), Box(1)
    found += [[one, other, one], [one, other, other], [other, one, other]]
    found += pickle.loads(pickle.dumps(found[:1000]))
    pairs = {(meaning_of(each, 0), former.meaning_of(each, 0, True)) for each in found}
    new, old = map(set, zip(*pairs, strict=True))
    assert 2000 < len(pairs) == len(new) == len(old) and 0 not in new


def test_a_part_of_a_loop_is_told_from_its_like_in_another_loop():
    def loops(which):
        outer = [[[], label] for label in "ab"]
        for each in outer:
            each[0].append(each)
        return [*outer, outer[which][0]]

    assert meaning_of(loops(0), 0) == meaning_of(loops(0), 0) != meaning_of(loops(1), 0)


@pytest.mark.parametrize("shape", [(0, 3), (1, 40), (3000, 70), (40_000, 2)])
def test_a_frames_blocks_and_their_order_in_memory_are_of_no_account(shape):
    cells = np.random.default_rng(4).random(shape)
    frames = [pd.DataFrame(each, copy=False) for each in (cells, np.asfortranarray(cells))]
    frames.append(pd.DataFrame(dict(enumerate(cells.T)), copy=False))
    frames[-1].columns = frames[0].columns
    assert len({meaning_of(each, 0) for each in frames} - {0}) == 1 and meaning_of(frames[0], 0)


def test_an_object_that_says_it_is_the_scripts_is_seen_after_others_of_its_type():
    usual, own = functools.partial(len), functools.partial(len)
    own.__module__ = "__main__"
    hook = native.unless_usual(lambda _: "seen", {functools.partial: False})
    assert [hook(usual), hook(own)] == [NotImplemented, "seen"]


def test_nothing_holds_a_value_once_it_is_stored():
    with collector_paused():
        reference = weakref.ref(value := Box([{1}, Box(lambda: 0)]))
        serialize(value), meaning_of(value, 0)
        del value
        assert reference() is None


def test_patterns_are_found_as_python_finds_them():
    rng = random.Random(5)
    for _ in range(5000):
        pattern = bytes(rng.choices(b"\x91\x94\0", k=rng.randrange(2, 5)))
        chunk = bytes(rng.choices(b"\x91\x94\0abcd", k=rng.randrange(70)))
        assert native.finder(pattern)(chunk) == (pattern in chunk)


def test_a_task_of_version_04_gives_the_meaning_that_its_folder_has():
    value = [pd.DataFrame({"a": [1.5], "b": [2]}, [7]).set_axis([0, 1], axis=1), {3}, "text"]
    program.load(payloads.of_04_task(pickle.dumps([])))
    stored = serialize_result(value)
    program.unload()
    assert stored.meaning == 7772450401172227296 != serialize_result(value).meaning


@pytest.mark.parametrize("seed", range(30))
def test_decimals_and_dates_come_back_as_from_pickle(seed):
    rng = random.Random(seed)
    odd = ["NaN", "-sNaN7", "-0", "0E-30", "-Infinity", "1.10", "1E+400", "9" * 60]
    makers = [
        lambda: Decimal(rng.choice([*odd, rng.random()])),
        lambda: datetime.date.fromordinal(rng.randint(1, datetime.date.max.toordinal())),
    ]
    others = [lambda: None, lambda: np.nan, lambda: pd.NA, rng.random, lambda: rng.choice(items)]
    makers = rng.sample(makers, rng.randint(1, 2)) * 5 + rng.sample(others, rng.randrange(4))
    items = [makers[0]()]
    items += (rng.choice(makers)() for _ in range(rng.choice([1199, 19_999])))
    array = np.array(items, object).reshape(rng.choice([1, 2, 4]), -1, order=rng.choice("CF"))

    def described(cells):
        shown, firsts = list(map(repr, cells.flat)), {}
        ones = [firsts.setdefault(id(e), len(firsts)) for e in cells.flat if type(e) is not float]
        return shown, ones, cells.shape, cells.flags.f_contiguous, cells.flags.writeable

    data = serialize(array).tobytes()
    assert b"serialization.cells" in data
    assert described(deserialize(memoryview(data))) == described(pickle.loads(pickle.dumps(array)))


def test_an_array_of_decimals_may_hold_itself():
    array = np.array([Decimal(n) for n in range(2000)])
    array[1] = Box(array)
    copy = deserialize(memoryview(serialize(array).tobytes()))
    assert copy[1].item is copy
