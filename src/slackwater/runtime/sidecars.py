"""Runs a client's functions on the scheduler's machine, in a process that lasts with its link."""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys

from msgspec.msgpack import Decoder

from slackwater.net.channel import Channel, wrap
from slackwater.net.tokens import TOKEN_VARIABLE

_BYTES = Decoder(bytes)


async def serve_sidecar(client: Channel) -> None:
    """Passes frames both ways without opening them."""
    ours, theirs = socket.socketpair()
    with theirs:
        channel = await wrap(ours)
        process = subprocess.Popen(
            [sys.executable, "-m", "slackwater.task.sidecar", str(theirs.fileno())],
            stdin=subprocess.DEVNULL,
            pass_fds=[theirs.fileno()],
            env={name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE},
            start_new_session=True,
        )
    pumps = [
        asyncio.create_task(client.pump(_BYTES, channel.send)),
        asyncio.create_task(channel.pump(_BYTES, client.send)),
    ]
    try:
        await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
    finally:
        channel.abort()
        client.close()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        await asyncio.to_thread(process.wait)
