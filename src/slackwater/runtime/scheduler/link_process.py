"""A process beside the scheduler that does the handshakes, TLS and framing of workers' links."""

from __future__ import annotations

import asyncio
import gc
import logging
import os
import select
import signal
import socket
import sys
import time
from math import inf

import uvloop
from msgspec.msgpack import Decoder

from slackwater.net.channel import Channel, wrap
from slackwater.net.handover import HandedOver
from slackwater.net.handshake import Purpose
from slackwater.protocol.tokens import Keyring
from slackwater.protocol.trunk import Beat, Mail, Setup
from slackwater.protocol.workers import Inventory, Register
from slackwater.runtime.scheduler.switchboard import (
    BEAT_SECONDS,
    PING_SECONDS,
    Switchboard,
    until_multiple_of,
)

MOST_CONNECTIONS = 16_384
HELLO_SECONDS = 60.0
TRUNK_FRAME_BYTES = (1 << 32) - 1  # it has parts of many frames, or all one worker's mail
RETRY_SECONDS = 0.005  # while the trunk is full
STALLED_SECONDS, STALLED_PING_SECONDS = 1.0, 8.0
HUNG_SECONDS = 60.0  # after which workers are let go: its address may lead to another by now

_SETUP, _ORDER = Decoder(Setup), Decoder(Beat | Mail)
_HELLO = Decoder(tuple[Inventory | Register])


class LinkProcess:
    def __init__(self, trunk: Channel, setup: Setup) -> None:
        self._trunk = trunk
        self._setup = setup
        self._keys = Keyring(*setup.tokens)
        self._loop = asyncio.get_running_loop()
        self._news = asyncio.Event()
        self._board = Switchboard(setup.first_link, self._news.set)
        self._gather = self._due = 0.0
        self._orders = select.poll()
        self._orders.register(trunk.descriptor, select.POLLIN)

    async def run(self, chute: socket.socket) -> None:
        """Returns when the scheduler has gone."""
        setup = self._setup
        listener = HandedOver(chute, self._keys, self._serve, MOST_CONNECTIONS, setup.port)
        listener.use_certificate(setup.certificate)
        async with asyncio.TaskGroup() as group:
            duties = group.create_task(self._pass_on()), group.create_task(self._beat())
            await self._trunk.pump(_ORDER, self._obey, TRUNK_FRAME_BYTES)
            for duty in duties:
                duty.cancel()

    def _obey(self, order: Beat | Mail) -> None:
        if isinstance(order, Mail):
            self._board.send(order)
        else:
            self._gather, self._board.first = order.gather, set(order.first)
            self._keys.tokens, self._board.patience = list(order.tokens), order.patience

    async def _serve(self, channel: Channel, purpose: Purpose) -> None:
        if purpose is Purpose.PROBE:
            channel.send(self._setup.name)
        async with asyncio.timeout(HELLO_SECONDS):
            (hello,) = await channel.receive(_HELLO)
        await self._board.serve(channel, hello)

    async def _pass_on(self) -> None:
        board, trunk = self._board, self._trunk
        while True:
            await self._news.wait()
            if self._gather:
                await self._doze()
            if not board.has_news or not self._gather:  # or else more is likely to come
                self._news.clear()
            while board.has_news:
                while trunk.unsent:  # however long the scheduler is busy
                    await asyncio.sleep(RETRY_SECONDS)
                trunk.send(board.take())

    async def _doze(self) -> None:
        """Until reports are due, only the scheduler's mail wakes this process, and workers' frames
        wait in the kernel. Waking for each one would cost more than reading it."""
        await asyncio.sleep(0)  # each turn of the loop reads and writes every socket that is ready
        while (left := self._due - time.monotonic()) > 0:
            self._orders.poll(1000 * left)
            await asyncio.sleep(0)
        if gather := self._gather:  # link processes share a clock, so their frames take one turn
            self._due = (time.monotonic() // gather + 1) * gather

    async def _beat(self) -> None:
        while True:
            await asyncio.sleep(until_multiple_of(BEAT_SECONDS))
            self._board.beat(ping_seconds(self._loop.time() - self._trunk.last_heard))


def ping_seconds(stalled_for: float) -> float:
    """A scheduler that has not turned for a while may be busy, or frozen and replaced. Pings are
    then so far apart that workers look for another leader, and so close that none gives up."""
    if stalled_for < STALLED_SECONDS:
        return PING_SECONDS
    return STALLED_PING_SECONDS if stalled_for < HUNG_SECONDS else inf


async def _main(trunk_end: socket.socket, chute: socket.socket) -> None:
    trunk = await wrap(trunk_end)
    await LinkProcess(trunk, await trunk.receive(_SETUP)).run(chute)
    os._exit(0)  # which closes every link at once


if __name__ == "__main__":
    for number in (signal.SIGINT, signal.SIGTERM):  # to its group: the scheduler will end it
        signal.signal(number, signal.SIG_IGN)
    logging.basicConfig(format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    gc.freeze()
    ends = [socket.socket(fileno=int(each)) for each in sys.argv[1:]]
    ends[1].setblocking(False)
    uvloop.run(_main(*ends))
