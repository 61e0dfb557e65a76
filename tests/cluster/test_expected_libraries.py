"""A new worker imports a client's libraries ahead of its tasks, but never ahead of its set-up."""

import sys
from unittest import mock

import dask.dataframe as dd
import pandas as pd
import psutil
import pytest

from slackwater import Client, LocalCluster, WorkerPlugin
from tests.cluster.rig import eventually


@pytest.fixture
def client():
    """Its worker has pandas, because a frame has been built."""
    options = {"threads_per_worker": 4, "memory_limit": "2GiB", "dashboard_address": None}
    before = set(psutil.Process().children(recursive=True))

    def has_pandas():
        new = set(psutil.Process().children(recursive=True)) - before
        try:
            return any("pandas" in m.path for each in new for m in each.memory_maps())
        except psutil.Error:
            return False

    with LocalCluster(n_workers=1, **options) as cluster, Client(cluster) as client:
        dd.from_pandas(pd.DataFrame({"a": [1]}), 1)
        eventually(has_pandas)
        yield client


def test_the_first_task_finds_them(client):
    assert client.submit(lambda: "dask.dataframe" in sys.modules).result()


def test_a_call_does_not(client):
    assert list(client.run(lambda: "pandas" in sys.modules).values()) == [False]


def test_a_plugin_does_not(client):
    class Looks(WorkerPlugin):
        def setup(self, worker):
            sys.found_pandas = "pandas" in sys.modules

    client.register_plugin(Looks())
    assert client.submit(lambda: sys.found_pandas).result() is False


def test_only_dasks_merge_is_given_its_rows(client):
    def merged():
        from slackwater.dask_compat.lookups.merging import merge_partitions

        keys = pd.DataFrame({"k": range(0, 90_000, 3)}).iloc[::-1]
        even = keys[keys.k % 2 == 0]
        with mock.patch("pandas.core.reshape.merge.get_join_indexers", side_effect=LookupError):
            with pytest.raises(LookupError):
                keys.merge(even)
            return merge_partitions(keys, even, result_meta=keys.iloc[:0]).k.tolist()

    assert client.submit(merged).result() == list(range(0, 90_000, 6))[::-1]
