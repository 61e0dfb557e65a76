"""A done-callback waits for more work."""

import queue

import pytest


@pytest.mark.parametrize("by_executor", [False, True])
def test_a_callback_may_wait_for_an_executor(fleet, by_executor):
    client, answers = fleet.start(workers=1), queue.Queue()
    submit = client.get_executor().submit if by_executor else client.submit
    future = client.submit(abs, 0)
    future.result(60)
    future.add_done_callback(lambda _: answers.put(submit(abs, -1).result(10)))
    assert answers.get(timeout=10) == 1
