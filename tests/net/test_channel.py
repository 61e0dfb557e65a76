import asyncio
import mmap
import random
import socket
import struct

import msgspec
import pytest

from slackwater.config.limits import MIB
from slackwater.net import channel as channel_module
from slackwater.net.channel import BUFFER_BYTES, wrap

BYTES = msgspec.msgpack.Decoder(bytes)
SIZES = [0, 1, 100, *range(BUFFER_BYTES - 8, BUFFER_BYTES + 1), 16_384, 70_000, MIB + 1]


@pytest.fixture
def short_stall(monkeypatch):
    monkeypatch.setattr(channel_module, "STALL_SECONDS", 0.3)


def samples(seed, count=150):
    rng = random.Random(seed)
    return [rng.randbytes(rng.choice(SIZES)) for _ in range(count)]


@pytest.mark.parametrize("seed", range(3))
async def test_frames_and_raw_bytes_interleave(net, tls, seed):
    near, far = await net.pair(tls)
    sent, rng = samples(seed), random.Random(seed)
    raw = [rng.random() < 0.5 for _ in sent]

    async def send():
        for data, is_raw in zip(sent, raw, strict=True):
            if is_raw:
                await near.send_bytes(memoryview(data))
            else:
                near.send(data)
        near.close()

    sending = asyncio.create_task(send())
    for data, is_raw in zip(sent, raw, strict=True):
        if rng.random() < 0.1:
            await asyncio.sleep(0.002)
        if is_raw:
            await far.receive_into(memoryview(got := bytearray(len(data))))
        else:
            got = await far.receive(BYTES)
        assert got == data
    await sending
    with pytest.raises(ConnectionError):
        await far.receive(BYTES)


async def test_pump_delivers_all_that_was_sent_before_a_close(net, tls):
    near, far = await net.pair(tls)
    sent, got = samples(7), []
    for data in sent:
        near.send(data)
    near.close()
    near.send(b"too late")
    await asyncio.sleep(0.02)
    await far.pump(BYTES, got.append)
    assert got == sent
    assert len(far.get_buffer(-1)) == BUFFER_BYTES


async def test_a_watcher_takes_frames_when_it_likes_and_few_wait_meanwhile(net, tls):
    near, far = await net.pair(tls)
    sent, got, arrived = [bytes([size]) * size for size in range(256)] * 20, [], asyncio.Event()
    watching = asyncio.create_task(far.watch(arrived.set))
    for data in sent + samples(3, 30):
        near.send(data)
    await arrived.wait()
    await asyncio.sleep(0.05)
    got += far.frames(BYTES)
    assert sum(map(len, got)) < MIB // 8
    while len(got) < len(sent) + 30:
        await arrived.wait()
        arrived.clear()
        got += far.frames(BYTES)
    near.close()
    await watching
    assert got == sent + samples(3, 30)


async def test_frames_may_arrive_a_byte_at_a_time_and_receive_may_be_cancelled(net):
    near, far = await net.pair(False)
    payload = msgspec.msgpack.encode(b"slowly")
    for byte in struct.pack("<I", len(payload)) + payload:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(far.receive(BYTES), 0.002)
        near.write(bytes([byte]))
    assert await far.receive(BYTES) == b"slowly"


async def test_a_handlers_exception_closes_the_link(net, tls):
    near, far = await net.pair(tls)
    got = []

    def handle(data):
        got.append(data)
        raise OSError("the handler's own")

    near.send(b"1")
    near.send(b"2")
    with pytest.raises(OSError, match="the handler's own"):
        await far.pump(BYTES, handle)
    assert got == [b"1"] and far.closed


@pytest.mark.parametrize("garbage", [b"\xff\xff\xff\xff", b"\0\0\0\0", b"\1\0\0\0\xc1"])
async def test_garbage_closes_the_link(net, tls, garbage):
    near, far = await net.pair(tls)
    near.write(garbage)
    with pytest.raises(ConnectionError, match="sent a frame"):
        await far.receive(BYTES)
    near, far = await net.pair(tls)
    got = []
    near.send(b"before")
    near.write(garbage)
    near.send(b"after")
    await far.pump(BYTES, got.append)
    assert got == [b"before"] and far.closed


async def test_a_frame_past_the_callers_limit_is_refused(net):
    near, far = await net.pair(False)
    near.send(bytes(200))
    with pytest.raises(ConnectionError, match="limit of 100"):
        await far.receive(BYTES, limit=100)


async def test_a_peer_that_does_not_read_stalls_the_sender(net, tls, short_stall):
    near, _ = await net.pair(tls)
    with mmap.mmap(-1, 64 * MIB) as data, memoryview(data) as view:  # closing fails if still lent
        with pytest.raises(TimeoutError) as caught:
            await near.send_bytes(view)
        assert near.closed and caught.value


async def test_a_silent_peer_stalls_the_receiver(net, tls, short_stall):
    near, far = await net.pair(tls)
    near.write(b"a start")
    with mmap.mmap(-1, MIB) as data, memoryview(data) as view:
        with pytest.raises(TimeoutError) as caught:
            await far.receive_into(view)
        assert far.closed and caught.value


async def test_a_slow_peer_is_not_a_stall(net, tls, short_stall):
    near, far = await net.pair(tls)
    receiving = asyncio.create_task(far.receive_into(memoryview(got := bytearray(10))))
    for _ in range(10):
        await asyncio.sleep(0.05)
        near.write(b"x")
    await receiving
    assert got == b"x" * 10


async def test_cancelled_transfers_let_go_of_their_views(net, tls):
    for method in ("send_bytes", "receive_into"):
        near, _ = await net.pair(tls)
        with mmap.mmap(-1, 64 * MIB) as data, memoryview(data) as view:
            with pytest.raises(TimeoutError) as caught:
                async with asyncio.timeout(0.05):
                    await getattr(near, method)(view)
            assert near.closed and caught.value


async def test_close_gives_up_on_a_peer_that_does_not_read(net, short_stall):
    near, _ = await net.pair(False)
    near.send(bytes(32 * MIB))
    near.close()
    assert near.unsent
    while near.unsent:
        await asyncio.sleep(0.02)


async def test_sending_to_a_peer_that_has_gone_fails(net, tls):
    near, far = await net.pair(tls)
    far.abort()
    with pytest.raises(ConnectionError):
        await near.send_bytes(memoryview(bytes(32 * MIB)))


async def test_a_close_is_noticed_after_a_frame_that_filled_the_buffer(net, tls):
    near, far = await net.pair(tls)
    near.send(bytes(3 * BUFFER_BYTES))
    assert await far.receive(BYTES) == bytes(3 * BUFFER_BYTES)
    near.close()
    while not far.closed:
        await asyncio.sleep(0.005)


async def test_a_socketpair_carries_views_of_any_item_size(net):
    near, far = [await wrap(sock) for sock in socket.socketpair()]
    net.opened += [near, far]
    await near.send_bytes(memoryview(b"12345678").cast("d"))
    await far.receive_into(memoryview(got := bytearray(8)).cast("i"))
    assert got == b"12345678" and far.peer_host == ""


async def test_both_ends_know_their_hosts_and_do_not_delay(net):
    for channel in await net.pair(False):
        sock = channel._transport.get_extra_info("socket")
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
        assert channel.peer_host == channel.local_host == "127.0.0.1"
