"""Accepts the dashboard's connections: HTTP on loopback, HTTPS elsewhere, and never too many.

The dashboard shares the scheduler's process, so strangers must not use up its descriptors.
"""

from __future__ import annotations

import asyncio
import contextlib
import socket
from collections.abc import Callable
from functools import cached_property

from slackwater.config.limits import STALL_SECONDS
from slackwater.net.tls import Certificate
from slackwater.observe.access import scheme_for
from slackwater.observe.endpoint import SavedEndpoint

MOST_CONNECTIONS = 128


class Acceptor:
    def __init__(
        self, host: str, port: int, saved: SavedEndpoint, protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        """Port 0 is the one that it had last time or, if that is taken, any free one."""
        self._socket = _take(host, port, saved)
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self._saved = saved
        self._protocol = protocol
        self._connections: list[asyncio.Task[asyncio.Transport | None]] = []
        self._accepting = asyncio.create_task(self._accept())

    async def close(self) -> None:
        self._accepting.cancel()
        for connection in self._connections:
            _end(connection)
        await asyncio.gather(self._accepting, *self._connections, return_exceptions=True)
        self._socket.close()

    @cached_property
    def _certificate(self) -> Certificate:
        return self._saved.certificate()

    async def _accept(self) -> None:
        while True:
            try:
                peer, _ = await asyncio.get_running_loop().sock_accept(self._socket)
            except OSError:  # out of descriptors, or the peer has left
                await asyncio.sleep(0.1)
                continue
            self._connections = [each for each in self._connections if _is_open(each)]
            if len(self._connections) >= MOST_CONNECTIONS:
                _end(self._connections.pop(0))  # the oldest, so idlers can't shut others out
            self._connections.append(asyncio.create_task(self._open(peer)))
            await asyncio.sleep(0)

    async def _open(self, peer: socket.socket) -> asyncio.Transport | None:
        with contextlib.suppress(OSError):  # such as a browser that distrusts the certificate
            secure = scheme_for(peer.getsockname()[0]) == "https"
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                self._protocol,
                peer,
                ssl=self._certificate.context if secure else None,
                ssl_handshake_timeout=STALL_SECONDS if secure else None,
            )
            return transport
        return None


def plan_port(host: str, state_dir: str, schedulers_port: int) -> int:
    """The port that a standby's Acceptor will take, so that open pages can be told beforehand."""
    saved = SavedEndpoint(state_dir, schedulers_port)
    with _take(host, 0, saved) as taken:
        return int(taken.getsockname()[1])


def _take(host: str, port: int, saved: SavedEndpoint) -> socket.socket:
    try:
        taken = _listen(host, port or saved.last_port())
    except OSError:
        taken = _listen(host, port)
    saved.save_port(taken.getsockname()[1])
    return taken


def _listen(host: str, port: int) -> socket.socket:
    family, *_, address = min(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    return socket.create_server(address, family=family)


def _is_open(connection: asyncio.Task[asyncio.Transport | None]) -> bool:
    if not connection.done():
        return True
    transport = connection.result()
    return transport is not None and not transport.is_closing()


def _end(connection: asyncio.Task[asyncio.Transport | None]) -> None:
    if not connection.cancel() and (transport := connection.result()):
        transport.abort()
