"""Machines are upgraded one by one, so a worker may come back well after its scheduler."""

import tarfile
from pathlib import Path

import pytest

from tests.deploy.processes import eventually

ARCHIVE = Path(__file__).parents[1] / "upgrade" / "absent-3.tar.xz"


@pytest.mark.xfail(strict=True, reason="the workers of an earlier version's folder are not awaited")
def test_a_job_waits_for_a_worker_that_is_upgraded_late(fleet):
    with tarfile.open(ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    client = fleet.start(1, "--recovery-wait=1", flags=["--resources=LATER=1"])
    size = client.get_dataset("size")
    eventually(lambda: size.done() or "awaited (late)" in fleet.command("status").stdout)
    assert not size.done(), size.exception()
    fleet.worker("late", machine=1)
    assert size.result(60) == 8
