"""A scheduler that comes back at another address is not taken for one that is absent."""

import shutil

import pytest

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers, joins


@pytest.mark.parametrize("has_moved", [False, True])
def test_the_last_leader_and_an_empty_standby_go_on(fleet, has_moved):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("kept")
        client.submit(abs, -1).result(60)
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a")
    shutil.rmtree(fleet.folder / "b")
    if has_moved:
        schedulers.ports["a"] = free_port()
        fleet.address = f"tcp://127.0.0.1:{schedulers.ports['a']}"
    schedulers.start("a"), schedulers.start("b")
    eventually(lambda: (log := fleet.log("a")).count("Scheduler at") > 1 or "worker names" in log)
    assert "worker names" not in fleet.log("a")
    assert Variable("v", fleet.client()).get(60) == "kept"
