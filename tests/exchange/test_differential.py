"""Random types, shapes and operations give what Dask's "tasks" method gives on one machine.

EXCHANGE_SEEDS=2000 runs that many seeds of each test, and EXCHANGE_SEEDS=100:200 those from 100.
"""

import contextlib
import os
import random
import warnings
from itertools import pairwise
from unittest import mock

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.array.core import slices_from_chunks
from dask.base import collections_to_expr
from dask.core import flatten
from dask.graph_manipulation import bind, clone
from dask.task_spec import Task, TaskRef

from slackwater import Client, LocalCluster
from slackwater.dask_compat.exchanges import declaring
from slackwater.exchange import steps, summaries
from slackwater.exchange.declaring import Meeting
from slackwater.graph import exchanges, grids

from . import kinds

SEEDS = range(*map(int, os.environ.get("EXCHANGE_SEEDS", "20").split(":")))
TEAMS = 3


def in_two_hops(count, *cut, may_mix=None, **_):
    """`steps.meet`, by way of teams. It gives each output's section."""
    made = [steps.divide(rows, at, count, TEAMS).tobytes() for at, rows in enumerate(cut)]
    groups, within = [made[at : at + 4] for at in range(0, len(made), 4)], -(-count // TEAMS)
    teams = [
        [steps.regroup(steps.section(e, team), within, may_mix).tobytes() for e in groups[::-1]]
        for team in range(TEAMS)
    ]
    return [steps.section(teams[output % TEAMS], output // TEAMS) for output in range(count)]


def parts(build, hops, get=dask.get):
    """With no hops, Dask's own."""
    settings = {"dataframe.shuffle.method": "tasks", "dataframe.convert-string": False}
    with (
        dask.config.set(settings, scheduler="sync"),
        declaring() if hops else contextlib.nullcontext(),
        warnings.catch_warnings(action="ignore"),
    ):
        expr = collections_to_expr(build()).optimize()
        graph = dict(expr.__dask_graph__())
        for key, node in graph.items() if hops == 2 and get is dask.get else ():
            if type(node) is Meeting:
                graph[key] = Task(key, in_two_hops, *node.args, **node.kwargs)
            elif getattr(node, "func", None) is steps.section:
                graph[key] = Task(key, list.__getitem__, TaskRef(node.args[0].key), node.args[1])
        return get(graph, list(flatten(expr.__dask_keys__())))


def check(build, describe, get=dask.get, all_hops=(1, 2)):
    """What Dask itself can't compute must fail here too, and for the same reason."""
    try:
        expected = parts(build, 0)
    except Exception as error:
        for hops in all_hops:
            with pytest.raises(type(error)):
                parts(build, hops, get)
        return
    for hops in all_hops:  # with two, notes are summed up in parts, as in a wide shuffle
        with mock.patch.object(summaries, "MOST_NOTES", 4 if hops == 2 else summaries.MOST_NOTES):
            for got, wanted in zip(parts(build, hops, get), expected, strict=True):
                assert describe(got) == describe(wanted)


def describe_values(values):
    """Unlike pandas' comparisons, this tells 1 from 1.0 and None from NaN."""
    dtype = values.dtype
    categories = describe_values(dtype.categories) if dtype.name == "category" else None
    return repr(dtype), categories, list(map(repr, values.array))


def describe_block(block):
    # NumPy's pickle of a masked array drops its byte order, so storing one anywhere does too.
    dtype = block.dtype.newbyteorder("=") if np.ma.isMaskedArray(block) else block.dtype
    return type(block), dtype, block.shape, repr(block.tolist())


def describe_frame(frame):
    index, table = frame.index, frame.to_frame() if frame.ndim == 1 else frame
    return {
        "kind": (type(frame), frame.attrs, describe_values(table.columns)),
        "kind of index": (type(index), index.names, getattr(index, "freq", None)),
        "levels": [describe_values(each) for each in getattr(index, "levels", ())],
        "index": [describe_values(index.get_level_values(at)) for at in range(index.nlevels)],
    } | {repr(name): describe_values(values) for name, values in table.items()}


def describe_with_blocks(frame):
    """Which columns share one of pandas' blocks changes their totals: see `test_sharing`."""
    blocks = frame._mgr.blocks if frame.ndim == 2 and len(frame) else ()
    return describe_frame(frame), sorted(each.mgr_locs.as_array.tolist() for each in blocks)


def random_frame(pick, count):
    def choose(candidates):
        """One kind for each partition."""
        if pick.random() < 0.5:
            return [pick.choice(candidates)] * count
        family = pick.choice(kinds.FAMILIES)
        return pick.choices(family, [pick.choice([1, 8]) for _ in family], k=count)

    columns = {name: choose(list(kinds.KINDS)) for name in "xy"[: pick.randint(1, 2)]}
    special = [pick.choice(list(kinds.SPECIAL_INDEXES))] * count
    indexes = special if pick.random() < 0.6 else choose(list(kinds.KINDS))
    most, keys = pick.choice([2, 6, 30, 200]), pick.choice([2, 10, 60])
    is_sorted, attrs = pick.random() < 0.3, {"unit": "m"} if pick.random() < 0.1 else {}
    twins = pick.choice([[], ["x"], ["x", "k"]])  # of the same types, and so in the same blocks
    frames, start, rng = [], 0, np.random.default_rng(pick.getrandbits(32))
    for at in range(count):
        n = rng.integers(0, 60, 0 if pick.random() < 0.15 else pick.randint(1, most))
        key = start + np.arange(len(n)) if is_sorted else rng.integers(0, keys, len(n))
        frame = pd.DataFrame({name: kinds.column(each[at], n) for name, each in columns.items()})
        frame = frame.assign(k=key)
        frame = pd.DataFrame(dict(frame.items()) | {name * 2: frame[name] for name in twins})
        frames.append(frame.set_axis(kinds.index(indexes[at], n, start)))
        frames[-1].attrs, start = attrs, start + len(n)
    meta = pick.choice(frames)[:0]
    unknown = [name for name, each in columns.items() if "unknown" in each]
    meta = dd.utils.clear_known_categories(meta, unknown, index="unknown" in indexes)
    label = f"table-{pick.getrandbits(64)}"
    return dd.from_map(
        lambda at: frames[at].copy(), range(count), meta=meta, enforce_metadata=False, label=label
    )


def random_operation(pick):
    count = pick.choice([34, 40]) if pick.random() < 0.1 else pick.randint(2, 11)
    frame, other = random_frame(pick, count), random_frame(pick, pick.randint(2, 9))
    options = {"max_branch": pick.choice([2, 3, None])} if count < 32 else {}
    outputs = pick.choice([count, count, pick.randint(2, count + 5)])
    how, flag = pick.choice(["inner", "left", "right", "outer"]), pick.random() < 0.5
    shuffle = {"npartitions": outputs, **options}
    operations = {
        "shuffle": lambda: frame.shuffle("k", **shuffle),
        "shuffle without the index": lambda: frame.shuffle("k", ignore_index=True, **shuffle),
        "shuffle on a column": lambda: frame.shuffle("x", **shuffle),
        "shuffle on the index": lambda: frame.x.shuffle(on_index=True, **shuffle),
        "shuffle and reset": lambda: frame.shuffle("k", **shuffle).reset_index(drop=flag),
        "some partitions": lambda: frame.shuffle("k", **shuffle).partitions[[1, 0]],
        "merge": lambda: frame.merge(other, how, on="k", broadcast=False),
        "merge of shuffled": lambda: frame.shuffle("k", **shuffle).merge(other, how, on="k"),
        "merge on an index": lambda: frame.merge(
            other.reset_index(drop=True), how, left_on="k", right_index=True, broadcast=False
        ),
        "set_index": lambda: frame.set_index("k", **shuffle),
        "sort": lambda: frame.sort_values("k", ascending=flag, **shuffle),
        "sort without the index": lambda: frame.sort_values("k", ignore_index=True, **options),
        "drop_duplicates": lambda: frame.drop_duplicates(["k"], ignore_index=flag),
        "group-by": lambda: frame.groupby("k").x.first(split_out=outputs),
        "group-by of two": lambda: frame.groupby(["k", "x"], dropna=flag).size(split_out=outputs),
        "more partitions": lambda: frame.repartition(npartitions=count + 4),
    }
    name = pick.choice([*operations, "shuffle", "shuffle", "sort"])
    print(name, count, shuffle)
    return operations[name]


@pytest.mark.parametrize("seed", SEEDS)
def test_dataframes(seed):
    check(random_operation(random.Random(seed)), describe_with_blocks)


@pytest.mark.parametrize("seed", SEEDS)
def test_outputs_with_one_source(seed):
    """Dask splits their blocks only if it has joined them to other outputs' rows on the way."""
    pick = random.Random(seed)
    count, kind = pick.randint(5, 12), pick.choice(["float", "int8", "bool", "time", "objects"])
    between = pick.choice(["Int32", "known", "arrow list"])  # a list makes pieces travel pickled
    keys = [pick.sample(range(30), pick.choice([0, 1, 2, 2])) for _ in range(count)]
    is_unlike = pick.random() < 0.3

    def source(at):
        n = np.array(keys[at] * 3, np.int64)
        x, y = kinds.column(kind, n), kinds.column(between, n)
        k = n.astype("i4") if is_unlike and at == 3 else n
        return pd.DataFrame({"a": x, "y": y, "b": x, "k": k, "c": x, "d": x}, index=n**2)

    frame = dd.from_map(source, range(count), meta=source(0)[:0], enforce_metadata=False)
    options = {"npartitions": pick.choice([count, count, count - 2, count + 4])}
    options |= {"max_branch": pick.choice([2, 3]), "ignore_index": pick.random() < 0.3}
    check(lambda: frame.shuffle("k", **options), describe_with_blocks)


@pytest.fixture(scope="module")
def client():
    cluster = LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="1GiB")
    with cluster, Client(cluster, set_as_default=False) as client:
        yield client


@pytest.mark.parametrize("seed", SEEDS[::5])
def test_dataframes_on_a_cluster(client, monkeypatch, seed):
    plans = [
        lambda *_: None,
        lambda *_: grids.Grid(TEAMS, 2),
        lambda *_: grids.Grid(TEAMS, 1, members=2),
    ]
    monkeypatch.setattr(exchanges, "grid_for", plans[seed % len(plans)])
    check(random_operation(random.Random(-seed)), describe_with_blocks, client.get, [1])


def mixed(at, kind):
    """Each partition has rows for one output only, so most types come from other outputs' rows."""
    n = np.arange(3) + at
    values = kinds.column(kind[at == 1], n)
    return pd.DataFrame({"x": values, "k": at}).set_axis(kinds.index(kind[at == 1], n, 0))


@pytest.mark.parametrize("outputs", [3, 9, 14])
@pytest.mark.parametrize(
    "kind", [("int", "float"), ("float", "float32"), ("bool", "bool or none"), ("str", "none")]
)
def test_one_partition_of_another_type(kind, outputs):
    def build():
        meta = mixed(0, kind)[:0]
        frame = dd.from_map(mixed, range(9), args=[kind], meta=meta, enforce_metadata=False)
        return frame.shuffle("k", npartitions=outputs, max_branch=3)

    check(build, describe_frame)


def test_a_level_with_missing_labels():
    n = np.arange(40)
    frame = pd.DataFrame({"k": n % 5}, kinds.with_levels(n, 0))
    pieces = [frame[at : at + 10] for at in range(0, 40, 10)]
    check(lambda: dd.from_map(pd.DataFrame.copy, pieces).shuffle("k"), describe_frame)


def rebound(pick, collection, source):
    how, blocker = pick.choice([None, "clone", "bind", "omit"]), dask.delayed(abs)(1)
    if how in ("bind", "omit"):
        return bind(collection, blocker, omit=source if how == "omit" else None)
    return clone(collection) if how else collection


@pytest.mark.parametrize("seed", SEEDS)
def test_bags(seed):
    def build():
        pick = random.Random(seed)
        keys = [1, 1.0, True, "a", ("a", 2), None, b"a", -0.0, *range(pick.choice([0, 40]))]
        items = list(enumerate(pick.choices(keys, k=pick.randint(12, 90))))
        bag = db.from_sequence(items, npartitions=pick.randint(1, 11)).filter(lambda v: v[0] % 9)
        options = {"shuffle": "tasks", "max_branch": pick.choice([2, 3, None])}
        return rebound(pick, bag.groupby(lambda item: item[1], **options), bag)

    check(build, repr)


@pytest.mark.parametrize("seed", SEEDS)
def test_arrays(seed):
    pick = random.Random(seed)

    def widths(length, count):  # some may be 0
        ends = sorted(pick.choices(range(length + 1), k=count - 1))
        return tuple(stop - start for start, stop in pairwise([0, *ends, length]))

    dtypes = ["i8", "f4", "?", "c16", ">i2", "M8[s]", "m8[ns]", "U5", "S3", "O", "u1,f8"]
    data = np.arange(600).reshape(20, 30).astype(pick.choice(dtypes))
    data = pick.choice([np.asarray, np.asfortranarray, np.ma.masked_array])(data)
    if pick.random() < 0.2:
        data = np.ma.masked_less(np.arange(600).reshape(20, 30) % 5, 1)
    old = widths(20, pick.randint(6, 12)), widths(30, pick.randint(1, 2))
    new = widths(20, pick.randint(1, 2)), widths(30, pick.randint(6, 12))
    mixed = pick.choice([None, None, ["i8", "f8"], ["f4", "f8"], ["?", "u1", "O"]])

    def cast(block, block_id=None):
        return (block / 7).astype(mixed[(seed + sum(block_id) ** 2 // 3) % len(mixed)])

    def build():
        x = da.from_array(data, old, asarray=False)
        if mixed:
            x = da.from_array(np.arange(600).reshape(20, 30), old).map_blocks(cast, dtype=mixed[0])
        return x.rechunk(new, method="tasks")

    check(build, describe_block)


@pytest.mark.parametrize("seed", SEEDS)
def test_blocks_of_several_types_are_rounded_by_each_of_dasks_steps(seed):
    pick = random.Random(seed)
    shape = 18, 24, 6

    def widths(length, count):
        ends = sorted(pick.sample(range(pick.random() > 0.1, length), count - 1))
        return tuple(stop - start for start, stop in pairwise([0, *ends, length]))

    old = tuple(map(widths, shape, (pick.randint(6, 10), pick.randint(1, 3), pick.randint(1, 2))))
    new = tuple(map(widths, shape, (pick.randint(1, 3), pick.randint(6, 10), pick.randint(1, 2))))
    types = pick.choice([["f8", "i8"], ["f8", "f8", "f4"], ["O", "?", "i2"], ["f8", "f4", "mask"]])
    limit = pick.choice([2_000, 5_000, 20_000])

    def cast(block, block_id=None):
        kind = random.Random(f"{seed} {block_id}").choice(types)
        return np.ma.masked_less(block % 5, 1) if kind == "mask" else (block / 7).astype(kind)

    def build():
        x = da.from_array(np.arange(np.prod(shape)).reshape(shape), old)
        x = x.map_blocks(cast, dtype="f8")
        return x.rechunk(new, method="tasks", threshold=1, block_size_limit=limit)

    check(build, describe_block)


@pytest.mark.parametrize("seed", SEEDS)
def test_masked_blocks_under_a_plain_meta(seed):
    """A limit on blocks makes Dask take several steps, and few cells are masked."""
    rng = np.random.default_rng(seed)
    shape = tuple(map(int, rng.integers(*((30, 60, 2) if seed % 3 else (8, 16, 3)))))

    def chunks(fine):
        counts = (size // 2 if at == fine else rng.integers(3) for at, size in enumerate(shape))
        draws = zip(shape, counts, strict=True)
        cuts = (np.sort(rng.choice(size, count, replace=seed % 4 == 0)) for size, count in draws)
        edges = ([0, *each, size] for each, size in zip(cuts, shape, strict=True))
        return tuple(tuple(map(int, np.diff(each))) for each in edges)

    old, new, values = chunks(0), chunks(1), rng.random(shape)
    hidden = values < rng.choice([0, 0.001, 0.01])
    graph = {}
    for at, within in zip(np.ndindex(*map(len, old)), slices_from_chunks(old), strict=True):
        block = np.ma.array(values[within], mask=hidden[within])
        forms = [block, block.copy().shrink_mask(), block.data, block.astype("f4")]
        graph["masked", *at] = forms[rng.integers(1 + seed % 5 % 4)]
    limit = int(rng.choice([1, 1000, 4000]))

    def describe(block):
        return describe_block(block), np.shape(np.ma.getmask(block))

    array = da.Array(graph, "masked", old, float)
    check(lambda: array.rechunk(new, threshold=1, block_size_limit=limit), describe)
