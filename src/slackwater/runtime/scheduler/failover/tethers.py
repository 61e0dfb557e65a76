"""Shows which of etcd's members have not been restored: that would break their connections."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Sized
from math import inf

from slackwater.core.scheduler.leadership.succession import BEAT_SECONDS
from slackwater.runtime.scheduler.failover.etcd import Etcd, Member

BLIND_SECONDS = 10.0  # without an answer from etcd, after which nothing seen before is believed
PROOF_SECONDS = 1.0  # for which a takeover waits for members to answer
STARTS_SECONDS = 2.0  # between readings of when the members were started
_REQUEST = b"HEAD /version HTTP/1.1\r\nHost: etcd\r\n\r\n"  # any answer will do, and has no body


async def restarts(
    etcd: Etcd, noted: Callable[[], dict[str, str]], is_current_since: Callable[[float], bool]
) -> AsyncIterator[dict[str, str]]:
    """The members' starts, whenever they are not as `noted`. Each comes only once this scheduler
    has been current since that restart, which can then have hidden no later leader's marks."""
    while True:
        await asyncio.sleep(STARTS_SECONDS)
        starts, read_at = await asyncio.to_thread(etcd.starts), time.monotonic()
        if not starts.items() <= noted().items():
            while not is_current_since(read_at):
                await asyncio.sleep(BEAT_SECONDS)
            yield noted() | starts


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
        """Waits a moment for the first connections."""
        await self._until(lambda: self._are_enough(self._spans))

    async def unbroken_since(self, moment: float) -> list[Member]:
        """The members that have run without a break until now, or none if they are too few."""
        now, members = time.monotonic(), self._etcd.members

        def lasting(until: float) -> list[Member]:
            spans = {each: span for each in members if (span := self._spans.get(each))}
            found = [
                each for each, (start, end) in spans.items() if start <= moment and until <= end
            ]
            return found if self._are_enough(found) else []

        await self._until(lambda: bool(lasting(now)) or not lasting(-inf))
        return lasting(now)

    def _are_enough(self, members: Sized) -> bool:
        """Whether every majority, and so every one that has stored a mark, includes one of them."""
        return 2 * len(members) >= len(self._etcd.members)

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
