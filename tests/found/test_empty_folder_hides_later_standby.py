"""An old standby never leads without one that has later work, even if the two never met."""

import shutil

import pytest

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers, joins, run

BUG = pytest.mark.xfail(strict=True, reason="nothing that is running knows of the later standby")


@pytest.mark.parametrize("has_worker", [True, pytest.param(False, marks=BUG)])
def test_an_old_standby_waits_for_one_that_joined_after_it_stopped(fleet, has_worker):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        if has_worker:
            fleet.worker("w0")
            client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("c"), client)
        Variable("v", client).set("old")
        fleet.freeze("etcd")
        shutil.copytree(fleet.folder / "etcd", fleet.folder / "backup")
        fleet.kill("c")
        fleet.thaw("etcd")
        eventually(lambda: not client.ask("status")["standbys"]["in_step"])
        assert joins(schedulers.start("b"), client)
        fleet.stop("a")
        shutil.rmtree(fleet.folder / "a")
        Variable("v", client).set("new")
        if has_worker:
            client.submit(abs, -1).result(60)
    fleet.kill("b"), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    (fleet.folder / "backup").rename(fleet.folder / "etcd")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    eventually(lambda: "no scheduler leads" in fleet.log("a"))
    schedulers.start("c")
    eventually(lambda: " leads" in fleet.log("c"))
    schedulers.start("b")
    assert Variable("v", fleet.client()).get(60) == "new"
