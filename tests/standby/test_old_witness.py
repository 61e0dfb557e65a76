"""A worker that was away can't say who has joined meanwhile."""

from slackwater import Variable
from tests.deploy.operating import Schedulers, joins
from tests.deploy.processes import eventually, free_port


def test_an_old_standby_does_not_lead_on_the_word_of_a_worker_that_was_away(fleet):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    schedulers.start("a")
    with fleet.client() as client:
        assert joins(schedulers.start("b"), client)
        fleet.worker("w0")  # which is told of b as it joins
        client.submit(abs, -1).result(60)
        Variable("v", client).set("old")
        fleet.kill("b")
        Variable("v", client).set("later")
        fleet.freeze("w0")
        fleet.stop("a")  # so that nothing more reaches the worker
        schedulers.start("a", "--recovery-wait=0")
        assert joins(schedulers.start("c"), client)
        Variable("v", client).set("new")
    fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
    fleet.thaw("w0")
    earlier = len(fleet.log("b"))
    schedulers.start("b", "--cluster-name=second")

    def has_decided():
        log = fleet.log("b")[earlier:]
        return any(each in log for each in ("Scheduler at", "later work", "lacks")) and log

    assert "Scheduler at" not in eventually(has_decided)
