"""Callbacks, asynchronous calls and waits that must neither hang nor lose a result."""

import asyncio
import ctypes
import queue
import subprocess

import numpy as np
import pytest

from slackwater import Client, as_completed, wait
from slackwater.system.build import CC
from tests.cluster.fleet import TOKEN


def test_an_assignment_publishes_or_raises(fleet):
    """`client.datasets` can't be awaited, so with an asynchronous client it must act or refuse."""
    fleet.start(workers=0)

    async def assign():
        token = fleet.environment["SLACKWATER_TOKEN"]
        async with Client(fleet.address, token=token, asynchronous=True) as client:
            try:
                client.datasets["table"] = 1
            except TypeError:  # as on Dask
                return
            assert await client.list_datasets() == ["table"]

    asyncio.run(assign())


@pytest.mark.parametrize("by_executor", [False, True])
def test_a_callback_may_wait_for_an_executor(fleet, by_executor):
    """A done-callback waits for more work."""
    client, answers = fleet.start(workers=1), queue.Queue()
    submit = client.get_executor().submit if by_executor else client.submit
    future = client.submit(abs, 0)
    future.result(60)
    future.add_done_callback(lambda _: answers.put(submit(abs, -1).result(10)))
    assert answers.get(timeout=10) == 1


@pytest.mark.parametrize("first_timeout", [60, 0.0001])
def test_a_timed_out_step_loses_no_result(fleet, first_timeout):
    """A coroutine polls `as_completed` with a timeout."""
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


SOURCE = """
#include <pthread.h>
#include <unistd.h>
static void *probe(void *unused) { if (SLEEPS) usleep(1000); return unused; }
__attribute__((constructor)) static void set_up(void) {
    pthread_t thread;
    pthread_create(&thread, 0, probe, 0), pthread_join(thread, 0);
}
"""


@pytest.mark.parametrize("sleeps", [0, 1])
def test_a_library_loads_whose_constructor_waits_for_a_thread(fleet, sleeps):
    """A library's constructor may wait for a thread of its own, which may sleep."""
    path = fleet.folder / "probing.so"
    flags = "-shared", "-fPIC", "-pthread", f"-DSLEEPS={sleeps}", "-xc", "-", "-o", path
    subprocess.run([*CC, *flags], input=SOURCE, text=True, check=True)
    client = fleet.start(1)
    client.submit(abs, -1).result(60)
    assert client.submit(lambda: bool(ctypes.CDLL(path))).result(20)
