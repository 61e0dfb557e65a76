"""A task goes on after a stall of the scheduler, though set-up holds an exclusive file lock."""

import fcntl
import sys
import time

from slackwater.config.limits import HOLD_SECONDS
from tests.deploy.processes import eventually


def test_a_lock_that_set_up_took_restarts_nothing(fleet):
    client = fleet.start(1)
    rows, gate, lock = (fleet.folder / name for name in ["rows", "gate", "lock"])

    def claim():
        sys.kept_lock = lock.open("w")
        fcntl.flock(sys.kept_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def append():
        with rows.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)

    client.run(claim)
    future = client.submit(append)
    eventually(rows.exists)
    fleet.freeze("scheduler")
    time.sleep(HOLD_SECONDS + 8)
    fleet.thaw("scheduler")
    gate.touch()
    future.result(60)
    assert rows.read_text() == "x"
