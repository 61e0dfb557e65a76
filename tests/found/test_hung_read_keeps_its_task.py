"""A task must leave a worker whose disk has hung, however large its input."""

import os
import zlib

from slackwater import wait
from tests.cluster.fleet import TESTS
from tests.deploy.processes import eventually


def test_a_task_with_a_large_input_leaves_a_hung_disk(fleet):
    (disk := fleet.folder / "disk").touch()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1)
    large = client.submit(lambda: b"x" * (130 << 20))
    wait(large)
    client.submit(lambda: len(b"y" * (180 << 20))).result(60)  # which spills it
    disk.write_text("hang")
    checksum = client.submit(zlib.crc32, large)
    eventually(disk.with_name("hung").exists)
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    assert checksum.result(35) == zlib.crc32(b"x" * (130 << 20))
