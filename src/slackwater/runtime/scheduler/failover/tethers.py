"""Shows that etcd has not been restored: that stops its members, which breaks their connections."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable
from math import inf

from slackwater.core.scheduler.leadership.succession import BEAT_SECONDS
from slackwater.runtime.scheduler.failover.etcd import Etcd, Member

BLIND_SECONDS = 10.0  # without an answer from etcd, after which nothing seen before is believed
PROOF_SECONDS = 1.0  # for which a takeover waits for a member to answer
_REQUEST = b"HEAD /version HTTP/1.1\r\nHost: etcd\r\n\r\n"  # any answer will do, and has no body


class Tethers:
    """Keeps one connection open to each member."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        self._spans: dict[Member, tuple[float, float]] = {}  # through which each has run
        self._news = asyncio.Event()
        self._wakers = [asyncio.Event() for _ in etcd.members]
        self._tasks = list(map(asyncio.create_task, map(self._hold, etcd.members, self._wakers)))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def fasten(self) -> None:
        """Waits a moment for a first connection."""
        await self._until(lambda: bool(self._spans))

    async def has_run_since(self, moment: float) -> bool:
        """Whether some member has, without a break, until now."""
        now, members = time.monotonic(), self._etcd.members

        def ends() -> list[float]:
            spans = filter(None, map(self._spans.get, members))
            return [end for start, end in spans if start <= moment]

        await self._until(lambda: max(ends(), default=now) >= now)
        return max(ends(), default=-inf) >= now

    async def _until(self, is_done: Callable[[], bool]) -> None:
        for waker in self._wakers:
            waker.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PROOF_SECONDS):
                while not is_done():
                    self._news.clear()
                    await self._news.wait()

    async def _hold(self, member: Member, waker: asyncio.Event) -> None:
        host, port, is_tls = member
        while True:
            with contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError):
                opening = asyncio.open_connection(host, port, ssl=is_tls or None)
                reader, writer = await asyncio.wait_for(opening, BLIND_SECONDS)
                with contextlib.closing(writer):
                    start = inf
                    while True:
                        waker.clear()
                        asked = time.monotonic()
                        writer.write(_REQUEST)
                        await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), BLIND_SECONDS)
                        start = min(start, time.monotonic())
                        self._spans[member] = start, asked
                        self._news.set()
                        with contextlib.suppress(TimeoutError):
                            await asyncio.wait_for(waker.wait(), BEAT_SECONDS)
            self._spans.pop(member, None)
            self._news.set()
            await asyncio.sleep(BEAT_SECONDS)
