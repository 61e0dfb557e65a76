"""Results that shrink, behind a slow disk. They are random, so none can be recomputed."""

import os
import signal
import zlib
from pathlib import Path

from slackwater import wait
from tests.cluster.rig import MIB, Rig
from tests.cluster.test_disks import slow_disks
from tests.cluster.test_worker_restarts import check, restart


def codes(size):
    return os.urandom(size).translate(bytes(each % 4 for each in range(256)))


def bytes_written(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])


def test_twice_the_cap_is_kept_with_few_writes_and_outlasts_a_restart(tmp_path):
    settings = {"local_directory": tmp_path, "drain_timeout": 1, **slow_disks(tmp_path, 60)}
    with Rig(1, cap=256 * MIB, **settings) as rig:
        client = rig.client
        wait(made := client.map(codes, [8 * MIB] * 64, pure=False), timeout=120)
        checksums = client.gather(client.map(zlib.crc32, made))
        assert bytes_written(rig.pids["0"]) < 128 * MIB  # unpacked, over 256 would have to be
        assert [zlib.crc32(each.result()) for each in made[::8]] == checksums[::8]
        restart(rig.cluster, client, "0", signal.SIGTERM)
        check(client, made, checksums)
