"""The futures interface, on a real cluster."""

import collections
import concurrent.futures
import os
import pickle
import sys
import threading
import time
import traceback
import warnings
from collections import namedtuple
from operator import add, neg, truediv
from types import SimpleNamespace

import dask
import numpy as np
import pytest

import slackwater
from slackwater import CancelledError, Client, as_completed, fire_and_forget, progress, wait
from slackwater.client import waiting

Pair = namedtuple("Pair", "left right")


def eventually(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def fail_deep_down(text):
    raise LookupError(text)


def when_there(path, value=None):
    while not os.path.exists(path):
        time.sleep(0.005)
    return value


def fail_twice(folder):
    (folder / str(len(os.listdir(folder)))).touch()
    return 1 / (len(os.listdir(folder)) > 2)


def held_keys(client):
    return {key for keys in client.has_what().values() for key in keys}


def test_futures_nest_in_arguments_and_in_gather(client):
    one, two = client.map(abs, [-1, -2])
    nested = client.submit(lambda x, y: (x, y), [one, {"two": (two,)}], y=Pair(one, 5))
    assert nested.result() == ([1, {"two": (2,)}], Pair(1, 5))
    assert nested.done() and nested.status == "finished"
    shape = {"a": [one, 7], "b": Pair(one, {two}), "c": iter([two])}
    assert client.gather(shape) == {"a": [1, 7], "b": Pair(1, {2}), "c": [2]}
    assert client.gather(one) == 1
    assert client.gather([]) == []


def test_map_takes_several_iterables_keywords_and_keys(client):
    futures = client.map(lambda a, b, c: a + b + c, range(30), iter(range(99)), c=1, batch_size=9)
    assert client.gather(futures) == [2 * i + 1 for i in range(30)]
    assert [f.key for f in client.map(neg, [1, 2], key=["p", ("q", 0)])] == ["p", ("q", 0)]
    assert client.map(neg, [1], key="prefix")[0].key.startswith("prefix-")
    assert client.map(neg, []) == []
    with pytest.raises(ValueError, match="1 keys for 2 calls"):
        client.map(neg, [1, 2], key=["p"])


def test_equal_pure_calls_run_once(client):
    first, second = client.map(os.urandom, [8, 8])
    assert first.result() == second.result() == client.submit(os.urandom, 8).result()
    assert client.submit(os.urandom, 8, pure=False).result() != first.result()
    assert len({client.submit(repr, x).result() for x in (1, 1.0, True, "1", [1], (1,))}) == 6


def test_a_changed_argument_or_closure_is_another_call(client):
    array = np.zeros(100_000)
    before = [client.submit(np.sum, array), client.submit(lambda: array.sum())]
    array += 1
    after = [client.submit(np.sum, array), client.submit(lambda: array.sum())]
    assert client.gather(before + after) == [0, 0, 100_000, 100_000]


def test_an_explicit_key_is_shared_while_it_lives_and_only_by_one_client(client, cluster):
    first = client.submit(neg, 1, key="x")
    assert client.submit(neg, 2, key="x").result() == -1
    with Client(cluster, set_as_default=False) as other:
        assert other.submit(neg, 3, key="x").result() == -3
        assert other.submit(neg, first).result() == 1
    del first
    assert client.submit(neg, 4, key="x").result() == -4


def test_an_exception_arrives_with_its_traceback(client):
    future = client.submit(fail_deep_down, "no such row")
    with pytest.raises(LookupError, match="no such row") as raised:
        client.submit(neg, future).result()
    assert "fail_deep_down" in "".join(traceback.format_tb(raised.tb))
    assert isinstance(future.exception(), LookupError)
    assert future.status == "error"
    assert "fail_deep_down" in "".join(traceback.format_tb(future.traceback()))


def test_gather_can_skip_failures(client):
    futures = client.map(truediv, [1, 1, 1], [1, 0, 2])
    assert client.gather(futures, errors="skip") == [1, 0.5]
    with pytest.raises(ZeroDivisionError):
        client.gather(futures)


def test_retries(client, tmp_path):
    assert client.submit(fail_twice, tmp_path, retries=2).result() == 1


def test_what_cannot_be_pickled_is_named_and_nothing_else_is_lost(client):
    kept = client.submit(neg, 5)
    with pytest.raises(pickle.PicklingError, match="lock"):
        client.map(str, [*range(300), threading.Lock()])
    assert kept.result() == -5


def test_large_values_go_both_ways_and_come_back_writable(client):
    array = np.random.default_rng(0).random(2_000_000)
    results = client.gather(client.map(add, [1, 2, 3], [array] * 3))
    for number, result in enumerate(results, 1):
        assert np.array_equal(result, array + number)
        result[0] = 0


def test_tasks_go_to_the_chosen_worker(client):
    for url, worker in client.scheduler_info()["workers"].items():
        for choice in (url, [worker["name"]]):
            future = client.submit(np.ones, 1000, workers=choice, pure=False)
            wait(future)
            assert url in client.who_has(future)[future.key]
    assert client.submit(neg, 8, workers="nobody", allow_other_workers=True).result() == -8


def test_a_dropped_future_frees_its_data(client):
    future = client.submit(np.ones, 100_000, key="to-be-dropped")
    wait(future)
    assert "to-be-dropped" in held_keys(client)
    del future
    eventually(lambda: "to-be-dropped" not in held_keys(client))


def test_cancel_stops_running_tasks_and_their_dependents(client, tmp_path):
    def hang(index):
        (tmp_path / str(index)).touch()
        time.sleep(1000)

    hanging = [client.submit(hang, i, workers=url) for i, url in enumerate(client.nthreads())]
    dependent = client.submit(neg, hanging[0])
    eventually(lambda: len(os.listdir(tmp_path)) == 2)
    client.cancel(hanging)
    assert all(future.cancelled() for future in hanging)
    with pytest.raises(CancelledError):
        dependent.result()
    with pytest.raises(CancelledError):
        wait(hanging)
    assert list(client.run(neg, 1).values()) == [-1, -1]


def test_timeouts_leave_the_future_usable(client, tmp_path):
    slow = client.submit(when_there, tmp_path / "go", 3)
    for call in (slow.result, slow.exception, lambda timeout: wait(slow, timeout)):
        with pytest.raises(TimeoutError):
            call(timeout="10ms")
    with pytest.raises(TimeoutError):
        next(as_completed([slow], timeout=0.01))
    (tmp_path / "go").touch()
    assert slow.result() == 3


def test_wait_and_as_completed_follow_the_order_of_ending(client, tmp_path):
    one, two = client.nthreads()
    slow = client.submit(when_there, tmp_path / "go", "slow", workers=one)
    quick = client.submit(str, "quick", workers=two)
    assert wait([slow, quick], return_when="FIRST_COMPLETED") == ({quick}, {slow})
    ending = as_completed([slow, quick], with_results=True)
    assert next(ending) == (quick, "quick")
    assert (ending.count(), ending.next_batch(block=False)) == (1, [])
    ending.add(client.submit(add, slow, "er"))
    (tmp_path / "go").touch()
    assert [result for batch in ending.batches() for _, result in batch] == ["slow", "slower"]
    assert ending.is_empty()


def test_as_completed_can_hand_errors_over(client):
    future = client.submit(fail_deep_down, "x")
    ((_, (kind, _, _)),) = as_completed([future], with_results=True, raise_errors=False)
    assert kind is LookupError
    with pytest.raises(LookupError):
        list(as_completed([future], with_results=True))


def test_a_callback_can_use_the_client(client):
    seen = concurrent.futures.Future()
    client.submit(neg, 11).add_done_callback(lambda future: seen.set_result(future.result()))
    assert seen.result(30) == -11


def test_fire_and_forget_outlives_its_client(cluster, tmp_path):
    with Client(cluster, set_as_default=False) as client:
        gate = client.submit(when_there, tmp_path / "go", "done")
        fire_and_forget(client.submit((tmp_path / "out").write_text, gate))
    (tmp_path / "go").touch()
    eventually((tmp_path / "out").exists)


def test_scatter_keeps_its_shape_and_makes_two_copies(client):
    array = client.scatter(np.arange(100_000))
    assert len(client.who_has(array)[array.key]) == 2
    assert client.submit(np.sum, array).result() == np.arange(100_000).sum()
    again, other = client.scatter(np.arange(100_000)), client.scatter(np.arange(9), hash=False)
    assert again.id == array.id != other.id
    assert client.gather(client.scatter((1, "b", 1), broadcast=True)) == (1, "b", 1)
    old, new = client.scatter({"k": 1}), client.scatter({"k": 2})
    assert client.gather([old, new]) == [{"k": 1}, {"k": 2}]
    url = next(iter(client.nthreads()))
    placed = client.scatter(b"x" * 5000, workers=url)
    assert url in client.who_has(placed)[placed.key]


def test_replicate_and_rebalance(client):
    future = client.submit(np.ones, 50_000)
    client.replicate(future)
    assert sorted(client.who_has()[future.key]) == sorted(client.nthreads())
    client.rebalance()
    assert future.result().sum() == 50_000
    with pytest.raises(ValueError, match="no worker called 'nobody'"):
        client.replicate(future, workers=["nobody"])


def test_run_reaches_each_worker(client):
    pids = client.run(os.getpid)
    assert set(pids) == set(client.ncores()) and len(set(pids.values())) == 2
    errors = client.run(fail_deep_down, "x", on_error="return")
    assert [type(error) for error in errors.values()] == [LookupError] * 2
    with pytest.raises(LookupError):
        client.run(fail_deep_down, "x")


def test_upload_file_adds_and_replaces_a_module(client, tmp_path):
    def ask():
        import uploaded_for_a_test

        return uploaded_for_a_test.ANSWER

    for answer in (1, 2):
        (tmp_path / "uploaded_for_a_test.py").write_text(f"ANSWER = {answer}")
        client.upload_file(tmp_path / "uploaded_for_a_test.py")
        assert list(client.run(ask).values()) == [answer] * 2
    with (tmp_path / "big.zip").open("wb") as file:
        file.truncate((256 << 20) + 1)
    with pytest.raises(ValueError, match="over 256 MiB"):
        client.upload_file(tmp_path / "big.zip")


def test_a_pure_call_runs_again_after_an_edit_is_uploaded(client, tmp_path):
    def ask():
        import edited_for_a_test

        return edited_for_a_test.ANSWER

    held = [client.submit(ask)]
    assert isinstance(held[0].exception(), ImportError)
    for answer in (1, 2, 2):
        (tmp_path / "edited_for_a_test.py").write_text(f"ANSWER = {answer}")
        client.upload_file(tmp_path / "edited_for_a_test.py")
        held.append(client.submit(ask))
        assert held[-1].result() == answer
    assert held[-1].key == held[-2].key


def test_the_executor(client, tmp_path):
    with client.get_executor(pure=False) as executor:
        assert list(executor.map(add, [1, 2], [3, 4])) == [4, 6]
        assert isinstance(executor.submit(fail_deep_down, "x").exception(), LookupError)
        assert executor.submit(dict, key=1).result() == {"key": 1}
        assert executor.submit(when_there, tmp_path / "never").cancel()
    with pytest.raises(RuntimeError):
        executor.submit(neg, 1)


def test_prints_and_warnings_reach_the_user(client, capsys):
    def chatter():
        print("to stdout")
        print("to stderr", file=sys.stderr)
        warnings.warn("careful", RuntimeWarning, stacklevel=1)

    with pytest.warns(RuntimeWarning, match="careful"):
        client.submit(chatter).result()
    assert tuple(capsys.readouterr()) == ("to stdout\n", "to stderr\n")


def test_progress_counts_each_group(client, capsys):
    progress(client.map(neg, range(7), key="[red]"), client.submit(fail_deep_down, "x"))
    shown = capsys.readouterr().out
    assert "7/7" in shown and "(1 failed)" in shown and "red]" in shown


def test_progress_in_a_notebook_updates_without_blocking(client, monkeypatch, tmp_path):
    pages = []

    def display(page, **_):
        pages.append(page["text/html"])
        return SimpleNamespace(update=display)

    monkeypatch.setitem(sys.modules, "IPython.display", SimpleNamespace(display=display))
    future = client.submit(when_there, tmp_path / "go", key="a<b")
    progress(future, notebook=True, group_by=str)
    assert "a&lt;b" in pages[0] and "0/1" in pages[0]
    (tmp_path / "go").touch()
    eventually(lambda: "1/1" in pages[-1])


def test_threads_share_a_client(client):
    def chain(start):
        future = start
        for _ in range(50):
            future = client.submit(add, future, 1)
        return future.result()

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        assert list(pool.map(chain, [0, 0, 10, 10])) == [50, 50, 60, 60]


def test_the_cluster_describes_itself(client):
    info = client.scheduler_info()
    assert (info["n_workers"], info["total_threads"]) == (2, 2)
    assert client.get_versions(check=True)["workers"].keys() == info["workers"].keys()
    assert client.dashboard_link == client.cluster.dashboard_link
    with pytest.raises(TimeoutError, match="only 2 of 3"):
        client.wait_for_workers(3, timeout=0.05)
    assert client.get({"a": (neg, 1), "b": (neg, "a")}, "b") == 1
    assert client.report()["job"]["tasks"] == 2


@pytest.mark.parametrize(
    ("name", "call"),
    [
        ("resources", lambda c: c.submit(neg, 1, resources={"GPU": "many"})),
        ("actor", lambda c: c.map(neg, [1], actor=True)),
        ("retrys", lambda c: c.get({"x": 1}, "x", retrys=2)),
        ("security'; use the .*token", lambda c: Client(c.address, security=True)),
        ("n_workers", lambda c: Client(c.address, n_workers=2)),
        ("nanny", lambda c: c.run(neg, 1, nanny=True)),
        ("close_workers", lambda c: c.retire_workers(["x"], close_workers=False)),
        ("priority", lambda c: c.submit(neg, 1, priority="high")),
        ("log_event; use a Queue", lambda c: c.log_event("topic", 1)),
        ("SSHCluster; use", lambda c: slackwater.SSHCluster),
    ],
)
def test_what_is_not_supported_is_refused_by_name(client, name, call):
    with pytest.raises((TypeError, ValueError, AttributeError, ImportError), match=name):
        call(client)


def test_a_client_alone_starts_and_stops_its_own_cluster():
    with Client(n_workers=2, threads_per_worker=1, memory_limit="128MiB") as client:
        assert slackwater.get_client() is slackwater.get_client(client.address) is client
        leaving, staying = client.nthreads()
        future = client.submit(os.urandom, 100_000, workers=leaving, allow_other_workers=True)
        before = future.result()
        assert list(client.retire_workers([leaving])) == [leaving]
        assert client.who_has(future) == {future.key: [staying]}
        assert future.result() == before
    assert client.cluster.status == "closed"
    with pytest.raises(ValueError, match="no default client"):
        slackwater.get_client()


def test_arguments_that_share_an_object_still_do(client):
    rows, one = [[1]], client.submit(abs, 1)
    assert client.submit(lambda a, n, b: a[0] is b and n, rows, one, b=rows[0]).result() == 1
    assert client.submit(lambda a, b: a is b, *[[one]] * 2).result()
    assert all(client.gather(client.map(lambda _, a, b: a is b, range(2), a=rows, b=rows)))
    assert client.compute(dask.delayed(lambda a, n, b: a is b)(rows, 1, rows)).result()


def test_scatter_looks_only_into_plain_containers(client):
    pair = collections.namedtuple("Pair", "a b")(1, 2)
    assert client.gather(client.scatter(pair)) == pair and client.scatter(pair).b.result() == 2
    assert client.scatter(collections.Counter("aab")).result() == {"a": 2, "b": 1}


def test_as_completed_yields_a_cancelled_future_with_its_error(client):
    future = client.submit(time.sleep, 30, pure=False)
    results = as_completed([future], with_results=True)
    future.cancel()
    assert [type(result) for _, result in results] == [CancelledError]


def test_a_scheduler_file_has_all_that_a_client_needs(client, tmp_path):
    client.write_scheduler_file(tmp_path / "scheduler.json")
    with Client(scheduler_file=tmp_path / "scheduler.json", set_as_default=False) as other:
        assert (other.address, other.submit(neg, 1).result()) == (client.address, -1)


def test_tasks_take_turns_for_a_resource():
    def span(_):
        return time.monotonic(), time.sleep(0.05) or time.monotonic()

    options = {"threads_per_worker": 3, "memory_limit": "256MiB", "resources": {"GPU": 1}}
    with Client(n_workers=1, **options) as client:
        with dask.annotate(resources={"GPU": 1}):
            annotated = [dask.delayed(span)(n) for n in range(3)]
        futures = client.map(span, range(3), resources={"GPU": 1}) + client.compute(annotated)
        moments = [moment for pair in sorted(client.gather(futures)) for moment in pair]
    assert moments == sorted(moments)


def test_as_completed_fetches_results_together_within_a_bound(client, monkeypatch):
    fetches, collect = [], waiting.collect
    monkeypatch.setattr(waiting, "AHEAD_BYTES", 250_000)
    monkeypatch.setattr(
        waiting, "collect", lambda *a, **k: fetches.append(collect(*a, **k)) or dict(fetches[-1])
    )
    sizes = [*range(20), -1, *range(100_000, 100_004)]
    futures = client.map(bytes, sizes)
    wait(futures)
    pairs = as_completed(futures, with_results=True, raise_errors=False)
    assert [len(r) if f.status == "finished" else -1 for f, r in pairs] == sizes
    assert list(map(len, fetches)) == [22, 2]
