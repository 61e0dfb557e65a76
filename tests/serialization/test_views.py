"""A stored view or masked array acts as it did before it was stored."""

import copy
import dataclasses
import os
import pickle
import random
import subprocess
import sys
from fractions import Fraction

import numpy as np
import pandas as pd
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from slackwater.config.limits import KIB
from slackwater.serialization import (
    deserialize,
    in_former_way,
    serialize,
    serialize_result,
    storing,
)


def round_trip(value):
    return deserialize(memoryview(bytearray(serialize(value).tobytes())))


def random_view(rng, dtype):
    shape = rng.integers(1, [30_000, 300, 40][ndim := rng.integers(3)], ndim + 1)
    view = (rng.normal(size=shape) * 1000).astype(dtype)
    for _ in range(rng.integers(1, 4)):
        axis = rng.integers(view.ndim)
        match rng.integers(6):
            case 0:
                view = view.transpose(rng.permutation(view.ndim))
            case 1 if view.size < 50_000:
                width = rng.integers(1, min(view.shape[axis], 9) + 1)
                view = sliding_window_view(view, width, axis)
            case 2 if view.size < 50_000:
                view = np.broadcast_to(view, (3, *view.shape))
            case _:
                edge = min(int(rng.integers(3)), view.shape[axis] - 1)
                cut = slice(edge, None), slice(None, None, rng.choice([1, 1, 2, 3, -1, -2]))
                for each in cut:
                    view = view[(slice(None),) * axis + (each,)]
    return view


@pytest.mark.parametrize("dtype", ["f8", "f4", "c16", "g", ">f8"])
def test_totals_of_a_view_keep_their_last_bits(dtype):
    rng = np.random.default_rng(0)
    for _ in range(200):
        view = random_view(rng, dtype)
        copy = round_trip(view)
        assert copy.dtype == view.dtype and np.array_equal(copy, view)
        for axis in (None, *range(view.ndim)):
            assert np.array_equal(copy.sum(axis), view.sum(axis)), (view.shape, view.strides)
        assert serialize(copy).checksum() == serialize(view).checksum()


RECORDS = [np.dtype("u1,f8", align=True), np.dtype("i8,O"), np.dtype("i8", metadata={"unit": "m"})]


@pytest.mark.parametrize("dtype", ["i2", "M8[s]", "U5", object, np.dtypes.StringDType(), *RECORDS])
def test_views_of_other_types_keep_their_items(dtype):
    rng = np.random.default_rng(1)
    for _ in range(50):
        view = random_view(rng, "i8")[..., :50]
        view = view.astype(dtype)[::-2]
        for each in (view, np.broadcast_to(view, (2, *view.shape))):
            copy = round_trip(each)
            assert copy.dtype == each.dtype and np.array_equal(copy, each)


@pytest.mark.parametrize("dtype", ["f8", "i4", "m8[s]", object])
def test_windows_are_stored_with_each_item_once(dtype):
    matrix = np.arange(400 * 600).astype(dtype).reshape(400, 600)
    for items in (matrix[7], matrix[:, 7], matrix[:100, :100]):
        windows = sliding_window_view(items, (30,) * items.ndim)[::2]
        assert serialize(windows).size < 2 * items.nbytes + KIB
        copy = round_trip(windows)
        assert np.array_equal(copy[::7], windows[::7]) and not copy.flags.writeable


def test_one_field_of_packed_records_comes_back():
    table = np.zeros((40, 30), "u1,f8")
    table["f1"] = np.random.default_rng(0).random((40, 30))
    assert np.array_equal(round_trip(table["f1"][::-1, 1:]), table["f1"][::-1, 1:])


@pytest.mark.parametrize("item", [0.0, True, np.arange(50), np.array("text", object)])
def test_a_broadcast_stays_a_view_that_can_only_be_read(item):
    view = np.broadcast_to(item, (50, 50))
    loaded = round_trip(view)
    assert np.array_equal(loaded, view) and loaded.dtype == view.dtype
    assert loaded.strides == view.strides and not loaded.flags.writeable


def test_a_gap_holds_nothing_of_the_larger_array():
    one, other = np.zeros((2, 50, 50))
    other[:, 20:] = 7
    assert serialize(one[:, :20]).tobytes() == serialize(other[:, :20]).tobytes()
    assert serialize(one[:, :20]).size < 50 * 21 * 8 + KIB


def test_a_hard_mask_stays_hard():
    sea = round_trip(np.ma.array(np.arange(4.0), mask=[1, 0, 1, 0], hard_mask=True, fill_value=-1))
    sea[:] = 7
    assert sea.filled().tolist() == [-1, 7, -1, 7]


def test_an_absent_mask_stays_absent():
    field = np.ma.array(np.arange(1000, dtype=">f4") / 3)
    copy = round_trip(field)
    assert copy.mask is np.ma.nomask and copy.dtype == field.dtype
    assert (copy - copy.mean()).dtype == (field - field.mean()).dtype
    assert round_trip(np.ma.masked) is np.ma.masked


def test_a_mask_over_a_mapped_file_is_stored(tmp_path):
    mapped = np.memmap(tmp_path / "numbers", "f8", "w+", shape=4)
    assert round_trip(np.ma.array(mapped, mask=[1, 0, 0, 1])).tolist() == [None, 0, 0, None]


def test_a_set_keeps_its_order():
    numbers = set(range(100))
    numbers -= set(range(100)) - {1, 8, 64}
    numbers.update(range(1000, 1200))
    for each in range(1000, 1200):
        numbers.remove(each)
    assert list(round_trip(numbers)) == list(numbers)


@dataclasses.dataclass(frozen=True)
class Point:
    x: int


def test_a_set_of_instances_is_in_the_order_of_any_copy():
    points = set(map(Point, range(1000)))
    for each in range(20, 1000):
        points.remove(Point(each))
    assert list(round_trip(points)) == list(pickle.loads(pickle.dumps(points)))
    assert list(copy.deepcopy(points)) != list(points)
    assert round_trip(points) == points


MEMBERS = [
    int,
    str,
    float,
    Fraction,
    np.int64,
    lambda n: ("banana", n),
    lambda n: frozenset({n, -n}),
]


@pytest.mark.parametrize("seed", range(60))
def test_a_stored_set_goes_on_as_the_original_would(seed):
    rng = random.Random(seed)
    make, size = rng.choice(MEMBERS), rng.choice([4, 12, 300])

    def changed(members, rng):
        for _ in range(rng.randrange(3 * size)):
            member = make(rng.randrange(size) * 8)
            rng.choice([members.add, members.add, members.discard])(member)
            if rng.random() < 0.05 and members:
                members.pop()
        return members

    original = changed(set(), rng)
    original.add(make(2))
    frozen = frozenset(original)
    loaded, again, loaded_frozen = round_trip([original, original, frozen])
    assert loaded is again and loaded == original and list(loaded) == list(original)
    assert hash(loaded_frozen) == hash(frozen) and list(loaded_frozen) == list(frozen)
    assert list(changed(loaded, random.Random(0))) == list(changed(original, random.Random(0)))


def test_a_sets_table_is_no_part_of_its_meaning():
    shrunk = set(range(100))
    for each in range(3, 100):
        shrunk.remove(each)
    assert serialize_result(shrunk).meaning == serialize_result({0, 1, 2}).meaning != 0


def test_a_set_of_strings_is_whole_where_they_hash_otherwise():
    script = "from slackwater.serialization import *; import sys; s = set(map(str, range(500)));"
    script += "s.remove('7'); sys.stdout.buffer.write(serialize(s).tobytes())"
    stored = subprocess.check_output(
        [sys.executable, "-c", script], env=os.environ | {"PYTHONHASHSEED": "12345"}
    )
    loaded = deserialize(memoryview(stored))
    assert len(loaded) == 499 and all(str(each) in loaded for each in range(8, 500))


def test_a_frame_with_gaps_keeps_its_totals():
    frame = pd.DataFrame(np.random.default_rng(0).random((5000, 30)), copy=False).iloc[:, :20]
    for axis in (0, 1):
        assert round_trip(frame).sum(axis=axis).equals(frame.sum(axis=axis))


def test_a_task_of_an_earlier_release_stores_views_and_masks_as_it_did():
    matrix = np.arange(400.0).reshape(20, 20)
    token = in_former_way.set(True)
    try:
        assert round_trip(matrix[::2, 1:]).flags.c_contiguous
        assert not round_trip(np.ma.array(matrix, hard_mask=True)).hardmask
        assert pickle.dumps({8, 1, 0} - {0}, 5)[11:] in serialize({8, 1, 0} - {0}).tobytes()
        assert round_trip(pd.DataFrame(matrix, copy=False).iloc[:, 1:]).values.flags.forc
    finally:
        in_former_way.reset(token)


@pytest.mark.parametrize("dtype", ["i4", "u1", "M8[s]", "f4", "c16"])
def test_a_view_has_the_same_bytes_in_runs_as_in_a_copy(dtype, monkeypatch):
    rng, in_runs = np.random.default_rng(1), 0
    for _ in range(100):
        view = random_view(rng, dtype)
        monkeypatch.setattr(storing, "_LONG_RUN", sys.maxsize)
        copied = serialize([view])
        monkeypatch.setattr(storing, "_LONG_RUN", 1)
        assert serialize([view]).tobytes() == copied.tobytes()
        assert (round_trip(view) == view).all()
        in_runs += len(serialize([view]).parts) > len(copied.parts)
    assert in_runs
