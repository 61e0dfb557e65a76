"""Collections declare exchanges, whose outputs are exactly those of Dask's "tasks" method."""

import contextlib
import random
from itertools import pairwise

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from dask.base import collections_to_expr
from dask.core import flatten

import slackwater.graph  # noqa: F401
from slackwater.dask_compat.exchanges import declaring
from slackwater.exchange.declaring import Meeting


def parts(build, declared, fuse=False):
    """The collection's parts, and its graph."""
    settings = {"dataframe.shuffle.method": "tasks", "dataframe.convert-string": False}
    with (
        dask.config.set(settings, scheduler="sync"),
        declaring() if declared else contextlib.nullcontext(),
    ):
        collection = build()
        expr = collections_to_expr(collection).optimize(fuse=fuse)
        graph = dict(expr.__dask_graph__())
        return dask.get(graph, list(flatten(expr.__dask_keys__()))), graph


def meetings(graph):
    return [node for node in graph.values() if type(node) is Meeting]


def check(build, same, like=None, fuse=False):
    (got, graph), (expected, _) = parts(build, True, fuse), parts(like or build, False, fuse)
    for mine, dasks in zip(got, expected, strict=True):
        same(mine, dasks)
    return graph


def same_frame(got, expected):
    equal = pd.testing.assert_frame_equal if got.ndim == 2 else pd.testing.assert_series_equal
    equal(got, expected, check_exact=True)


def table(number, unknown):
    rng = np.random.default_rng(number)
    keys = rng.integers(0, 30, 0 if number % 4 == 1 else rng.integers(1, 25))
    words = pd.array([f"w{key}" if key % 7 else None for key in keys], "str")
    columns = {
        "k": keys,
        "v": rng.random(len(keys)),
        "s": words,
        "n": pd.array([key or None for key in keys], "Int16"),
        "o": pd.array([(key,) for key in keys.tolist()] + [None], object)[:-1],
        "c": pd.Categorical(words) if unknown else pd.Categorical(keys % 3, [2, 0, 1]),
    }
    return pd.DataFrame(columns, pd.Index(keys + 100 * number, name="i"))


def frame(count, unknown=False):
    meta = table(0, unknown)[:0]
    meta = dd.utils.clear_known_categories(meta) if unknown else meta
    return dd.from_map(table, range(count), args=[unknown], meta=meta, enforce_metadata=False)


FRAMES = {
    "merge": lambda: frame(5).merge(frame(3)[["k", "s"]], on="k", broadcast=False),
    "outer merge on text": lambda: frame(4).merge(frame(3), "outer", on="s"),
    "merge on an index": lambda: frame(4).merge(frame(3), "outer", left_index=True, right_on="k"),
    "merge on an index's name": lambda: frame(4).merge(frame(3), "outer", on="i"),
    "merge of a frame that is also kept": lambda: dd.concat(
        [(rows := frame(4).shuffle("k")).merge(rows, on="k")[["k"]], rows[["k"]]]
    ),
    "set_index": lambda: frame(6).set_index("k"),
    "set_index to a series": lambda: (rows := frame(6)).set_index(rows.v * 2),
    "sort": lambda: frame(6).sort_values(["k", "v"], ascending=False),
    "sort without the index": lambda: frame(6).sort_values("k", ignore_index=True),
    "drop_duplicates": lambda: frame(6).drop_duplicates(["k"]),
    "unique": lambda: frame(6).s.unique(),
    "group-by": lambda: frame(6).groupby(["k", "s"]).v.sum(split_out=3),
    "group-by apply": lambda: frame(6).groupby("k").v.transform("sum", meta=("v", float)),
    "more partitions": lambda: frame(3).repartition(npartitions=8),
    "smaller partitions": lambda: frame(3).repartition(partition_size=600),
    "series": lambda: frame(5).v.shuffle(on_index=True),
    "some partitions": lambda: frame(7).shuffle("k").partitions[[5, 1]],
    "several levels": lambda: (
        frame(5).map_partitions(pd.DataFrame.set_index, ["s", "n"]).shuffle("k")
    ),
}


@pytest.mark.parametrize("fuse", [False, True])
@pytest.mark.parametrize("name", FRAMES)
def test_dataframe_operations(name, fuse):
    assert meetings(check(FRAMES[name], same_frame, fuse=fuse))


@pytest.mark.parametrize("unknown", [False, True])
@pytest.mark.parametrize("ignore_index", [False, True])
@pytest.mark.parametrize(
    ("sources", "outputs"), [(1, 4), (3, 3), (7, 7), (10, 10), (5, 12), (9, 4)]
)
def test_a_shuffle_of_any_shape(sources, outputs, ignore_index, unknown):
    options = {"npartitions": outputs, "ignore_index": ignore_index, "max_branch": 3}
    graph = check(lambda: frame(sources, unknown).shuffle("k", **options), same_frame)
    assert unknown or len(meetings(graph)) == 1


@pytest.mark.parametrize("fuse", [False, True])
@pytest.mark.parametrize(("name", "count"), [("merge", 2), ("set_index", 1), ("sort", 0)])
def test_an_index_is_sent_only_if_it_can_be_seen(name, count, fuse):
    _, graph = parts(FRAMES[name], True, fuse)
    assert sum("rows-" in meeting.key[0] for meeting in meetings(graph)) == count


def test_p2p_means_an_exchange():
    def merged(method):
        rows = frame(4).shuffle("s", shuffle_method=method)
        return rows.merge(frame(3), on="k", shuffle_method=method, broadcast=False)

    def configured():
        with dask.config.set({"dataframe.shuffle.method": "p2p"}):
            return merged(None).optimize()

    for build in (lambda: merged("p2p"), configured):
        assert len(meetings(check(build, same_frame, like=lambda: merged("tasks")))) == 3
    with declaring():
        assert meetings(da.ones((9, 9), chunks=(1, 9)).rechunk((9, 1), method="p2p").dask)
        assert meetings(db.range(9, 3).groupby(abs, shuffle="p2p").dask)


def same_block(got, expected):
    assert (type(got), got.dtype, got.shape) == (type(expected), expected.dtype, expected.shape)
    assert got.tolist() == expected.tolist()


KINDS = [
    lambda x: x,
    lambda x: x.astype("M8[s]"),
    lambda x: x.astype(">i2").T.copy().T,
    lambda x: x.astype("U5"),
    lambda x: x.astype(object),
    lambda x: x.astype([("a", "u1"), ("b", "f8")]),
    lambda x: np.ma.masked_less(x % 5, 1),
]


@pytest.mark.parametrize("seed", range(28))
def test_a_rechunk_of_any_shape(seed):
    pick = random.Random(seed)

    def widths(length, least, most):  # some may be 0
        ends = sorted(pick.choices(range(length + 1), k=pick.randint(least, most) - 1))
        return tuple(stop - start for start, stop in pairwise([0, *ends, length]))

    shape = [30, 4, 40][:: 1 + seed % 2]
    data = KINDS[seed % len(KINDS)](np.arange(np.prod(shape)).reshape(shape))
    counts = [(14, 18), (1, 3), (1, 2)][:: 1 + seed % 2]
    old = tuple(widths(length, *each) for length, each in zip(shape, counts, strict=True))
    new = tuple(widths(length, *each) for length, each in zip(shape, counts[::-1], strict=True))
    if seed % 3 == 0:
        old, new = new, old

    def build(**options):
        return lambda: da.from_array(data, old, asarray=False).rechunk(new, **options)

    graph = check(build(), same_block)
    if np.ma.isMaskedArray(data):  # it takes Dask's steps, which here are too narrow to exchange
        graph = check(build(threshold=10**6), same_block)
    assert meetings(graph)


def test_blocks_that_need_not_meet_are_in_separate_exchanges():
    with declaring():
        x = da.ones((3, 20, 20), chunks=(1, 1, 20))
        assert len(meetings(x.rechunk((1, 20, 1)).dask)) == 3
        assert len(meetings(xr.DataArray(x).chunk({"dim_1": 10, "dim_2": 2}).data.dask)) == 6
        for near in ((3, 20, 20), (1, 1, 1), (2, 3, 15)):
            assert not meetings(x.rechunk(near).dask)


@pytest.mark.parametrize(("sources", "max_branch"), [(1, None), (5, None), (7, 3), (11, 2)])
def test_a_bags_groups(sources, max_branch):
    items = [1, 1.0, True, "a", ("a", 2), None, b"a", *range(40)] * 3

    def same(got, expected):
        assert repr(got) == repr(expected)

    def build():
        bag = db.from_sequence(enumerate(items), npartitions=sources).filter(bool)
        return bag.groupby(lambda item: item[1], max_branch=max_branch).map(list)

    assert len(meetings(check(build, same))) == 1


def test_a_bag_is_grouped_by_a_field():
    groups, _ = parts(lambda: db.from_sequence([{"a": 1}] * 3).groupby("a"), True)
    assert [group for part in groups for group in part] == [(1, [{"a": 1}] * 3)]


def test_an_exchange_survives_being_passed_to_a_delayed_call():
    for build in (FRAMES["merge"], lambda: da.ones((9, 9), chunks=(1, 9)).rechunk((9, 1))):
        (count,), graph = parts(lambda build=build: dask.delayed(len)(build()), True)
        assert meetings(graph) and count == len(build().compute(scheduler="sync"))


@pytest.mark.parametrize(
    "keys", [[0, 0, 0, 1, 1, 1], [0, 1, 0, 1, 0, 1], [3] * 6, [5, 4, 3, 2, 1, 0]]
)
def test_times_keep_their_frequency_where_dask_keeps_it(keys):
    frame = pd.DataFrame({"k": keys}, index=pd.date_range("2010-01-01", periods=6))
    check(lambda: dd.from_pandas(frame, npartitions=3).shuffle("k"), same_frame)


def test_the_rows_of_dasks_meta_are_never_sent():
    frame = pd.DataFrame({"x": np.random.default_rng(0).integers(0, 10_000, 500)})
    table = dd.from_pandas(frame, npartitions=50)
    check(lambda: table.x.astype("category").value_counts(), same_frame)
