"""A task that waits for its children goes on if its worker's link is broken and made again."""

import time

import pytest

from slackwater import get_client
from tests.deploy.processes import eventually


@pytest.mark.parametrize("has_child", [False, True])
def test_a_task_outlives_a_reconnection(fleet, has_child):
    runs, gate = fleet.folder / "runs", fleet.folder / "gate"
    fleet.scheduler("--worker-timeout=60")  # so that no lease runs out
    fleet.worker("w0", wired=True), fleet.worker("w1", machine=1, slots=2)
    (client := fleet.client()).wait_for_workers(2, timeout=120)

    def work():
        with runs.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.05)

    def parent():
        return get_client().submit(work, workers=["w1"]).result()

    future = client.submit(parent if has_child else work, workers=["w0"], allow_other_workers=True)
    eventually(lambda: runs.exists() and runs.read_text())
    fleet.wires["w0"].reset()
    eventually(lambda: fleet.status()["totals"]["workers_lost"])
    client.wait_for_workers(2, timeout=60)
    gate.touch()
    future.result(60)
    assert runs.read_text() == "x"
