"""When nothing can tell an old folder from the latest, the schedulers wait for an operator."""

import re
import shutil
import subprocess

import pytest

from slackwater import Variable
from slackwater.net.tokens import user_token
from tests.cluster.fleet import TOKEN
from tests.deploy.operating import SLACKWATER, Schedulers, joins
from tests.deploy.processes import eventually


def lead(fleet, address, token=TOKEN):
    environment = fleet.environment | {"SLACKWATER_TOKEN": token}
    words = *SLACKWATER, "lead", address
    return subprocess.run(words, env=environment, capture_output=True, text=True, timeout=120)


def after_a_power_cut(fleet, disk):
    """The leader "a" is back with this disk, and its standby with its own."""
    (schedulers := Schedulers(fleet)).start("a")
    with fleet.client() as client:
        assert joins(schedulers.start("b"), client)
        fleet.freeze("a")
        shutil.copytree(fleet.folder / "a", fleet.folder / "old")
        fleet.thaw("a")
        for value in ("first", "second", "kept"):  # so the standby has noted a later mark
            Variable("v", client).set(value)
        assert joins(fleet.processes["b"], client)
    fleet.freeze("a"), fleet.kill("b"), fleet.kill("a")
    if disk != "same":
        shutil.rmtree(fleet.folder / "a")
    if disk == "old":
        (fleet.folder / "old").rename(fleet.folder / "a")
    schedulers.start("a"), schedulers.start("b")
    return f"127.0.0.1:{schedulers.ports['b']}"


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_the_log_and_status_give_the_command_that_goes_on(fleet, disk):
    standby = after_a_power_cut(fleet, disk)
    said = eventually(lambda: re.search(r"slackwater lead (\S+)", fleet.log("b")))
    status = fleet.command("status", "--timeout=1")
    assert status.returncode and "is empty or has gone back" in status.stderr
    assert said[0] in status.stderr and said[1].endswith(standby)

    for token in (user_token(TOKEN, 11), "another cluster's"):
        assert lead(fleet, said[1], token).returncode
    assert "Scheduler at" not in fleet.log("b")
    assert lead(fleet, said[1]).returncode == 0
    assert Variable("v", client := fleet.client()).get(60) == "kept"
    assert joins(fleet.processes["a"], client)
    assert "waits for an operator" in lead(fleet, said[1]).stderr


def test_with_every_folder_there_it_needs_nobody(fleet):
    after_a_power_cut(fleet, "same")
    assert Variable("v", fleet.client()).get(60) == "kept"
