"""A worker that is stopped hands over an original, although its task is being run again."""

import os
import time

from tests.cluster.fleet import holders
from tests.deploy.processes import eventually


def test_an_original_that_waits_for_a_second_run_outlives_a_sigterm(fleet):
    client = fleet.start(3, flags=["--drain-timeout=10"])
    runs, gate = fleet.folder / "runs", fleet.folder / "gate"

    def draw():
        with runs.open("a") as file:
            file.write("x")
        while runs.read_text() != "x" and not gate.exists():
            time.sleep(0.02)
        return os.urandom(1_000_000)

    drawn = client.submit(draw)
    start = drawn.result(60)[:16]
    (holder,) = holders(client, drawn)
    fleet.freeze(holder)
    eventually(lambda: runs.read_text() == "xx")
    fleet.thaw(holder)
    client.wait_for_workers(3, timeout=60)
    eventually(lambda: holder in holders(client, drawn))
    fleet.stop(holder)
    gate.touch()
    assert client.submit(lambda value: value[:16], drawn).result(60) == start
