"""What a restored folder does not know is still there when the right folder is put back."""

import os

import pytest

from tests.deploy.processes import eventually
from tests.found.backing_up import back_up, restore

SIZES = [10, 5_000, 1 << 20, 8 << 20]


def publish_after_backup(fleet, restarts=False):
    with fleet.start(1, "--recovery-wait=2") as client:
        back_up(fleet, "backup")
        values = client.gather(parts := client.map(os.urandom, SIZES, pure=False))
        if restarts:  # so one scheduler has them written, and the next publishes them
            assert fleet.stop("w0") == 0
            fleet.restart("w0")
            await_judgement(fleet, 1)
            fleet.restart("scheduler")
            await_judgement(fleet, 1)
        client.publish_dataset(parts=parts)
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
        return values


def await_judgement(fleet, workers):
    with fleet.client() as client:
        client.wait_for_workers(workers, timeout=60)
        assert client.submit(abs, -1).result(60) == 1


def go_back(fleet):
    fleet.kill("scheduler")
    fleet.scheduler("--recovery-wait=2", state=next(fleet.folder.glob("state.before-*")))
    client = fleet.client()
    return [part.result(60) for part in client.get_dataset("parts")]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_worker_that_was_restarted_keeps_them(fleet, restarts):
    values = publish_after_backup(fleet, restarts)
    assert fleet.stop("w0") == 0
    restore(fleet, "backup")
    fleet.restart("w0")
    await_judgement(fleet, 1)
    assert go_back(fleet) == values


@pytest.mark.parametrize("how", ["retire", "terminate"])
def test_a_worker_that_leaves_hands_them_over(fleet, how):
    values = publish_after_backup(fleet)
    restore(fleet, "backup")
    for leaving, heir in (("w0", "w1"), ("w1", "w2")):
        fleet.worker(heir)
        await_judgement(fleet, 2)
        if how == "retire":
            assert fleet.command("retire", leaving).returncode == 0
        else:
            fleet.processes[leaving].terminate()
        assert fleet.processes[leaving].wait(120) == 0
        fleet.restart("scheduler")
    await_judgement(fleet, 1)
    assert go_back(fleet) == values


def test_the_last_worker_is_not_retired_with_them(fleet):
    values = publish_after_backup(fleet)
    restore(fleet, "backup")
    eventually(lambda: "w0 keeps" in fleet.command("unclaimed").stdout)
    assert "slackwater unclaimed --delete" in fleet.command("retire", "w0").stderr
    assert go_back(fleet) == values


def test_results_that_only_a_client_holds_are_kept(fleet):
    fleet.start(1, "--recovery-wait=2").close()
    client = fleet.client(wired_as="away")
    back_up(fleet, "backup")
    values = client.gather(parts := client.map(os.urandom, SIZES, pure=False))
    assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    fleet.cut("away")
    restore(fleet, "backup")
    eventually(lambda: "w0 keeps" in fleet.command("unclaimed").stdout, 30)
    fleet.kill("scheduler")
    fleet.scheduler(state=next(fleet.folder.glob("state.before-*")))
    fleet.mend("away")
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
