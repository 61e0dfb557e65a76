"""What waits for a worker that is away, and what does not."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import Client, ClusterError, Variable, get_worker, wait
from tests.cluster.fleet import given_up, host_of, worker_names
from tests.deploy.processes import eventually, free_port


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_result_does_not_wait_for_it(fleet, restarts):
    """A worker that went silent with no results can't come back with one."""
    client = fleet.start(2, "--policies=none")
    only = client.submit(os.urandom, 1 << 20, workers=["w0"], allow_other_workers=True, pure=False)
    wait(only)
    assert client.submit(len, only, workers=["w0"]).result(60) == 1 << 20
    fleet.worker("empty", machine=2)
    client.wait_for_workers(3, timeout=120)
    fleet.freeze("empty")
    given_up(client, "empty")
    if restarts:
        Variable("later", client).set(1)  # so that what went before is on disk
        fleet.restart("scheduler")
        client.wait_for_workers(2, timeout=120)
    assert client.submit(abs, -1, workers=["w0"]).result(60) == 1
    fleet.kill("w0")
    given_up(client, "w0")
    user = client.submit(len, only, pure=False)
    eventually(lambda: user.done() or "awaited (empty)" in fleet.command("status").stdout)
    assert user.done()


# Work that only the largest worker can hold must outlast that worker's pause or restart.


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


@pytest.mark.parametrize("has_input", [False, True])
def test_a_gang_ends_when_a_rank_is_lost(fleet, has_input):
    """A gang ends when it loses a rank, even if that rank's input was lost with it."""
    client, folder, names = fleet.start(2), fleet.folder, ["w0", "w1"]

    def rank(_):
        (folder / f"began {get_worker().name}").touch()
        while True:  # as one that waits for the other does
            time.sleep(0.05)

    def made_on(name):
        return client.submit(bytes, 2**20, workers=[name], allow_other_workers=True, pure=False)

    parts = [made_on(name) if has_input else name for name in names]
    ranks = client.map_together(rank, parts, workers=names)
    eventually(lambda: len(list(folder.glob("began *"))) == 2, 120)
    fleet.kill("w0")
    with pytest.raises(ClusterError):
        ranks[1].result(120)


def test_a_released_task_keeps_its_resource_through_a_restart(fleet):
    """A run keeps its resources for as long as it lasts."""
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


def test_a_worker_joins_only_the_scheduler_that_it_was_given(fleet):
    """A worker is given an address, while its settings name another cluster's scheduler file."""
    file = fleet.folder / "other.json"
    flags = f"--port={free_port()}", "--state-dir=other", f"--scheduler-file={file}"
    fleet.spawn("other", "scheduler", *flags)
    with Client(scheduler_file=file, timeout=60, set_as_default=False) as other:
        fleet.environment["SLACKWATER_SCHEDULER_FILE"] = str(file)
        worker = fleet.worker("w0", flags=["--death-timeout=3"])  # nobody is at its address
        eventually(lambda: worker_names(other) or worker.poll() is not None)
        assert not worker_names(other)
        assert "death_timeout" in fleet.log("w0")


def test_a_second_worker_at_one_address_is_refused(fleet):
    """A shared file of settings gives two workers one contact address."""
    flags = f"--port={free_port()}", f"--contact-address={host_of(0)}"
    client = fleet.start(workers=1, flags=flags)
    second, seen = fleet.worker("w1", machine=1, flags=flags), set()

    def is_settled():
        seen.update(worker["name"] for worker in client.ask("workers"))
        return second.poll() is not None or "w1" in seen

    eventually(is_settled)
    assert (seen, second.poll()) == ({"w0"}, 2)
