"""A cluster that sizes itself."""

import os
import time

import pytest

from slackwater import Client, LocalCluster
from slackwater.config.limits import GIB, MIB
from slackwater.protocol import workers
from tests.cluster.rig import eventually
from tests.core.desk import Desk


def test_it_grows_with_the_backlog_and_shrinks_without_losing_results():
    def slow_noise(_):
        time.sleep(0.3)
        return os.urandom(100_000)

    with LocalCluster(n_workers=0, memory_limit="256MiB") as cluster:
        with pytest.raises(ValueError, match="minimum <= maximum"):
            cluster.adapt(minimum=3, maximum=2)
        cluster.adapt(maximum=2, interval="100ms")
        with Client(cluster, set_as_default=False) as client:
            assert client.scatter(1).result() == 1
            futures = client.map(slow_noise, range(24))
            eventually(lambda: len(cluster.workers) == 2)
            seen = client.gather(futures)
            eventually(lambda: len(cluster.workers) == 1)
            assert client.gather(client.map(bytes, futures)) == seen
            assert client.ask("status")["totals"]["tasks_recomputed"] == 0
        eventually(lambda: not cluster.workers)


def test_kept_results_call_for_workers_and_a_chain_for_only_one():
    desk = Desk()
    desk.worker("w", health=workers.Health(room=GIB))
    client = desk.client(1)
    key = client.submit()
    for _ in range(200):
        key = client.submit([key])
    assert client.ask("status").value["wanted_workers"] == 1
    desk.wait(20)
    assert client.ask("status").value["wanted_workers"] == 1
    desk.cluster.in_memory += 2000 * MIB
    assert client.ask("status").value["wanted_workers"] == 3
