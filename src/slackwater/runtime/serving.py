"""What the scheduler and worker processes do alike."""

from __future__ import annotations

import asyncio
import ipaddress
import os
import socket
from collections.abc import Coroutine
from typing import Any

from slackwater.net.channel import Channel
from slackwater.net.handshake import Purpose
from slackwater.net.listener import Handler, Listener, listen
from slackwater.protocol.tokens import Token
from slackwater.runtime import StartError
from slackwater.runtime.liveness import answer_liveness


def cannot_listen(host: str, port: int, error: OSError) -> StartError:
    reason = os.strerror(error.errno) if error.errno and error.errno > 0 else str(error)
    return StartError(f"can't listen on port {port} of {host}: {reason}")


def resolve(host: str, port: int) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    """The address that is to be listened on."""
    try:
        return ipaddress.ip_address(socket.getaddrinfo(host, None)[0][4][0])
    except OSError as error:
        raise cannot_listen(host, port, error) from None


async def listen_or_refuse(
    host: str, port: int, token: Token, handle: Handler, max_connections: int
) -> Listener:
    async def serve(channel: Channel, purpose: Purpose) -> None:
        if purpose is Purpose.LIVENESS:
            await answer_liveness(channel)
        else:
            await handle(channel, purpose)

    try:
        return await listen(host, port, token, serve, max_connections=max_connections)
    except OSError as error:
        raise cannot_listen(host, port, error) from None


class Errands:
    """Keeps coroutines that nobody awaits. One that raises is the event loop's error."""

    def __init__(self) -> None:
        self._running: set[asyncio.Task[object]] = set()

    def start(self, errand: Coroutine[Any, Any, object]) -> None:
        self._running.add(task := asyncio.create_task(errand))
        task.add_done_callback(self._ended)

    async def wait(self) -> None:
        await asyncio.gather(*self._running, return_exceptions=True)

    def _ended(self, task: asyncio.Task[object]) -> None:
        self._running.remove(task)
        if not task.cancelled():
            task.result()


def end(stopped: asyncio.Future[None], error: Exception | None) -> None:
    if stopped.done():
        return
    if error is None:
        stopped.set_result(None)
    else:
        stopped.set_exception(error)


def stop_on_error(stopped: asyncio.Future[None]) -> None:
    """A state machine that raised can't be trusted, and a restart costs only time."""

    def handle(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and not isinstance(error, OSError) and not stopped.done():
            stopped.set_exception(error)
        else:
            loop.default_exception_handler(context)

    stopped.get_loop().set_exception_handler(handle)
