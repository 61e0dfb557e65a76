"""A client is cut off for longer than its `timeout`, and for far less than it keeps trying."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

SECONDS = 5
GIVES_UP = pytest.mark.xfail(
    strict=False, reason="the wait for a worker also times the scheduler", raises=TimeoutError
)


@pytest.mark.parametrize("method", ["submit", pytest.param("scatter", marks=GIVES_UP)])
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
