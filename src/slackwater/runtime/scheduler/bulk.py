"""Has clients' large frames read one at a time, so that 600 users stall no one longer than one."""

from __future__ import annotations

import asyncio
import time
from heapq import heappop, heappush
from itertools import count

import msgspec

from slackwater.config.limits import KIB
from slackwater.protocol.clients import FROM_CLIENT, FromClient

LARGE_FRAME = 128 * KIB


class UnlessLarge:
    """Decodes a client's frame, or leaves that for its turn."""

    def decode(self, frame: bytes | bytearray | memoryview, /) -> list[FromClient] | bytes:
        return bytes(frame) if len(frame) > LARGE_FRAME else FROM_CLIENT.decode(frame)


def decoded(frame: list[FromClient] | bytes) -> list[FromClient]:
    try:
        return FROM_CLIENT.decode(frame) if isinstance(frame, bytes) else frame
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ConnectionError(f"a frame that can't be decoded: {error!r:.200}") from None


class BulkTurns:
    """Fair queueing by bytes: a user's one small batch goes before the next of each large graph."""

    def __init__(self) -> None:
        self._waiting: list[tuple[int, int, asyncio.Future[None]]] = []  # a heap
        self._numbers = count()
        self._is_taken = False
        self._served = 0  # bytes of each user who has been waiting all along
        self._asked: dict[str, int] = {}  # on that scale, where each user's latest frame ends

    async def turn(self, user: str, size: int) -> None:
        """It lasts for this turn of the loop, and the next comes after as long again."""
        ends = self._asked[user] = max(self._asked.get(user, 0), self._served) + size
        loop = asyncio.get_running_loop()
        given = loop.create_future()
        heappush(self._waiting, (ends, next(self._numbers), given))
        if not self._is_taken:
            self._pass_on()
        try:
            await given
        finally:
            if given.done() and not given.cancelled():
                began = time.thread_time()
                loop.call_soon(lambda: loop.call_later(time.thread_time() - began, self._pass_on))

    def _pass_on(self) -> None:
        while self._waiting:
            self._served, _, given = heappop(self._waiting)
            if not given.cancelled():
                self._is_taken = True
                return given.set_result(None)
        self._is_taken = False
        self._asked.clear()
