"""What holding a task still, while its worker's lease has lapsed, does to a healthy task."""

import fcntl
import sqlite3
import time

import pytest

from slackwater.config.limits import HOLD_SECONDS
from tests.deploy.processes import eventually

OUTAGE_SECONDS = 8  # the length of the fault: over twice a lease


def test_a_scheduler_restart_does_not_run_out_a_tasks_timeout(fleet):
    begun = fleet.folder / "begun"

    def convert():
        import subprocess

        work = f"touch {begun}; for _ in $(seq 50); do sleep 0.1; done"
        return subprocess.run(["sh", "-c", work], timeout=OUTAGE_SECONDS + 1).returncode

    result = fleet.start(workers=1).submit(convert)
    eventually(begun.exists)
    fleet.kill("scheduler")
    time.sleep(OUTAGE_SECONDS + 2)
    fleet.restart("scheduler")
    assert result.result(60) == 0


@pytest.mark.parametrize("in_child", [False, True])
def test_a_stalled_scheduler_does_not_interrupt_a_tasks_system_call(fleet, in_child):
    begun = fleet.folder / "begun"

    def native_wait():
        import ctypes
        import os

        poll = ctypes.CDLL(None).poll
        if in_child and (child := os.fork()):
            return os.waitpid(child, 0)[1]
        begun.touch()
        outcome = poll(None, 0, 1000 * (OUTAGE_SECONDS + 1))
        return os._exit(-outcome) if in_child else outcome

    result = fleet.start(workers=1).submit(native_wait)
    eventually(begun.exists)
    fleet.freeze("scheduler")
    time.sleep(OUTAGE_SECONDS)
    fleet.thaw("scheduler")
    assert result.result(60) == 0


def test_a_cut_off_run_does_not_keep_its_database_locked(fleet):
    begun, path = fleet.folder / "begun", fleet.folder / "database"

    def load():
        database = sqlite3.connect(path, timeout=10)
        with database:
            database.execute("create table if not exists rows (key primary key)")
            for key in range(50):
                database.execute("insert or replace into rows values (?)", (key,))
                begun.touch()
                time.sleep(0.1)
        database.close()
        return "loaded"

    fleet.scheduler()
    fleet.worker("w0", wired=True)
    result = fleet.client().submit(load)
    eventually(begun.exists)
    fleet.cut("w0")
    fleet.worker("w1", machine=1)
    assert result.result(60) == "loaded"


def test_a_stopped_worker_finishes_its_task_although_the_scheduler_stops_too(fleet):
    log = fleet.folder / "log"

    def write():
        log.write_text("begun")
        for _ in range(50):
            time.sleep(0.1)
        log.write_text("finished")

    result = fleet.start(workers=1, flags=["--drain-timeout=10"]).submit(write)
    eventually(log.exists)
    fleet.stop("scheduler")
    fleet.stop("w0")
    assert log.read_text() == "finished", result


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_long_absence_of_the_scheduler_repeats_no_task(fleet, fault):
    """A worker can't tell a frozen scheduler from a cut, so there the task has no lock."""
    log, gate = fleet.folder / "log", fleet.folder / "gate"

    def work():
        with open(log, "a") as file:
            if fault == "kill":
                fcntl.flock(file, fcntl.LOCK_EX)
            print("begun", file=file, flush=True)
            while not gate.exists():
                time.sleep(0.05)

    result = fleet.start(1, "--worker-timeout=2").submit(work)
    eventually(lambda: log.exists() and log.read_text())
    getattr(fleet, fault)("scheduler")
    time.sleep(HOLD_SECONDS + 4)
    (fleet.restart if fault == "kill" else fleet.thaw)("scheduler")
    gate.touch()
    result.result(60)
    assert log.read_text() == "begun\n"


def test_a_task_under_a_last_lease_starts_nowhere_else(fleet):
    log, gate = fleet.folder / "log", fleet.folder / "gate"

    def work():
        with open(log, "a") as file:
            print("begun", file=file)
        while not gate.exists():
            time.sleep(0.05)

    fleet.scheduler("--recovery-wait=1")
    fleet.worker("w0", wired=True, flags=["--drain-timeout=300"])
    client = fleet.client()
    result = client.submit(work)
    eventually(log.exists)
    fleet.stop("scheduler")
    fleet.cut("w0")
    fleet.restart("scheduler")
    fleet.worker("w1", machine=1)
    for number in range(3):
        assert client.submit(abs, -number).result(60) == number
    assert log.read_text() == "begun\n"
    fleet.kill("w0")
    gate.touch()
    result.result(60)  # as soon as the worker is seen to have ended
