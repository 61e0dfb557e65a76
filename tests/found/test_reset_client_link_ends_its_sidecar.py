"""A client's connections to the scheduler are reset once, as by a proxy that restarts."""

import contextlib
import os
import threading

import dask.array as da
import numpy as np
import pytest

from slackwater import ClusterError
from tests.deploy.processes import eventually


@contextlib.contextmanager
def midway(fleet, is_reset):
    """Gives a function for the cluster, which waits at its first call until the reset is over."""
    began, go_on = fleet.folder / "began", fleet.folder / "go on"

    def wait_here():
        began.touch()
        eventually(go_on.exists)

    def interrupt():
        try:
            eventually(began.exists)
            if is_reset:
                fleet.wires["client"].reset()
        finally:
            go_on.touch()

    thread = threading.Thread(target=interrupt)
    thread.start()
    try:
        yield wait_here
    finally:
        began.touch()
        thread.join()


@pytest.mark.parametrize("is_reset", [False, True])
def test_xgboost_trains_through_a_reset(fleet, is_reset):
    xgboost = pytest.importorskip("xgboost")
    boosting = pytest.importorskip("xgboost.dask")
    fleet.start(workers=2, cap="1GiB")
    with fleet.client(wired_as="client", set_as_default=True) as client:
        x = da.from_array(np.random.default_rng(0).random((400, 3)), chunks=(100, 3)).persist()
        matrix = boosting.DaskDMatrix(client, x, x[:, 0])
        with midway(fleet, is_reset) as wait_here:

            class Waits(xgboost.callback.TrainingCallback):
                def after_iteration(self, *_):
                    wait_here()
                    return False

            trained = boosting.train(client, {}, matrix, 30, callbacks=[Waits()])
    assert trained["booster"].num_boosted_rounds() == 30


@pytest.mark.parametrize("is_reset", [False, True])
def test_the_process_beside_the_scheduler_outlasts_a_reset(fleet, is_reset):
    fleet.start(workers=0)
    client = fleet.client(wired_as="client")
    first = client.run_on_scheduler(os.getpid)
    if is_reset:
        fleet.wires["client"].reset()

    def again():
        with contextlib.suppress(ClusterError):
            return client.run_on_scheduler(os.getpid)

    assert eventually(again) == first


def test_a_call_runs_once_through_a_reset(fleet):
    fleet.start(workers=0)
    client, calls = fleet.client(wired_as="client"), fleet.folder / "calls"
    with midway(fleet, True) as wait_here:

        def note():
            with calls.open("a") as file:
                file.write("called")
            wait_here()
            return 7

        assert client.run_on_scheduler(note) == 7
    assert calls.read_text() == "called"
