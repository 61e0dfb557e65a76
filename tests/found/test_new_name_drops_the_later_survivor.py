"""Giving up one scheduler of three must not give up what another of the rest has."""

import pytest

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers


@pytest.mark.parametrize("order", ["cb", "bc"])
def test_the_rest_are_started_under_a_new_name(fleet, order):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("old")
        fleet.kill("b")
        Variable("v", client).set("new")
    fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
    schedulers.start(order[0], "--cluster-name=second")
    eventually(
        lambda: "Scheduler at" in (log := fleet.log(order[0])) or "no scheduler leads" in log
    )
    schedulers.start(order[1], "--cluster-name=second")
    assert Variable("v", fleet.client()).get(60) == "new"


def test_two_are_given_up_only_when_that_is_asked_for(fleet):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("kept")
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("c"), fleet.kill("a")
    schedulers.start("a", "--cluster-name=second")
    eventually(lambda: "--give-up 2" in fleet.log("a"))
    fleet.kill("a")
    schedulers.start("a", "--cluster-name=second", "--give-up=2")
    assert Variable("v", fleet.client()).get(60) == "kept"
