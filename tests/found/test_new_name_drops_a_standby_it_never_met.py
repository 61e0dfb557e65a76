"""Giving up one scheduler of three keeps the work of a standby that the stale one doesn't list."""

import pytest

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers, joins


@pytest.mark.parametrize("order", ["cb", "bc"])
def test_the_rest_are_started_under_a_new_name_in_any_order(fleet, order):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("old")
        fleet.kill("b")
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])
        assert joins(schedulers.start("c"), client)
        Variable("v", client).set("new")
        client.submit(abs, -1).result(60)
    fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
    schedulers.start(order[0], "--cluster-name=second")
    eventually(
        lambda: "Scheduler at" in (log := fleet.log(order[0])) or "no scheduler leads" in log
    )
    schedulers.start(order[1], "--cluster-name=second")
    assert Variable("v", fleet.client()).get(60) == "new"
