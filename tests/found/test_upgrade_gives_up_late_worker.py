"""Machines are upgraded one by one, so a worker may come back well after its scheduler."""

import tarfile
from pathlib import Path

import pytest

from slackwater import ResultDiverged
from tests.deploy.processes import eventually

ARCHIVE = Path(__file__).parents[1] / "upgrade" / "absent-3.tar.xz"


def _waiting_job(fleet):
    with tarfile.open(ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    client = fleet.start(1, "--recovery-wait=1", flags=["--resources=LATER=1"])
    size = client.get_dataset("size")
    _assert_waits(fleet, size)
    return size


def _assert_waits(fleet, size):
    eventually(lambda: size.done() or "awaited (late)" in fleet.command("status").stdout)
    assert not size.done(), size.exception()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_job_waits_for_a_worker_that_is_upgraded_late(fleet, restarts):
    size = _waiting_job(fleet)
    if restarts:
        fleet.restart("scheduler")
        _assert_waits(fleet, size)
    fleet.worker("late", machine=1)
    assert size.result(60) == 8


def test_an_operator_can_give_up_a_worker_of_the_earlier_version(fleet):
    size = _waiting_job(fleet)
    assert fleet.command("retire", "--gone", "late").returncode == 0
    assert isinstance(size.exception(60), ResultDiverged)
