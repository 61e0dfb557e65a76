"""A result that is only away is not given up for one input while another can't be made again."""

import os
import time

import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_seeded", [True, False])
def test_a_result_of_two_released_samples_outlives_a_short_pause(fleet, is_seeded):
    client = fleet.start(2)
    read = client.submit(os.urandom, 5_000, pure=False)
    unread = client.submit(bytes if is_seeded else os.urandom, 5_000, pure=False)
    joined = client.submit(bytes.__add__, read, unread)
    seen = read.result(60)
    wait(joined, timeout=60)
    read.release(), unread.release()
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    (holder,) = holders(client, joined)
    fleet.freeze(holder)
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    assert joined.result(60).startswith(seen)
