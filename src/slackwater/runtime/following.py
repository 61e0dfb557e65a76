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
from slackwater.protocol.transfers import ABSENT, PIECE_BYTES, UNSTRIPED, Follow, Get, Piece
from slackwater.system.packing import WORTHWHILE, Packer, length_of, unpack

NEAR_PIECE_BYTES = 2 * MIB  # within a machine, where a piece takes no time but costs a wake-up
LEAST_PIECES = 512  # between machines, a larger copy has larger pieces, up to that size
UNPACKED_BYTES = 4 * MIB  # that follow a piece which did not shrink
MOST_AHEAD = 16 * MIB  # that one stripe is read beyond the others, which hold up all followers
MOST_PACKING = 8  # pieces at once, which come out of the worker's slack
_PACKER = Packer()
_packing: set[_Sending] = set()
_PIECE = Decoder(Piece)


class Unstriped(Exception):
    """The sender reads the copy from its disk, or has begun it afresh."""


class Stripe:
    """One link's share of a copy, which is dealt to `count` links in turn, and how far it is."""

    def __init__(self, size: int, start: int, number: int = 0, count: int = 1) -> None:
        self.next, self.count = start, count
        self._size, self._number = size, number
        self._width = size if count == 1 else max(_far_piece(size) // 2, PIECE_BYTES)
        self.advance(0)

    @property
    def rest(self) -> int:
        """The bytes from `next` on that are its own, without a break."""
        return min(self._width - self.next % self._width, self._size - self.next)

    def advance(self, size: int) -> None:
        self.next += size
        if others := (self._number - (turn := self.next // self._width)) % self.count:
            self.next = min((turn + others) * self._width, self._size)


def _far_piece(size: int) -> int:
    return min(max(size // LEAST_PIECES & -PIECE_BYTES, PIECE_BYTES), NEAR_PIECE_BYTES)


class Arrival:
    """The start of a copy, as far as it has come. It outlasts any one sender.

    Its last piece counts only once the whole has passed its checksum, so nobody finishes from a
    copy that is bad. It is then begun afresh, and so are those that follow it.
    """

    def __init__(self, copy: Copy, view: memoryview) -> None:
        self.copy = copy
        self.arrived = 0
        self.round = 0  # rises when it is begun afresh
        self.lag = Lag(copy.size)
        self.theirs: int | None = None  # what the sender said that it has, since the last look
        self.waited = False  # for a disk, a source or packing, so the time is not the link's
        self._view = view
        self._digest = xxhash.xxh3_64()
        self._waiters: dict[asyncio.Future[None], int] = {}

    async def follow(self, *channels: Channel, worth: float = 0.0) -> bool:
        """Takes a stripe on each channel. Raises `Unstriped` if it must take all on one."""
        copy, count = self.copy, len(channels)
        for number, channel in enumerate(channels):
            channel.send(Follow(copy.true_key, copy.checksum, self.arrived, worth, number, count))
        return await self.receive(*channels)

    async def receive(self, *channels: Channel) -> bool:
        """Takes the rest as Pieces. False if the peer gives up, or the checksum fails."""
        count = len(channels)
        stripes = [Stripe(self.copy.size, self.arrived, each, count) for each in range(count)]
        if count == 1:
            return await self._receive(channels[0], stripes[0], stripes)
        pairs = zip(channels, stripes, strict=True)
        tasks = [asyncio.create_task(self._receive_stripe(*each, stripes)) for each in pairs]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)  # after which no thread writes to the copy
        return True

    async def _receive_stripe(self, channel: Channel, own: Stripe, stripes: list[Stripe]) -> None:
        if not await self._receive(channel, own, stripes):
            raise OSError(f"{channel.peer_host} has no intact copy")

    async def _receive(self, channel: Channel, own: Stripe, stripes: list[Stripe]) -> bool:
        size = self.copy.size
        while own.next < size:
            while self.arrived < own.next - MOST_AHEAD:
                await self.wait_for(own.next - MOST_AHEAD)
            async with asyncio.timeout(STALL_SECONDS):
                piece = await channel.receive(_PIECE, KIB)
            if piece.start == ABSENT:
                return False
            if piece.start == UNSTRIPED and stripes[1:]:
                if piece.arrived < self.arrived:
                    self._begin_afresh()
                raise Unstriped
            if piece.start == 0 < self.arrived and not stripes[1:]:
                self._begin_afresh()
                own.next = 0
            fits = length_of(piece.tag) <= piece.size <= min(own.rest, NEAR_PIECE_BYTES)
            if piece.start != own.next or not fits:
                raise ConnectionError(f"{channel.peer_host} sent a piece that was not asked for")
            self.theirs = max(piece.arrived, self.theirs or 0)
            self.lag.heard(piece.arrived)
            self.waited |= piece.waits or piece.arrived < size or piece.tag > 0
            if piece.size:
                await self._take(channel, own.next, piece.size, piece.tag)
                own.advance(piece.size)
                if not self._reach(min(each.next for each in stripes)):
                    return False
        return True

    async def get(self, channel: Channel) -> bool:
        """Takes it from the scheduler, which sends only whole results."""
        copy = self.copy
        channel.send(Get([(copy.true_key, copy.checksum)]))
        if not await is_coming(channel, copy.size):
            return False
        self._begin_afresh()
        while size := min(PIECE_BYTES, copy.size - self.arrived):
            await self._take(channel, self.arrived, size)
            if not self._reach(self.arrived + size):
                return False
        return True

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

    async def _take(self, channel: Channel, start: int, size: int, tag: int = 0) -> None:
        piece, awaited = self._view[start : start + size], length_of(tag) or size

        def seen(count: int) -> None:
            nonlocal awaited
            if tag and count == awaited:
                unpack(tag, memoryview(bytes(piece[:count])), piece)
                awaited = -1

        with piece:
            await channel.receive_into(piece[:awaited], seen)

    def _reach(self, end: int) -> bool:
        """All has come up to `end`. False if that is the whole, and it fails its checksum."""
        self._digest.update(self._view[self.arrived : end])
        if end == self.copy.size and as_checksum(self._digest.intdigest()) != self.copy.checksum:
            self._begin_afresh()
            return False
        self.arrived = end
        for waiter, wanted in self._waiters.items():
            if wanted <= end:
                _wake(waiter)
        return True

    def _begin_afresh(self) -> None:
        self.round += self.arrived > 0
        self.arrived = 0
        self._digest.reset()


async def pass_on(
    channel: Channel, arrival: Arrival, view: memoryview, stripe: Stripe, worth: float = 0.0
) -> None:
    """Sends a copy that is in memory, or on its way there."""
    copy, known_round = arrival.copy, arrival.round
    sending = _Sending(channel, copy.size, worth)
    while (start := stripe.next) < copy.size:
        most = min(sending.size_at(start), stripe.rest)
        if not copy.ready:
            await arrival.wait_for(start + most)
        if not (copy.ready or copy.busy >= Busy.LOCATING):
            return channel.send(Piece(ABSENT, 0, 0))
        if arrival.round != known_round:
            if stripe.count > 1:
                return channel.send(Piece(UNSTRIPED, 0, 0))
            start, stripe.next, known_round = 0, 0, arrival.round
        arrived = copy.size if copy.ready else arrival.arrived
        size = max(min(arrived - start, most), 0)
        await sending.send(start, view[start : start + size], arrived)
        stripe.advance(size)
        if stripe.next < arrived:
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
        self._most = _far_piece(size) if channel.encrypted else NEAR_PIECE_BYTES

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
