"""A script restarts a worker with its name and folder, and does not wait for the old one's exit."""

import contextlib
import os
from pathlib import Path

import pytest

from slackwater.runtime.catalogue import is_leaving
from tests.deploy.processes import eventually


def has_looked(fleet, process):
    """Whether it has a spill file open, or has said something of it."""
    with contextlib.suppress(OSError):
        files = map(os.readlink, Path(f"/proc/{process.pid}/fd").iterdir())
        if any("spill-w0/" in each for each in files):
            return True
    return bool(fleet.log("successor"))


@pytest.mark.parametrize("is_early", [False, True])
def test_the_successor_offers_what_its_predecessor_wrote(fleet, is_early):
    with fleet.start(1, flags=["--drain-timeout=1"]) as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    assert fleet.stop("scheduler") == 0
    words = fleet.processes["w0"].args[3:]
    if is_early:
        fleet.freeze("w0")  # stands for the 60 s in which it would wait for a scheduler
        successor = fleet.spawn("successor", *words)
        eventually(lambda: has_looked(fleet, successor))
        fleet.thaw("w0")
    assert fleet.stop("w0") == 0
    if not is_early or successor.poll() is not None:
        fleet.spawn("successor", *words)
    fleet.restart("scheduler")
    assert fleet.client().get_dataset("part").result(120) == value


def test_a_successor_without_a_name_waits_too(fleet):
    fleet.scheduler()
    words = "worker", fleet.address, "--spill-dir=spill-w0", "--memory-limit=256MiB"
    fleet.spawn("w0", *words, "--drain-timeout=600")
    with fleet.client() as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    fleet.kill("scheduler")
    fleet.processes["w0"].terminate()
    eventually(lambda: is_leaving(fleet.folder / "spill-w0" / "catalogue-of-spill-0"))
    successor = fleet.spawn("successor", *words)
    eventually(lambda: has_looked(fleet, successor))
    fleet.restart("scheduler")
    assert fleet.processes["w0"].wait(120) == 0
    assert fleet.client().get_dataset("part").result(120) == value
