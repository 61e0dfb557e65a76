"""Accepts connections, and bounds what they can cost before and after they prove the token."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import socket
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from slackwater.net.channel import Channel, wrap
from slackwater.net.handshake import PREAMBLE, Applicant, Purpose
from slackwater.net.tls import Certificate

log = logging.getLogger(__name__)

Handler = Callable[[Channel, Purpose], Awaitable[None]]

HANDSHAKE_SECONDS = 30.0
MIN_STRANGERS = 128  # about 10 KiB each
MIN_TLS_STRANGERS = 12  # OpenSSL can be made to hold 200 KiB for each
_BACKLOG = 65535  # the kernel lowers this to net.core.somaxconn
_TICK_SECONDS = 0.025
# How long a stranger keeps its seat while others wait for one.
_SILENT_TICKS = 4
_PROVING_TICKS = 40
# How long a data connection must have been idle to lose its place. One that has not been used
# yet gets longer, since its first request is on the way.
_IDLE_SECONDS = 0.1
_UNUSED_SECONDS = 2.0


@dataclass(eq=False)
class _Seat:
    channel: Channel
    expires: float  # on its lobby's clock


class _Lobby:
    """A fixed number of seats. A newcomer waits for a free one, or for a dawdler's.

    The clock ticks only while somebody waits and the loop runs, so a process that was busy or
    paused does not take its own delay for its peers'.
    """

    def __init__(self, size: int) -> None:
        self._size = size
        self._seats: set[_Seat] = set()
        self._clock = 0.0
        self._queue = asyncio.Lock()
        self._freed = asyncio.Event()

    async def enter(self, channel: Channel, ticks: float) -> _Seat:
        async with self._queue:
            while len(self._seats) >= self._size and not channel.closed:
                self._freed.clear()
                began = asyncio.get_running_loop().time()
                await _wait_a_tick(self._freed)
                waited = asyncio.get_running_loop().time() - began
                self._advance(min(1.0, waited / _TICK_SECONDS))
            seat = _Seat(channel, self._clock + ticks)
            self._seats.add(seat)
            return seat

    def _advance(self, ticks: float) -> None:
        before, self._clock = self._clock, self._clock + ticks
        if int(before) < int(self._clock):
            for seat in self._seats:
                if seat.expires <= self._clock:
                    seat.channel.abort()

    def extend(self, seat: _Seat, ticks: float) -> None:
        seat.expires = self._clock + ticks

    def leave(self, seat: _Seat) -> None:
        self._seats.remove(seat)
        self._freed.set()


async def _wait_a_tick(event: asyncio.Event) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_TICK_SECONDS):
            await event.wait()


class Listener:
    def __init__(
        self, sock: socket.socket, token: str, handle: Handler, max_connections: int
    ) -> None:
        self.port: int = sock.getsockname()[1]
        self._socket = sock
        self._token = token
        self._handle = handle
        self._max_connections = max_connections
        self._certificate: Certificate | None = None
        self._strangers = _Lobby(max(MIN_STRANGERS, max_connections))
        self._tls_strangers = _Lobby(max(MIN_TLS_STRANGERS, max_connections // 16))
        self._admitted: dict[Channel, Purpose] = {}
        self._admission = asyncio.Lock()
        self._departed = asyncio.Event()
        self._tasks: dict[asyncio.Task[None], Channel] = {}
        self._loop = asyncio.get_running_loop()
        self._accepting = self._loop.create_task(self._accept())

    def use_certificate(self, pem: bytes) -> None:
        """Lets peers on other machines in. Links that are already open are not affected."""
        self._certificate = Certificate(pem)

    def close(self) -> None:
        """Frees the port and closes every connection, which ends the handlers that read them."""
        if self._socket.fileno() >= 0:
            self._accepting.cancel()
            self._loop.remove_reader(self._socket)
            self._socket.close()
        for channel in self._tasks.values():
            channel.close()

    async def _accept(self) -> None:
        # Not `create_server`, which can't leave connections waiting in the kernel's backlog.
        readable = asyncio.Event()
        while True:
            try:
                sock, _ = self._socket.accept()
            except BlockingIOError:
                readable.clear()
                self._loop.add_reader(self._socket, readable.set)
                await readable.wait()
                self._loop.remove_reader(self._socket)
            except OSError as error:
                log.warning("can't accept a connection on port %d: %s", self.port, error)
                await asyncio.sleep(1)
            else:
                await self._seat(sock)

    async def _seat(self, sock: socket.socket) -> None:
        channel = await wrap(sock)
        seat = await self._strangers.enter(channel, _SILENT_TICKS)
        task = self._loop.create_task(self._serve(seat))
        self._tasks[task] = channel
        task.add_done_callback(self._tasks.pop)

    async def _serve(self, seat: _Seat) -> None:
        channel = seat.channel
        try:
            try:
                async with asyncio.timeout(HANDSHAKE_SECONDS):
                    purpose = await self._admit(seat)
            finally:
                self._strangers.leave(seat)
            await self._handle(channel, purpose)
        except OSError as error:
            log.debug("a link from %s ended: %r", channel.peer_host, error)
        except Exception:
            log.exception("failed to serve %s", channel.peer_host)
        finally:
            channel.close()
            if self._admitted.pop(channel, None) is not None:
                self._departed.set()

    async def _admit(self, seat: _Seat) -> Purpose:
        channel = seat.channel
        applicant = Applicant(channel, self._token, await channel.receive_exactly(PREAMBLE.size))
        self._strangers.extend(seat, _PROVING_TICKS)
        if applicant.needs_tls:
            tls_seat = await self._tls_strangers.enter(channel, _PROVING_TICKS)
            try:
                await applicant.check(self._certificate)
            finally:
                self._tls_strangers.leave(tls_seat)
        else:
            await applicant.check(None)
        self._strangers.extend(seat, math.inf)
        async with self._admission:
            while len(self._admitted) >= self._max_connections and not channel.closed:
                self._departed.clear()
                self._close_longest_idle()
                await _wait_a_tick(self._departed)
            if channel.closed:
                raise ConnectionError("the peer gave up waiting")
            applicant.welcome()
            self._admitted[channel] = applicant.purpose
        return applicant.purpose

    def _close_longest_idle(self) -> None:
        now = self._loop.time()
        idle = {
            channel: since
            for channel, purpose in self._admitted.items()
            if purpose is Purpose.DATA
            and (since := channel.idle_since) is not None
            and now - since >= (_IDLE_SECONDS if channel.has_received else _UNUSED_SECONDS)
        }
        if idle:
            min(idle, key=idle.__getitem__).close()


async def listen(
    host: str, port: int, token: str, handle: Handler, *, max_connections: int
) -> Listener:
    """Runs `handle` for each peer that proves the token, and closes its channel afterwards."""
    found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    family, _, _, _, address = min(found, key=lambda entry: entry[0] != socket.AF_INET)
    sock = socket.create_server(
        address, family=family, backlog=_BACKLOG, dualstack_ipv6=host == "::"
    )
    sock.setblocking(False)
    return Listener(sock, token, handle, max_connections)
