"""What a worker spills once its disk has room again must outlast a clean restart."""

import os
import zlib

import pytest

from tests.cluster.fleet import TESTS


@pytest.mark.parametrize("fault", ["unwritable"])
def test_a_worker_that_started_on_a_full_disk_keeps_its_results(fleet, fault):
    (disk := fleet.folder / "disk").write_text(fault)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    disk.write_text("")
    model = client.submit(os.urandom, 100_000)
    checksum = zlib.crc32(model.result(60))
    assert fleet.stop("w0") == 0
    fleet.restart("w0")
    client.submit(abs, -1).result(60)
    assert client.submit(zlib.crc32, model).result(60) == checksum
