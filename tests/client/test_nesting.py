"""Tasks that start tasks, on a cluster whose every slot they fill."""

import os
import pickle
import socket
import threading
import time
import warnings
import weakref
from collections import defaultdict
from concurrent.futures import CancelledError
from operator import itemgetter, neg
from types import SimpleNamespace

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater import (
    Client,
    ClusterError,
    Event,
    KilledWorker,
    LimitExceeded,
    Lock,
    Queue,
    get_client,
    get_worker,
    secede,
    worker_client,
)
from tests.cluster.runs import has_ended, note_process
from tests.deploy.processes import eventually


def test_deep_and_wide_nesting_ends(client):
    def fib(n):
        with worker_client() as inner:
            return n if n < 2 else sum(inner.gather(inner.map(fib, [n - 1, n - 2], pure=False)))

    def chain(n):  # which never says that it will wait
        return n and 1 + get_client().submit(chain, n - 1).result()

    assert client.gather(client.map(fib, [7, *[2] * 30], pure=False)) == [13, *[1] * 30]
    assert client.submit(chain, 12).result() == 12


def test_a_seceded_task_leaves_its_slot_to_others(client):
    def meet(ready, go):
        secede()
        ready.put(get_worker().name)
        return go.wait(60)

    ready, go = Queue(client=client), Event(client=client)
    waiting = [client.submit(meet, ready, go, pure=False) for _ in range(5)]
    assert len(ready.get(timeout=60, batch=5)) == 5
    go.set()
    assert all(client.gather(waiting))


def test_a_child_s_error_reaches_the_user_and_cancelling_reaches_the_child(client, tmp_path):
    with pytest.raises(ZeroDivisionError):
        client.submit(lambda: get_client().submit(divmod, 1, 0).result()).result()

    def child():
        note_process(tmp_path / "begun")
        time.sleep(600)

    parent = client.submit(lambda: get_client().submit(child).result())
    eventually((tmp_path / "begun").exists)
    parent.cancel()
    eventually(lambda: has_ended(tmp_path / "begun"), 30)


def test_a_task_s_collections_go_to_the_cluster_only_if_it_asks(client):
    def where(**options):
        return dask.delayed(os.getpid)().compute(**options) == os.getpid()

    assert not client.submit(where, scheduler="distributed").result()
    assert all(client.gather([client.submit(where, workers=each) for each in client.nthreads()]))


@pytest.mark.parametrize("retries", [0, 1])
def test_a_lock_s_waiter_gives_way_to_a_holder_that_needs_its_memory(retries):
    """It has set an event, so it starts again only if it may."""

    def hold(lock, waiting):
        with lock:
            waiting.set()
            Event("filled").wait()
            return np.ones(200 << 20, np.uint8).any()

    def wait(lock, waiting):
        waiting.wait()
        block = np.ones(200 << 20, np.uint8)
        Event("filled").set()
        with lock:
            return block.any()

    with Client(n_workers=1, threads_per_worker=2, memory_limit="448MiB") as client:
        shared = Lock(), Event()
        with warnings.catch_warnings(record=True, action="always") as said:
            futures = [client.submit(hold, *shared), client.submit(wait, *shared, retries=retries)]
            assert [future.result(60) for future in futures] == [True, True]
        assert any("start again" in str(each.message) for each in said) == bool(retries)


def test_futures_within_objects_reach_tasks_as_futures(client):
    def total(array):
        return int(array.sum().compute())

    assert client.submit(total, client.persist(da.ones(10, chunks=2))).result() == 10
    boxed = SimpleNamespace(future=client.submit(neg, 1))
    assert client.submit(lambda box: box.future.result(), boxed).result() == -1
    assert pickle.loads(pickle.dumps(boxed)).future.result() == -1
    assert client.submit(dict, defaultdict(list, a=boxed.future)).result() == {"a": -1}


def test_a_client_that_a_task_makes_is_not_the_next_task_s(client, cluster):
    def connect(address, token):
        Client(address, token=token, name="someone else")

    for worker in client.nthreads():
        client.submit(connect, client.address, cluster.token, workers=worker, pure=False).result()
    assert client.submit(lambda: get_client().name).result() == client.name


def test_a_task_can_return_futures(client):
    outer = client.map(lambda n: get_client().map(neg, [n, n + 10]), range(3))
    assert client.gather(client.gather(outer)) == [[0, -10], [-1, -11], [-2, -12]]
    apart = [
        client.submit(lambda: get_client().submit(neg, 1), workers=worker, pure=False)
        for worker in client.nthreads()
    ]
    assert client.submit(lambda futures: sum(f.result() for f in futures), apart).result() == -2


def test_a_socket_stays_in_its_process_until_it_is_released(client):
    def listen():
        server = socket.create_server(("127.0.0.1", 0))
        return server, server.getsockname()[1]

    pair = client.submit(listen, pure=False)
    server, port = client.submit(itemgetter(0), pair), client.submit(itemgetter(1), pair).result()
    asked = [client.submit(lambda s, _: s.getsockname()[1], server, n) for n in range(8)]
    assert client.gather(asked) == [port] * 8
    with pytest.raises(pickle.PicklingError, match="socket"):
        server.result()
    del pair, server, asked
    with pytest.raises(ConnectionError):
        for _ in range(100):
            socket.create_connection(("127.0.0.1", port)).close()
            time.sleep(0.1)


def test_a_result_that_stayed_in_a_dead_process_is_made_again(client, tmp_path):
    def use(file):
        if not (tmp_path / "crashed").exists():
            (tmp_path / "crashed").touch()
            os._exit(1)
        return file.read()

    (tmp_path / "text").write_text("whole")
    opened = client.submit(open, tmp_path / "text", "rb", buffering=0)
    assert client.submit(use, opened).result(60) == b"whole"


def test_a_task_that_keeps_ending_the_process_of_its_input_fails(client, tmp_path):
    def crash(lock):
        with open(tmp_path / "runs", "a") as runs:
            runs.write("x")
        os._exit(1)

    with pytest.raises(KilledWorker, match="3 times"):
        client.submit(crash, client.submit(threading.Lock, pure=False)).result(60)
    assert (tmp_path / "runs").read_text() == "xxx"


def test_a_result_that_raises_when_it_is_looked_at_fails_only_its_user(client):
    dead = client.submit(lambda: weakref.proxy(threading.Event()), pure=False)
    with pytest.raises(ReferenceError):
        client.submit(lambda event: event.is_set(), dead).result(60)


def test_ranks_run_at_once_and_fail_together(client, tmp_path):
    def rank(number, crash):
        with open(tmp_path / f"{number}-{crash}", "a") as runs:
            runs.write("x")
        while len(list(tmp_path.glob(f"*-{crash}"))) < 2:
            time.sleep(0.01)
        if crash:
            time.sleep(60) if number else os._exit(3)
        return get_worker().address

    workers = list(client.nthreads())
    assert client.gather(client.map_together(rank, [0, 1], workers=workers, crash=False)) == workers
    for future in client.map_together(rank, [0, 1], crash=True):
        assert isinstance(future.exception(30), ClusterError)
    assert {path.read_text() for path in tmp_path.iterdir()} == {"x"}


def test_retry_runs_a_failed_task_and_its_dependents_again(client, tmp_path):
    read = client.submit((tmp_path / "late").read_text)
    length = client.submit(len, read)
    assert isinstance(length.exception(), FileNotFoundError)
    (tmp_path / "late").write_text("abc")
    read.retry()
    assert (length.result(), read.status) == (3, "finished")


def test_restart_ends_only_the_caller_s_work(cluster, client):
    others = client.submit(neg, 1)
    with Client(cluster, set_as_default=False) as mine:
        futures = [mine.submit(neg, 2), mine.submit(divmod, 1, 0), mine.submit(time.sleep, 60)]
        futures[1].exception()
        mine.restart()
        assert [future.status for future in futures] == ["cancelled"] * 3
        with pytest.raises(CancelledError):
            mine.submit(neg, futures[0]).result(30)
        assert mine.submit(neg, 2).result(30) == -2
    assert others.result() == -1


def test_futures_in_a_subclass_of_a_container_become_results(client):
    class Many(list):
        pass

    class Named(dict):
        pass

    futures = Many([Named(a=client.submit(neg, 1))])
    assert client.submit(repr, futures).result() == "[{'a': -1}]"


def test_a_task_can_not_take_the_generators_of_two_processes(client):
    """Nor can it on `distributed`, which would have to pickle one of them."""

    def count(start):
        return (start + step for step in range(3))

    workers = list(client.nthreads())
    left = client.submit(count, 0, workers=workers[0])
    right = client.submit(count, 10, workers=workers[1])
    pairs = client.submit(lambda left, right: list(zip(left, right, strict=True)), left, right)
    with pytest.raises(LimitExceeded, match="can't be pickled"):
        pairs.result(60)
    both = client.submit(lambda: (count(0), count(10)))
    assert client.submit(lambda it: list(zip(*it, strict=True)), both).result(60)[2] == (2, 12)
    with pytest.raises(TypeError, match="generator"):
        pytest.importorskip("distributed.protocol").serialize(count(0), on_error="raise")
