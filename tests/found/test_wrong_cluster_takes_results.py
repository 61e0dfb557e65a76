"""A worker is started with another cluster's address, stopped, and started with the right one."""

import os
import signal

import pytest

from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_it_comes_back_with_its_results(fleet, number):
    with fleet.start(1) as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    assert fleet.stop("w0") == 0
    _, _, *flags = fleet.processes["w0"].args[3:]
    (folder := fleet.folder / "other").mkdir()
    with Fleet(folder) as other:
        client = other.start(0)
        other.worker("stranger", machine=1)
        astray = fleet.spawn("astray", "worker", other.address, *flags)
        client.wait_for_workers(2, timeout=60)
        eventually(lambda: client.ask("unclaimed"))
        astray.send_signal(number)
        astray.wait(120)
        fleet.restart("w0")
        assert fleet.client().get_dataset("part").result(120) == value
