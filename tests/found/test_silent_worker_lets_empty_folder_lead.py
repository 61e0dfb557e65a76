"""A restored folder that starts first leads, whether or not every worker answers."""

import shutil

import pytest

from slackwater import Variable
from tests.deploy.processes import eventually, free_port
from tests.found.operating import Schedulers, joins, run


def kept_value(fleet):
    client = fleet.client()
    assert "variable" in fleet.command("shared", "--timeout=60").stdout
    return Variable("v", client).get(60)


@pytest.mark.parametrize("is_silent", [False, True])
def test_three_schedulers_are_restored_as_documented(fleet, is_silent):
    schedulers, folder = Schedulers(fleet), fleet.folder
    schedulers.ports["c"] = free_port()
    fleet.address += f",tcp://127.0.0.1:{schedulers.ports['c']}"
    schedulers.start("a")
    with fleet.client() as client:
        schedulers.start("b"), schedulers.start("c"), fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        eventually(lambda: len(client.ask("status")["standbys"]["in_step"]) == 2)
        Variable("v", client).set("kept")
    fleet.freeze("a")
    shutil.copytree(folder / "a", folder / "backup")
    for name in "bca":
        fleet.kill(name)
        shutil.rmtree(folder / name)
    (folder / "backup").rename(folder / "a")
    if is_silent:
        fleet.freeze("w0")
    schedulers.start("a", "--cluster-name=second")
    eventually(lambda: fleet.log("a").count("Scheduler at") > 1 or "leads: wait" in fleet.log("a"))
    schedulers.start("b", "--cluster-name=second"), schedulers.start("c", "--cluster-name=second")
    assert kept_value(fleet) == "kept"


@pytest.mark.parametrize("is_silent", [False, True])
def test_etcd_is_emptied_and_the_scheduler_without_a_folder_starts_last(fleet, is_silent):
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    with fleet.client() as client:
        fleet.worker("w0")
        client.wait_for_workers(1, timeout=60)
        assert joins(schedulers.start("b"), client)
        Variable("v", client).set("kept")
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a"), fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "b"), shutil.rmtree(fleet.folder / "etcd")
    if is_silent:
        fleet.freeze("w0")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    schedulers.start("a")
    eventually(lambda: "no scheduler leads" in fleet.log("a"))
    schedulers.start("b")
    assert kept_value(fleet) == "kept"
