"""Asks for tiny results and sections by way of the scheduler. See journal/fewer-links.md."""

from __future__ import annotations

import asyncio
import secrets
import time
from collections.abc import Callable
from itertools import count

from slackwater.config.limits import KIB
from slackwater.protocol.post import GetByPost, Posted
from slackwater.runtime.worker.transfer.allowance import Allowance

WINDOW_BYTES = 512 * KIB  # on their way here, which orders and leases may have to wait behind
LEAST_BYTES = 2 * KIB  # of the window, for any request
ANSWER_SECONDS = 1.0
REST_SECONDS = 1.0  # after a refusal, or a wait in which no answer came at all


class PostBox:
    def __init__(self, send: Callable[[GetByPost], None]) -> None:
        self._send = send
        self._window = Allowance(WINDOW_BYTES)
        # Not from 0, or a late answer to an earlier process at this address could pass for its own.
        self._numbers = count(secrets.randbits(62))
        self._awaited: dict[tuple[str, int], asyncio.Future[Posted]] = {}
        self._heard = self._rests_until = 0.0

    async def get(
        self, address: str, wanted: list[tuple[int, int]], size: int, section: int | None = None
    ) -> bytes | None:
        """The caller checks the bytes. If there are none, it must ask on a link."""
        async with self._window.take(max(size, LEAST_BYTES)):
            if (asked := time.monotonic()) < self._rests_until:
                return None
            name = address, next(self._numbers)
            answer = self._awaited[name] = asyncio.get_running_loop().create_future()
            self._send(GetByPost(*name, wanted, size, section))
            try:
                await asyncio.wait([answer], timeout=ANSWER_SECONDS)
            finally:
                del self._awaited[name]
            if answer.result().is_refused if answer.done() else self._heard < asked:
                self._rests_until = time.monotonic() + REST_SECONDS
            return answer.result().data if answer.done() else None

    def answered(self, posted: Posted) -> None:
        self._heard = time.monotonic()
        if (answer := self._awaited.get((posted.peer, posted.number))) and not answer.done():
            answer.set_result(posted)
