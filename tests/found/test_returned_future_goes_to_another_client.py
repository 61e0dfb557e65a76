"""A process has clients of two clusters."""

from slackwater import Client, get_client


def test_a_returned_future_belongs_to_the_client_that_fetched_it(fleet, cluster):
    client = fleet.start(1, slots=2)
    with Client(cluster):  # the default one
        inner = client.submit(lambda: get_client().submit(abs, -1)).result(60)
        assert inner.result(60) == 1
        assert inner.client is client
