"""A scheduler that stalls costs time, and starts no task a second time."""

import asyncio
import fcntl
import time

import pytest

from slackwater import Queue, wait
from slackwater.config.limits import HOLD_SECONDS
from tests.deploy.processes import eventually


def test_a_task_with_an_event_loop_or_a_client_outlasts_a_frozen_scheduler(fleet):
    client = fleet.start(1, slots=2, cap="512MiB")
    rows, gate = fleet.folder / "rows", fleet.folder / "gate"
    jobs = Queue("jobs", client=client)
    for job in "first", "second":
        jobs.put(job)

    def record(row):
        with rows.open("a") as file:
            print(row, file=file)
        while not gate.exists():
            time.sleep(0.02)

    async def in_a_loop():
        record("loop")

    futures = [
        client.submit(lambda: asyncio.run(in_a_loop())),
        client.submit(lambda: record(Queue("jobs").get())),
    ]
    eventually(lambda: rows.exists() and len(rows.read_text().split()) == 2)
    fleet.freeze("scheduler")
    time.sleep(HOLD_SECONDS + 8)
    fleet.thaw("scheduler")
    gate.touch()
    wait(futures, timeout=60)
    assert sorted(rows.read_text().split()) == ["first", "loop"]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a stall looks like a cut")
def test_a_task_with_a_file_lock_outlasts_a_frozen_scheduler(fleet):
    client = fleet.start(1)
    rows, gate = fleet.folder / "rows", fleet.folder / "gate"

    def record():
        with rows.open("a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print("row", file=file, flush=True)
            while not gate.exists():
                time.sleep(0.02)

    future = client.submit(record)
    eventually(lambda: rows.exists() and rows.read_text())
    fleet.freeze("scheduler")
    time.sleep(HOLD_SECONDS + 8)
    fleet.thaw("scheduler")
    gate.touch()
    future.result(60)
    assert rows.read_text() == "row\n"
