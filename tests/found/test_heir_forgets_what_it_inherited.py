"""A new worker takes over unclaimed results, and is restarted around a second restore."""

import os

import pytest

from tests.found.backing_up import back_up, restore


def await_judgement(fleet, workers):
    with fleet.client() as client:
        client.wait_for_workers(workers, timeout=60)
        assert client.submit(abs, -1).result(60) == 1


@pytest.mark.parametrize("restores_again", [False, True])
def test_the_heir_keeps_them(fleet, restores_again):
    with fleet.start(1, "--recovery-wait=2") as client:
        back_up(fleet, "backup")
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    restore(fleet, "backup")
    (newer,) = fleet.folder.glob("state.before-*")
    fleet.worker("w1")
    await_judgement(fleet, 2)
    assert fleet.command("retire", "w0").returncode == 0
    assert fleet.stop("w1") == 0
    if restores_again:
        restore(fleet, "backup")
    fleet.restart("w1")
    await_judgement(fleet, 1)
    fleet.kill("scheduler")
    fleet.scheduler("--recovery-wait=2", state=newer)
    assert fleet.client().get_dataset("part").result(120) == value
