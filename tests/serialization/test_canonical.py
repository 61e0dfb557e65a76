"""Bytes that are no part of a value don't count, and are not stored."""

import subprocess

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy.spatial import KDTree
from sklearn.neighbors import BallTree
from sklearn.tree import DecisionTreeRegressor

from slackwater.config.limits import KIB, MIB
from slackwater.serialization import (
    deserialize,
    pack_exception,
    pickle_bytes,
    serialize,
    serialize_result,
    tables,
    unpack_exception,
)

RECORD = np.dtype([("flag", "u1"), ("value", "f8")], align=True)
NESTED = np.dtype([("a", "u1"), ("pair", RECORD, (2,)), ("long", "G")], align=True)
POINTS = np.random.default_rng(0).random((300, 2))


def round_trip(value):
    return deserialize(memoryview(bytearray(serialize(value).tobytes())))


def dirty(junk, dtype, count=100):
    """Stands for `np.empty` in a process whose heap holds `junk`."""
    return np.full(count * np.dtype(dtype).itemsize, junk, "B").view(dtype)


def records(junk, count=100):
    table = dirty(junk, RECORD, count)
    table["flag"], table["value"] = 1, np.arange(count)
    return table


def long_doubles(junk, dtype="g"):
    numbers = dirty(junk, dtype)
    return np.divide(np.arange(100).astype(dtype), 3, out=numbers)


def nested(junk):
    table = dirty(junk, NESTED)
    table["a"], table["pair"]["flag"], table["pair"]["value"] = 1, 2, 3
    np.add(np.ones(100, "G"), 1j, out=table["long"])
    return table


def nullable(junk):
    data = dirty(junk, "i8")
    data[::2] = 7
    return pd.Series(pd.arrays.IntegerArray(data, np.arange(100) % 2 == 1))


PADDED = {
    "records": records,
    "few records": lambda junk: records(junk, 3),
    "strided records": lambda junk: records(junk).reshape(10, 10).T[::2],
    "one record": lambda junk: records(junk)[5],
    "record array": lambda junk: records(junk).view(np.recarray),
    "nested": nested,
    "long doubles": long_doubles,
    "complex long doubles": lambda junk: long_doubles(junk, "G"),
    "swapped long doubles": lambda junk: long_doubles(junk).byteswap().view(">g"),
    "one long double": lambda junk: long_doubles(junk)[5],
    "frame": lambda junk: pd.DataFrame({"a": long_doubles(junk)}, copy=False),
    "nullable": nullable,
}


@pytest.mark.parametrize("name", PADDED)
def test_padding_never_changes_the_bytes(name):
    one, other = PADDED[name](1), PADDED[name](2)
    assert serialize(one).tobytes() == serialize(other).tobytes()
    copy = round_trip(one)
    assert type(copy) is type(one)
    assert copy.equals(one) if hasattr(one, "equals") else np.array_equal(copy, one)


def test_a_view_of_some_fields_leaves_the_others_alone():
    table = np.ones(100, [("a", "i8"), ("b", "i8")])
    assert round_trip(table[["a"]])["a"].sum() == table["b"].sum() == 100


@pytest.mark.parametrize(
    "build", [KDTree, BallTree, lambda x: DecisionTreeRegressor(random_state=0).fit(x, x[:, 0])]
)
def test_trees_are_the_same_wherever_they_were_built(build):
    trees = []
    for junk in range(1, 5):
        for size in (64, 512, 4096, 32768):
            dirty(junk, "B", size)
        trees.append(build(POINTS))
    assert len({serialize(tree).tobytes() for tree in trees}) == 1
    use = "query" if hasattr(trees[0], "query") else "predict"
    answers = [getattr(tree, use)(POINTS + 0.01) for tree in (trees[0], round_trip(trees[0]))]
    assert np.array_equal(*answers)


def test_data_under_a_mask_is_kept_but_has_no_meaning():
    def masked(junk, value=1.5):
        array = np.ma.array(dirty(junk, "f8"), mask=True)
        array[::2] = value
        return {"array": array}

    one, other, different = map(serialize_result, (masked(1), masked(2), masked(1, 2.5)))
    assert one.checksum() != other.checksum()
    assert 0 != one.meaning == other.meaning != different.meaning
    assert round_trip(masked(1))["array"].data.tobytes() == masked(1)["array"].data.tobytes()
    assert serialize_result(POINTS).meaning == 0
    for odd in (np.ma.masked, np.ma.array(records(1), mask=True)[0], np.ma.array([{}], mask=[1])):
        assert serialize_result(odd).meaning


def test_slices_and_broadcasts_are_stored_at_their_own_size():
    count = 100_000
    words = pa.array(["a", "b"] * (count // 2))
    lists = pa.array([[1, None]] * count)
    table = pa.table(
        {"n": np.arange(count), "w": words, "d": words.dictionary_encode(), "l": lists}
    )
    for part in (table[5:15], table["w"][5:15], table.to_batches()[0][5:15], words[:3], words[:0]):
        assert serialize(part).size < 4 * KIB
        assert round_trip(part).equals(part)
    for item in (0.5, np.arange(40), np.array("text", object), records(1, 40)):
        wide = np.broadcast_to(item, (1000, 40))
        assert serialize(wide).size < 4 * KIB
        assert np.array_equal(round_trip(wide), wide)


def failed_command(output):
    try:
        raise RuntimeError("outer") from subprocess.CalledProcessError(3, "make", output)
    except RuntimeError as error:
        return pack_exception(error)


def test_a_large_exception_keeps_its_attributes():
    output = np.random.default_rng(0).bytes(MIB)
    error = unpack_exception(failed_command(output), "").__cause__
    assert (error.returncode, error.cmd, error.output) == (3, "make", output)
    assert unpack_exception(pack_exception(KeyError("x" * MIB, 2)), "").args == ("x" * MIB, 2)


def test_a_huge_exception_keeps_its_small_attributes_and_says_so():
    output = np.random.default_rng(0).bytes(9 * MIB)
    large = failed_command(output[:MIB])
    for data in (failed_command(output), large[: int.from_bytes(large[-4:], "little")]):
        assert len(data) < 8 * KIB
        error = unpack_exception(data, "").__cause__
        assert (error.returncode, error.output) == (3, output[:KIB])
        assert "shortened" in error.__notes__[0]


def test_a_tensor_is_stored_out_of_band_and_comes_back_resizable():
    torch = pytest.importorskip("torch")
    tensors = [torch.arange(1000.0)[5:].reshape(5, -1).T, torch.empty(0), torch.eye(4).to_sparse()]
    stored = serialize(tensors)
    loaded = deserialize(memoryview(stored.tobytes()))
    assert repr(loaded) == repr(tensors)
    assert serialize(loaded).checksum() == stored.checksum()
    assert pickle_bytes(memoryview(stored.tobytes())) < 2000
    assert len(loaded[0].resize_(5000)) == 5000


@pytest.mark.parametrize("entries", [10_000, 100_001])
def test_a_long_table_comes_back_in_order(entries):
    names = "ann", "bob"
    by_text = {f"k{i * 7919 % entries}": names[i % 2] for i in range(entries)}
    by_number = {i * 1024 or None: i / 2 for i in range(entries)}
    for table in by_text, by_number:
        loaded = deserialize(memoryview(serialize(table).tobytes()))
        assert type(loaded) is dict and list(loaded.items()) == list(table.items())
    assert len(set(map(id, deserialize(memoryview(serialize(by_text).tobytes())).values()))) == 2


EDGES = [s * (2**bits + step) for s in (1, -1) for bits in range(63) for step in (-1, 0, 1)]
NUMBERS = [*EDGES, -(2**63), 2**63, 2**64 - 1, None, True, False, 0.1, -0.0, float("nan")]


@pytest.mark.parametrize("entries", [10_000, 10_001, 30_499])
@pytest.mark.parametrize(
    "last",
    [{}, {"a": 2**64}, {"a": -(2**63) - 1}, {"\ud800": 1}, {"é" * 128: 1}, {b"a": 1}],
    ids=ascii,
)
def test_a_long_table_of_numbers_has_the_bytes_that_pickle_gives(entries, last):
    """Or a result that an earlier version stored would seem to differ when it is made again."""
    table = dict.fromkeys(NUMBERS, 0)
    texts = (f"{i}{'é' * (i % 120)}" for i in range(entries - len(table)))
    table |= {text: NUMBERS[i % len(NUMBERS)] for i, text in enumerate(texts)} | last
    expected = []
    tables._dump(table, expected.append, is_shared=False)
    assert b"".join(tables.pickled(table)) == b"".join(expected)
    assert repr(deserialize(memoryview(serialize(table).tobytes()))) == repr(table)


def test_a_long_table_that_ends_in_another_type_keeps_it():
    for last in {"a": np.float64(1)}, {("a",): 1}, {"a": [1]}:
        table = dict.fromkeys(range(10_000), 1) | last
        assert tables.pickled(table) is None
        assert repr(deserialize(memoryview(serialize(table).tobytes()))) == repr(table)
