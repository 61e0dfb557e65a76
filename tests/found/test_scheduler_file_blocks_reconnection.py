"""A worker knows its scheduler's address, so it needs no shared disk to call that again."""

import os

import pytest

from tests.cluster.fleet import given_up


@pytest.mark.parametrize("hangs", [False, True])
def test_a_worker_comes_back_while_the_scheduler_file_hangs(fleet, hangs):
    flag = f"--scheduler-file={(file := fleet.folder / 'scheduler.json')}"
    client = fleet.start(1, flag)
    fleet.spawn("w1", "worker", flag, "--name=w1", "--memory-limit=256MiB", "--spill-dir=spill")
    client.wait_for_workers(2, timeout=60)
    if hangs:
        file.unlink()
        os.mkfifo(file)  # a read of it hangs, as on a network disk whose server is away
    fleet.freeze("w1")
    given_up(client, "w1")
    fleet.thaw("w1")
    client.wait_for_workers(2, timeout=60)
