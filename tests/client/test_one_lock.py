"""What is one lock on one machine is one lock on a cluster."""

import enum
import os
from concurrent.futures import ThreadPoolExecutor

import dask.array as da
import numpy as np
import pytest
import zarr

from slackwater import Lock, MultiLock, Variable


class Region(enum.StrEnum):
    APAC = "apac"


EQUAL = [
    ("emea", np.str_("emea")),
    (7, np.int64(7)),
    (8, 8.0),
    (0.5, np.float32(0.5)),
    (("part", 3), ("part", np.uint8(3))),
    ("apac", Region.APAC),
    (frozenset([0, 8]), frozenset([8, 0])),
]


@pytest.mark.parametrize(("plain", "equal"), EQUAL)
def test_equal_names_are_one(client, plain, equal):
    with Lock(plain, client), MultiLock([plain], client):
        assert not Lock(equal, client).acquire(blocking=False)
        assert not MultiLock([equal], client).acquire(blocking=False)
        with Lock((plain,), client):
            Variable(plain, client).set("value")
    assert Variable(equal, client).get(30) == "value"


def test_a_lock_passes_on_when_the_task_whose_thread_took_it_ends(client):
    def task():
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(Lock("taken by a thread").acquire).result()

    assert client.submit(task).result(60)
    lock = Lock("taken by a thread", client)
    assert lock.acquire(timeout=20)
    lock.release()


@pytest.mark.parametrize("lock", [True, False])
def test_writes_through_two_handles_of_one_zarr_array_take_turns(client, tmp_path, lock):
    values, path, link = np.arange(1.0, 1025).reshape(32, 32), tmp_path / "a", tmp_path / "b"
    zarr.create_array(path, shape=values.shape, dtype="f8", chunks=values.shape)
    os.symlink(path, link)
    halves = [(slice(0, 16), slice(None)), (slice(16, 32), slice(None))]
    with client.as_current():
        sources = [da.from_array(values, chunks=4)[half] for half in halves]
        targets = [zarr.open_array(each, mode="r+") for each in (path, link)]
        da.store(sources, targets, regions=halves, lock=lock)
    assert (zarr.open_array(path)[:] == values).all()
