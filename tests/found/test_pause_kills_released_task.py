"""A run that nobody wants must not damage a later one's file when its worker returns."""

import time

from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually


def test_a_dropped_task_on_a_paused_worker_leaves_its_successors_file_alone(fleet):
    client = fleet.start(2)
    path, gate = fleet.folder / "output", fleet.folder / "gate"

    def write():
        path.write_text("half")
        while not gate.exists():
            time.sleep(0.02)
        path.write_text("old")

    future = client.submit(write, workers=["w0"])
    eventually(path.exists)
    fleet.freeze("w0")
    given_up(client, "w0")
    del future
    client.submit(path.write_text, "new", workers=["w1"]).result(60)
    # Its lease has run out once the scheduler no longer counts the run.
    eventually(lambda: all(job["state"] != "running" for job in fleet.status()["jobs"]))
    gate.touch()
    fleet.thaw("w0")
    assert client.submit(path.read_text, workers=["w0"]).result(60) == "new"
