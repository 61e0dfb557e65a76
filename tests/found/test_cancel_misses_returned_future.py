"""Whoever was given a future by a task must be able to stop it."""

import time

import pytest

from slackwater import get_client
from tests.deploy.processes import eventually


@pytest.mark.parametrize("ending", ["cancel", "restart"])
@pytest.mark.parametrize("is_returned", [False, True])
def test_a_returned_future_can_be_stopped(fleet, is_returned, ending):
    client = fleet.start(1)
    began = fleet.folder / "began"

    def endless():
        began.touch()
        while True:
            time.sleep(0.05)

    def launch():
        return get_client().submit(endless)

    future = client.submit(launch).result(60) if is_returned else client.submit(endless)
    eventually(began.exists)
    future.cancel() if ending == "cancel" else client.restart()
    assert future.cancelled()
    assert client.submit(abs, -1).result(20 if is_returned else 60) == 1  # in the only slot
