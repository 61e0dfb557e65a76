"""Of three schedulers, an old one never leads without the one that has later work."""

import shutil

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers, run


def test_an_old_standby_waits_for_the_other_though_their_leader_lost_its_disk(fleet):
    schedulers = Schedulers(fleet)
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("old")
        fleet.freeze("etcd")
        shutil.copytree(fleet.folder / "etcd", fleet.folder / "backup")
        fleet.thaw("etcd")
        Variable("v", client).set("old")
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        fleet.freeze("c"), fleet.kill("a"), fleet.kill("c")
        shutil.rmtree(fleet.folder / "a")
        Variable("v", client).set("new")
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
