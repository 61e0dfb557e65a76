"""Raw bytes on threads."""

import asyncio
import mmap
import random

import msgspec
import pytest

from slackwater.config.limits import MIB
from slackwater.net import channel as channel_module
from slackwater.net.bulk import Threads

NUMBER = msgspec.msgpack.Decoder(int)
THREADED_BYTES = 192 * 1_024
SIZES = [0, 1, 4_096, 16_385, THREADED_BYTES - 1, THREADED_BYTES, 300_000, MIB + 1, 5 * MIB]


@pytest.fixture(autouse=True)
def plain_bytes_on_threads(monkeypatch):
    monkeypatch.setattr("slackwater.net.bulk.THREADED_BYTES", THREADED_BYTES)


@pytest.mark.parametrize("threaded", ["sender", "receiver", "sender and receiver"])
async def test_either_end_may_have_threads_while_bytes_go_both_ways(net, tls, threaded):
    near, far = await net.pair(tls)
    near.threads = Threads(1) if "sender" in threaded else None
    far.threads = Threads(1) if "receiver" in threaded else None
    rng = random.Random(threaded)
    items = [[rng.randbytes(rng.choice(SIZES)) for _ in range(3)] for _ in range(12)]

    async def send(channel):
        for number, parts in enumerate(items):
            channel.send(number)
            await channel.send_bytes(*map(memoryview, parts[:2]))
            await asyncio.sleep(0.01 * (number % 2))  # which ends the receiver's turn
            await channel.send_bytes(memoryview(parts[2]))

    async def receive(channel):
        for number, parts in enumerate(items):
            assert await channel.receive(NUMBER) == number
            got, told = bytearray(len(whole := b"".join(parts))), bytearray()
            await channel.receive_into(
                memoryview(got), lambda end, got=got, told=told: told.extend(got[len(told) : end])
            )
            assert got == told == whole

    await asyncio.gather(send(near), receive(far), send(far), receive(near))


async def test_a_peer_that_stops_reading_keeps_no_thread_from_the_others(net, tls):
    (stuck, _), (near, far) = await net.pair(tls), await net.pair(tls)
    stuck.threads = near.threads = Threads(1)
    data, got = memoryview(random.Random(0).randbytes(32 * MIB)), bytearray(32 * MIB)
    waiting = asyncio.create_task(stuck.send_bytes(data))
    await asyncio.gather(near.send_bytes(data), far.receive_into(memoryview(got)))
    assert got == data.obj
    waiting.cancel()


async def test_a_silent_peer_is_a_stall(net, tls, monkeypatch):
    monkeypatch.setattr(channel_module, "STALL_SECONDS", 0.2)
    for use in ("send_bytes", "receive_into"):
        near, _ = await net.pair(tls)
        near.threads = Threads(1)
        with pytest.raises(TimeoutError):
            await getattr(near, use)(memoryview(mmap.mmap(-1, 64 * MIB)))


async def test_nothing_is_written_once_a_receive_has_been_cancelled(net, tls):
    near, far = await net.pair(tls)
    near.threads = far.threads = Threads(1)
    loop, got, ends = asyncio.get_running_loop(), bytearray(64 * MIB), []

    def seen(end):
        ends.append(end)
        loop.call_soon_threadsafe(receiving.cancel)

    receiving = asyncio.create_task(far.receive_into(memoryview(got), seen))
    sending = asyncio.create_task(near.send_bytes(memoryview(b"x" * (len(got) - 1))))
    await asyncio.wait([receiving])
    then = len(ends), got.count(b"x")
    await asyncio.gather(sending, return_exceptions=True)
    await far.threads.receiving.run(int)
    assert receiving.cancelled() and (len(ends), got.count(b"x")) == then
