"""Published work outlives a quota and a revocation."""

import numpy as np

from slackwater import wait
from tests.cluster.fleet import holders


def test_a_lost_dataset_is_made_again_past_a_lowered_quota(fleet):
    """A quota never takes kept results away, so it must let lost ones be made again."""
    operator = fleet.start(1, "--full-timeout=1")
    with fleet.client(name="ann") as ann:
        parts = ann.map(lambda n: bytes([n]) * 2_000_000, range(8))
        wait(parts, timeout=60)
        ann.publish_dataset(parts, name="table")
    assert not fleet.command("user", "set", "ann", "--kept-quota=8MB", "--timeout=60").returncode
    fleet.restart("w0")
    sizes = operator.map(len, operator.get_dataset("table"))
    assert [each.result(60) for each in sizes] == [2_000_000] * 8


def test_a_revoked_users_dataset_is_made_again_though_its_task_takes_a_lock(fleet):
    """A published result is made again after its user has been revoked."""

    def read():
        from dask.utils import SerializableLock

        with SerializableLock("a file"):
            return np.ones(100_000)

    operator = fleet.start(workers=1)
    ann = fleet.client(token=fleet.command("user", "add", "ann").stdout.strip())
    table = ann.submit(read)
    wait(table, timeout=60)
    ann.publish_dataset(table=table)
    assert holders(ann, table) == {"w0"}
    ann.close()
    assert fleet.command("user", "revoke", "ann").returncode == 0
    fleet.restart("w0")
    assert operator.get_dataset("table").result(60).sum() == 100_000
