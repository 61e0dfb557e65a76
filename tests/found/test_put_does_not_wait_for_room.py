"""A change that the state folder has no room for waits, and then fails with ClusterFull."""

import pytest

from slackwater import ClusterFull, Queue


def test_a_put_with_no_room_ends_in_cluster_full(fleet):
    fleet.scheduler()
    client = fleet.client(name="ann")
    queue = Queue("parts", client)
    queue.put(0)
    assert fleet.command("user", "set", "ann", "--state-quota=1MiB").returncode == 0
    with pytest.raises(ClusterFull):
        queue.put(bytes(4 << 20))
