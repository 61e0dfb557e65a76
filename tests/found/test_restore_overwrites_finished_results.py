"""A backup has a job unfinished. Its second run must leave the results of the first."""

import os
import time

import dask
import pytest

from slackwater import wait
from tests.found.backing_up import back_up, restore


@pytest.mark.parametrize(
    ("restores", "then"), [(False, ""), (True, ""), (True, "restart"), (True, "retire")]
)
def test_the_newer_folder_still_finds_its_results(fleet, restores, then):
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
        value = total.result(60)
        client.publish_dataset(later=client.submit(abs, -1))
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    assert fleet.stop("w0") == 0
    if restores:
        restore(fleet, "backup")
    fleet.restart("w0")
    with fleet.client() as client:
        wait(client.get_dataset("total"), timeout=60)
        if then == "restart":
            assert fleet.stop("w0") == 0
            fleet.restart("w0")
        elif then == "retire":
            for name in ("w1", "w2"):
                fleet.worker(name)
            client.wait_for_workers(3, timeout=60)
            assert fleet.command("retire", "w0").returncode == 0
    fleet.kill("scheduler")
    fleet.scheduler(state=next(fleet.folder.glob("state.before-*"), None))
    assert fleet.client().get_dataset("total").result(120) == value
