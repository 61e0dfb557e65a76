"""A coroutine polls `as_completed` with a timeout."""

import asyncio

import numpy as np
import pytest

from slackwater import Client, as_completed, wait
from tests.cluster.fleet import TOKEN


@pytest.mark.parametrize("first_timeout", [60, 0.0001])
def test_a_timed_out_step_loses_no_result(fleet, first_timeout):
    fleet.start(workers=1)

    async def poll():
        options = {"token": TOKEN, "asynchronous": True, "set_as_default": False}
        async with Client(fleet.address, **options) as client:
            futures = client.map(lambda n: np.full(2_500_000, n), range(3))
            await wait(futures)
            completed, seen, timeout = as_completed(futures, with_results=True), [], first_timeout
            while True:
                try:
                    _, value = await asyncio.wait_for(anext(completed), timeout)
                    seen.append(int(value[0]))
                except TimeoutError:
                    timeout *= 2
                except StopAsyncIteration:
                    return sorted(seen)

    assert asyncio.run(poll()) == [0, 1, 2]
