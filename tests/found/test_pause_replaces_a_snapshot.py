"""A finished result that a user holds is not swapped for another while its worker is only away."""

import time

import pytest

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


@pytest.mark.parametrize("has_user", [True, False])
def test_what_was_loaded_outlives_its_source_and_a_short_pause(fleet, has_user):
    client = fleet.start(2)
    (table := fleet.folder / "table").write_text("old row\n" * 1_000)
    loaded = client.submit(table.read_text)
    users = [client.submit(len, loaded)] if has_user else []
    wait([loaded, *users], timeout=60)
    table.write_text("")
    (holder,) = holders(client, loaded)
    fleet.freeze(holder)
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    time.sleep(2)  # a longer wait only makes the fault more certain
    fleet.thaw(holder)
    client.wait_for_workers(2, timeout=60)
    assert len(loaded.result(60).splitlines()) == 1_000
