"""A run keeps its resources for as long as it lasts."""

import contextlib
import time

from slackwater import wait
from tests.deploy.processes import eventually


def test_a_released_task_keeps_its_resource_through_a_restart(fleet):
    fleet.scheduler()
    fleet.worker("w0", slots=2, flags=["--resources=GPU=1"])
    client, busy, gate = fleet.client(), fleet.folder / "busy", fleet.folder / "gate"

    def fit():
        busy.touch()
        while not gate.exists():
            time.sleep(0.02)
        busy.unlink()

    future = client.submit(fit, resources={"GPU": 1})
    eventually(busy.exists)
    del future
    client.publish_dataset(later=1)  # so that the release is on disk
    fleet.restart("scheduler")
    overlaps = client.submit(busy.exists, resources={"GPU": 1})
    with contextlib.suppress(TimeoutError):
        wait(overlaps, timeout=8)
    gate.touch()
    assert not overlaps.result(60)
