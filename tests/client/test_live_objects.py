"""Locks and generators, which mean the same on a cluster as in one process."""

import copy
import itertools
import pickle
import time
from pathlib import Path
from types import SimpleNamespace

import dask
import dask.array as da
import dask.bag as db
import numpy as np
import pytest
from dask.utils import SerializableLock
from xarray.backends import locks as xarray_locks

from slackwater import WorkerPlugin, get_client, get_worker, wait


def add_one(path, find_lock):
    with find_lock():
        count = int(Path(path).read_text())
        time.sleep(0.005)
        Path(path).write_text(str(count + 1))


@pytest.mark.parametrize("kind", [SerializableLock, xarray_locks.SerializableLock])
def test_a_serializable_lock_excludes_however_it_arrives(client, tmp_path, kind):
    (path := tmp_path / "count").write_text("0")
    lock = kind()
    owner, pickled, token = SimpleNamespace(lock=lock), pickle.dumps(lock), lock.token
    ways = [
        lambda: owner.lock,
        lambda: copy.deepcopy(lock),
        lambda: pickle.loads(pickled),
        lambda: kind(token),
    ]
    client.gather(client.map(add_one, [path] * 40, ways * 10, pure=False))
    assert path.read_text() == "40"


def test_a_holder_that_fails_frees_the_lock_and_fails_no_other(client):
    def write(number, lock):
        lock.acquire()
        result = 1 / number
        lock.release()
        return result

    lock = SerializableLock()
    futures = client.compute([dask.delayed(write)(number, lock) for number in range(4)])
    wait(futures)
    assert [each.status for each in futures] == ["error", "finished", "finished", "finished"]


def test_locks_that_guard_only_a_process_stay_so(client):
    def kinds(*locks):
        return [type(each.lock).__name__ for each in locks]

    for_reading = da.core.SerializableLock()
    locks = xarray_locks.HDF5_LOCK, for_reading, SerializableLock()
    assert client.submit(kinds, *locks).result() == ["lock", "lock", "ClusterLock"]
    assert client.compute(da.from_array(np.arange(8), chunks=2, lock=True).sum()).result() == 28


def reusing(count):
    buffer = [0]
    for buffer[0] in range(count):
        yield buffer


def firsts(items):
    return [item[0] for item in itertools.islice(items, 5)]


def test_a_generator_is_handed_on_as_it_is(client):
    chained = dask.delayed(reusing)(10**12)
    for _ in range(11):  # past the end of a fused chain
        chained = dask.delayed(lambda items: (item for item in items))(chained)
    assert client.compute(dask.delayed(firsts)(chained)).result() == [0, 1, 2, 3, 4]
    assert client.submit(firsts, client.submit(reusing, 10**12)).result() == [0, 1, 2, 3, 4]


def test_a_retry_gets_an_unread_generator(client, tmp_path):
    def fails_once(items, mark):
        first = next(items)[0]
        if not mark.exists():
            mark.touch()
            raise OSError
        return [first, *firsts(items)]

    fused = dask.delayed(fails_once)(dask.delayed(reusing)(4), tmp_path / "fused")
    assert client.compute(fused, retries=1).result() == [0, 1, 2, 3]
    items = client.submit(reusing, 4, pure=False)
    assert client.submit(fails_once, items, tmp_path / "apart", retries=1).result() == [0, 1, 2, 3]


def test_bags_of_generators_can_be_zipped_and_fetched(client):
    bags = [db.from_sequence([n], 1).map_partitions(lambda part: reusing(part[0])) for n in (3, 4)]
    sums = db.map_partitions(lambda a, b: (x[0] + y[0] for x, y in zip(a, b, strict=False)), *bags)
    assert sums.compute(scheduler=client.get) == [0, 2, 4]


def test_a_lock_that_a_task_or_a_plugin_made_excludes_too(fleet):
    class Store(WorkerPlugin):
        lock = SerializableLock()

        def setup(self, worker):
            with self.lock:
                worker.lock = self.lock

    def is_taken(lock=None):
        return not (lock or get_worker().lock).acquire(blocking=False)

    def hold_plugins():
        with get_worker().lock:
            return get_client().submit(is_taken, pure=False).result()

    def hold_own():
        with (lock := SerializableLock()):
            return get_client().submit(is_taken, lock).result()

    client = fleet.start(workers=2, cap="400MiB")
    client.register_plugin(Store())
    assert client.submit(hold_plugins).result(60) and client.submit(hold_own).result(60)
