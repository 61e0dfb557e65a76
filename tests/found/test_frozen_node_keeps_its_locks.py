"""A run on a node that is frozen whole must not make the second run fail."""

import fcntl
import time

import pytest

from tests.deploy.processes import eventually


@pytest.mark.xfail(strict=True, reason="nothing on a frozen node can end the run that has the lock")
def test_a_second_run_is_not_failed_by_the_lock_of_a_frozen_one(fleet):
    path, gate = fleet.folder / "lock", fleet.folder / "gate"

    def work():
        with open(path, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            print("locked", file=file, flush=True)
            while not gate.exists():
                time.sleep(0.05)

    result = fleet.start(workers=1).submit(work)
    eventually(lambda: path.exists() and path.read_text())
    fleet.freeze("w0")
    gate.touch()
    fleet.worker("w1", machine=1)
    result.result(60)
