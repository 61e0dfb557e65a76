"""Tells each worker where to fetch a package, so that workers pass it on among themselves."""

from __future__ import annotations

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, STALL_SECONDS
from slackwater.net.channel import Channel
from slackwater.protocol.kits import Seek

SCHEDULER = ""
FROM_SCHEDULER, FROM_A_WORKER = 2, 3  # fetches at once
MOST_FAILURES = 3  # after which a worker is served by the scheduler
REMEMBERED_PACKAGES = 64
_SEEK = Decoder(Seek)
_NEWS: Decoder[bool | None] = Decoder(bool | None)


def _host(address: str) -> str:
    return address.rpartition(":")[0]


@dataclass(slots=True, eq=False)
class Seeker:
    address: str
    failures: int
    tell: Callable[[str], object]
    source: str | None = None


class Spread:
    """One package's way. It enters each machine once, and leaves the scheduler about twice."""

    def __init__(self, is_worker: Callable[[str], bool]) -> None:
        self._is_worker = is_worker
        self._free: dict[str, deque[str]] = {}  # by host, each holder for each fetch it can take
        self._holders: set[str] = set()
        self._waiting: dict[str, dict[Seeker, None]] = {}  # by host
        self._fetching = Counter[str]()  # likewise
        self._from_scheduler = self._from_workers = 0

    @property
    def is_idle(self) -> bool:
        return not (self._waiting or self._from_scheduler or self._from_workers)

    def begin(self, seeker: Seeker) -> None:
        self._holders.discard(seeker.address)
        self._waiting.setdefault(host := _host(seeker.address), {})[seeker] = None
        self._serve(host)

    def end(self, seeker: Seeker, has_it: bool | None) -> None:
        """False if its source has failed it, and None if it has only gone away."""
        host, source = _host(seeker.address), seeker.source
        if source is None:
            del self._waiting[host][seeker]
            return self._serve(host)
        self._count(seeker, -1)
        if has_it is False:
            self._holders.discard(source)
        elif source != SCHEDULER:
            self._free.setdefault(_host(source), deque()).append(source)
        if has_it:
            self._holders.add(seeker.address)
            self._free.setdefault(host, deque()).extend([seeker.address] * FROM_A_WORKER)
        self._serve(host)
        for each in list(self._waiting):
            if not self._free and (self._from_workers or self._from_scheduler >= FROM_SCHEDULER):
                break
            self._serve(each)

    def _serve(self, host: str) -> None:
        waiting = self._waiting.get(host, {})
        while waiting and (source := self._source_for(seeker := next(iter(waiting)))) is not None:
            del waiting[seeker]
            seeker.source = source
            self._count(seeker, 1)
            seeker.tell(source)
        if not waiting:
            self._waiting.pop(host, None)

    def _source_for(self, seeker: Seeker) -> str | None:
        if seeker.failures < MOST_FAILURES:
            source = self._take(host := _host(seeker.address))
            if source or self._fetching[host]:
                return source
            while self._free and not source:
                source = self._take(next(iter(self._free)))
            if source or self._from_workers:
                return source
        return SCHEDULER if self._from_scheduler < FROM_SCHEDULER else None

    def _take(self, host: str) -> str | None:
        """The host goes last, so that machines' links take turns."""
        free, found = self._free.pop(host, None), None
        while free and not found:
            if (holder := free.popleft()) in self._holders and self._is_worker(holder):
                found = holder
        if free:
            self._free[host] = free
        return found

    def _count(self, seeker: Seeker, change: int) -> None:
        self._fetching[_host(seeker.address)] += change
        if seeker.source == SCHEDULER:
            self._from_scheduler += change
        else:
            self._from_workers += change


class PackageSources:
    """It stores nothing: after a restart, the scheduler only sends a package twice more."""

    def __init__(self, is_worker: Callable[[str], bool]) -> None:
        self._is_worker = is_worker
        self._spreads: dict[str, Spread] = {}  # the latest last

    async def serve(self, channel: Channel) -> None:
        seek = await channel.receive(_SEEK, KIB)
        spread, has_it = self._spread_of(seek.digest), None
        told = asyncio.Event()
        spread.begin(seeker := Seeker(seek.address, seek.failures, lambda _: told.set()))
        try:
            await told.wait()
            channel.send(seeker.source)
            while has_it is None:  # one that is paused must not keep the others waiting
                async with asyncio.timeout(2 * STALL_SECONDS):
                    has_it = await channel.receive(_NEWS, KIB)
        finally:
            spread.end(seeker, has_it)

    def _spread_of(self, digest: str) -> Spread:
        spread = self._spreads.pop(digest, None) or Spread(self._is_worker)
        for each in list(self._spreads)[:-REMEMBERED_PACKAGES]:
            if self._spreads[each].is_idle:
                del self._spreads[each]
        self._spreads[digest] = spread
        return spread
