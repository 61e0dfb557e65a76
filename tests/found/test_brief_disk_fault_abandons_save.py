"""A stopping worker has `drain_timeout` to save its results, so one failed write can't end that."""

import contextlib
import os
import subprocess
import zlib

import pytest

from tests.cluster.fleet import TESTS


@pytest.mark.parametrize("fault", ["unwritable"])
def test_a_stopping_worker_waits_for_its_disk(fleet, fault):
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    model = client.submit(os.urandom, 100_000)
    checksum = zlib.crc32(model.result(60))
    disk.write_text(fault)
    (worker := fleet.processes["w0"]).terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        worker.wait(10)
    disk.write_text("")
    worker.wait(120)
    fleet.restart("w0")
    client.submit(abs, -1).result(60)
    assert client.submit(zlib.crc32, model).result(60) == checksum
