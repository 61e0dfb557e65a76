"""However a future ends, whatever waits for it hears so, and is not itself ended by it."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from copy import copy

import pytest

from slackwater import Client, LocalCluster, as_completed


def never(client):
    return client.submit(abs, 1, workers=["absent"], pure=False)


def test_releasing_a_pending_future_ends_the_waits_for_it_alone(client):
    future, called = never(client), threading.Event()
    twin = copy(future)
    future.add_done_callback(lambda _: called.set())
    ended, pending = as_completed([future], timeout=30), as_completed([twin])
    future.release()
    assert next(ended) is future
    assert called.wait(30)
    assert not pending.has_ready()
    twin.cancel()
    assert pending.has_ready()


def test_a_tasks_stop_iteration_does_not_end_a_loop_silently(client):
    futures = [client.submit(lambda: next(iter(()))), client.submit(abs, -1)]
    with pytest.raises(RuntimeError, match="StopIteration"):
        list(as_completed(futures, with_results=True))


def test_a_tasks_exit_is_yielded_like_any_error(client):
    futures = [client.submit(sys.exit, 0), client.submit(abs, -1)]
    results = dict(as_completed(futures, with_results=True, raise_errors=False))
    assert (results[futures[0]][0], results[futures[1]]) == (SystemExit, 1)


def test_threads_that_submit_one_key_at_once_share_one_task(client):
    together = threading.Barrier(4)

    def submit(_):
        together.wait()
        return client.submit(len, bytes(4_000_000), key="submitted by four threads")

    with ThreadPoolExecutor(4) as threads:
        assert len({future.id for future in list(threads.map(submit, range(4)))}) == 1


def test_closing_a_cluster_ends_its_clients_waits():
    with LocalCluster(n_workers=0) as cluster:
        client = Client(cluster, set_as_default=False)
        future = never(client)
    assert (future.done(), client.status) == (True, "closed")


def test_a_group_of_exceptions_arrives_with_members_that_pickle_badly(client):
    class Declined(Exception):
        def __init__(self, card, reason):
            super().__init__(f"{card}: {reason}")
            self.lock = threading.Lock()

    def pay():
        inner = ExceptionGroup("inner", [Declined(1, "expired")])
        raise ExceptionGroup("outer", [inner, KeyError("k")])

    inner, other = client.submit(pay).exception(60).exceptions
    (declined,) = inner.exceptions
    assert (type(declined), str(declined), repr(other)) == (Declined, "1: expired", "KeyError('k')")
