"""A worker that is told to stop waits for a peer that may come back to take its results."""

import os

import pytest

from slackwater import wait
from tests.cluster.fleet import given_up, holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("restarts", [False, True])
def test_a_result_goes_to_a_peer_that_was_frozen(fleet, restarts):
    client = fleet.start(1, flags=["--drain-timeout=200"])
    only = client.submit(os.urandom, 1 << 20)
    wait(only)
    head = client.submit(lambda value: value[:16], only, pure=False).result()
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.freeze("w1")
    given_up(client, "w1")
    if restarts:
        fleet.restart("scheduler")
        eventually(lambda: holders(client, only) == {"w0"})
    leaving = fleet.processes["w0"]
    leaving.terminate()

    def is_on_disk():
        return any(each["on_disk"] for each in client.ask("workers"))

    eventually(lambda: leaving.poll() is not None or is_on_disk())
    fleet.thaw("w1")
    leaving.wait(120)
    assert only.result(timeout=60)[:16] == head
