"""Workers that `scale` stops with no one to hand over to write their results to disk."""

import os

import pytest

from slackwater import Client, LocalCluster


@pytest.mark.parametrize(("least", "then"), [(1, 2), (0, 1), (0, 3)])
def test_the_next_workers_offer_them(least, then):
    with LocalCluster(n_workers=2, memory_limit="256MiB") as cluster, Client(cluster) as client:
        values = client.gather(parts := client.map(os.urandom, [1 << 20] * 4, pure=False))
        cluster.scale(least)
        cluster.scale(then)
        assert client.submit(b"".join, parts).result(120) == b"".join(values)
