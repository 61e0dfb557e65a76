"""The only copy of a result is waited for while its disk fails, until an operator says not to."""

import os

import pytest

from slackwater import ResultDiverged
from tests.cluster.fleet import TESTS
from tests.deploy.processes import eventually


def test_the_wait_is_named_outlives_a_restart_and_can_be_ended(fleet):
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    drawn = client.submit(lambda: os.urandom(50 << 20))
    assert len(drawn.result(60)) == 50 << 20
    client.submit(lambda: len(b"y" * (180 << 20))).result(60)  # which spills it
    assert "it is connected" in fleet.command("retire", "--gone", "w0").stderr
    disk.write_text("fail")
    size = client.submit(len, drawn)

    def is_awaited():
        return [each["name"] for each in fleet.status()["awaited"]] == ["w0"]

    eventually(is_awaited)
    fleet.restart("scheduler")
    eventually(is_awaited)
    assert not size.done()
    assert fleet.command("retire", "--gone", "w0").returncode == 0
    with pytest.raises(ResultDiverged):
        size.result(60)
