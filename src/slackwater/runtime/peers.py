"""A worker's data links: serving its results to others, and fetching theirs."""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import cast

from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB, PAGE
from slackwater.core.worker.effects import Copy, Send
from slackwater.core.worker.events import Event, Received, Requested, Sent
from slackwater.net.blobs import REQUEST_BYTES, receive_result, send_slowly
from slackwater.net.channel import Channel
from slackwater.net.links import Pool, Purpose
from slackwater.net.schedulers import Schedulers
from slackwater.protocol.exchanges import GetSections
from slackwater.protocol.transfers import ABSENT, Blob, Get
from slackwater.runtime.arena import Arena
from slackwater.runtime.rates import Rate
from slackwater.runtime.sections import Sections
from slackwater.runtime.spill import Damaged, SpillFile

PEERS_AT_ONCE = 8
IDLE_LINKS = 24
BATCH_RESULTS = 64
BATCH_BYTES = 8 * MIB
EAGER_BYTES = MIB  # a smaller batch is acted on as a whole
THREADED_BYTES = 32 * MIB
SENDERS = 4
TURN_SECONDS = 0.05
_REQUEST: Decoder[Get | GetSections] = Decoder(Get | GetSections)


def _send_briefly(link: socket.socket, view: memoryview) -> int:
    """Sends what it can in one turn, so that a slow peer never keeps a thread from the others."""
    sent, deadline = 0, time.monotonic() + TURN_SECONDS
    with link, contextlib.suppress(TimeoutError):
        while sent < len(view) and (left := deadline - time.monotonic()) > 0:
            link.settimeout(left)
            sent += link.send(view[sent:])
    return sent


class Peers:
    def __init__(
        self,
        arena: Arena,
        spill: SpillFile,
        sections: Sections,
        schedulers: Schedulers,
        token: str,
        report: Callable[[Event], None],
        step: Callable[[], None],
    ) -> None:
        """`report` tells the machine of an event, and `step` has it act on those so far."""
        self._rates = {False: Rate(), True: Rate()}  # by whether the link leaves the machine
        self._arena = arena
        self._spill = spill
        self._sections = sections
        self._schedulers = schedulers
        self._report = report
        self._step = step
        self._pool = Pool(token, IDLE_LINKS)
        self._senders = ThreadPoolExecutor(SENDERS, "sender")
        self._turns = asyncio.Semaphore(PEERS_AT_ONCE)
        self._queues: dict[str, tuple[deque[Copy], asyncio.Task[None]]] = {}

    @property
    def rate(self) -> float:
        """Between machines, once that has been measured."""
        return self._rates[True].value or self._rates[False].value

    def fetch(self, copy: Copy, address: str) -> None:
        if address not in self._queues:
            self._queues[address] = deque(), asyncio.create_task(self._fetch_all(address))
        self._queues[address][0].append(copy)

    async def serve(self, channel: Channel, purpose: Purpose) -> None:
        while purpose is Purpose.DATA:
            request = await channel.receive(_REQUEST, REQUEST_BYTES)
            if isinstance(request, GetSections):
                await self._sections.serve(channel, request)
                continue
            for key, checksum in request.wanted:
                if (copy := await self._borrow(key, checksum)) is None:
                    channel.send(Blob(ABSENT))
                    continue
                damaged = False
                try:
                    await self._send(channel, copy)
                except Damaged:
                    damaged = True
                    raise
                finally:
                    self._report(Sent(copy, damaged))
                    self._step()

    def lent(self, send: Send) -> None:
        cast("asyncio.Future[Copy | None]", send.ticket).set_result(send.copy)

    async def _borrow(self, key: int, checksum: int) -> Copy | None:
        ticket: asyncio.Future[Copy | None] = asyncio.Future()
        self._report(Requested(ticket, key, checksum))
        self._step()
        return await ticket

    async def _send(self, channel: Channel, copy: Copy) -> None:
        if not copy.ready:
            async with contextlib.aclosing(self._spill.stream(copy)) as pieces:
                await send_slowly(channel, copy.size, pieces)
            return
        channel.send(Blob(copy.size))
        if copy.data is None:
            await self._send_bytes(channel, self._arena.view(copy.offset, copy.size))
        else:
            await channel.send_bytes(memoryview(copy.data))

    async def _send_bytes(self, channel: Channel, view: memoryview) -> None:
        """Within a machine the sender's core is the limit, so each large transfer gets its own."""
        while len(view) > THREADED_BYTES and not channel.encrypted:
            await channel.send_bytes(view[:PAGE])  # the channel still finds stalls and closes
            link = socket.socket(fileno=os.dup(channel.descriptor))
            sent = await asyncio.wrap_future(self._senders.submit(_send_briefly, link, view[PAGE:]))
            view = view[PAGE + sent :]
        await channel.send_bytes(view)

    async def _fetch_all(self, address: str) -> None:
        queue, fresh = self._queues[address][0], False
        while queue:
            reused = False
            try:
                target = address or self._schedulers.leader
                async with self._turns, self._pool.channel(target, fresh=fresh) as channel:
                    reused, fresh = channel.reused, False
                    await self._fetch_some(channel, address, queue)
            except OSError as error:
                # The peer may have closed a pooled link as idle just as it was used.
                fresh = reused and isinstance(error, ConnectionError)
                while queue and not fresh:
                    self._report(Received(queue.popleft(), address, intact=False))
                self._step()
        del self._queues[address]

    async def _fetch_some(self, channel: Channel, address: str, queue: deque[Copy]) -> None:
        batch: list[Copy] = []
        size = 0
        for copy in queue:
            if len(batch) == BATCH_RESULTS or size > BATCH_BYTES:
                break
            batch.append(copy)
            size += copy.size
        channel.send(Get([(copy.key, copy.checksum) for copy in batch]))
        for copy in batch:
            began, view = time.monotonic(), self._arena.view(copy.offset, copy.size)
            intact = await receive_result(channel, view, copy.checksum)
            if intact:
                self._rates[channel.encrypted].add(copy.size, time.monotonic() - began)
            self._report(Received(queue.popleft(), address, intact))
            if copy is batch[-1] or size > EAGER_BYTES:
                self._step()
