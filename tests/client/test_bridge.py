"""Code that imports from `distributed` reaches Slackwater, and a real client keeps working."""

import gc
import os
import subprocess
import sys
import time
from operator import neg

import dask
import dask.array as da
import pytest

from slackwater import Client, LocalCluster

distributed = pytest.importorskip("distributed")


@pytest.fixture
def default(cluster):
    with Client(cluster) as client:
        yield client


def test_work_that_is_forgotten_through_distributed_finishes(default, tmp_path):
    first = default.submit(time.sleep, 0.3, pure=False)
    distributed.fire_and_forget(default.submit(lambda _: (tmp_path / "done").touch(), first))
    del first
    gc.collect()
    deadline = time.monotonic() + 30
    while not (tmp_path / "done").exists():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_its_functions_take_our_futures_and_give_our_client(default):
    futures = default.map(neg, range(3))
    assert distributed.wait(futures, timeout="30s").done == set(futures)
    assert sorted(f.result() for f in distributed.as_completed(futures)) == [-2, -1, 0]
    assert len(distributed.futures_of(da.ones(4, chunks=2).persist())) == 2
    for find in (distributed.get_client, distributed.default_client, distributed.Client.current):
        assert find() is default
    assert distributed.get_client(default.address) is default
    assert da.ones(4).sum().compute(scheduler="distributed") == 4
    assert type(dask.utils.get_scheduler_lock()) is dask.utils.SerializableLock


def test_its_locks_and_its_functions_for_tasks_are_ours(cluster):
    early = distributed.Lock("made before any client")

    def task(semaphore):
        with early, semaphore, distributed.worker_client() as inner:
            free = distributed.Lock(early.name).acquire(blocking=False)
            return free, inner.submit(lambda: distributed.get_worker().address).result()

    with Client(cluster) as client:
        free, address = client.submit(task, distributed.Semaphore(name="s")).result()
        assert not free and address in client.nthreads()
        future = client.submit(os._exit, 1)
        assert isinstance(future, distributed.Future)
        with pytest.raises(distributed.KilledWorker, match="ended its process"):
            future.result()
        with pytest.raises(NotImplementedError, match="get_task_stream; use"):
            distributed.get_task_stream()


def test_a_real_client_beside_ours_keeps_working(cluster):
    options = {
        "processes": False,
        "n_workers": 1,
        "dashboard_address": "127.0.0.1:0",
    }
    with distributed.Client(**options) as real, Client(cluster) as ours:
        theirs = real.submit(neg, 1)
        assert distributed.wait(theirs).done == {theirs}
        assert list(distributed.as_completed([theirs])) == [theirs]
        distributed.Variable("x", client=real).set(1)
        assert real.submit(lambda: distributed.Variable("x").get()).result() == 1
        assert real.submit(lambda: distributed.get_client().submit(neg, 2).key).result()
        assert distributed.get_client() is ours
        with pytest.raises(TypeError, match="together"):
            distributed.wait([theirs, ours.submit(neg, 1)])
        with distributed.Client(real.cluster) as newer:
            assert distributed.get_client() is newer
    with pytest.raises(ValueError, match="No clients found"):
        distributed.default_client()


@pytest.mark.parametrize("first", ["from distributed import wait", ""])
def test_the_order_of_imports_does_not_matter(cluster, first):
    code = f"""
{first}
import sys, slackwater
with slackwater.Client({cluster.scheduler_address!r}, token={cluster.token!r}) as client:
    assert ("distributed" in sys.modules) == {bool(first)}
    {"" if first else "from distributed import wait"}
    assert wait(client.submit(abs, 1)).done
"""
    subprocess.run([sys.executable, "-c", code], check=True)


def test_dask_settings_reach_local_workers(monkeypatch, tmp_path):
    monkeypatch.setenv("DASK_MINE__COUNT", "1")
    settings = {"mine.count": 2, "mine.path": tmp_path, "dataframe.convert-string": False}
    with (
        dask.config.set(settings | {"mine.function": neg}),
        pytest.warns(UserWarning, match="mine.function"),
        LocalCluster(n_workers=1, memory_limit="256MiB") as cluster,
        Client(cluster) as client,
    ):
        seen = client.submit(lambda names: list(map(dask.config.get, names)), list(settings))
        assert seen.result() == [2, str(tmp_path), False]


class Orchestrator(distributed.Client):
    def __init__(self, where, **options):
        super().__init__(where, set_as_default=False, **options)
        self.tag = "night"

    def submit(self, *args, **options):
        future = super().submit(*args, **options)
        future.tag = self.tag
        return future


@pytest.mark.parametrize("way", ["cluster", "address", "file", "config"])
def test_a_subclass_of_its_client_reaches_us(cluster, client, tmp_path, monkeypatch, way):
    client.write_scheduler_file(tmp_path / "file")
    monkeypatch.setattr("slackwater.client.defaults.everyone", set())  # so it has to ask
    where = {"cluster": cluster, "address": cluster.scheduler_address}.get(way)
    options = {"scheduler_file": tmp_path / "file"} if way == "file" else {}
    settings = {"scheduler-address": cluster.scheduler_address} if way == "config" else {}
    with dask.config.set(settings), Orchestrator(where, **options) as theirs:
        future = theirs.submit(neg, 1)
        assert (future.result(), future.tag) == (-1, "night")
        assert all(isinstance(theirs, each) for each in (Orchestrator, distributed.Client, Client))
        with distributed.Client.as_current(theirs):
            assert distributed.get_client() is theirs
    assert theirs.status == "closed"


def test_each_client_tells_the_two_schedulers_apart(caplog):
    options = {"n_workers": 0, "processes": False, "protocol": "tcp", "host": "127.0.0.1"}
    with distributed.LocalCluster(**options, dashboard_address="127.0.0.1:0") as real:
        with Orchestrator(real.scheduler_address) as theirs:
            assert theirs.scheduler_info()["id"] == real.scheduler.id
        assert not [each for each in caplog.records if each.levelname != "INFO"]
        with pytest.raises(ConnectionError, match=r"is dask\.distributed, not Slackwater"):
            Client(real.scheduler_address, token="any")


@pytest.mark.parametrize("form", ["variable", "config"])
def test_a_client_follows_the_address_that_is_set_for_dask(cluster, monkeypatch, form):
    monkeypatch.delenv("SLACKWATER_ADDRESS", raising=False)
    if form == "variable":
        monkeypatch.setenv("DASK_SCHEDULER_ADDRESS", f" {cluster.scheduler_address}\n")
    settings = {"scheduler_address": cluster.scheduler_address} if form == "config" else {}
    with dask.config.set(settings), Client() as client:
        assert client.cluster is None and client.is_at(cluster.scheduler_address)


def test_the_log_names_a_plain_client_of_dask(capfd):
    with LocalCluster(n_workers=0) as cluster:
        code = f"import distributed; distributed.Client({cluster.scheduler_address!r})"
        assert subprocess.run([sys.executable, "-c", code], capture_output=True).returncode
    assert "runs a client or worker of dask.distributed" in capfd.readouterr().err
