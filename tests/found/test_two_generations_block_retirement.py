"""A restored backup has run a job again, so a worker has two generations of its result."""

import os
import time

import dask
import pytest

from slackwater import wait
from tests.found.backing_up import back_up, restore


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="an heir that has one generation declines the other"
)
def test_the_worker_can_be_retired(fleet):
    gate = fleet.folder / "gate"

    def draw(_):
        while not gate.exists():
            time.sleep(0.05)
        return os.urandom(1000)

    with fleet.start(1, "--recovery-wait=60") as client:
        draws = [dask.delayed(draw)(index) for index in range(2)]
        client.publish_dataset(total=(total := client.compute(draws[0] + draws[1])))
        back_up(fleet, "backup")
        gate.touch()
        total.result(60)
        client.publish_dataset(later=client.submit(abs, -1))
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    assert fleet.stop("w0") == 0
    restore(fleet, "backup")
    fleet.restart("w0")
    wait((client := fleet.client()).get_dataset("total"), timeout=60)
    fleet.worker("w1")
    client.wait_for_workers(2, timeout=60)
    assert fleet.command("retire", "w0").stderr == ""
