"""Runs clients' functions on the scheduler's machine, in processes apart from the scheduler."""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from functools import cache

from msgspec.msgpack import Decoder

from slackwater.net.channel import Channel, wrap
from slackwater.net.tokens import TOKEN_VARIABLE

_BYTES = Decoder(bytes)
_IS_SHARED = Decoder(bool)


async def serve_sidecar(client: Channel) -> None:
    """Passes frames both ways without opening them. The first says which process they are for."""
    if await client.receive(_IS_SHARED):
        while True:
            client.send(await _shared().call(await client.receive(_BYTES)))
    channel, process = await _start()
    pumps = [
        asyncio.create_task(client.pump(_BYTES, channel.send)),
        asyncio.create_task(channel.pump(_BYTES, client.send)),
    ]
    try:
        await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
    finally:
        client.close()
        await _end(channel, process)


class _Shared:
    """One process that takes all clients' calls in turn, and lasts as long as the scheduler."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self._running: tuple[Channel, subprocess.Popen[bytes]] | None = None

    async def call(self, call: bytes) -> bytes:
        async with self._turn:
            channel, process = self._running = self._running or await _start()
            try:
                channel.send(call)
                return await channel.receive(_BYTES)
            except OSError:
                self._running = None
                await _end(channel, process)
                raise


_shared = cache(_Shared)


async def _start() -> tuple[Channel, subprocess.Popen[bytes]]:
    ours, theirs = socket.socketpair()
    with theirs:
        return await wrap(ours), subprocess.Popen(
            [sys.executable, "-m", "slackwater.task.sidecar", str(theirs.fileno())],
            stdin=subprocess.DEVNULL,
            pass_fds=[theirs.fileno()],
            env={name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE},
            start_new_session=True,
        )


async def _end(channel: Channel, process: subprocess.Popen[bytes]) -> None:
    channel.abort()
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    await asyncio.to_thread(process.wait)
