"""A task pickles a future of a client of its own, closes that client, and returns a number."""

import pickle

import pytest

from slackwater import Client
from tests.cluster.fleet import TOKEN


@pytest.mark.parametrize("pickles", [False, True])
def test_a_task_may_close_a_client_whose_future_it_has_pickled(fleet, pickles):
    def work(address, token):
        with Client(address, token=token) as own:
            future = own.submit(abs, -3)
            if pickles:
                pickle.dumps(future)
            return future.result()

    client = fleet.start(workers=1, slots=2, cap="512MiB")
    assert client.submit(work, fleet.address, TOKEN).result(60) == 3
