"""A process has clients of two clusters, and a task raises an exception that holds a future."""

import pytest

from slackwater import Client, DataLost, get_client

MISPLACED = pytest.mark.xfail(strict=True, reason="it goes to the default client", raises=DataLost)


@pytest.mark.parametrize("is_raised", [False, pytest.param(True, marks=MISPLACED)])
def test_the_future_can_be_used(fleet, cluster, is_raised):
    client = fleet.start(1, slots=2)

    def give():
        error = ValueError(get_client().submit(abs, -1))
        if is_raised:
            raise error
        return error

    with Client(cluster):  # the default one
        outer = client.submit(give)
        error = outer.exception(60) or outer.result(60)
        assert error.args[0].result(60) == 1
