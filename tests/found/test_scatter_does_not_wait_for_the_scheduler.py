"""A client is cut off for longer than its `timeout`, and for far less than it keeps trying."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

SECONDS = 5


@pytest.mark.parametrize("method", ["submit", "scatter"])
def test_a_call_waits_until_the_link_is_back(fleet, method):
    fleet.start(workers=1)
    client = fleet.client(wired_as="client")
    client.timeout = SECONDS  # as the argument would, without hurrying the first connection
    send = client.scatter if method == "scatter" else lambda value: client.submit(int, value)
    with ThreadPoolExecutor(1) as pool:
        fleet.cut("client")
        call = pool.submit(lambda: send(1).result())
        wait([call], SECONDS + 2)
        fleet.mend("client")
        assert call.result() == 1


def test_scatter_gives_up_on_a_cluster_without_workers(fleet):
    client = fleet.start(workers=0)
    client.timeout = 0.2
    with pytest.raises(TimeoutError, match="only 0 of 1 workers"):
        client.scatter(1)
