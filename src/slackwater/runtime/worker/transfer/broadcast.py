"""Both ends of a Follow: receiving a result in a broadcast, and passing it on meanwhile."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, MIB, STALL_SECONDS
from slackwater.core.worker.effects import Busy, Copy
from slackwater.core.worker.following import ALIVE_SECONDS, Lag
from slackwater.net.blobs import is_coming
from slackwater.net.channel import Channel
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import ABSENT, PIECE_BYTES, Follow, Get, Piece
from slackwater.system.packing import WORTHWHILE, Packer, length_of, unpack

NEAR_PIECE_BYTES = 2 * MIB  # within a machine, where a piece takes no time but costs a wake-up
LEAST_PIECES = 512  # between machines, a larger copy has larger pieces, up to that size
UNPACKED_BYTES = 4 * MIB  # that follow a piece which did not shrink
MOST_PACKING = 8  # pieces at once, which come out of the worker's slack
_PACKER = Packer()
_packing: set[_Sending] = set()
_PIECE = Decoder(Piece)


class Arrival:
    """The start of a copy, as far as it has come. It outlasts any one sender.

    Its last piece counts only once the whole has passed its checksum, so nobody finishes from a
    copy that is bad. It is then begun afresh, and so are those that follow it.
    """

    def __init__(
        self, copy: Copy, view: memoryview, warm: Callable[[int], None] = lambda _: None
    ) -> None:
        """`warm` is told how much has arrived, so that it can ready the memory for more."""
        self.copy = copy
        self._warm = warm
        self.arrived = 0
        self.round = 0  # rises when it is begun afresh
        self.lag = Lag(copy.size)
        self.theirs: int | None = None  # what the sender said that it has, since the last look
        self.waited = False  # for a disk, a source or packing, so the time is not the link's
        self._view = view
        self._digest = xxhash.xxh3_64()
        self._waiters: dict[asyncio.Future[None], int] = {}

    async def follow(self, channel: Channel, worth: float = 0.0) -> bool:
        channel.send(Follow(self.copy.true_key, self.copy.checksum, self.arrived, worth))
        return await self.receive(channel)

    async def receive(self, channel: Channel) -> bool:
        """Takes the rest as Pieces. False if the peer gives up, or the checksum fails."""
        copy = self.copy
        while True:
            self._warm(self.arrived)
            async with asyncio.timeout(STALL_SECONDS):
                piece = await channel.receive(_PIECE, KIB)
            if piece.start == ABSENT:
                return False
            if piece.start == 0 < self.arrived:
                self._begin_afresh()
            most = min(copy.size - piece.start, NEAR_PIECE_BYTES)
            fits = length_of(piece.tag) <= piece.size <= most
            if piece.start != self.arrived or not fits:
                raise ConnectionError(f"{channel.peer_host} sent a piece that was not asked for")
            self.theirs = piece.arrived
            self.lag.heard(piece.arrived)
            self.waited |= piece.waits or piece.arrived < copy.size or piece.tag > 0
            if (
                piece.size
                and (intact := await self._take(channel, piece.size, piece.tag)) is not None
            ):
                return intact

    async def get(self, channel: Channel) -> bool:
        """Takes it from the scheduler, which sends only whole results."""
        copy = self.copy
        channel.send(Get([(copy.true_key, copy.checksum)]))
        if not await is_coming(channel, copy.size):
            return False
        self._begin_afresh()
        intact = None
        while intact is None:
            self._warm(self.arrived)
            intact = await self._take(channel, min(PIECE_BYTES, copy.size - self.arrived))
        return intact

    async def wait_for(self, end: int) -> None:
        """Returns once that much has arrived, or when a sign of life is due."""
        if self.arrived < end:
            loop = asyncio.get_running_loop()
            waiter = loop.create_future()
            self._waiters[waiter] = end
            timer = loop.call_later(ALIVE_SECONDS, _wake, waiter)
            try:
                await waiter
            finally:
                timer.cancel()
                del self._waiters[waiter]

    async def _take(self, channel: Channel, size: int, tag: int = 0) -> bool | None:
        """After the last piece, returns whether the whole is intact."""
        end, digest = self.arrived + size, self._digest.copy()  # the link may break meanwhile
        piece, awaited = self._view[self.arrived : end], length_of(tag) or size

        def seen(count: int) -> None:
            nonlocal awaited
            if count == awaited:
                if tag:
                    unpack(tag, memoryview(bytes(piece[:count])), piece)
                digest.update(piece)
                awaited = -1

        with piece:
            await channel.receive_into(piece[:awaited], seen)
        self._digest = digest
        is_last = end == self.copy.size
        if is_last and as_checksum(self._digest.intdigest()) != self.copy.checksum:
            self._begin_afresh()
            return False
        self.arrived = end
        for waiter, wanted in self._waiters.items():
            if wanted <= end:
                _wake(waiter)
        return is_last or None

    def _begin_afresh(self) -> None:
        self.round += self.arrived > 0
        self.arrived = 0
        self._digest.reset()


async def pass_on(
    channel: Channel, arrival: Arrival, view: memoryview, start: int, worth: float = 0.0
) -> None:
    """Sends a copy that is in memory, or on its way there."""
    copy, known_round = arrival.copy, arrival.round
    sending = _Sending(channel, copy.size, worth)
    while start < copy.size:
        most = sending.size_at(start)
        if not copy.ready:
            await arrival.wait_for(min(start + most, copy.size))
        if not (copy.ready or copy.busy >= Busy.LOCATING):
            channel.send(Piece(ABSENT, 0, 0))
            return
        if arrival.round != known_round:
            start, known_round = 0, arrival.round
        arrived = copy.size if copy.ready else arrival.arrived
        size = max(min(arrived - start, most), 0)
        await sending.send(start, view[start : start + size], arrived)
        start += size
        if start < arrived:
            await asyncio.sleep(0)  # a fast follower must not keep the loop to itself


async def pass_on_from_disk(
    channel: Channel, size: int, pieces: AsyncIterator[memoryview], start: int, worth: float = 0.0
) -> None:
    """`pieces` are the whole copy's, since only that has a checksum."""
    read, sending = 0, _Sending(channel, size, worth)
    while read < size:
        piece = await _showing_life(channel, Piece(max(start, read), 0, size), anext(pieces))
        for at in range(max(start - read, 0), len(piece), PIECE_BYTES):
            await sending.send(read + at, piece[at : at + PIECE_BYTES], size, waits=True)
        read += len(piece)
        if read <= start:
            channel.send(Piece(start, 0, size))


class _Sending:
    """One copy's pieces, which are packed while that pays."""

    def __init__(self, channel: Channel, size: int, worth: float) -> None:
        self._channel = channel
        self._worth = worth
        self._plain_until = 0 if _PACKER.could_pay(worth) else size
        far = min(max(size // LEAST_PIECES & -PIECE_BYTES, PIECE_BYTES), NEAR_PIECE_BYTES)
        self._most = far if channel.encrypted else NEAR_PIECE_BYTES

    def size_at(self, start: int) -> int:
        """A packed piece is small, since it is on the heap for as long as the peer takes."""
        return self._most if start < self._plain_until else PIECE_BYTES

    async def send(self, start: int, plain: memoryview, arrived: int, waits: bool = False) -> None:
        channel, tag, sent = self._channel, 0, plain
        packs = plain and start >= self._plain_until and len(_packing) < MOST_PACKING
        try:
            if packs and channel.threads is not None:
                _packing.add(self)
                tag, sent = await channel.threads.sending.run(_PACKER.pack, plain, self._worth)
                if len(sent) > WORTHWHILE * len(plain):
                    tag, sent, self._plain_until = 0, plain, start + UNPACKED_BYTES
            channel.send(Piece(start, len(plain), arrived, tag, waits))
            await channel.send_bytes(sent)
        finally:
            _packing.discard(self)


async def _showing_life(channel: Channel, sign: Piece, work: Awaitable[memoryview]) -> memoryview:
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def show_life() -> None:
        nonlocal timer
        channel.send(sign)
        timer = loop.call_later(ALIVE_SECONDS, show_life)

    timer = loop.call_later(ALIVE_SECONDS, show_life)
    try:
        return await work
    finally:
        timer.cancel()


async def watch(arrival: Arrival, rate: float, complain: Callable[[bool], None]) -> None:
    """Calls `complain` whenever the sender lags, with whether it is silent. Never returns."""
    lag = arrival.lag
    lag.begin(arrival.arrived)
    while True:
        arrival.theirs, due = None, time.monotonic() + lag.window
        await asyncio.sleep(lag.window)
        if time.monotonic() > due + ALIVE_SECONDS:  # this process stood still, not the sender
            lag.begin(arrival.arrived)
        elif lag.lags(arrival.arrived, arrival.theirs, rate):
            complain(arrival.theirs is None)


def _wake(waiter: asyncio.Future[None]) -> None:
    with contextlib.suppress(asyncio.InvalidStateError):
        waiter.set_result(None)
