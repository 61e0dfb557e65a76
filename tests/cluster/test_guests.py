"""Beside a tied plugin, a child that has nowhere else to run does so in its parent's process."""

import os
import threading

import dask
import numpy as np
import pytest

from slackwater import (
    Event,
    KilledWorker,
    WorkerPlugin,
    fire_and_forget,
    get_client,
    get_worker,
    rejoin,
    secede,
)
from tests.cluster.rig import MIB, Rig


class Audit(WorkerPlugin):
    name = "audit"

    def setup(self, worker):
        worker.rows = []

    def teardown(self, worker):
        pass


@pytest.fixture(scope="module")
def client():
    with Rig(1, slots=1, cap=1024 * MIB) as rig:
        rig.client.register_plugin(Audit())
        yield rig.client


def as_child(client, function, *args, **options):
    def parent():
        return get_client().submit(function, *args, pure=False, **options).result()

    return client.submit(parent, pure=False).result(120)


def fibonacci(n):
    get_worker().rows.append(n)
    if n < 2:
        return n
    client = get_client()
    secede()
    parts = client.gather([client.submit(fibonacci, n - less, pure=False) for less in (1, 2)])
    rejoin()
    return sum(parts)


def test_all_descendants_reach_the_one_plugin(client):
    client.run(lambda dask_worker: dask_worker.rows.clear())
    assert client.submit(fibonacci, 5).result(120) == 5
    assert list(client.run(lambda dask_worker: len(dask_worker.rows)).values()) == [15]


def test_children_take_and_give_what_any_task_may(client):
    def parent():
        inner = get_client()
        array = inner.submit(np.ones, MIB)
        total = inner.compute(dask.delayed(int)(dask.delayed(np.sum)(array)))
        future = inner.submit(lambda: get_client().submit(abs, -3))
        name = inner.submit(lambda: get_worker().get_current_task(), key="named")
        error = inner.submit(divmod, 1, 0).exception()
        return total.result(), future.result().result(), name.result(), type(error)

    assert client.submit(parent).result(120) == (MIB, 3, "named", ZeroDivisionError)


def test_a_parent_computes_a_shuffle(client):
    def parent():
        import dask.dataframe as dd
        import pandas as pd

        get_client()
        frame = dd.from_pandas(pd.DataFrame({"a": np.arange(1000) % 7}), npartitions=4)
        return frame.shuffle("a").compute().a.sort_values().tolist()

    assert client.submit(parent).result(120) == sorted(np.arange(1000) % 7)


def test_a_parent_goes_on_while_its_child_waits_for_it(client):
    def parent():
        inner = get_client()
        waiting = inner.submit(lambda: (Event("begun").set(), Event("go").wait(120))[1])
        secede()
        Event("begun").wait(120)
        Event("go").set()
        return waiting.result()

    assert client.submit(parent).result(120) is True


def test_a_parent_ends_after_the_child_that_it_has_left_running(client):
    def child():
        Event("running").set()
        Event("left").wait(120)
        get_worker().rows.append("left")

    def parent():
        fire_and_forget(get_client().submit(child))
        secede()
        Event("running").wait(120)
        Event("left").set()

    client.submit(parent).result(120)
    assert client.submit(lambda: get_worker().rows[-1], pure=False).result(120) == "left"


def test_a_result_that_cannot_leave_fails_and_names_the_cause(client):
    with pytest.raises(RuntimeError, match=r"plugin.*picklable.*scope"):
        as_child(client, threading.Lock)


def test_a_guests_retries_do_not_repeat_its_once_child(client):
    def child():
        with dask.annotate(once=True):
            get_client().submit(lambda: get_worker().rows.append("once")).result()
        raise KeyError

    with pytest.raises(KeyError):
        as_child(client, child, retries=2)
    assert client.submit(lambda: get_worker().rows.count("once")).result(120) == 1


@pytest.mark.filterwarnings("ignore:a task was stopped", "ignore:a teardown")
def test_a_once_child_that_ends_the_process_fails_its_parent(tmp_path):
    def crash():
        with (tmp_path / "runs").open("a") as file:
            file.write("x")
        os._exit(1)

    def parent():
        with dask.annotate(once=True):
            return get_client().submit(crash).result()

    with Rig(1, slots=2) as rig:
        rig.client.register_plugin(Audit())
        with pytest.raises(KilledWorker, match="could repeat crash"):
            rig.client.submit(parent).result(120)
    assert (tmp_path / "runs").read_text() == "x"


def test_children_of_parents_on_every_worker_reach_their_own():
    def parent(number):
        return get_client().submit(lambda: get_worker().rows.append(number) or number).result()

    with Rig(2, slots=2) as rig:
        rig.client.register_plugin(Audit())
        assert rig.client.gather(rig.client.map(parent, range(3))) == [0, 1, 2]
        rows = rig.client.run(lambda dask_worker: dask_worker.rows).values()
        assert sorted(row for each in rows for row in each) == [0, 1, 2]
