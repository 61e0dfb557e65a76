"""A task that is no longer wanted finishes, though its worker has been away meanwhile."""

import time

import pytest

from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually


@pytest.mark.xfail(strict=True, reason="a returning run is killed if its task is forgotten")
def test_a_task_whose_future_was_dropped_finishes_after_a_pause(fleet):
    client = fleet.start(2)
    path, gate = fleet.folder / "output", fleet.folder / "gate"

    def write():
        path.write_text("half")
        while not gate.exists():
            time.sleep(0.02)
        path.write_text("whole")

    future = client.submit(write, workers=["w0"])
    eventually(path.exists)
    del future
    fleet.freeze("w0")
    given_up(client, "w0")
    time.sleep(2)  # a longer pause only makes the fault more certain
    fleet.thaw("w0")
    client.wait_for_workers(2, timeout=60)
    later = client.submit(path.read_text, workers=["w0"])
    gate.touch()
    assert later.result(60) == "whole"
