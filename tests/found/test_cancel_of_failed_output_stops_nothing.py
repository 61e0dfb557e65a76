"""Cancelling a graph's output stops its inner tasks, even if another of them has raised."""

import time

import dask
import pytest

from slackwater import wait
from tests.deploy.processes import eventually


@pytest.mark.parametrize("raises", [False, True])
def test_cancelling_a_failed_output_stops_its_inner_tasks(fleet, raises):
    client = fleet.start(2)
    began = fleet.folder / "began"

    def endless():
        began.touch()
        while True:
            time.sleep(0.05)

    def other():
        while not began.exists():
            time.sleep(0.05)
        return 1 / (not raises)

    with dask.annotate(workers=["w0"]):
        first = dask.delayed(endless)()
    with dask.annotate(workers=["w1"]):
        second = dask.delayed(other)()
    output = client.compute(first + second)
    eventually(began.exists)
    if raises:
        wait(output, timeout=60)
    output.cancel()
    assert client.submit(abs, -1, workers=["w0"]).result(15 if raises else 60) == 1
