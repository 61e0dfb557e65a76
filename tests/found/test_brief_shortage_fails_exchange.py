"""An exchange is too large only for the room that lasts, not for that of one moment."""

import contextlib
import time

import dask.array as da
import pytest

from slackwater import wait
from tests.cluster.fleet import given_up


@pytest.mark.parametrize("pauses", [True])
def test_an_exchange_outlasts_the_pause_of_the_worker_with_most_room(fleet, pauses):
    fleet.start(1, flags=["--spill-limit=1MiB"])
    fleet.worker("roomy", machine=1)
    client = fleet.client(set_as_default=True)
    client.wait_for_workers(2, timeout=120)

    def slowly(block):
        time.sleep(0.03)
        return block + 1

    rows = da.ones((20_000, 5_000), chunks=(100, -1)).map_blocks(slowly)
    if pauses:
        fleet.freeze("roomy")
        given_up(client, "roomy")
    total = client.compute(rows.rechunk((-1, 50)).map_blocks(slowly).sum())
    with contextlib.suppress(TimeoutError):
        wait(total, timeout=6)
    if pauses:
        fleet.thaw("roomy")
    assert total.result(120) == 3 * 20_000 * 5_000
