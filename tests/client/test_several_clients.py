"""Several clients in one process, in its threads, and in its forks."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import dask
import pytest
from dask.base import get_scheduler

from slackwater import Client, Event, LocalCluster, Lock, Queue, Variable


@pytest.fixture(scope="module")
def elsewhere():
    with LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="384MiB") as cluster:
        yield cluster


def in_another_thread(function):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function).result()


def who_is_meant():
    return Client.current(), get_scheduler().__self__


def test_shared_objects_stay_with_their_cluster(cluster, elsewhere):
    with Client(cluster) as home:
        queue, variable, event, lock = Queue(), Variable(), Event(), Lock()
        with Lock(lock.name, home), Client(elsewhere):
            queue.put(1)
            variable.set(2)
            event.set()
            assert not lock.acquire(blocking=False)
        assert Queue(queue.name).get(batch=True) == [1]
        assert Variable(variable.name).get() == 2
        assert Event(event.name).is_set()


def test_a_lock_outlasts_a_client_that_was_the_newest_when_it_was_taken(cluster):
    with Client(cluster):
        lock = Lock()
        with Client(cluster):
            lock.acquire()
        assert lock.locked()


def test_a_shared_object_finds_another_client_once_its_own_is_closed(cluster):
    with Client(cluster):
        (event := Event()).set()
    with Client(cluster):
        assert event.is_set()
        event.clear()


def test_a_fetched_queue_is_of_the_cluster_that_it_came_from(client, elsewhere):
    with Client(elsewhere):
        assert client.submit(Queue, "fetched").result().client is client


def test_a_compute_does_not_divert_other_threads(client, elsewhere):
    seen = []

    def optimise(graph, keys, **_):
        seen.append((who_is_meant(), in_another_thread(who_is_meant)))
        return graph

    with Client(elsewhere) as default, dask.config.set(delayed_optimize=optimise):
        assert client.compute(dask.delayed(abs)(-1)).result() == 1
    assert set(seen) == {((client, client), (default, default))}


def test_as_current_is_local_to_its_thread(client, elsewhere):
    with Client(elsewhere) as default, client.as_current():
        assert who_is_meant() == (client, client)
        assert in_another_thread(who_is_meant) == (default, default)
        with dask.config.set(scheduler="sync"):
            assert get_scheduler() is dask.get


FORKING = """
import asyncio, multiprocessing, sys
import dask
from slackwater import Client, wait

def connect(**options):
    return Client(sys.argv[1], token=sys.argv[2], **options)

async def ask():
    async with connect(asynchronous=True) as client:
        assert await client.submit(abs, -3) == 3

def awaits():
    asyncio.run(ask())

def borrows():
    with connect():
        assert (kept + 1).compute() == 3

awaits()
with connect():
    wait(kept := dask.delayed(abs)(-2).persist())
    child = multiprocessing.get_context("fork").Process(target=globals()[sys.argv[3]])
    child.start()
    child.join(60)
    child.kill()
sys.exit(child.exitcode != 0)
"""


@pytest.mark.parametrize("work", ["awaits", "borrows"])
def test_a_forked_child_can_have_a_client(cluster, work):
    command = [sys.executable, "-c", FORKING, cluster.scheduler_address, cluster.token, work]
    assert subprocess.run(command, timeout=120).returncode == 0
