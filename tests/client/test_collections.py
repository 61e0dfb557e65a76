"""Dask's collections and raw graphs, on a real cluster."""

import subprocess
import sys
from operator import add, neg

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from slackwater import Client, futures_of, wait
from slackwater.client.session.holds import Holds
from slackwater.protocol.base import Cause, Failure


@pytest.fixture
def default(cluster):
    with Client(cluster) as client:
        yield client


def table():
    return pd.DataFrame({"k": np.arange(1000) % 7, "v": np.arange(1000)})


def test_importing_the_package_loads_nothing_heavy():
    code = "import slackwater, sys; print({'dask', 'numpy', 'rich'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


def test_get_takes_nested_keys_and_futures(client):
    graph = {"x": client.submit(neg, 1), ("y", 0): (add, "x", 10), "z": ("y", 0)}
    assert client.get(graph, [["x", ("y", 0)], "z", []]) == [[-1, 9], 9, []]
    assert client.get(graph, ("y", 0)) == 9
    assert client.gather(client.get(graph, ["x", "z"], sync=False)) == [-1, 9]
    with pytest.raises(ValueError, match="cycle"):
        client.get({"a": (neg, "b"), "b": (neg, "a")}, "a")


def test_default_clients_can_close_in_any_order(cluster):
    def settings():
        return [dask.config.get(name, None) for name in ("scheduler", "dataframe.shuffle.method")]

    before = settings()
    first, second, third = Client(cluster), Client(cluster), Client(cluster)
    first.close()
    assert settings() == [third.get, "tasks"]
    third.close()
    assert settings() == [second.get, "tasks"]
    second.close()
    assert settings() == before


def test_mixed_collections_come_back_in_order(default):
    ones, five, zeros = da.ones(4, chunks=2), dask.delayed(abs)(-5), da.zeros(3, chunks=2)
    for results in (
        dask.compute(ones, five, zeros),
        dask.compute(*dask.persist(ones, five, zeros)),
        default.compute([ones, five, zeros], sync=True),
    ):
        assert [np.asarray(result).tolist() for result in results] == [[1] * 4, 5, [0] * 3]


def test_keywords_of_compute_are_never_silently_ignored(default):
    five = dask.delayed(abs)(-5)
    assert five.compute(retries=1, num_workers=2) == 5
    with pytest.warns(UserWarning, match="retrys"):
        assert five.compute(retrys=1) == 5
    with pytest.raises(TypeError, match="actors"):
        five.compute(actors=True)


def test_compute_takes_every_kind_of_value(client):
    frame = dd.from_pandas(table(), npartitions=3)
    items = [frame.v.sum(), 7, db.range(4, npartitions=2), {"a": dask.delayed(neg)(1)}, frame]
    *small, whole = client.gather(client.compute(items))
    assert small == [499_500, 7, [0, 1, 2, 3], {"a": -1}]
    pd.testing.assert_frame_equal(whole, table())


def test_a_client_that_is_not_the_default_still_shuffles_correctly(client):
    shuffled = dd.from_pandas(table(), npartitions=6).shuffle("k")
    assert sorted(client.compute(shuffled).result().v) == list(range(1000))
    assert dask.config.get("scheduler", None) is None


def test_persist_keeps_each_kind_of_collection_on_the_cluster(default):
    noise = da.ones(8, chunks=2).map_blocks(lambda x: np.random.random(len(x)), dtype=float)
    frame = dd.from_pandas(table(), npartitions=12).set_index("v")
    dataset = xr.Dataset({"a": ("x", da.arange(6, chunks=2))})
    kept = dask.persist(noise, frame, db.range(6, npartitions=2), dask.delayed(neg)(1), dataset)
    assert [len(futures_of(each)) for each in kept] == [4, 12, 2, 1, 3]
    assert not wait(kept).not_done
    noise, frame, bag, number, dataset = kept
    assert np.array_equal(noise.compute(), noise.persist().compute())
    assert frame.loc[990:].k.compute().tolist() == table().k[990:].tolist()
    assert (bag.sum().compute(), (number + 1).compute(), dataset.a.sum().compute()) == (15, 0, 15)


@pytest.mark.parametrize("scheduler", ["sync", "threads"])
def test_a_local_scheduler_refuses_a_persisted_collection(default, scheduler):
    plain = dd.from_pandas(table(), npartitions=2), da.arange(4, chunks=2), dask.delayed(neg)(1)
    for each, kept in zip(plain, dask.persist(*plain), strict=True):
        assert np.array_equal(each.compute(scheduler=scheduler), kept.compute())
        for collection in kept, kept + 1:
            with pytest.raises(ValueError, match="persisted on the cluster"):
                collection.compute(scheduler=scheduler)


def test_persist_follows_partitions_that_optimising_merged(default, tmp_path):
    wide = table().assign(**{f"c{i}": 1.5 * i for i in range(8)})
    dd.from_pandas(wide, npartitions=12).to_parquet(tmp_path)
    (kept,) = dask.persist(dd.read_parquet(tmp_path)[["v"]])
    assert kept.v.compute().tolist() == list(range(1000))


def test_a_future_can_be_an_argument_of_a_delayed_call(default):
    future = default.compute(dask.delayed(neg)(2))
    assert dask.delayed(add)(future, 1).compute() == -1
    assert dask.delayed(add)(default.submit(neg, 3), 1).compute() == -2


def test_a_published_dataset_outlives_its_publisher(cluster, client):
    with Client(cluster) as publisher:
        frame = dd.from_pandas(table(), npartitions=2).persist()
        token = publisher.submit(np.random.random, 1000)
        publisher.publish_dataset(table=frame, token={"value": token})
        ids, expected = [future.id for future in futures_of(frame)], token.result()
        with pytest.raises(KeyError, match="already exists"):
            publisher.publish_dataset(token, name="token")
    assert {"table", "token"} <= set(client.datasets)
    shared, token = client.get_dataset("table"), client.datasets["token"]["value"]
    client.unpublish_dataset("table")
    del client.datasets["token"]
    assert [future.id for future in futures_of(shared)] == ids
    assert client.compute(shared.v.sum()).result() == 499_500
    assert np.array_equal(token.result(), expected)
    assert client.get_dataset("table", default=None) is None
    with pytest.raises(KeyError, match="token"):
        client.get_dataset("token")


def test_the_loser_of_a_race_to_publish_is_told(client, monkeypatch):
    client.publish_dataset(raced=1)
    monkeypatch.setattr(client, "list_datasets", list)  # it looked just before the winner published
    with pytest.raises(KeyError, match="already exists"):
        client.publish_dataset(raced=2)
    monkeypatch.undo()
    assert client.datasets.pop("raced") == 1


def test_a_job_is_named_after_what_was_asked_for(client):
    da.ones(4, chunks=2).sum().compute(scheduler=client.get)
    assert client.report()["job"]["name"] == "sum-aggregate"


def test_a_result_larger_than_a_worker_is_joined_in_the_client(default):
    cap = max(each["memory_limit"] for each in default.scheduler_info()["workers"].values())
    rows = cap // 8 + 1
    x = da.arange(rows, chunks=1 << 20)
    assert np.array_equal(x.compute(), np.arange(rows))
    assert np.array_equal(dd.from_dask_array(x, columns="v").compute(), np.arange(rows))


def test_joined_results_may_share_parts_and_have_persisted_ones(default):
    x = da.arange(100, chunks=30).persist()
    frame = dd.from_pandas(table(), npartitions=4).persist()
    bag = db.range(10, npartitions=3).persist()
    first, second, total, items = dask.compute(x, x[:70], x.sum(), bag)
    first[:] = 0
    assert (second.tolist(), total, items) == (list(range(70)), 4950, list(range(10)))
    pd.testing.assert_frame_equal(frame.compute(), table())


def test_delayed_calls_are_not_culled_but_collections_among_them_are(default):
    calls = dask.delayed(sum)([dask.delayed(neg)(n) for n in range(5)])
    assert dask.optimize(calls)[0].compute() == -10
    block = da.ones(100, chunks=10).to_delayed(optimize_graph=False)[0]
    assert len(dask.optimize(block)[0].dask) == 1


def test_two_runs_of_one_graph_keep_their_own_data(default, tmp_path):
    path = tmp_path / "values.npy"
    loaded = dask.delayed(np.load)(path)
    x = da.from_delayed(loaded, (4,), float)
    kinds = x, dd.from_dask_array(x), db.from_delayed([loaded.tolist()]), loaded, xr.DataArray(x)

    def run(value):
        np.save(path, np.full(4, value))
        kept = [*dask.persist(*kinds), default.compute(loaded)]
        wait(kept)
        return kept

    for old, new in zip(run(1.0), run(2.0), strict=True):
        assert dask.delayed(lambda *both: [float(sum(v)) for v in both])(old, new).compute() == [
            4,
            8,
        ]
        if dask.is_dask_collection(old):
            assert [sum(each) for each in dask.compute(old, new)] == [4, 8]
            assert {f.key for f in futures_of(old)}.isdisjoint(f.key for f in futures_of(new))


def test_a_graph_keeps_the_persisted_data_that_it_uses(default):
    total = dask.delayed(np.sum)(da.ones(4, chunks=2).persist())
    assert total.compute() == 4


def test_futures_become_collections(default):
    array, frame = default.submit(np.ones, 3), default.submit(table)
    assert da.from_delayed(array, (3,), float).sum().compute() == 3
    assert dd.from_delayed([frame, frame]).v.sum().compute() == 999_000
    assert db.from_delayed([default.submit(list, range(4))]).sum().compute() == 6
    assert da.ones(6, chunks=3).map_blocks(add, array, dtype=float).sum().compute() == 12
    counted = dd.from_pandas(table(), 2).map_partitions(
        lambda p, a: p.v * len(a), array, meta=("v", int)
    )
    assert counted.sum().compute() == 3 * 499_500


def test_unused_tasks_of_a_frame_are_not_taken_for_results(default):
    frame = dd.from_pandas(table(), npartitions=2)
    counted = frame.map_partitions(lambda p, n: p.v + n, dask.delayed(len)(frame), meta=("v", int))
    series, ones = dask.compute(counted, da.ones(3))
    assert (series.tolist(), ones.tolist()) == (list(range(1000, 2000)), [1] * 3)


def test_a_lost_result_may_come_back_but_a_failed_one_does_not():
    holds, lost = Holds(lambda _: None), Failure(Cause.LOST, "gone")
    finished, unfinished = holds.lease([1, 2])
    holds.end([1])
    holds.end([1, 2], lost)
    finished.hold.check()  # so `result` asks the scheduler again
    holds.end([1, 2])
    assert (finished.hold.status, unfinished.hold.status) == ("finished", "error")


def test_collections_that_optimise_to_the_same_key_can_be_computed_together(client):
    frame = dd.from_pandas(table(), npartitions=3).map_partitions(pd.DataFrame.copy)
    sizes = [frame.v.size, frame.shuffle("v").v.size]
    assert client.compute(sizes, sync=True) == [1_000, 1_000]
