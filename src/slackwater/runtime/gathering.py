"""Puts one result of an exchange together in the arena, from every worker that has blocks."""

from __future__ import annotations

import asyncio
import random
import resource
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Copy, Gather
from slackwater.core.worker.events import Received
from slackwater.exchange import blocks
from slackwater.net.blobs import announced_size
from slackwater.net.bulk import Threads
from slackwater.net.links import Pool
from slackwater.net.schedulers import Schedulers
from slackwater.protocol.exchanges import Blocks, GetSections, Holders
from slackwater.protocol.workers import Awaited
from slackwater.runtime.arena import Arena
from slackwater.runtime.packed_sections import receive_stretches
from slackwater.runtime.sections import Sections
from slackwater.runtime.senders import Senders
from slackwater.runtime.serving import Errands
from slackwater.runtime.thrift import LinkThrift
from slackwater.serialization import buffer_head

REQUESTS_A_SLOT = 6  # under way at once; more only overflow a machine that has many workers
CAP_A_LINK = 4 * MIB // 3  # an encrypted link takes about 50 KiB at each end
LINK_SECONDS = 30.0  # for which an unused link is kept: a holder's turn may come that seldom
BUSY_SECONDS = 15.0  # more for a handshake, since giving up adds to a busy holder's work
REQUEST_BLOCKS = 1_024  # so that a request stays within its limit
RETRY_SECONDS = 0.2
DETOUR_SECONDS = 30.0  # for which a holder that only the scheduler could reach is asked there


@dataclass(slots=True, eq=False)
class _Progress:
    """What has arrived of one result. It is kept from one try to the next."""

    copy: Copy
    filled: int = blocks.GATHERED_HEAD
    regions: list[tuple[int, int]] = field(default_factory=list)  # that were checked
    done: set[int] = field(default_factory=set)  # blocks

    def claim(self, size: int) -> int:
        if self.filled + size > self.copy.size:
            raise ConnectionError("a holder sent more than the scheduler measured")
        self.filled += size
        return self.filled - size


def count_links(cap: int) -> int:
    """How many links to holders a worker keeps. It accepts as many from its readers."""
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return min(cap // CAP_A_LINK, descriptors // 4)


class Gathering:
    """Each `start` ends in one Received. After a failure, what arrived is kept for the next try."""

    def __init__(
        self,
        cap: int,
        slots: int,
        arena: Arena,
        sections: Sections,
        threads: Threads,
        schedulers: Schedulers,
        token: str,
        ended: Callable[[Received | Awaited], None],
    ) -> None:
        self.address = ""  # this worker's own
        self._arena = arena
        self._sections = sections
        self._threads = threads
        self._schedulers = schedulers
        self.senders = Senders(ended)
        self._thrift = LinkThrift(threads.each)
        self._ended = ended
        self._pool = Pool(token, count_links(cap), LINK_SECONDS, BUSY_SECONDS)
        self._turns = asyncio.Semaphore(REQUESTS_A_SLOT * slots)
        self._links: dict[str, asyncio.Lock] = {}  # one request at a time to each holder
        self._link_users: Counter[str] = Counter()
        self._detours: dict[str, float] = {}  # until when
        self._unfinished: dict[int, _Progress] = {}
        self._running = Errands()
        self._requests: dict[_Progress, tuple[Holders, list[asyncio.Task[bool]]]] = {}

    def start(self, order: Gather) -> None:
        self._running.start(self._gather(order.copy, order.section, order.holders))

    def stop(self, holders: Holders) -> None:
        for given, requests in self._requests.values():
            for request in requests if given is holders else ():
                request.cancel()

    async def _gather(self, copy: Copy, section: int, holders: Holders) -> None:
        progress = self._unfinished.pop(copy.key, None)
        if progress is None or progress.copy is not copy:
            progress = _Progress(copy)
        requests = []
        for address, held in holders:
            wanted = (
                [each for each in held if each[0] not in progress.done] if progress.done else held
            )
            for at in range(0, len(wanted), REQUEST_BLOCKS):
                requests.append((address, wanted[at : at + REQUEST_BLOCKS]))
        random.shuffle(requests)  # or every reader would start at the same holder
        asking = [asyncio.create_task(self._ask(progress, section, *each)) for each in requests]
        self._requests[progress] = holders, asking
        await asyncio.gather(*asking, return_exceptions=True)
        del self._requests[progress]
        arrived = [not each.cancelled() and each.result() for each in asking]
        self._close_gaps(progress)
        if all(arrived) and progress.filled == copy.size:
            head = buffer_head(copy.size - blocks.GATHERED_HEAD)
            self._arena.view(copy.offset, blocks.GATHERED_HEAD)[:] = head
            self._ended(Received(copy, "", intact=True))
            return
        await asyncio.sleep(RETRY_SECONDS)
        self._unfinished = {
            k: each for k, each in self._unfinished.items() if each.copy.offset >= 0
        }
        if not all(arrived):
            self._unfinished[copy.key] = progress
        failed = (address for (address, _), ok in zip(requests, arrived, strict=True) if not ok)
        self._ended(Received(copy, next(failed, ""), intact=False))

    async def _ask(self, progress: _Progress, section: int, holder: str, wanted: Blocks) -> bool:
        self._link_users[holder] += 1
        try:
            async with self._links.setdefault(holder, asyncio.Lock()), self._turns:
                if holder == self.address:
                    return await self._copy_own(progress, section, wanted)
                return await self._fetch(progress, GetSections(section, wanted, holder))
        finally:
            self._link_users[holder] -= 1
            if not self._link_users[holder]:
                del self._link_users[holder], self._links[holder]

    async def _copy_own(self, progress: _Progress, section: int, wanted: Blocks) -> bool:
        try:
            pieces, size = await self._sections.locate(section, wanted)
            start = progress.claim(size)
            await self._sections.copy(pieces, self._view(progress, start, size))
        except OSError:
            return False
        progress.regions.append((start, size))
        progress.done.update(key for key, _ in wanted)
        return True

    async def _fetch(self, progress: _Progress, request: GetSections) -> bool:
        """Asks the holder twice, as it may be busy or a kept link stale; then the scheduler."""
        holder, region = request.holder, None
        direct = self._detours.get(holder, 0.0) < time.monotonic()
        routes = [(holder, False), (holder, True)] if direct else []
        routes.append((self._schedulers.leader, True))
        while routes:
            target, fresh = routes.pop(0)
            try:
                async with self._pool.channel(target, fresh=fresh) as channel:
                    channel.threads = self._threads
                    is_far = channel.encrypted and target == holder
                    request.worth = self._thrift.worth if is_far else 0.0
                    if is_far:
                        self.senders.begin(channel, holder)
                    try:
                        channel.send(request)
                        if (size := await announced_size(channel)) < 0:
                            return False
                        if region is None or region[1] != size:
                            region = progress.claim(size), size
                        arriving = blocks.Arriving(view := self._view(progress, *region))
                        if is_far:
                            await receive_stretches(channel, view, arriving.seen, self._thrift)
                        else:
                            await channel.receive_into(view, arriving.seen)
                        self.senders.end(channel, arrived=True)
                    finally:
                        self.senders.end(channel, arrived=False)
            except OSError:
                continue
            if arriving.is_intact:
                if direct and target != holder:
                    self._detours[holder] = time.monotonic() + DETOUR_SECONDS
                progress.regions.append(region)
                progress.done.update(key for key, _ in request.blocks)
                return True
            if not request.checked:  # the holder must find out whether its block is damaged
                request.checked = True
                routes.insert(0, (target, fresh))
        self._detours.pop(holder, None)
        return False

    def _close_gaps(self, progress: _Progress) -> None:
        """Requests that broke off leave gaps between the regions that arrived."""
        at = blocks.GATHERED_HEAD
        for start, size in sorted(progress.regions):
            if start != at:
                self._view(progress, at, size)[:] = self._view(progress, start, size)
            at += size
        progress.filled = at
        progress.regions = [(blocks.GATHERED_HEAD, at - blocks.GATHERED_HEAD)]

    def _view(self, progress: _Progress, start: int, size: int) -> memoryview:
        return self._arena.view(progress.copy.offset + start, size)
