"""A gang goes on if a worker's link to the scheduler is broken and made again at once."""

import time

import pytest

from slackwater import get_worker, wait
from tests.deploy.processes import eventually


@pytest.mark.parametrize("is_reset", [False, True])
def test_a_gang_outlives_a_reconnection(fleet, is_reset):
    folder, names = fleet.folder, ["w0", "w1"]
    fleet.scheduler()
    fleet.worker("w0", wired=True), fleet.worker("w1", machine=1)
    (client := fleet.client()).wait_for_workers(2, timeout=120)

    def rank(_):
        (folder / f"began {get_worker().name}").touch()
        while not (folder / "gate").exists():
            time.sleep(0.05)
        return get_worker().name

    def made_on(name):
        return client.submit(bytes, 2**20, workers=[name], allow_other_workers=True, pure=False)

    wait(parts := [made_on(name) for name in names], timeout=60)
    ranks = client.map_together(rank, parts, workers=names)
    eventually(lambda: len(list(folder.glob("began *"))) == 2, 120)
    if is_reset:
        fleet.wires["w0"].reset()
        time.sleep(1)  # a longer wait only makes the fault more certain
    client.wait_for_workers(2, timeout=60)
    (folder / "gate").touch()
    assert [each.result(60) for each in ranks] == names
