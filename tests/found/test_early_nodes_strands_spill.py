"""`nodes` with no name is started again while its last start's worker waits for a scheduler."""

import os

import pytest

from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_early", [False, True])
def test_its_worker_opens_the_file_that_the_last_one_wrote(fleet, is_early):
    fleet.scheduler()
    words = "nodes", fleet.address, "--nodes=1", "--spill-dir=spill", "--memory-limit=256MiB"
    old = fleet.spawn("old", *words, "--drain-timeout=5")
    with fleet.client() as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    assert fleet.stop("scheduler") == 0
    old.terminate()
    if is_early:
        (catalogue,) = fleet.folder.glob("spill/*/catalogue-of-spill-0")
        eventually(lambda: any(catalogue.read_bytes()[72:144]))  # it has begun to leave
        fleet.freeze("old")  # stands for the 60 s in which it would wait for a scheduler
        fleet.spawn("new", *words)
        eventually(lambda: fleet.log("new") or list(fleet.folder.glob("spill/*/spill-1")))
        fleet.thaw("old")
    old.wait(120)
    if not is_early:
        fleet.spawn("new", *words)
    fleet.restart("scheduler")
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    assert len(list(fleet.folder.glob("spill/*/spill-?"))) == 1
    assert client.get_dataset("part").result(120) == value
