"""Fetching on several links at once, between real `Peers` under TLS."""

import asyncio
import contextlib
import random
from functools import partial
from types import SimpleNamespace

import pytest
import uvloop
import xxhash

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Busy, Copy, Send
from slackwater.core.worker.events import Received, Requested
from slackwater.net import links
from slackwater.net.bulk import Threads
from slackwater.net.certificate import make_certificate
from slackwater.protocol.base import as_checksum
from slackwater.protocol.workers import Source
from slackwater.runtime import following, peers

DATA = random.Random(1).randbytes(3 * MIB + 123) + b"this part is packed " * (MIB // 16)
TOKEN = "t" * 32


@pytest.fixture(autouse=True)
def far_apart(monkeypatch):
    monkeypatch.setattr(links, "connect", partial(links.connect, force_tls=True))
    monkeypatch.setattr(peers, "BYTES_A_STRIPE", 1)
    monkeypatch.setattr(following, "MOST_AHEAD", MIB)


class Node:
    """Stands for the worker's machine, arena and spill file."""

    def __init__(self):
        self.bytes, self.copies, self.requests = bytearray(len(DATA)), {}, 0
        self.received, self.channels = asyncio.Queue(), []
        parts = self, self, None, SimpleNamespace(leader=""), TOKEN
        self.peers = peers.Peers(*parts, self.hear, lambda: None, None, Threads(3))

    def view(self, offset, size):
        return memoryview(self.bytes)[offset : offset + size]

    async def stream(self, copy):
        yield self.view(copy.offset, copy.size)

    def hear(self, event):
        if isinstance(event, Requested):
            self.requests += 1
            self.peers.lent(Send(ticket=event.ticket, copy=self.copies.get(event.key)))
        elif isinstance(event, Received):
            event.copy.ready = event.intact
            self.received.put_nowait(event)

    def add(self, start=0, stop=None, **state):
        checksum = as_checksum(xxhash.xxh3_64_intdigest(data := DATA[start:stop]))
        return self.copies.setdefault(
            start, Copy(start, len(data), checksum, offset=start, **state)
        )

    def hold(self, data=DATA, **state):
        self.bytes[:] = data
        self.add(**state or {"ready": True})

    def follow(self, sender):
        self.peers.fetch(self.add(busy=Busy.FETCHING, source=Source(0, "", 1)), sender.address)

    async def has_it(self):
        return (await self.received.get()).intact and self.bytes == DATA

    async def serve(self, channel, purpose):
        self.channels.append(channel)
        with contextlib.suppress(OSError):
            await self.peers.serve(channel, purpose)


def run(main, count):
    async def among_nodes():
        nodes, certificate = [Node() for _ in range(count)], make_certificate()
        with contextlib.ExitStack() as stack:
            for node in nodes:
                listener = await links.listen("127.0.0.1", 0, TOKEN, node.serve, max_connections=64)
                listener.use_certificate(certificate)
                node.address = links.format_address("127.0.0.1", listener.port)
                stack.callback(listener.close)
                stack.callback(node.peers._pool.close)
            await main(*nodes)

    uvloop.run(asyncio.wait_for(among_nodes(), 60))


async def until(condition):
    while not condition():
        await asyncio.sleep(0.001)


@pytest.mark.parametrize("seed", range(8))
def test_stripes_are_relayed_whenever_the_sender_changes(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(peers.Peers, "_worth", lambda *_: float(seed % 2))

    async def main(first, second, relay, last):
        first.hold(), second.hold()
        relay.follow(first), last.follow(relay)
        arrival = relay.peers._arrival_of(relay.copies[0])
        for turn, end in enumerate(sorted(rng.sample(range(1, len(DATA)), 3))):
            await until(lambda end=end: arrival.arrived >= end)
            if not relay.copies[0].ready:
                relay.follow([second, first][turn % 2])
        assert await relay.has_it() and await last.has_it()
        assert relay.requests == peers.MOST_LINKS

    run(main, 4)


def test_a_copy_on_disk_is_read_once():
    async def main(holder, node):
        holder.hold(disk=0)
        node.follow(holder)
        assert await node.has_it()
        assert len(holder.channels) == peers.MOST_LINKS + 1

    run(main, 2)


def test_nobody_finishes_from_a_bad_stripe():
    async def main(bad, good, relay, last):
        bad.hold(DATA[:MIB] + b"?" + DATA[MIB + 1 :]), good.hold()
        relay.add(busy=Busy.FETCHING, source=Source(0, "", 1))
        last.follow(relay)
        await until(lambda: relay.requests == peers.MOST_LINKS)
        relay.follow(bad)
        assert not (await relay.received.get()).intact and last.received.empty()
        relay.follow(good)
        assert await relay.has_it() and await last.has_it()

    run(main, 4)


def test_a_long_queue_is_shared_by_links_and_each_copy_is_reported_once():
    async def main(holder, node):
        holder.bytes[:], starts = DATA, range(0, len(DATA), step := MIB // 4)
        for start in starts:
            if start != MIB:
                holder.add(start, start + step, ready=True)
            node.peers.fetch(node.add(start, start + step), holder.address)
        events = [await node.received.get() for _ in starts]
        assert {e.copy.key: e.intact for e in events} == {at: at != MIB for at in starts}
        await until(lambda: not node.peers._queues)
        assert len(holder.channels) > 1 and node.received.empty()

    run(main, 2)
