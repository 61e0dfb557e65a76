"""Dask's collections: their results, their order, their annotations and their hazards."""

import os
import subprocess
import sys
from collections import Counter

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from dask.utils import SerializableLock

from slackwater.dask_compat.exchanges import declaring
from slackwater.graph import DASK_CONFIG, GraphError
from slackwater.protocol.clients import Options


@pytest.fixture(autouse=True)
def scheduler(machine):
    with dask.config.set(DASK_CONFIG, scheduler=machine.get):
        yield


def noise(*shape, seed=0, chunks=2):
    return da.random.default_rng(seed).random(shape, chunks=chunks)


def frame():
    return dd.from_pandas(pd.DataFrame({"k": np.arange(200) % 7, "v": np.arange(200.0)}), 5)


def most_alive(tasks):
    left = Counter(dep for task in tasks for dep in task.deps)
    alive = most = 0
    for task in tasks:
        alive += 1
        most = max(most, alive)
        left.subtract(task.deps)
        alive -= sum(left[dep] == 0 for dep in task.deps)
    return most


def fold():
    total, larger = 0, dask.delayed(max)
    for i in range(200):
        total = larger(larger(larger(i, 0), larger(i, 1)), total)
    return [total]


X, Y = noise(40, 40), noise(40, 40, seed=1)  # 400 chunks each
SHAPES = {
    "two reductions": lambda: [X.mean(), X.std()],
    "products of two arrays": lambda: [(X * X).mean(), (Y * Y).mean(), (X * Y).mean()],
    "transpose": lambda: [(X + X.T).sum()],
    "anomaly": lambda: [(X - X.mean(0)).std()],
    "stencil": lambda: [noise(800).map_overlap(np.negative, 1, boundary="none").sum()],
    "fold": fold,
    "long product": lambda: [((tall := noise(400, 6)).T @ tall).sum()],
    "matrix product": lambda: [(noise(16, 16) @ noise(16, 16, seed=1)).sum()],
}


@pytest.mark.parametrize("shape", SHAPES)
def test_few_results_are_alive_at_once(machine, shape):
    collections = SHAPES[shape]()
    assert dask.compute(*collections) == dask.compute(*collections, scheduler="sync")
    assert most_alive(machine.tasks) < 150


def test_the_order_does_not_depend_on_hashes():
    script = """
import dask.array as da
from slackwater.graph import compile_graph
x = da.ones((6, 6), chunks=2, name="x")
y = (x + x.T * x[::-1]).sum(0)
from dask.base import collections_to_expr
for batch in compile_graph(collections_to_expr(y), y.__dask_keys__(), lambda n: 0).batches():
    print([(task.name.partition(",")[2], task.deps) for task in batch.tasks])
"""
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", script], env=os.environ | {"PYTHONHASHSEED": seed}
        )
        for seed in "123"
    }
    assert len(outputs) == 1


def test_shuffles_keep_every_row():
    assert frame().shuffle("k").v.sum().compute() == sum(range(200))
    groups = db.range(100, npartitions=4).groupby(lambda n: n % 3).compute()
    assert sum(len(members) for _, members in groups) == 100


@pytest.mark.parametrize("partitions", [2, 5, 40])
def test_a_dataframe_disk_shuffle_goes_through_tasks(partitions):
    shuffled = frame().shuffle(
        "k", npartitions=partitions, shuffle_method="disk", ignore_index=True
    )
    for part in (shuffled, shuffled.partitions[[1]]):
        members = part.map_partitions(
            lambda rows: pd.Series([sorted(rows.v.items())]), meta=(None, object)
        )
        assert members.compute().tolist() == members.compute(scheduler="sync").tolist()


def test_other_disk_shuffles_are_refused():
    bag = db.range(10, npartitions=1).groupby(abs, shuffle="disk")
    with dask.config.set(scheduler="sync"):
        built_earlier = frame().shuffle("k", shuffle_method="disk").to_delayed()[0]
    for collection in (bag, built_earlier):
        with pytest.raises(GraphError, match="one machine's disk"):
            collection.compute()


def test_persisted_collections_with_equal_keys_stay_apart(machine):
    def persisted(value):
        handle = machine.handle(("x", 0), np.full(3, value))
        return da.Array({("x", 0): handle}, "x", ((3,),), dtype=int), handle

    (old, _), (_, newer) = persisted(1), persisted(2)
    assert (old + 1).sum().compute(known={("x", 0): newer}) == 6
    assert old.compute(known={("x", 0): newer}).tolist() == [1, 1, 1]


class Wrapper:
    def __init__(self):
        self.array = np.zeros(4)

    def __setitem__(self, index, value):
        self.array[index] = value


@pytest.mark.parametrize(
    "make",
    [
        lambda path: np.zeros(4),
        lambda path: np.memmap(path / "m", float, "w+", shape=4),
        lambda path: zarr.zeros(4, chunks=2),
        lambda path: Wrapper(),
        lambda path: dask.delayed(np.zeros(4)),
        lambda path: dask.delayed(np.zeros)(4),
        lambda path: dask.delayed(zarr.zeros)(4),
    ],
)
@pytest.mark.parametrize("chunks", [2, 4])
def test_stores_into_memory_are_refused(make, tmp_path, chunks):
    with pytest.raises(GraphError, match="one process's memory"):
        da.store(noise(4, chunks=chunks) + 1, make(tmp_path), lock=False)


def test_the_memory_filesystem_is_refused():
    with pytest.raises(GraphError, match="memory://"):
        frame().to_csv("memory://out-*.csv")


def test_a_netcdf_file_opened_for_one_process_is_only_read(machine, tmp_path):
    data = xr.Dataset({"v": ("x", noise(8))})
    with pytest.raises(GraphError, match="netCDF"):
        data.to_netcdf(tmp_path / "refused.nc", engine="scipy")
    data.compute().to_netcdf(tmp_path / "a.nc", engine="scipy")
    machine.tasks.clear()
    with xr.open_dataset(tmp_path / "a.nc", chunks=2) as opened:
        xr.testing.assert_equal(opened.compute(), data.compute(scheduler="sync"))
    assert sum(len(task.deps) > 0 for task in machine.tasks) <= 1


def test_files_can_be_written(tmp_path):
    array, rows = noise(6, 6), frame()
    array.to_zarr(tmp_path / "a.zarr", mode="w")
    assert (da.from_zarr(tmp_path / "a.zarr") == array).all().compute()
    xr.Dataset({"v": (("x", "y"), array)}).to_zarr(tmp_path / "x.zarr", consolidated=False)
    assert (xr.open_zarr(tmp_path / "x.zarr", consolidated=False).v.data == array).all().compute()
    rows.to_parquet(tmp_path / "parquet")
    rows.to_csv(tmp_path / "one.csv", single_file=True, index=False)
    for read in (dd.read_parquet(tmp_path / "parquet"), dd.read_csv(tmp_path / "one.csv")):
        assert read.v.compute().tolist() == list(range(200))


@pytest.mark.parametrize(
    ("width", "lock", "turns", "locks"),
    [(2, False, 0, 0), (8, False, 8, 2), (2, True, 8, 1), (8, True, 16, 3)],
)
def test_a_write_takes_the_users_lock_and_those_of_zarr_chunks_that_it_shares(
    tmp_path, monkeypatch, width, lock, turns, locks
):
    taken = []
    monkeypatch.setattr(SerializableLock, "__enter__", lambda lock: taken.append(lock.token))
    monkeypatch.setattr(SerializableLock, "__exit__", lambda *_: None)
    monkeypatch.setattr(SerializableLock, "acquire", lambda lock: taken.append(lock.token))
    monkeypatch.setattr(SerializableLock, "release", lambda _: None)
    target = zarr.create_array(tmp_path / "z", shape=(16,), dtype=float, chunks=(width,))
    da.store(noise(16), target, lock=lock)
    assert (len(taken), len(set(taken))) == (turns, locks)
    assert (target[:] == noise(16).compute()).all()


@pytest.mark.parametrize(
    ("make", "finish"),
    [
        (lambda: noise(4) + 1, lambda x: (x * 2).sum()),
        (lambda: db.range(4, npartitions=2).map(abs), lambda bag: bag.sum()),
        (lambda: [dask.delayed(abs)(n) for n in (1, 2)], dask.delayed(sum)),
    ],
)
def test_annotations_survive_and_are_not_fused_away(machine, make, finish):
    with dask.annotate(priority=3, workers="w1"):
        annotated = make()
    result = finish(annotated)
    assert result.compute(options=Options(retries=1)) == result.compute(scheduler="sync")
    options = [task.options for task in machine.tasks]
    assert options.count(Options(priority=3, retries=1, workers=["w1"])) == 2
    assert options[-1] == Options(retries=1)


def test_annotations_around_compute(machine):
    machine.get(
        {"a": (abs, 1), "bb": (abs, "a")}, "bb", annotations={"retries": 2, "priority": len}
    )
    assert [task.options for task in machine.tasks] == [Options(1, 2), Options(2, 2)]


@pytest.mark.parametrize("annotation", [{"resources": {"GPU": -1}}, {"priority": 0.5}])
def test_senseless_annotations_are_refused_by_name(annotation):
    with dask.annotate(**annotation):
        array = noise(4) + 1
    with pytest.raises(GraphError, match=next(iter(annotation))):
        array.sum().compute()


def test_handles_as_arguments_of_collections(machine):
    ten, rows = machine.handle("ten", 10), machine.handle("rows", frame().compute())
    known = {"ten": ten, "rows": rows}
    array = da.arange(4, chunks=2)
    cases = [
        (array.map_blocks(np.add, ten, dtype=int).sum(), 46),
        (array.map_blocks(lambda block, by: block + by, by=ten, dtype=int).sum(), 46),
        (frame().v.map_partitions(np.minimum, ten, meta=("v", float)).max(), 10),
        (dd.from_delayed([rows], meta=frame()._meta).k.max(), 6),
        (db.range(2, npartitions=2).map(max, ten).sum(), 20),
        (dask.delayed(sum)([ten, dask.delayed(ten)]), 20),
    ]
    for collection, expected in cases:
        assert collection.compute(known=known) == expected


def test_a_layered_graph_keeps_its_annotations(machine):
    with dask.annotate(retries=4):
        array = noise(2)
    machine.get(array.dask, array.__dask_keys__(), annotations={"workers": None})
    assert [task.options for task in machine.tasks] == [Options(retries=4)]


@pytest.mark.parametrize("on_disk", [0, 1 << 30])
@pytest.mark.parametrize("mode", ["r", "r+", "c"])
def test_a_mapped_file_is_copied_at_once_and_sent_block_by_block(
    machine, tmp_path, monkeypatch, mode, on_disk
):
    monkeypatch.setattr("slackwater.dask_compat.mapped_files.LEAST_ON_DISK", on_disk)
    data = np.arange(40_000.0).reshape(40, -1)
    np.save(tmp_path / "x.npy", data)
    mapped = np.load(tmp_path / "x.npy", mmap_mode=mode)
    with declaring():
        x = da.from_array(mapped, chunks=(10, -1))
    np.save(tmp_path / "x.npy", -data)
    assert np.array_equal(x.cumsum(axis=0).compute(), data.cumsum(axis=0))
    assert max(task.literal.size for task in machine.tasks if task.literal) < data.nbytes / 3


def test_other_people_s_annotations_are_passed_over_but_a_slip_is_named():
    with dask.annotate(owner="me", retrys=2):
        array = da.ones(4) + 1
    with pytest.warns(UserWarning, match="'retrys'.*'retries'") as warned:
        assert array.sum().compute() == 8
    assert len(warned) == 1
