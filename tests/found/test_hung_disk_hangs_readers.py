"""What lies on a disk that has stopped answering must be made again, where that is possible."""

import os
import zlib

import pytest

from slackwater import wait
from tests.cluster.fleet import TESTS
from tests.deploy.processes import eventually


@pytest.mark.parametrize("fault", ["hang"])
def test_a_job_goes_on_without_a_hung_disk(fleet, fault):
    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1, cap="128MiB")
    parts = client.map(lambda number: bytes([number]) * (8 << 20), range(20))
    wait(parts)
    disk.write_text(fault)
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    client.wait_for_workers(2, timeout=120)
    sums = client.map(zlib.crc32, parts)
    wait(sums, timeout=35)
    assert client.gather(sums) == [zlib.crc32(bytes([n]) * (8 << 20)) for n in range(20)]


def test_tasks_leave_a_worker_whose_writes_hang(fleet):
    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    parts = client.map(lambda number: bytes([number]) * (16 << 20), range(8))
    wait(parts)
    disk.write_text("stuck")
    sizes = client.map(lambda part: len(part * 8), parts)
    eventually(lambda: any(client.processing().values()))
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    assert [each.result(120) for each in sizes] == [128 << 20] * 8
