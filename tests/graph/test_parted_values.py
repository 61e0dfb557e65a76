"""Which values share objects or memory in a task, and which are separate copies."""

import contextlib
import itertools
import random
from types import SimpleNamespace

import dask
import dask.array as da
import dask.bag as db
import joblib
import numpy as np
import pandas as pd
import pytest
from dask import delayed
from numpy.lib.stride_tricks import sliding_window_view

from slackwater import LimitExceeded
from slackwater.serialization import deserialize, serialize


def stored(make, look):
    return delayed(look)(delayed(make)(np.arange(100_000.0)).persist()).compute()


def views_with_gaps():
    return stored(lambda whole: (whole[::2], whole[::4]), lambda pair: np.shares_memory(*pair))


def view_beside_odd_bytes():
    def look(two):
        return two[1].flags.aligned and two[1][0] == 1 and two[0][5:].tobytes() == two[1].tobytes()

    return stored(lambda whole: (whole.view("B")[3:], whole[1:]), look)


def view_as_another_argument():
    whole = np.arange(9.0)
    return delayed(lambda one, other: np.shares_memory(one, other))(whole, whole[:3]).compute()


def persisted_transpose():
    matrix = da.random.default_rng(0).random((500, 20), chunks=-1)
    matrix, transpose = dask.persist(matrix, matrix.T)
    return (transpose @ matrix).compute().tobytes()


def keyword_of_a_block():
    def look(block, one, other):
        return block * 0 + (one.items is other.items)

    one, other = SimpleNamespace(items=(items := [])), SimpleNamespace(items=items, more=1)
    return da.arange(4, chunks=2).map_blocks(look, one, other=other, dtype=int).sum().compute()


def masks_under_a_plain_meta():
    data = np.ma.masked_greater(np.random.default_rng(0).random((60, 60)), 0.999)
    rows = da.from_array(data, (2, 60), asarray=False)
    columns = da.Array(rows.dask, rows.name, rows.chunks, float).rechunk((60, 2))
    return [each.mask.shape for each in dask.compute(*columns.to_delayed().flat)]


def generators_in_a_bag():
    def scaled(items, factor=2):
        for item in items:
            yield (item * factor for _ in range(2))

    whole = db.range(6, npartitions=2).map_partitions(scaled).repartition(npartitions=1)
    return whole.map(list).compute()


class Thing:
    pass


def on_one_machine(job):
    with dask.config.set(scheduler="sync"):
        return job()


def test_masked_blocks_under_a_plain_meta_have_one_machines_masks(client):
    with client.as_current():
        assert masks_under_a_plain_meta() == on_one_machine(masks_under_a_plain_meta)


@pytest.mark.parametrize("holder", ["object", "long list", "list given twice", "set"])
def test_any_argument_that_holds_a_future_shares_its_other_objects(client, holder):
    things, future = [Thing() for _ in range(1500)], client.submit(abs, -1)
    if holder == "object":
        network = SimpleNamespace(first=things[0], future=future)
        look = lambda all, one: all.first is one and all.future.result()  # noqa: E731
        assert client.submit(look, network, things[0]).result() == 1
    elif holder == "long list":
        look = lambda all, one: all[0] is one and all[-1]  # noqa: E731
        assert client.submit(look, [*things, future], things[0]).result() == 1
    elif holder == "set":
        look = lambda all, one: all == {one, 1}  # noqa: E731
        assert client.submit(look, {things[0], future}, things[0]).result()
    else:
        both, owner = [things[0], future], SimpleNamespace(first=things[0])
        look = lambda a, b, owner: a is b and a[0] is owner.first and a[1]  # noqa: E731
        assert client.submit(look, both, both, owner).result() == 1


def test_many_items_beside_a_future_share_their_objects(client):
    def owners(items):
        return len({id(each.owner) for each in items[:-1]}), items[-1]

    owner = Thing()
    items = [*(SimpleNamespace(owner=owner) for _ in range(1500)), client.submit(abs, -1)]
    assert client.submit(owners, items).result() == (1, 1)
    copied = client.submit(list, items[-3:]).result()  # as a call's only object
    assert copied[0].owner is copied[1].owner
    pair = owner, items[-1]
    assert client.submit(lambda a, b: a[0] is b[0], pair, pair).result()


def test_a_bags_items_are_equal_copies_of_those_that_its_function_has(client):
    things = [SimpleNamespace(number=each) for each in range(2)]
    bag = db.from_sequence(things, 2).map(lambda it: (it in things, it is things[it.number]))
    assert bag.compute(scheduler=client.get) == [(True, False)] * 2


def test_a_persisted_transpose_differs_only_in_last_digits(client):
    with client.as_current():
        found, expected = persisted_transpose(), on_one_machine(persisted_transpose)
    np.testing.assert_allclose(np.frombuffer(found), np.frombuffer(expected), rtol=1e-13)


def test_generators_in_a_bag_are_right_or_refused(client):
    """That depends on whether their tasks ran in one process."""
    with client.as_current(), contextlib.suppress(LimitExceeded):
        assert generators_in_a_bag() == on_one_machine(generators_in_a_bag)


def test_a_row_and_a_column_part_unless_their_matrix_is_with_them(client):
    def write(row, column, *_):
        row[0] = -1
        return column[0]

    matrix = np.arange(10_000.0).reshape(100, 100)
    assert client.submit(write, matrix[0], matrix[:, 0]).result() == 0
    assert client.submit(write, matrix[0], matrix[:, 0], matrix).result() == -1


@pytest.mark.parametrize(
    "job", [views_with_gaps, view_beside_odd_bytes, view_as_another_argument, keyword_of_a_block]
)
def test_these_stay_together(client, job):
    with client.as_current():
        assert job()


def test_labels_and_slots_share_a_calls_objects(client):
    class Record:
        __slots__ = ("item",)

        def __hash__(self):
            return 1

        def __contains__(self, item):
            return item is self.item

    (record := Record()).item = thing = Thing()
    index, kinds = pd.Index([thing]), pd.Categorical([thing])
    tables = pd.Series(1, index), pd.DataFrame({thing: [1]}), pd.Series(1, kinds)
    for holder in record, index, kinds, pd.MultiIndex.from_arrays([index, [1]]), *tables:
        assert client.submit(lambda one, all: one in all, thing, holder).result(), holder
    assert client.submit(lambda one, other: one is other, record, record).result()


VIEWS = "a[1:]", "a[::-2, 1::2]", "a.T", "a[0]", "a.ravel()", "a[:, None][2:3]", "a.view('u1')"


@pytest.mark.parametrize("rows", [4, 4000])
@pytest.mark.parametrize("dtype", ["f8", "M8[s]", "i4,i4"])
def test_a_write_to_an_argument_shows_in_its_view(client, rows, dtype):
    def write(view, other, whole):
        whole.view("u1")[...] += 1
        return view.tobytes(), view.strides, other["view"].tobytes()

    for view in VIEWS:
        a = np.arange(rows * 6).view(dtype).reshape(rows, 6)
        arguments = eval(view), {"view": a[:2]}, a
        assert client.submit(write, *arguments).result() == write(*arguments), view


@pytest.mark.parametrize("size", [9, 90_000])
def test_two_arguments_may_overlap_in_part(client, size):
    def write(early, late):
        early += 1
        return late["view"].tobytes()

    whole = np.arange(float(size))
    arguments = whole[:-2], {"view": whole[1:]}
    once = client.submit(write, *arguments)
    several = client.map(write, [arguments[0]] * 2, late=arguments[1], pure=False)
    assert client.gather([once, *several]) == [write(*arguments)] * 3


@pytest.mark.parametrize("rows", [9, 30_000])
@pytest.mark.parametrize(
    "views",
    ["a[:-1, 1], a[1:, 1]", "a[::2, :2], a[:, 1]", "a[:-2, :3], a[2:]", "a[1:], a[:-1, ::-1]"],
)
def test_two_arguments_with_gaps_may_overlap(client, rows, views):
    def write(early, late):
        early += 1
        return late["view"].tobytes(), late["view"].sum()

    early, late = eval(views, {"a": np.random.default_rng(0).random((rows, 5))})
    once = client.submit(write, early, {"view": late})
    several = client.map(write, [early] * 2, late={"view": late}, pure=False)
    assert client.gather([once, *several]) == [write(early, {"view": late})] * 3


def test_any_number_of_views_with_gaps_share_items():
    matrix = np.arange(90_000, dtype="i4").reshape(300, 300)
    lags = [matrix[at : at + 200, 7] for at in range(100)]
    loaded = deserialize(memoryview(serialize(lags).tobytes()), copy=True)
    lags[0][150] = loaded[0][150] = -1
    assert np.array_equal(lags, loaded)
    columns = list(matrix.T[::3])  # which share none, and so need no more room
    assert serialize(columns).size < 1.2 * sum(each.nbytes for each in columns)


def test_lagged_columns_share_items_without_the_room_of_their_matrix():
    matrix = np.arange(100_000.0).reshape(1000, 100)
    stored = serialize((matrix[:-1, 5], matrix[1:, 4:6]))
    early, late = deserialize(memoryview(stored.tobytes()), copy=True)
    early[1] = -1
    assert late[0].tolist() == [104, -1] and stored.size < matrix.nbytes / 30


@pytest.mark.parametrize("seed", [0, 1, 42, 55])
def test_stored_views_share_the_items_that_they_did_or_none(seed):
    pick = random.Random(seed)

    def view_of(whole):
        def cut(n):
            ends = sorted(pick.sample(range(n + 1), 2))
            return pick.choice(
                [1, slice(None), slice(None, None, -1), slice(*ends, ends[0] % 3 + 1)]
            )

        view = whole[(*map(cut, whole.shape), ...)]
        return pick.choice([view, view.T, view[None], view.real])

    for _ in range(200):
        shape = pick.choices(range(2, 30), k=pick.randint(1, 3))
        whole = np.random.default_rng(seed).random(shape) * 100
        whole = whole.astype(pick.choice(["f8", "f4", "c16", "u1", "i8"]))
        own = [view_of(whole) for _ in range(pick.randint(2, 4))]
        loaded = deserialize(memoryview(serialize(own).tobytes()), copy=True)
        for one, copy in zip(own, loaded, strict=True):
            assert (one.shape, one.tobytes(), one.sum()) == (copy.shape, copy.tobytes(), copy.sum())
            assert copy.flags.aligned and copy.flags.writeable
        for first, second in itertools.permutations(range(len(own)), 2):
            if np.shares_memory(loaded[first], loaded[second]):
                for views in own, loaded:
                    views[second][...], views[first][...] = 0, 1
                assert own[second].tobytes() == loaded[second].tobytes()


def test_windows_stay_with_their_array_beside_a_view_with_gaps(client):
    def make(whole):
        return whole[:500], sliding_window_view(whole[:500], 3), whole[::2]

    half, windows, _ = client.submit(make, np.arange(1000.0)).result()
    assert np.shares_memory(half, windows) and not windows.flags.writeable


@pytest.mark.parametrize(
    "view",
    ["windows(a[:500], 3)", "np.broadcast_to(a[:9], (4, 9))", "a.view('B')[3:83].view('f8')"],
)
@pytest.mark.parametrize("others", ["a[:500], a[::2]", "a[::2]", "a[:500:2], a[::4]"])
def test_a_view_that_repeats_or_is_unaligned_moves_with_the_others(view, others):
    names = {"a": np.arange(1000.0), "np": np, "windows": sliding_window_view}
    own = eval(f"{view}, {others}", names)
    loaded = deserialize(memoryview(serialize(own).tobytes()), copy=True)
    own[-1][...] = loaded[-1][...] = -0.1
    for one, copy in zip(own, loaded, strict=True):
        assert (one.tobytes(), one.flags.writeable) == (copy.tobytes(), copy.flags.writeable)


def test_windows_that_move_take_the_room_of_their_items():
    column = np.arange(2_000_000.0).reshape(-1, 20)[:, 3]
    stored = serialize((column, sliding_window_view(column, 50_000)))
    assert np.shares_memory(*deserialize(memoryview(stored.tobytes())))
    assert stored.size < 3 * column.nbytes


@pytest.mark.parametrize("size", [10, 100_000])
@pytest.mark.parametrize("stop", [None, 5], ids=["in part", "within"])
def test_an_argument_that_overlaps_odd_bytes_is_aligned(client, size, stop):
    def write(odd, numbers):
        numbers += 1
        return numbers.flags.aligned, odd.tobytes()

    for start in range(1, 8):
        whole = np.arange(float(size))
        arguments = whole.view("B")[start:-9], whole[1:stop]
        assert client.submit(write, *arguments).result() == write(*arguments), start


def test_an_argument_that_holds_a_future_shares_its_other_objects(client):
    station = SimpleNamespace()
    network = [station, client.submit(abs, -1)]
    assert client.submit(lambda all, one: all[0] is one, network, station).result()


@pytest.mark.parametrize(("size", "is_shared"), [(200, True), (200_000, False)])
def test_only_a_small_argument_of_joblib_shares_its_objects(client, size, is_shared):
    network = SimpleNamespace(station=Thing(), distances=np.arange(size))
    call = joblib.delayed(lambda one, all: one is all.station)(network.station, network)
    with joblib.parallel_config(backend="slackwater", client=client):
        assert joblib.Parallel()([call]) == [is_shared]
