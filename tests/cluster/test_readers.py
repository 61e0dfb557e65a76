"""Dask's readers wait for storage side by side, and users' functions keep to the slots."""

import os
import threading
import time
from itertools import pairwise

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from benchmarks.remote_reads import serving
from slackwater import Client
from tests.libraries.s3 import S3

zarr, s3fs = pytest.importorskip("zarr"), pytest.importorskip("s3fs")


def test_only_readers_share_a_slot(tmp_path):
    def work(block):
        began = time.monotonic()
        time.sleep(0.01)
        return np.array([block[0], os.getpid(), began, time.monotonic()])

    def read_and_work(number):
        began = time.monotonic()
        return [numbers[number].compute(scheduler="sync"), os.getpid(), began, time.monotonic()]

    zarr.create_array(tmp_path / "z", data=np.arange(1, 41), chunks=(1,))
    size = {"n_workers": 1, "threads_per_worker": 1, "memory_limit": "4GiB"}
    with serving(tmp_path, 0.1) as options, Client(**size, dashboard_address=None) as client:
        numbers = da.from_zarr("s3://data/z", storage_options=options)
        spans, processes, deadline = [], set(), time.monotonic() + 120
        while len(processes) < 3:
            assert time.monotonic() < deadline
            rows = numbers.map_blocks(work, chunks=(4,), meta=np.empty(0)).compute().reshape(-1, 4)
            assert rows[:, 0].tolist() == list(range(1, 41))
            spans, processes = spans + rows[:, 2:].tolist(), set(rows[:, 1])
        spans += [row[2:] for row in client.gather(client.map(read_and_work, range(8)))]
    assert all(earlier[1] <= later[0] for earlier, later in pairwise(sorted(spans)))


def test_writers_wait_side_by_side_and_none_is_done_before_its_object_is_there():
    def make(number):
        began = time.monotonic()
        time.sleep(0.01)
        return pd.DataFrame({"began": [began], "ended": [time.monotonic()]})

    def hold(method, key):
        """Each upload waits for a second one, or for long enough to be worth another process."""
        if method == "PUT" and key:
            waiting.append(key)
            if len(waiting) > 1:
                met.set()
            met.wait(0.3)
            waiting.remove(key)

    waiting, met = [], threading.Event()
    size = {"n_workers": 1, "threads_per_worker": 1, "memory_limit": "4GiB"}
    with S3() as store, Client(**size, dashboard_address=None):
        store.before, rows = hold, dd.from_map(make, range(40), meta=make(0))
        rows.to_parquet("s3://bucket/out", storage_options=store.options)
        assert len(store.commits) == 40 and met.is_set()
        spans = dd.read_parquet("s3://bucket/out", storage_options=store.options).compute()
    assert all(a[1] <= b[0] for a, b in pairwise(sorted(spans.to_numpy().tolist())))
