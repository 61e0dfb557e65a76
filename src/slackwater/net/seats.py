"""A limit on connections that makes room for newcomers."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from slackwater.net.channel import Channel

TICK_SECONDS = 0.025


@dataclass(eq=False)
class Guest:
    channel: Channel | None = None  # None while its socket is being set up

    @property
    def gone(self) -> bool:
        return self.channel is not None and self.channel.closed


class Seats:
    """At most `size` guests are seated. While others wait, those who overstay are cut off.

    Stays are counted in ticks, which pass only while somebody waits and the loop runs, so a
    process that was busy or paused does not take its own delay for its peers'. Seats are handed
    over directly: a lock would admit one guest for each turn of a busy loop.
    """

    def __init__(
        self,
        size: int,
        *,
        newest_first: bool = False,
        spare: Callable[[int], Iterable[Channel]] | None = None,
    ) -> None:
        """`spare(count)` picks up to `count` more channels that may be closed for room."""
        self._size = size
        self._newest_first = newest_first
        self._spare = spare
        self._expiries: dict[Guest, float] = {}
        self._waiting: dict[Guest, asyncio.Future[None]] = {}
        self._clock = 0
        self._ticking = False

    async def take(self, guest: Guest) -> None:
        """Waits for a seat. However this ends, `leave` must follow."""
        if len(self._expiries) < self._size:
            self._expiries[guest] = math.inf
            return
        loop = asyncio.get_running_loop()
        self._waiting[guest] = turn = loop.create_future()
        if not self._ticking:
            self._ticking = True
            loop.call_later(TICK_SECONDS, self._tick)
        self._close_spare()
        await turn
        if guest.gone:
            raise ConnectionError("the peer left while waiting its turn")

    def limit_stay(self, guest: Guest, ticks: float) -> None:
        self._expiries[guest] = self._clock + ticks

    def leave(self, guest: Guest) -> None:
        self._waiting.pop(guest, None)
        self._expiries.pop(guest, None)
        while self._waiting and len(self._expiries) < self._size:
            waiter = next(reversed(self._waiting) if self._newest_first else iter(self._waiting))
            if not (turn := self._waiting.pop(waiter)).done():
                self._expiries[waiter] = math.inf
                turn.set_result(None)

    def _tick(self) -> None:
        for guest in [guest for guest in self._waiting if guest.gone]:
            if not (turn := self._waiting.pop(guest)).done():
                turn.set_result(None)
        self._ticking = bool(self._waiting)
        if self._ticking:
            asyncio.get_running_loop().call_later(TICK_SECONDS, self._tick)
            self._clock += 1
            for guest, expiry in self._expiries.items():
                if expiry <= self._clock and guest.channel is not None:
                    guest.channel.abort()
            self._close_spare()

    def _close_spare(self) -> None:
        if self._spare is not None:
            wanted = len(self._waiting) - sum(guest.gone for guest in self._expiries)
            for channel in self._spare(max(wanted, 0)):
                channel.close()
