"""Accepts connections, and bounds what they can cost before and after they prove the token."""

from __future__ import annotations

import asyncio
import logging
import math
import socket
from collections.abc import Awaitable, Callable
from typing import Any

from slackwater.net.channel import Channel, wrap
from slackwater.net.handshake import PREAMBLE, Applicant, Purpose, WrongVersion
from slackwater.net.seats import Guest, Seats
from slackwater.net.tls import Certificate
from slackwater.protocol.tokens import Token, keyring

log = logging.getLogger(__name__)

Handler = Callable[[Channel, Purpose], Awaitable[None]]

HANDSHAKE_SECONDS = 30.0
MIN_STRANGERS = 128  # about 9 KiB each
MIN_TLS_STRANGERS = 12  # OpenSSL can be made to hold 200 KiB for each
MAX_TLS_STRANGERS = 48  # all their handshakes may be computed in one turn of the loop
_WARNING_SECONDS = 60.0
_BACKLOG = 65535  # the kernel lowers this to net.core.somaxconn
# How long a stranger keeps its seat while others wait for one.
_SILENT_TICKS = 6
_PROVING_TICKS = 40
# How long a data connection must have been idle to lose its place. One that has not been used
# yet gets longer, since its first request is on the way.
_IDLE_SECONDS = 0.1
_UNUSED_SECONDS = 2.0


class Listener:
    def __init__(
        self,
        sock: socket.socket,
        token: Token,
        handle: Handler,
        max_connections: int,
        port: int = 0,
    ) -> None:
        self.port: int = port or sock.getsockname()[1]
        # Is offered each worker's connection, preamble and need of TLS, and closes any it takes.
        self.divert: Callable[[Channel, bytes, bool], Awaitable[None]] | None = None
        self.only_for: Purpose | None = None  # all others are then hung up on, ungreeted
        self._socket = sock
        self._keys = keyring(token)
        self._handle = handle
        self._certificate: Certificate | None = None
        self._strangers = Seats(max(MIN_STRANGERS, max_connections))
        # Newest first: after a flood or a rush, the oldest are the least likely to be in earnest.
        self._tls_strangers = Seats(
            min(max(MIN_TLS_STRANGERS, max_connections // 16), MAX_TLS_STRANGERS), newest_first=True
        )
        self._members = Seats(max_connections, spare=self._longest_idle)
        self._on_data_links: set[Guest] = set()
        self._tasks: dict[asyncio.Task[None], Guest] = {}
        self._loop = asyncio.get_running_loop()
        self._quiet_until = 0.0
        self._accepting = self._loop.create_task(self._accept())

    def use_certificate(self, pem: bytes) -> None:
        """Lets peers on other machines in. Links that are already open are not affected."""
        self._certificate = Certificate(pem)

    def close(self) -> None:
        """Frees the port and closes every connection, which ends the handlers that read them."""
        if not self._closed:
            self._accepting.cancel()
            self._loop.remove_reader(self._socket)
            self._socket.close()
        for guest in self._tasks.values():
            if guest.channel is not None:
                guest.channel.close()

    @property
    def _closed(self) -> bool:
        return self._socket.fileno() < 0

    def _arrival(self) -> tuple[socket.socket, bytes]:
        """The next connection, and its preamble if that has been read."""
        return self._socket.accept()[0], b""

    async def _accept(self) -> None:
        # Not `create_server`, which can't leave connections waiting in the kernel's backlog.
        readable = asyncio.Event()
        while True:
            try:
                sock, preamble = self._arrival()
            except BlockingIOError:
                readable.clear()
                self._loop.add_reader(self._socket, readable.set)
                await readable.wait()
                self._loop.remove_reader(self._socket)
            except OSError as error:
                log.warning("can't accept a connection on port %d: %s", self.port, error)
                for idle in self._longest_idle(len(self._on_data_links)):
                    idle.close()  # it may be short of descriptors
                await asyncio.sleep(0.5)
            else:
                await self._seat(sock, preamble)

    async def _seat(self, sock: socket.socket, preamble: bytes) -> None:
        guest = Guest()
        try:
            await self._strangers.take(guest)
        except asyncio.CancelledError:
            sock.close()
            self._strangers.leave(guest)
            raise
        task = self._loop.create_task(self._serve(guest, sock, preamble))
        self._tasks[task] = guest
        task.add_done_callback(self._tasks.pop)

    async def _serve(self, guest: Guest, sock: socket.socket, preamble: bytes) -> None:
        try:
            channel = guest.channel = await wrap(sock)
            if not self._closed:
                async with asyncio.timeout(HANDSHAKE_SECONDS):
                    purpose = await self._admit(guest, channel, preamble)
                await self._handle(channel, purpose)
        except WrongVersion as error:
            if self._loop.time() >= self._quiet_until:  # anyone can cause this
                self._quiet_until = self._loop.time() + _WARNING_SECONDS
                log.warning("refused a connection: %s", error)
        except OSError as error:
            log.debug("a link to port %d ended: %r", self.port, error)
        except Exception:
            log.exception("failed to serve a link to port %d", self.port)
        finally:
            (guest.channel or sock).close()
            self._on_data_links.discard(guest)
            for seats in (self._strangers, self._tls_strangers, self._members):
                seats.leave(guest)

    async def _admit(self, guest: Guest, channel: Channel, preamble: bytes) -> Purpose:
        self._strangers.limit_stay(guest, _SILENT_TICKS)
        preamble = preamble or await channel.receive_exactly(PREAMBLE.size)
        applicant = Applicant(channel, self._keys, preamble)
        if self.only_for not in (None, applicant.purpose):
            raise ConnectionError("it came for something that is not served here")
        self._strangers.limit_stay(guest, _PROVING_TICKS)
        if applicant.is_worker and self.divert is not None:
            await self.divert(channel, preamble, applicant.needs_tls)
            if channel.closed:
                raise ConnectionError("it was handed over")
        if applicant.needs_tls:
            await self._tls_strangers.take(guest)
            self._tls_strangers.limit_stay(guest, _PROVING_TICKS)
        await applicant.check(self._certificate)
        self._tls_strangers.leave(guest)
        self._strangers.limit_stay(guest, math.inf)
        await self._members.take(guest)
        self._strangers.leave(guest)
        if channel.closed:
            raise ConnectionError("the peer left before it was let in")
        applicant.welcome()
        if applicant.purpose is Purpose.DATA:
            self._on_data_links.add(guest)
        return applicant.purpose

    def _longest_idle(self, count: int) -> list[Channel]:
        now = self._loop.time()
        idle = {
            channel: since
            for guest in self._on_data_links
            if (channel := guest.channel) is not None
            and (since := channel.idle_since) is not None
            and now - since >= (_IDLE_SECONDS if channel.has_received else _UNUSED_SECONDS)
        }
        return sorted(idle, key=idle.__getitem__)[:count]


async def listen(
    host: str, port: int, token: Token, handle: Handler, *, max_connections: int
) -> Listener:
    """Runs `handle` for each peer that proves the token, and closes its channel afterwards."""
    return Listener(bind(host, port), token, handle, max_connections)


def where_to_bind(host: str, port: int) -> tuple[socket.AddressFamily, Any]:
    found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    family, _, _, _, address = min(found, key=lambda entry: entry[0] != socket.AF_INET)
    return family, address


def bind(host: str, port: int) -> socket.socket:
    family, address = where_to_bind(host, port)
    sock = socket.create_server(
        address, family=family, backlog=_BACKLOG, dualstack_ipv6=host == "::"
    )
    sock.setblocking(False)
    return sock
