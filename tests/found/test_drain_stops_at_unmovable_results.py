"""Results that can't leave a retiring worker must not keep the others there."""

import os
import threading

import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("count", [300])
def test_a_result_is_handed_over_from_behind_unpicklable_ones(fleet, count):
    client = fleet.start(1, cap="512MiB")
    handles = client.map(lambda number: (number, threading.Lock()), range(count))
    wait(handles)
    model = client.submit(os.urandom, 100_000)
    wait(model)
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.processes["w0"].terminate()
    eventually(lambda: "w1" in holders(client, model), seconds=15)
