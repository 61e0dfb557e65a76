"""Giving many GiB back to a file system takes seconds, for which a worker must not stand still."""

import os

import pytest

from tests.cluster import chores
from tests.deploy.processes import eventually

SLOW_PUNCHES = """
import pathlib, time
from slackwater.system import ranges

def punch_hole(*arguments, real=ranges.punch_hole):
    (hold := pathlib.Path(__file__).with_name("hold")).with_name("began").touch()
    while hold.exists():
        time.sleep(0.01)
    real(*arguments)

ranges.punch_hole = punch_hole
"""


def test_only_a_result_that_goes_straight_to_disk_waits_for_a_punch(fleet):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(SLOW_PUNCHES)
    (site / "hold").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    client = fleet.start(1)
    small = client.submit(bytes, 100_000)
    assert client.submit(chores.make, "bytes", 140).exception(60) is None
    eventually((site / "began").exists)

    def make():
        value = chores.make("bytes", 140)
        (site / "made").touch()
        return value

    large = client.submit(make)
    eventually((site / "made").exists)
    with pytest.raises(TimeoutError):
        large.exception(0.5)
    assert small.result(30) == bytes(100_000)
    (site / "hold").unlink()
    assert chores.digest(large.result(60)) == chores.digest(chores.make("bytes", 140))
    assert client.ask("status")["totals"]["tasks_recomputed"] == 0
