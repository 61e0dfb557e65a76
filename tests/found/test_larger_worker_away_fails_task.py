"""Work that only the largest worker can hold must outlast that worker's pause or restart."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import wait
from tests.cluster.fleet import given_up


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_a_large_task_waits_for_the_large_worker_to_return(fleet, fault):
    client = fleet.start(1)
    fleet.worker("large", cap="1GiB", machine=1)
    client.wait_for_workers(2, timeout=120)
    started, gate = fleet.folder / "started", fleet.folder / "gate"

    def fit():
        scratch = b"x" * (400 << 20)
        started.touch()
        while not gate.exists():
            time.sleep(0.02)
        return len(scratch)

    future = client.submit(fit)
    while not started.exists():
        assert not future.done()
        time.sleep(0.02)
    if fault != "none":
        getattr(fleet, fault)("large")
        given_up(client, "large")
        with contextlib.suppress(TimeoutError):
            wait(future, timeout=2)
        (fleet.thaw if fault == "freeze" else fleet.restart)("large")
    gate.touch()
    assert future.result(60) == 400 << 20


def test_a_large_value_waits_for_the_large_worker_to_return(fleet):
    client = fleet.start(1, cap="128MiB")
    fleet.worker("large", cap="1GiB", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.freeze("large")
    given_up(client, "large")
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(client.scatter, bytes(150 << 20))
        with contextlib.suppress(TimeoutError):
            sending.result(10)
        fleet.thaw("large")
        assert client.submit(len, sending.result(60)).result(60) == 150 << 20
