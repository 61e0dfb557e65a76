import asyncio
import contextlib
import random
import socket
import struct
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from slackwater.config.limits import PROTOCOL_VERSION
from slackwater.net import handshake, links
from slackwater.net import listener as listener_module
from slackwater.net.certificate import make_certificate
from slackwater.net.channel import wrap
from slackwater.net.handshake import GREETING, MAGIC, PREAMBLE, PROOF_BYTES, Verdict
from slackwater.net.links import Pool, Purpose, WrongToken, WrongVersion, connect, parse_address
from slackwater.net.tls import Certificate, TlsSession

ANY = msgspec.msgpack.Decoder()


async def echo(channel, purpose):
    while True:
        channel.send(await channel.receive(ANY))


async def answers(channel, message="hello"):
    channel.send(message)
    return await channel.receive(ANY) == message


async def until(condition):
    while not condition():
        await asyncio.sleep(0.005)


async def stranger(net, address, data=b""):
    net.opened.append(channel := await wrap(socket.create_connection(parse_address(address))))
    channel.write(data)
    return channel


def preamble(tls, version=PROTOCOL_VERSION):
    return PREAMBLE.pack(MAGIC, version, Purpose.DATA, tls, bytes(16))


async def recording_relay(net, address):
    sent, answered = bytearray(), bytearray()

    async def copy(reader, writer, record):
        with contextlib.suppress(OSError):
            while (data := await reader.read(65536)) and not writer.is_closing():
                record += data
                writer.write(data)

    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*parse_address(address))
        net.opened.append(far_writer)
        await asyncio.gather(copy(reader, far_writer, sent), copy(far_reader, writer, answered))

    return await net.relay(serve), sent, answered


async def test_only_the_right_token_reaches_the_handler(net, tls):
    purposes = []

    async def handle(channel, purpose):
        purposes.append(purpose)

    address = await net.listen(handle)
    with pytest.raises(WrongToken, match="SLACKWATER_TOKEN"):
        await connect(address, "another", Purpose.DATA, force_tls=tls)
    channel = await net.connect(address, Purpose.CONTROL, force_tls=tls)
    await until(lambda: channel.closed)
    assert purposes == [Purpose.CONTROL]


async def test_the_wire_never_shows_the_token_and_tls_hides_the_rest(net, tls):
    address, sent, answered = await recording_relay(net, await net.listen(echo))
    assert await answers(await net.connect(address, force_tls=tls), "payroll")
    for record in (sent, answered):
        assert net.token.encode() not in record
        assert (b"payroll" in record) != tls


async def test_a_recorded_proof_is_no_use_again(net):
    address = await net.listen(echo)
    relay, sent, _ = await recording_relay(net, address)
    await net.connect(relay)
    channel = await stranger(net, address, bytes(sent))
    await channel.receive_exactly(GREETING.size)
    assert await channel.receive_exactly(PROOF_BYTES) == bytes(PROOF_BYTES)


async def test_a_server_that_echoes_the_proof_is_refused(net):
    async def serve(reader, writer):
        await reader.readexactly(PREAMBLE.size)
        writer.write(GREETING.pack(MAGIC, PROTOCOL_VERSION, Verdict.PLAIN, bytes(16)))
        if proof := await reader.read(PROOF_BYTES):
            writer.write(proof)

    address = await net.relay(serve)
    with pytest.raises(WrongToken):
        await net.connect(address)
    with pytest.raises(ConnectionRefusedError, match="would not encrypt"):
        await net.connect(address, force_tls=True)


async def test_a_relay_with_its_own_certificate_is_refused_by_both_ends(net):
    address = await net.listen(echo)
    with socket.create_server(("127.0.0.1", 0)) as door:
        relay = f"127.0.0.1:{door.getsockname()[1]}"
        connecting = asyncio.create_task(net.connect(relay, force_tls=True))
        net.opened.append(near := await wrap((await asyncio.to_thread(door.accept))[0]))
    far = await stranger(net, address, await near.receive_exactly(PREAMBLE.size))
    near.write(await far.receive_exactly(GREETING.size))
    await near.start_tls(TlsSession(Certificate(make_certificate())))
    await far.start_tls(TlsSession())
    far.write(await near.receive_exactly(PROOF_BYTES))
    near.write(answer := await far.receive_exactly(PROOF_BYTES))
    assert answer == bytes(PROOF_BYTES)
    with pytest.raises(WrongToken):
        await connecting


@pytest.mark.parametrize(
    ("peer", "local"),
    [("127.0.0.9", True), ("::1", True), ("192.0.2.1", True), ("192.0.2.2", False), ("", False)],
)
def test_which_peers_are_local(peer, local):
    assert handshake.is_local(SimpleNamespace(peer_host=peer, local_host="192.0.2.1")) is local


async def test_a_peer_that_the_server_sees_as_remote_must_encrypt(net, monkeypatch):
    views = iter([True, False] * 2)  # as through a tunnel: the client's view, then the server's
    monkeypatch.setattr(handshake, "is_local", lambda channel: next(views))
    channel = await net.connect(await net.listen(echo))
    assert channel.encrypted and await answers(channel)
    with pytest.raises(ConnectionRefusedError, match="no certificate"):
        await net.connect(await net.listen(echo, certified=False))


async def test_a_new_certificate_leaves_open_links_alone(net):
    address = await net.listen(echo)
    old = await net.connect(address, force_tls=True)
    net.opened[0].use_certificate(make_certificate())
    assert await answers(await net.connect(address, force_tls=True)) and await answers(old)


async def test_another_version_is_told_so(net):
    channel = await stranger(net, await net.listen(echo), preamble(False, version=999))
    greeting = GREETING.unpack(await channel.receive_exactly(GREETING.size))
    assert greeting[1:3] == (PROTOCOL_VERSION, Verdict.OTHER_VERSION)

    async def serve(reader, writer):
        writer.write(GREETING.pack(MAGIC, 999, Verdict.OTHER_VERSION, bytes(16)))

    with pytest.raises(WrongVersion, match="protocol 999"):
        await net.connect(await net.relay(serve))


async def test_other_servers_get_clear_errors(net):
    async def web(reader, writer):
        writer.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")

    with pytest.raises(ConnectionError, match="not Slackwater"):
        await net.connect(await net.relay(web))
    with pytest.raises(TimeoutError, match="did not answer"):
        await net.connect(await net.relay(lambda *_: asyncio.sleep(0)), timeout=0.05)


async def test_garbage_resets_and_silence_end_only_their_own_connections(net, monkeypatch, caplog):
    address, rng = await net.listen(echo), random.Random(0)
    friend = await net.connect(address)
    monkeypatch.setattr(listener_module, "HANDSHAKE_SECONDS", 0.3)
    strangers = []
    for opening in (b"", preamble(False), preamble(True)):
        for size in (0, 3, 100, 100_000):
            strangers.append(await stranger(net, address, opening + rng.randbytes(size)))
            strangers.append(late := await stranger(net, address, opening))
            await asyncio.sleep(0.002)
            late.write(rng.randbytes(size))
        with socket.create_connection(parse_address(address)) as sock:
            sock.sendall(opening)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    await until(lambda: all(channel.closed for channel in strangers))
    monkeypatch.undo()
    assert await answers(friend) and await answers(await net.connect(address, force_tls=True))
    assert not caplog.records


@pytest.mark.parametrize("opening", [b"", preamble(True)], ids=["silent", "half a handshake"])
async def test_idle_strangers_are_bounded_and_lock_nobody_out(net, monkeypatch, opening):
    monkeypatch.setattr(listener_module, "MIN_STRANGERS", 16)
    monkeypatch.setattr(listener_module, "_PROVING_TICKS", 8)
    address = await net.listen(echo)
    strangers = [await stranger(net, address, opening) for _ in range(60)]
    assert await answers(await net.connect(address, timeout=20))
    await until(lambda: sum(not channel.closed for channel in strangers) <= 16)
    assert await answers(await net.connect(address, timeout=20, force_tls=True))


async def test_a_crowd_gets_into_a_busy_process_many_to_a_turn(net, tls):
    address = await net.listen(echo, max_connections=400)
    crowd = asyncio.gather(
        *(net.connect(address, Purpose.CONTROL, timeout=30, force_tls=tls) for _ in range(300))
    )
    turns = 0
    while not crowd.done():
        await asyncio.sleep(0)
        turns += 1
    assert all([await answers(channel) for channel in await crowd])
    assert turns < 300


async def test_many_more_peers_than_places_are_all_served(net, tls):
    address = await net.listen(echo, max_connections=32)

    async def visit():
        return await answers(await net.connect(address, timeout=30, force_tls=tls))

    assert all(await asyncio.gather(*(visit() for _ in range(200))))


async def test_a_full_listener_closes_its_longest_idle_data_connection(net):
    address = await net.listen(echo, max_connections=3)
    control = await net.connect(address, Purpose.CONTROL)
    first, second = await net.connect(address), await net.connect(address)
    for channel in (control, second, first):
        assert await answers(channel)
        await asyncio.sleep(0.01)
    assert await answers(await net.connect(address))
    await until(lambda: second.closed)
    assert await answers(first) and await answers(control)


async def test_a_newcomer_waits_while_every_connection_is_busy(net):
    release = asyncio.Event()
    address = await net.listen(lambda *_: release.wait(), max_connections=1)
    busy = await net.connect(address)
    with pytest.raises(TimeoutError):
        await net.connect(address, timeout=0.05)
    waiting = asyncio.create_task(net.connect(address))
    await asyncio.sleep(0.2)
    assert not waiting.done() and not busy.closed
    release.set()
    await waiting


async def test_closing_a_listener_frees_its_port_and_ends_its_links(net):
    channel = await net.connect(await net.listen(echo))
    listener = net.opened[0]
    with pytest.raises(OSError, match="in use"):
        await links.listen("127.0.0.1", listener.port, "", echo, max_connections=1)
    listener.close()
    net.opened.append(await links.listen("127.0.0.1", listener.port, "", echo, max_connections=1))
    await until(lambda: channel.closed)
    assert await answers(await connect(f"localhost:{listener.port}", "", Purpose.DATA))


async def test_a_pool_reuses_only_sound_channels(net):
    address = await net.listen(echo, max_connections=1)
    net.opened.append(pool := Pool(net.token, 2))
    async with pool.channel(address) as first:
        assert await answers(first) and not first.reused
    with pytest.raises(KeyError):
        async with pool.channel(address) as again:
            raise KeyError
    assert again is first and first.reused and first.closed
    async with pool.channel(address) as second:
        assert await answers(second)
    assert await answers(await net.connect(address))  # takes the idle one's place
    await until(lambda: second.closed)
    async with pool.channel(address) as third:
        assert await answers(third)


async def test_a_pool_keeps_few_channels_and_not_for_long(net, monkeypatch):
    monkeypatch.setattr(links, "POOL_IDLE_SECONDS", 0.2)
    address, pool = await net.listen(echo), Pool(net.token, 1)
    async with pool.channel(address) as outer, pool.channel(address) as inner:
        pass
    assert inner.closed and not outer.closed
    await until(lambda: outer.closed)
    async with pool.channel(address) as late:
        pool.close()
    assert late.closed


def test_workers_can_import_links_without_the_large_libraries():
    code = "import sys, slackwater.net.links, slackwater.net.tokens; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"cryptography", "numpy", "dask"} & set(modules)
