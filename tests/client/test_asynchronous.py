"""The asynchronous client. Its methods are the blocking ones, so this tests only the awaiting."""

import asyncio
import threading
import time
from concurrent.futures import CancelledError
from functools import wraps
from operator import neg

import dask.array as da
import pytest

from slackwater import Client, Event, Lock, Queue, as_completed, get_client, get_worker, wait
from slackwater.client import receipts


def with_client(test):
    @wraps(test)
    def run(cluster):
        async def main():
            async with Client(cluster, asynchronous=True) as client:
                await test(client)
            assert client.status == "closed"

        asyncio.run(main())

    del run.__wrapped__
    return run


@with_client
async def test_results_are_awaited(client):
    futures = client.map(neg, range(3))
    assert (await futures[1], await futures[2].result()) == (-1, -2)
    assert await client.gather({"a": futures}) == {"a": [0, -1, -2]}
    assert await (await client.scatter(5)) == await client.get({"x": (abs, -5)}, "x") == 5
    assert await client.compute(await da.ones(4, chunks=2).persist().sum()) == 4
    assert (await wait(futures)).done == set(futures)
    assert {pair[1] async for pair in as_completed(futures, with_results=True)} == {0, -1, -2}
    assert isinstance(await client.submit(divmod, 1, 0).exception(), ZeroDivisionError)
    assert list((await client.run(abs, -1)).values()) == [1, 1]


@with_client
async def test_waiting_blocks_neither_the_loop_nor_a_thread_for_each_future(client):
    go = await Event()
    gate = client.submit(go.wait)
    futures = client.map(lambda n, _: n, range(300), _=gate)
    waiting = asyncio.gather(*futures)
    threads = threading.active_count()
    with pytest.raises(TimeoutError):
        await futures[0].result(timeout=0.1)
    assert threading.active_count() <= threads
    await go.set()
    assert await waiting == list(range(300))


@with_client
async def test_a_cancelled_task_raises_and_does_not_cancel_its_waiter(client):
    future = client.submit(time.sleep, 60, pure=False)
    waiter = asyncio.ensure_future(future)
    await future.cancel()
    with pytest.raises(CancelledError):
        await waiter


@with_client
async def test_giving_up_a_wait_takes_no_lock_and_no_value(client):
    lock, queue = Lock(), Queue()
    async with lock:
        for waiting in (Lock(lock.name).acquire(), queue.get()):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(waiting, 0.1)
    await queue.put(1)
    assert await queue.get(timeout=10) == 1
    assert await lock.acquire(timeout=10)


@with_client
async def test_a_get_does_not_overtake_a_value_that_a_cancelled_one_took(client):
    queue, asked, go_on = Queue(), threading.Event(), threading.Event()

    def late(*_):
        asked.set()
        go_on.wait()
        raise TimeoutError

    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(receipts._Shared, "_answer", late)
            first = asyncio.ensure_future(queue.get())
            await asyncio.to_thread(asked.wait)
        first.cancel()
        await asyncio.wait([first])
        await queue.put(1)
        await queue.put(2)
        second = asyncio.ensure_future(queue.get(timeout=0, batch=2))
        await asyncio.wait([second], timeout=0.2)
        assert not second.done()
    finally:
        go_on.set()
    assert await second == [1, 2]


def test_a_blocking_client_is_asynchronous_only_within_sync(client):
    async def add_one(future):
        return client.asynchronous and await future + 1

    async def in_a_notebook():
        return client.asynchronous, client.sync(add_one, client.submit(neg, 3))

    assert asyncio.run(in_a_notebook()) == (False, -2)
    with pytest.raises(TimeoutError):
        client.sync(asyncio.sleep, 60, callback_timeout="10ms")


def test_a_failure_to_connect_is_raised_by_await(cluster):
    async def connect():
        await Client(cluster.scheduler_address, token="wrong", asynchronous=True)

    with pytest.raises(OSError, match="token"):
        asyncio.run(connect())


def test_a_task_may_be_a_coroutine_and_then_its_client_is_asynchronous(client):
    async def task(number):
        return get_worker().get_current_task(), await get_client().submit(neg, number)

    assert client.submit(task, 1, key="mine").result() == ("mine", -1)
