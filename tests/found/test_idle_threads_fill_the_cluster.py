"""Threads that only wait take no room from other tasks, even if the spill folder is full."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import wait
from tests.cluster.rig import MIB
from tests.deploy.processes import eventually


@pytest.mark.parametrize("threads", [1, 32])
def test_small_tasks_run_beside_a_task_with_many_threads(fleet, threads):
    client = fleet.start(1, cap="512MiB", slots=2, flags=["--spill-limit=8MiB"])
    begun, over = fleet.folder / "begun", fleet.folder / "over"

    def poll(number):
        if number == threads - 1:
            begun.touch()
        deadline = time.monotonic() + 90
        while not over.exists() and time.monotonic() < deadline:
            time.sleep(0.1)

    def download():
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(poll, range(threads)))

    wait(parts := client.map(lambda _: os.urandom(6 * MIB), range(12)))
    long = client.submit(download)
    try:
        eventually(begun.exists)
        time.sleep(2)  # only so that a wrong report would have reached the scheduler
        heads = client.map(lambda part: part[: 2 * MIB], parts)
        assert [len(head.result(60)) for head in heads] == [2 * MIB] * 12
    finally:
        over.touch()
    long.result(60)
