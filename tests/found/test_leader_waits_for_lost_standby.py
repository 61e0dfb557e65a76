"""A leader that has gone on without a silent standby comes back without it."""

from slackwater import Variable
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins


def test_an_unprotected_leader_restarts_while_its_standby_is_silent(fleet):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        assert joins(schedulers.start("b"), client)
        fleet.freeze("b")
        Variable("v", client).set("first without it")
        Variable("v", client).set("new")
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])
    fleet.stop("a")
    earlier = len(fleet.log("a"))
    schedulers.start("a")
    eventually(lambda: " leads" in fleet.log("a")[earlier:])
    assert "this scheduler now leads" in fleet.log("a")[earlier:]
    assert Variable("v", fleet.client()).get(60) == "new"
