"""Workers that `scale` stops with no one to hand over to write their results to disk."""

import os

import pytest

from slackwater import Client, LocalCluster, ResultDiverged

STRANDED = pytest.mark.xfail(
    strict=True, raises=ResultDiverged, reason="new workers get new spill folders"
)


@pytest.mark.parametrize("least", [1, pytest.param(0, marks=STRANDED)])
def test_the_next_workers_offer_them(least):
    with LocalCluster(n_workers=2, memory_limit="256MiB") as cluster, Client(cluster) as client:
        values = client.gather(parts := client.map(os.urandom, [1 << 20] * 4, pure=False))
        cluster.scale(least)
        cluster.scale(2)
        assert client.submit(b"".join, parts).result(120) == b"".join(values)
