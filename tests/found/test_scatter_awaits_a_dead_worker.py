"""A value that only a dead worker could have held is refused in the end."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater.client.errors import ClusterError
from slackwater.core.scheduler.tuning import RETURN_SECONDS
from tests.cluster.fleet import given_up


def test_scatter_does_not_wait_for_ever_for_a_larger_worker_that_was_killed(fleet):
    client = fleet.start(1, cap="128MiB")
    fleet.worker("large", cap="512MiB", machine=1)
    client.wait_for_workers(2, timeout=60)
    fleet.kill("large")
    given_up(client, "large")
    with ThreadPoolExecutor(1) as pool, client:
        scattering = pool.submit(client.scatter, bytes(150 << 20))
        with pytest.raises(ClusterError, match="does not fit"):
            scattering.result(RETURN_SECONDS + 90)
