"""Moves large values between a client and the cluster, on the link's thread."""

from __future__ import annotations

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter

import msgspec
import numpy as np

from slackwater.client.session.outgoing import Uploads
from slackwater.client.session.route import Route
from slackwater.config.limits import PUT_RUN_BYTES
from slackwater.net.blobs import receive_result
from slackwater.net.channel import framed
from slackwater.net.links import Pool
from slackwater.protocol.clients import Value
from slackwater.protocol.tokens import Keyring
from slackwater.protocol.transfers import Get, Put, PutDone

PEERS_AT_ONCE = 8
VALUES_PER_GET = 256

Fetched = dict[tuple[int, int], memoryview]  # by key and checksum

_PUT_DONE = msgspec.msgpack.Decoder(PutDone)
_ERROR = attrgetter("error")


def _runs(uploads: Uploads) -> Iterator[Uploads]:
    start = size = 0
    for index, (_, value) in enumerate(uploads):
        if size and size + value.size > PUT_RUN_BYTES:
            yield uploads[start:index]
            start, size = index, 0
        size += value.size
    yield uploads[start:]


class Transfers:
    def __init__(self, direct: bool | None = None) -> None:
        self._route = Route(direct)
        self._scheduler = self._token = ""
        self._pool = Pool(self._token, PEERS_AT_ONCE)
        self.passes = Keyring()
        self._to_workers = Pool(self.passes, PEERS_AT_ONCE)
        self._putting = asyncio.Semaphore(PEERS_AT_ONCE)

    def use(self, scheduler: str, token: str) -> None:
        """An upload must go to the very scheduler that gets its Submit."""
        self._scheduler = scheduler
        if token != self._token:
            self._pool.close()
            self._token, self._pool = token, Pool(token, PEERS_AT_ONCE)

    def close(self) -> None:
        self._pool.close()
        self._to_workers.close()
        self._route.close()

    async def put(self, uploads: Uploads, seq: int) -> PutDone:
        """Returns the scheduler's refusal if it refuses one."""
        puts = [asyncio.ensure_future(self._put(run, seq)) for run in _runs(uploads)]
        try:
            return max(await asyncio.gather(*puts), key=_ERROR)
        finally:
            for put in puts:
                put.cancel()

    async def _put(self, run: Uploads, seq: int) -> PutDone:
        async with self._putting, self._pool.channel(self._scheduler) as channel:
            parts: list[memoryview] = []
            for key, value in run:
                parts += [framed(Put(key, value.size, value.checksum(), seq)), *value.parts]
            await channel.send_bytes(*parts)
            return max([await channel.receive(_PUT_DONE) for _ in run], key=_ERROR)

    async def fetch(self, values: list[Value], fetched: Fetched) -> None:
        """Adds to `fetched` each value that can be had now and passes its checksum."""
        by_source = defaultdict(list)
        for value in values:
            by_source[value.source].append(value)
        turns, size = asyncio.Semaphore(PEERS_AT_ONCE), sum(value.size for value in values)

        async def from_source(source: str) -> None:
            async with turns:
                if source and await self._route.is_direct(source, size):
                    try:
                        await self._get(source, by_source[source], fetched)
                    except OSError:
                        self._route.failed(source)
                with contextlib.suppress(OSError):
                    await self._get(self._scheduler, by_source[source], fetched)

        await asyncio.gather(*map(from_source, by_source))

    async def _get(self, address: str, values: list[Value], fetched: Fetched) -> None:
        values = [value for value in values if (value.key, value.checksum) not in fetched]
        for start in range(0, len(values), VALUES_PER_GET):
            wanted = values[start : start + VALUES_PER_GET]
            pool = self._pool if address == self._scheduler else self._to_workers
            async with pool.channel(address) as channel:
                channel.send(Get([(value.key, value.checksum) for value in wanted]))
                for value in wanted:
                    view = np.empty(value.size, np.uint8).data  # unlike a bytearray, not zeroed
                    if await receive_result(channel, view, value.checksum):
                        fetched[value.key, value.checksum] = view
