"""A worker that went silent with no results can't come back with one."""

import os

import pytest

from slackwater import wait
from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_result_does_not_wait_for_it(fleet, restarts):
    client = fleet.start(2, "--policies=none")
    only = client.submit(os.urandom, 1 << 20, workers=["w0"], allow_other_workers=True, pure=False)
    wait(only)
    assert client.submit(len, only, workers=["w0"]).result(60) == 1 << 20
    fleet.worker("empty", machine=2)
    client.wait_for_workers(3, timeout=120)
    fleet.freeze("empty")
    given_up(client, "empty")
    if restarts:
        fleet.restart("scheduler")
        client.wait_for_workers(2, timeout=120)
    assert client.submit(abs, -1, workers=["w0"]).result(60) == 1
    fleet.kill("w0")
    given_up(client, "w0")
    user = client.submit(len, only, pure=False)
    eventually(lambda: user.done() or "awaited (empty)" in fleet.command("status").stdout)
    assert user.done()
