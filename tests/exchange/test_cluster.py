import time
from types import SimpleNamespace

import numpy as np
import pytest
from dask.task_spec import Task, TaskRef

from slackwater import Client, ClusterFull, LocalCluster, TaskMemoryError
from slackwater.core.worker.assembling import Assembling
from slackwater.core.worker.effects import Busy, Copy
from slackwater.exchange.declaring import declare
from slackwater.exchange.rows import chunks, chunks_of
from slackwater.graph import exchanges, grids
from slackwater.protocol.exchanges import Assemble, Directory

GRIDS = grids.Grid(4, 3), grids.Grid(4, 1, members=3)


def piece(source, output, words):
    return np.random.SFC64([source, output]).random_raw(words * (output % 3))


def cut(source, outputs, words):
    return chunks(range(outputs), [piece(source, output, words) for output in range(outputs)])


def join(runs):
    return np.frombuffer(b"".join(chunks_of(runs)), np.uint64)


def is_right(joined, sources, output, words):
    return np.array_equal(joined, np.concatenate([piece(at, output, words) for at in sources]))


def exchange(sources, outputs, words):
    cuts = [Task(None, cut, source, outputs, words) for source in range(sources)]
    graph = declare("x", cuts, {at: (("x", at), join) for at in range(outputs)}, outputs)
    keys = [("right", at) for at in range(outputs)]
    for at, key in enumerate(keys):
        graph[key] = Task(key, is_right, TaskRef(("x", at)), range(sources), at, words)
    return graph, keys


@pytest.fixture(scope="module")
def small():
    cluster = LocalCluster(n_workers=3, threads_per_worker=1, memory_limit="160MiB")
    with cluster, Client(cluster, set_as_default=False) as client:
        yield client


@pytest.mark.parametrize(("grid", "hops"), [(None, 1), *((each, 2) for each in GRIDS)])
@pytest.mark.parametrize("words", [3, 12_001])
def test_outputs_are_in_source_order_from_memory_and_disk(small, monkeypatch, grid, hops, words):
    monkeypatch.setattr(exchanges, "grid_for", lambda *_: grid)
    before = small.ask("status")["totals"]
    assert all(small.get(*exchange(80, 60, words)))
    after = small.ask("status")["totals"]
    size = 80 * 60 * 8 * words
    assert after["tasks_recomputed"] == before["tasks_recomputed"]
    if words > 3:
        assert 1 <= (after["bytes_exchanged"] - before["bytes_exchanged"]) / (hops * size) < 1.1
        assert after["bytes_spilled"] > before["bytes_spilled"]


def test_pieces_larger_than_a_buffer(small):
    assert all(small.get(*exchange(4, 3, 300_001)))


def lopsided(source):
    return chunks(range(9), [bytes(9 << 20 if output == 4 else 999) for output in range(9)])


def size_of(runs):
    return sum(map(len, chunks_of(runs)))


def lopsided_exchange():
    cuts = [Task(None, lopsided, source) for source in range(16)]
    keys = [("x", at) for at in range(9)]
    return declare("x", cuts, {key[1]: (key, size_of) for key in keys}, 9), keys


def test_an_output_that_fits_in_no_memory_is_gathered_on_disk(small):
    assert small.get(*lopsided_exchange()) == [*[16 * 999] * 4, 144 << 20, *[16 * 999] * 4]


def test_an_output_that_fits_nowhere_is_called_skew():
    size = {"threads_per_worker": 1, "memory_limit": "160MiB", "spill_limit": "100MiB"}
    with (
        LocalCluster(n_workers=2, **size) as cluster,
        Client(cluster, set_as_default=False) as client,
        pytest.raises(TaskMemoryError, match=r"144 MiB.*skew"),
    ):
        client.get(*lopsided_exchange())


def slow_cut(source):
    time.sleep(0.05)
    return chunks(range(4), [bytes(1 << 20)] * 4)


@pytest.mark.parametrize("grid", [None, grids.Grid(2, 1)])
def test_an_exchange_that_the_disks_cannot_hold_fails_before_they_fill(monkeypatch, grid):
    monkeypatch.setattr(exchanges, "grid_for", lambda *_: grid)
    cuts = [Task(None, slow_cut, source) for source in range(2_000)]
    graph = declare("x", cuts, {at: (("x", at), len) for at in range(4)}, 4)
    cluster = LocalCluster(
        n_workers=1, threads_per_worker=1, memory_limit="160MiB", spill_limit="300MiB"
    )
    with cluster, Client(cluster, set_as_default=False) as client:
        with pytest.raises(ClusterFull, match=r"shuffle of about 8,0\d\d MiB"):
            client.get(graph, [("x", at) for at in range(4)])
        assert client.submit(abs, -1).result() == 1


def test_readers_stop_asking_a_holder_that_the_scheduler_has_given_up_on():
    copy, effects = Copy(8, 1, 1, busy=Busy.FETCHING), []
    store = SimpleNamespace(assemble=lambda key: copy, effects=effects, stalled={})
    assembling = Assembling(store, None, None)
    old, new = [("frozen:1", [(1, 1)])], [("other:1", [(1, 1)])]
    for event in Directory(7, old), Assemble(8, 7, 0), Directory(7, list(old)), Directory(7, new):
        assembling.handle(event)
    gather, redirect = effects
    assert redirect.former is gather.holders and redirect.holders == new


def test_blocks_on_disk_are_served_though_their_indexes_do_not_fit_the_cache(small, monkeypatch):
    monkeypatch.setattr(exchanges, "grid_for", lambda *_: None)
    cuts = [Task(None, sparse_cut, source) for source in range(120)]
    graph = declare("x", cuts, {at: (("x", at), join) for at in range(1, 9)}, 4_000)
    before = small.ask("status")["totals"]["tasks_recomputed"]
    for at, joined in enumerate(small.get(graph, [("x", at) for at in range(1, 9)]), 1):
        assert is_right(joined, range(120), at, 5)
    assert small.ask("status")["totals"]["tasks_recomputed"] == before


def sparse_cut(source):
    return chunks(range(9), [bytes(3 << 20), *(piece(source, at, 5) for at in range(1, 9))])
