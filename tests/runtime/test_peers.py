"""Fetching on several links at once, between real `Peers` under TLS."""

import asyncio
import contextlib
import itertools
import random
from functools import partial
from types import SimpleNamespace

import pytest
import uvloop
import xxhash

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Copy, Send
from slackwater.core.worker.events import Received, Requested
from slackwater.net import links
from slackwater.net.bulk import Threads
from slackwater.net.certificate import make_certificate
from slackwater.protocol.base import as_checksum
from slackwater.protocol.workers import Source
from slackwater.runtime.worker.transfer import detours, peers, senders
from slackwater.runtime.worker.transfer.routes import Routes

DATA = random.Random(1).randbytes(3 * MIB + 123) + b"this part is packed " * (MIB // 16)
TOKEN = "t" * 32


@pytest.fixture(autouse=True)
def far_apart(monkeypatch):
    monkeypatch.setattr(links, "connect", partial(links.connect, force_tls=True))


class Node:
    """Stands for the worker's machine, arena and spill file."""

    def __init__(self):
        self.bytes, self.copies = bytearray(len(DATA)), {}
        self.received, self.channels = asyncio.Queue(), []
        parts = 128 * MIB, self, self, None, SimpleNamespace(leader=""), TOKEN
        self.routes = Routes(TOKEN, None, None)
        self.peers = peers.Peers(*parts, self.hear, lambda: None, None, Threads(3), self.routes)

    def view(self, offset, size):
        return memoryview(self.bytes)[offset : offset + size]

    def warmer(self, offset, size):
        return lambda filled: None

    def hear(self, event):
        if isinstance(event, Requested):
            self.peers.lent(Send(ticket=event.ticket, copy=self.copies.get(event.key)))
        elif isinstance(event, Received):
            event.copy.ready = event.intact
            self.received.put_nowait(event)

    def add(self, start=0, stop=None, **state):
        checksum = as_checksum(xxhash.xxh3_64_intdigest(data := DATA[start:stop]))
        return self.copies.setdefault(
            start, Copy(start, len(data), checksum, offset=start, **state)
        )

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
                node.address = node.routes.address = links.format_address(
                    "127.0.0.1", listener.port
                )
                stack.callback(listener.close)
                stack.callback(node.peers._pool.close)
            await main(*nodes)

    uvloop.run(asyncio.wait_for(among_nodes(), 60))


async def until(condition):
    while not condition():
        await asyncio.sleep(0.001)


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


@pytest.mark.parametrize(
    ("sizes", "at_once"),
    [([3000], 24), ([MIB // 8], peers.PEERS_AT_ONCE), ([3000, MIB // 8], peers.PEERS_AT_ONCE)],
    ids=["tiny", "large", "grown while its link opens"],
)
def test_only_tiny_fetches_ask_more_peers_at_once_and_as_many_as_the_cap_allows(sizes, at_once):
    async def main(node, *holders):
        asked, most, may_answer = set(), 0, asyncio.Event()

        async def answer_late(lend, *request):
            await may_answer.wait()
            return await lend(*request)

        async def counted(channel, address, batch, fetch=node.peers._fetch_some):
            nonlocal most
            asked.add(address)
            most = max(most, len(asked))
            await fetch(channel, address, batch)
            asked.remove(address)

        node.peers._fetch_some, starts = counted, itertools.count()
        for holder in holders:
            holder.bytes, holder.peers.lend = DATA, partial(answer_late, holder.peers.lend)
        for size in sizes:
            for holder in holders:
                start = next(starts)
                holder.add(start, start + size, ready=True)
                node.peers.fetch(node.add(start, start + size), holder.address)
            await asyncio.sleep(0)
        await until(lambda: len(asked) >= at_once)
        may_answer.set()
        events = [await node.received.get() for _ in node.copies]
        assert {each.copy.key for each in events if each.intact} == set(node.copies)
        assert most == at_once

    run(main, 1 + 30)


def test_a_fetch_reports_its_wait_and_dials_a_silent_machine_only_once(monkeypatch):
    async def main(node):
        dialled, reports = [], []
        node.routes.senders = senders.Senders(reports.append)

        async def connect(address, *_, **__):
            dialled.append(address)
            node.routes.senders.tick()
            raise links.Unreached

        monkeypatch.setattr(links, "connect", connect)
        for port in 1, 2:
            node.peers.fetch(node.add(port, port + 9), f"tcp://far:{port}")
            assert not (await node.received.get()).intact
        assert dialled == ["tcp://far:1"] and [each.senders for each in reports] == [dialled]

    monkeypatch.setattr(senders, "LONG_SECONDS", 0.0)
    monkeypatch.setattr(detours.Detours, "_test", lambda *_: asyncio.sleep(0))
    run(main, 1)


def test_a_small_broadcast_comes_from_the_scheduler_if_its_sender_does_not_answer(monkeypatch):
    async def main(node, scheduler):
        hung = []
        silent = await asyncio.start_server(lambda _, it: hung.append(it), "127.0.0.1", 0)
        scheduler.bytes, node.peers._schedulers.leader = DATA, scheduler.address
        scheduler.add(0, 5_000, ready=True)
        address = links.format_address(*silent.sockets[0].getsockname())
        node.peers.fetch(node.add(0, 5_000, source=Source(0, address, 1)), address)
        assert (await node.received.get()).intact and node.bytes[:5_000] == DATA[:5_000]
        for each in silent, *hung:
            each.close()

    monkeypatch.setattr(peers, "SMALL_COPY_SECONDS", 0.01)
    run(main, 2)
