"""Executors in tasks and under Ctrl-C, and errors that must name their cause."""

import concurrent.futures
import functools
import sys

import cloudpickle
import dask
import pytest

from slackwater import DataLost, Future, get_client

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.mark.parametrize("way", ["map", "result", "wait"])
def test_a_task_gives_up_its_slot_for_its_executors_calls(client, way):
    def parent(worker):
        with get_client().get_executor(workers=[worker], pure=False) as executor:
            if way == "map":
                return sum(executor.map(abs, [-1, -2]))
            calls = [executor.submit(abs, each) for each in (-1, -2)]
            if way == "wait":
                concurrent.futures.wait(calls)
            return sum(each.result() for each in calls)

    worker = min(client.nthreads())
    assert client.submit(parent, worker, workers=[worker]).result(60) == 3


def test_an_executor_shuts_down_after_ctrl_c_in_a_submission(client, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    executor = client.get_executor()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Future, "watch", interrupt)
        executor.submit(abs, -1)
    assert not executor._unfinished  # which `shutdown` would wait for
    executor.shutdown()


def test_a_cached_function_that_no_worker_can_import_goes_by_value(client):
    @functools.lru_cache(maxsize=77)
    def fibonacci(n):
        return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)

    assert client.submit(fibonacci, 60).result(60) == 1548008755920
    assert client.submit(lambda: fibonacci.cache_info().maxsize).result(60) == 77


def test_errors_name_another_cluster_and_a_closed_client(client, fleet):
    other = fleet.start(workers=1)
    kept = other.persist(dask.delayed(abs)(-1))
    with pytest.raises(DataLost, match="another cluster"):
        client.compute(kept + 1).result(60)
    other.close()
    with pytest.raises(ValueError, match="client is closed"):
        kept.compute(scheduler="sync")
