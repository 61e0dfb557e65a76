"""A process has clients of two clusters, and a task raises an exception that holds a future."""

import pytest

from slackwater import Client, Future, get_client, wait


@pytest.mark.parametrize("is_raised", [False, True])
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


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("fetch", [Future.result, lambda future: future.client.gather([future])])
def test_so_can_one_in_what_a_fetch_raises(fleet, cluster, fetch, has_ended):
    client = fleet.start(1, slots=2)

    def fail():
        raise ValueError(get_client().submit(abs, -1))

    with Client(cluster):
        outer = client.submit(fail)
        if has_ended:
            wait([outer], 60)
        with pytest.raises(ValueError, match="Future") as raised:
            fetch(outer)
        assert raised.value.args[0].result(60) == 1
