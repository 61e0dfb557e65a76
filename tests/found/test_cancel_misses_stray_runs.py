"""A cancellation must stop a job's running tasks, whatever fault came just before it."""

import time

import dask
import pytest

from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually

PATIENCE = 15  # a cancelled task has 5 s to unwind


def endless_task(fleet):
    started = fleet.folder / "started"

    def endless():
        started.touch()
        while True:
            time.sleep(0.02)

    return endless, started


@pytest.mark.parametrize("away", ["scheduler", "w0"])
def test_cancelling_an_output_stops_inner_tasks_once_they_can_be_reached(fleet, away):
    client = fleet.start(2)
    endless, started = endless_task(fleet)
    with dask.annotate(workers=["w0"]):
        inner = dask.delayed(endless)()
    output = client.compute(dask.delayed(max)(inner, dask.delayed(abs)(inner)))
    eventually(started.exists)
    client.submit(abs, -1, workers=["w1"]).result(60)
    fleet.freeze("w0")
    if away == "scheduler":
        fleet.restart("scheduler")  # which waits for w0, so the cancellation comes in its recovery
    else:
        given_up(client, "w0")
    client.cancel([output])
    fleet.thaw("w0")
    assert client.submit(abs, -2, workers=["w0"]).result(PATIENCE) == 2


def test_cancelling_a_job_after_a_restart_stops_tasks_whose_futures_were_dropped(fleet):
    client = fleet.start(1)
    endless, started = endless_task(fleet)
    future = client.submit(endless)
    eventually(started.exists)
    (job,) = fleet.status()["jobs"]
    del future
    client.publish_dataset(later=1)  # so that the release is on disk
    fleet.status()
    fleet.restart("scheduler")
    eventually(lambda: client.ask("workers") and not client.ask("status")["recovering"])
    fleet.command("cancel", job["id"])
    assert client.submit(abs, -2).result(PATIENCE) == 2
