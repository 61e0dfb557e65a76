"""A folder from before a cluster's last new name does not lead ahead of a fuller one."""

import shutil

import pytest

from slackwater import Variable
from tests.deploy.operating import Schedulers, joins
from tests.deploy.processes import eventually


@pytest.mark.xfail(strict=True, reason="journal/bugs/old-folder-leads-after-two-new-names.md")
def test_an_old_folder_waits_though_its_former_name_was_given_up(fleet):
    (schedulers := Schedulers(fleet)).start("a")
    with fleet.client() as client:
        Variable("v", client).set("old")
    fleet.stop("a")
    shutil.copytree(fleet.folder / "a", fleet.folder / "snapshot")
    schedulers.start("a", "--cluster-name=second")
    with fleet.client() as client:
        assert joins(schedulers.start("b", "--cluster-name=second"), client)
        Variable("v", client).set("new")
    fleet.kill("b"), fleet.kill("a")
    shutil.rmtree(fleet.folder / "a")
    (fleet.folder / "snapshot").rename(fleet.folder / "a")
    earlier = len(fleet.log("a"))
    schedulers.start("a", "--cluster-name=third")
    eventually(
        lambda: "Scheduler at" in (log := fleet.log("a")[earlier:]) or "no scheduler leads" in log
    )
    assert "Scheduler at" not in fleet.log("a")[earlier:], "it leads without the standby's write"
