"""Opens links to other processes and keeps them for reuse. Also the package's front door."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from slackwater.config.limits import STALL_SECONDS
from slackwater.net.addresses import format_address, parse_address
from slackwater.net.channel import Channel
from slackwater.net.handshake import Purpose, WrongToken, WrongVersion, introduce
from slackwater.net.listener import Listener, listen
from slackwater.protocol.tokens import Token, keyring

__all__ = [
    "Listener",
    "Pool",
    "Purpose",
    "Unreached",
    "WrongToken",
    "WrongVersion",
    "connect",
    "format_address",
    "listen",
    "parse_address",
]

POOL_IDLE_SECONDS = 5.0


class Unreached(TimeoutError):
    """Not even the other machine's kernel has answered."""


async def _dial(host: str, port: int) -> Channel:
    return (await asyncio.get_running_loop().create_connection(Channel, host, port))[1]


async def connect(
    address: str,
    token: Token,
    purpose: Purpose,
    timeout: float = STALL_SECONDS,
    *,
    force_tls: bool = False,
    patience: float = 0.0,
    as_worker: bool = False,
    dial: Callable[[str, int], Awaitable[Channel]] = _dial,
) -> Channel:
    """Tries each token once. `force_tls` encrypts even a link that stays on this machine.

    `patience` is added to the timeout once the other machine's kernel has answered.
    """
    *newer, oldest = keyring(token).tokens
    for each in newer:  # which the other end may not have yet
        with contextlib.suppress(WrongToken):
            how = partial(connect, force_tls=force_tls, patience=patience, as_worker=as_worker)
            return await how(address, each, purpose, timeout, dial=dial)
    host, port = parse_address(address)
    deadline = asyncio.get_running_loop().time() + timeout
    channel = None
    try:
        async with asyncio.timeout_at(deadline) as limit:
            channel = await dial(host, port)
            limit.reschedule(deadline + patience)
            try:
                await introduce(channel, address, oldest, purpose, force_tls, as_worker)
            except BaseException:
                channel.abort()
                raise
    except TimeoutError:
        kind = TimeoutError if channel else Unreached
        raise kind(f"{address} did not answer within {timeout:g} s") from None
    channel.address = address
    return channel


class Pool:
    """Keeps at most `size` idle data channels, for a while. Those in use are not limited."""

    def __init__(
        self, token: Token, size: int, seconds: float | None = None, patience: float = 0.0
    ) -> None:
        self._patience = patience
        self._seconds = seconds or POOL_IDLE_SECONDS
        self._token = token
        self._size = size
        self._idle: dict[Channel, tuple[str, asyncio.TimerHandle]] = {}  # oldest first

    @contextlib.asynccontextmanager
    async def channel(self, address: str, *, fresh: bool = False) -> AsyncIterator[Channel]:
        """Lends a channel, which must be left with nothing more to read.

        A full listener closes idle channels, and that can cross with a request. So a
        ConnectionError on a `reused` one says nothing of the peer: try again with `fresh`.
        """
        channel = None if fresh else self._take(address)
        channel = channel or await connect(
            address, self._token, Purpose.DATA, patience=self._patience
        )
        try:
            yield channel
        except BaseException:
            channel.abort()
            raise
        if not channel.closed:
            self._keep(address, channel)

    def has(self, address: str) -> bool:
        """Whether an idle channel to it is kept."""
        return any(at == address and not it.closed for it, (at, _) in reversed(self._idle.items()))

    def close(self) -> None:
        """Closes the idle channels now, and the others as they come back."""
        self._size = 0
        self._trim()

    def _take(self, address: str) -> Channel | None:
        for channel, (peer, expiry) in reversed(self._idle.items()):
            if peer == address and not channel.closed:
                expiry.cancel()
                del self._idle[channel]
                channel.reused = True
                return channel
        return None

    def _keep(self, address: str, channel: Channel) -> None:
        expiry = asyncio.get_running_loop().call_later(self._seconds, self._discard, channel)
        self._idle[channel] = (address, expiry)
        self._trim()

    def _trim(self) -> None:
        while len(self._idle) > self._size:
            self._discard(next(iter(self._idle)))

    def _discard(self, channel: Channel) -> None:
        _, expiry = self._idle.pop(channel)
        expiry.cancel()
        channel.close()
