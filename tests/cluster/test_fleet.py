"""Each fault that a fleet can suffer costs no answer."""

import pytest

from slackwater import wait
from tests.cluster.fleet import given_up, holders


@pytest.mark.parametrize("fault", ["kill", "freeze", "cut"])
def test_a_result_outlives_its_worker_and_then_the_scheduler(fleet, fault):
    client = fleet.start(2, "--policies=none", wired=True)  # so it has one copy
    result = client.submit(bytes, 100_000)
    wait(result, timeout=60)
    (holder,) = holders(client, result)
    getattr(fleet, fault)(holder)
    given_up(client, holder)
    assert client.submit(len, result).result(60) == 100_000
    fleet.restart("scheduler")
    assert result.result(60) == bytes(100_000)
