"""A client that takes results one at a time holds few of them, and the cluster keeps its pace."""

import tracemalloc

import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater import Event, as_completed, get_client, wait
from slackwater.client import executor, waiting
from slackwater.graph.gathering import Gathering
from tests.deploy.processes import eventually

FRAME = pd.DataFrame({"n": range(100), "text": [f"t{each % 7}" for each in range(100)]})


@pytest.mark.parametrize("prefetch", [0, 2, 50])
def test_batches_are_a_frames_partitions_in_order(client, prefetch):
    frame = dd.from_pandas(FRAME, npartitions=7).query("n < 20 or n > 50")
    frame = frame.shuffle("text", shuffle_method="tasks")
    expected = [each.compute(scheduler="sync") for each in frame.to_delayed()]
    for batch, part in zip(client.iter_batches(frame, prefetch), expected, strict=True):
        pd.testing.assert_frame_equal(batch, part)


@pytest.mark.parametrize("chunks", [(4,), (4, -1), (4, 2), (4, 2, 3)])
def test_batches_of_an_array_are_whole_rows(client, chunks):
    whole = np.random.default_rng(0).random((10, 5, 4)[: len(chunks)])
    batches = list(client.iter_batches(da.from_array(whole, chunks) + 0))
    assert [len(each) for each in batches] == [4, 4, 2]
    assert np.array_equal(np.concatenate(batches), whole)


def test_batches_of_a_bag_are_lists_even_in_a_task(client):
    def read():
        bag = db.from_sequence(range(6), npartitions=3).map(str)
        return list(get_client().iter_batches(bag))

    assert client.submit(read).result() == [["0", "1"], ["2", "3"], ["4", "5"]]


def test_a_failed_batch_raises_in_its_turn(client):
    batches = client.iter_batches(db.from_sequence([1, 0, 2], npartitions=3).map(lambda n: 2 // n))
    assert next(batches) == [2]
    with pytest.raises(ZeroDivisionError):
        next(batches)


@pytest.fixture
def after(client, request):
    """The name of an event that is set once the test has ended."""
    yield request.node.name
    Event(request.node.name, client=client).set()


def test_leaving_the_loop_lets_go_of_the_rest_but_not_of_the_users_own(client, after):
    kept = client.persist(dd.from_pandas(FRAME, npartitions=5))
    before = set(client.futures)  # of which earlier tests' may yet go
    never = db.from_sequence([0, 1], npartitions=2).map(lambda n: n and Event(after).wait())
    for collection in never, kept:
        batches = client.iter_batches(collection)
        next(batches)
        batches.close()
    eventually(lambda: set(client.futures) <= before)  # a fetch that is under way ends first
    own = {future.key for future in client.futures_of(kept)}
    assert len(own) == 5 and own <= set(client.futures)
    assert client.compute(kept.n.sum()).result() == FRAME.n.sum()


@pytest.mark.parametrize("value", [FRAME, [1], da.ones(3).sum()], ids=["pandas", "list", "scalar"])
def test_what_has_no_batches_is_refused(client, value):
    with pytest.raises(TypeError, match="iter_batches"):
        client.iter_batches(value)


def test_an_executors_map_leaves_most_results_on_the_cluster(client, monkeypatch):
    monkeypatch.setattr(executor, "AHEAD_BYTES", 1 << 20)
    tracemalloc.start()
    try:
        with client.get_executor() as pool:
            results = pool.map(lambda n: np.random.default_rng(n).random(1 << 17), range(40))
        for number, result in enumerate(results):
            assert np.array_equal(result, np.random.default_rng(number).random(1 << 17))
        assert number == 39 and tracemalloc.get_traced_memory()[1] < 10 << 20
    finally:
        tracemalloc.stop()


def test_an_executors_map_raises_in_turn_and_times_out(client, monkeypatch, after):
    monkeypatch.setattr(executor, "AHEAD_BYTES", -1)
    results = client.get_executor().map(lambda a, b: a // b, [4, 4, 4], [2, 0])
    assert next(results) == 2
    with pytest.raises(ZeroDivisionError):
        next(results)
    with client.get_executor() as pool, pytest.raises(TimeoutError):
        next(pool.map(lambda _: Event(after).wait(), [0], timeout=0))


def test_arrays_that_share_chunks_are_each_filled(client):
    x = da.random.default_rng(0).random((6, 7), chunks=(4, 3))
    masked = da.ma.masked_greater(x, 0.5)
    several = x, x, masked, x.to_delayed()[0, 0], x.astype("f4").T
    computed = da.compute(*several)
    for got, expected in zip(computed, da.compute(*several, scheduler="sync"), strict=True):
        assert (type(got), got.dtype, got.strides) == (
            type(expected),
            expected.dtype,
            expected.strides,
        )
        assert got.tobytes() == expected.tobytes()


def test_a_join_keeps_none_of_its_chunks():
    def get(expression, keys, **_):
        gathering = Gathering(expression.__dask_graph__(), list(da.core.flatten(keys)))
        values.update({key: np.ones(2) for key in gathering.keys})
        return [gathering.join(values)[key] for key in keys]

    values = {}
    assert da.ones(6, chunks=2).compute(scheduler=get).sum() == 6
    assert len(values) == 1


def test_as_completed_fetches_each_large_result_once(client, monkeypatch):
    futures = client.map(lambda n: np.full(1 << 17, n) + np.arange(1 << 17), range(9))
    wait(futures)
    monkeypatch.setattr(waiting, "AHEAD_BYTES", 5 << 19)
    fetch, asked = client.link.transfers.fetch, []
    monkeypatch.setattr(
        client.link.transfers, "fetch", lambda v, to: asked.append(v) or fetch(v, to)
    )
    results = as_completed(futures, with_results=True)
    assert next(results)[1][0] == 0 and list(map(len, asked)) == [2, 2]
    assert [result[0] for _, result in results] == list(range(1, 9))
    assert list(map(len, asked)) == [2, 2, 2, 2, 1]
