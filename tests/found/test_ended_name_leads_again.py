"""A scheduler that is started without its cluster's present name does not lead beside it."""

import pytest

from slackwater import Variable
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins

RENAMED = "--cluster-name=second"


def serves(fleet, name):
    """Whether a scheduler that has just been started comes to serve, rather than exits."""
    earlier, process = len(fleet.log(name)), fleet.processes[name]
    eventually(lambda: process.poll() is not None or "Scheduler at" in fleet.log(name)[earlier:])
    return process.poll() is None


@pytest.fixture
def schedulers(fleet):
    """The cluster has been renamed. "a" leads, and has a write that the stopped "b" lacks."""
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        Variable("v", client).set("old")
    fleet.stop("a")
    schedulers.start("a", RENAMED)
    with fleet.client() as client:
        assert joins(schedulers.start("b", RENAMED), client)
        fleet.stop("b")
        Variable("v", client).set("new")
    return schedulers


def test_a_standby_that_comes_back_under_the_ended_name_is_refused(fleet, schedulers):
    schedulers.start("b")
    assert not serves(fleet, "b")


def test_a_standby_that_comes_back_without_its_settings_is_refused(fleet, schedulers):
    fleet.spawn("b", "scheduler", f"--port={schedulers.ports['b']}", "--state-dir=b")
    assert not serves(fleet, "b")


def test_a_standby_whose_name_is_left_out_waits_for_its_leader(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a", RENAMED)
    with fleet.client() as client:
        assert joins(schedulers.start("b", RENAMED), client)
    fleet.stop("b")
    schedulers.start("b")
    eventually(lambda: " leads" in fleet.log("b") or "Scheduler at" in fleet.log("b"))
    assert "may have later work" in fleet.log("b")
