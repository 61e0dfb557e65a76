"""A published result is made again after its user has been revoked."""

import numpy as np

from slackwater import wait
from tests.cluster.fleet import holders


def test_a_revoked_users_dataset_is_made_again_though_its_task_takes_a_lock(fleet):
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
