"""A leader that hands over because its disk fails is succeeded."""

import resource

from slackwater import Variable
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins


def test_a_standby_that_has_restarted_takes_over_from_a_failing_disk(fleet):
    schedulers = Schedulers(fleet)
    leader, client = schedulers.start("a"), fleet.client()
    assert joins(schedulers.start("b"), client)
    Variable("v", client).set("kept")
    resource.prlimit(leader.pid, resource.RLIMIT_FSIZE, (2_000, 2_000))  # room for its log only
    fleet.stop("b")
    schedulers.start("b")
    eventually(lambda: " leads" in fleet.log("b"))
    assert "handing over" in fleet.log("a")
    assert "this scheduler now leads" in fleet.log("b")
    assert Variable("v", fleet.client()).get(60) == "kept"
