"""Puts one result of an exchange together in the arena or on disk, from its blocks' holders."""

from __future__ import annotations

import asyncio
import contextlib
import random
import resource
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine
from dataclasses import dataclass, field

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Copy, Gather, Redirect
from slackwater.core.worker.events import Received
from slackwater.exchange import blocks
from slackwater.net.blobs import announced_size
from slackwater.net.bulk import Threads
from slackwater.net.channel import Channel
from slackwater.net.links import Pool
from slackwater.net.schedulers import Schedulers
from slackwater.protocol.exchanges import NOWHERE, Blocks, GetSections, Holders
from slackwater.protocol.post import MOST_POSTED
from slackwater.protocol.tokens import Token
from slackwater.runtime.serving import Errands
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.thrift import LinkThrift
from slackwater.runtime.worker.transfer.allowance import Allowance
from slackwater.runtime.worker.transfer.appending import Appending, checker
from slackwater.runtime.worker.transfer.packed_sections import receive_stretches
from slackwater.runtime.worker.transfer.ramp import LEAST_OPENING, MOST_OPENING, Ramp
from slackwater.runtime.worker.transfer.routes import Routes
from slackwater.runtime.worker.transfer.sections import Section, Sections, count_buffers
from slackwater.serialization import buffer_head

REQUESTS_A_SLOT = 6  # large ones under way at once; more only overflow a machine with many workers
LARGE_REQUEST = MIB  # a smaller one takes only its share of a turn
SILENT_SECONDS = 1.5  # a live holder speaks each second
LEAST_POSTED_HOLDERS = 2 * blocks.MOST_PEERS  # with fewer, the links serve for later outputs too
CAP_A_LINK = 4 * MIB // 3  # an encrypted link takes about 50 KiB at each end
LINK_SECONDS = 60.0  # for which an unused link is kept: a holder's turn may come that seldom
BUSY_SECONDS = 15.0  # more for a handshake, since giving up adds to a busy holder's work
REQUEST_BLOCKS = 1_024  # so that a request stays within its limit
LEAST_REQUEST = MIB  # on average, for a holder's blocks to be asked for in several
BUFFERS_A_LINK = 4  # a reader that freezes keeps one for each link, and must leave others theirs
RETRY_SECONDS = 0.2
AHEAD_SECONDS = 2.0  # for a link that nothing needs yet


@dataclass(slots=True, eq=False)
class _Progress:
    """What has arrived of one result. It is kept from one try to the next."""

    copy: Copy
    filled: int = blocks.GATHERED_HEAD
    regions: list[tuple[int, int]] = field(default_factory=list)  # that were checked
    done: set[int] = field(default_factory=set)  # blocks
    holders: Holders = field(default_factory=list)  # the latest directory
    requests: dict[asyncio.Task[bool], tuple[str, Blocks]] = field(default_factory=dict)
    on_disk: Appending | None = None  # which takes one request's bytes at a time
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)

    @property
    def has_space(self) -> bool:
        return self.copy.offset >= 0 or self.copy.disk >= 0

    def claim(self, size: int) -> int:
        if self.filled + size > self.copy.size:
            raise ConnectionError("a holder sent more than the scheduler measured")
        self.filled += size
        return self.filled - size


@dataclass(slots=True)
class _Request:
    """To one holder, by whichever route."""

    progress: _Progress
    message: GetSections
    expected: int = 0  # bytes, if every block has as many
    region: tuple[int, int] | None = None  # of the result, that they go to

    def arrived(self) -> None:
        self.progress.regions += [self.region] if self.region else []
        self.progress.done.update(key for key, _ in self.message.blocks)


async def _append(
    progress: _Progress, file: Appending, size: int, coming: Coroutine[None, None, bool]
) -> bool:
    """What is `coming` says whether it is intact. Unless it is, the file is left as it was."""
    mark, filled, is_intact = file.mark(), progress.filled, False
    try:
        progress.claim(size)
        is_intact = await coming
        return is_intact
    finally:
        coming.close()
        if not is_intact:
            file.rewind(mark)
            progress.filled = filled


async def _received(file: Appending, channel: Channel, size: int) -> bool:
    check, is_intact = checker(), True
    while size:
        await channel.receive_into(space := await file.space(size))
        is_intact, size = check(space), size - len(space)
    return is_intact


def count_links(cap: int) -> int:
    """How many links to holders a worker keeps. It accepts as many from its readers."""
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return min(cap // CAP_A_LINK, descriptors // 4)


def count_at_once(cap: int) -> int:
    """How many links a worker may be opening or using for requests that are small."""
    return min(max(count_links(cap) // 4, LEAST_OPENING), MOST_OPENING)


class Gathering:
    """Each `start` ends in one Received. What has arrived is never asked for again."""

    def __init__(
        self,
        cap: int,
        slots: int,
        arena: Arena,
        spill: SpillFile,
        sections: Sections,
        threads: Threads,
        schedulers: Schedulers,
        token: Token,
        ended: Callable[[Received], None],
        routes: Routes,
    ) -> None:
        self._routes = routes
        self._arena, self._spill = arena, spill
        self._sections, self._buffers = sections, count_buffers(cap)
        self._threads = threads
        self._schedulers = schedulers
        self._thrift = LinkThrift(threads.each)
        self._ended = ended
        self._pool = Pool(token, count_links(cap), LINK_SECONDS, BUSY_SECONDS)
        self._ramp = Ramp()
        self._partners: list[str] = []  # whose links are yet to be opened ahead
        self._most_ahead = count_links(cap) // 2
        self._is_opening = False
        self._reading: set[Channel] = set()
        self._places = asyncio.Semaphore(max(count_at_once(cap), REQUESTS_A_SLOT * slots))
        self._turns = Allowance(REQUESTS_A_SLOT * slots * LARGE_REQUEST)
        self._links: dict[str, asyncio.Semaphore] = {}  # by holder
        self._link_users: Counter[str] = Counter()
        self._unfinished: dict[int, _Progress] = {}
        self._running = Errands()
        self._under_way: set[_Progress] = set()

    def start(self, order: Gather) -> None:
        progress = self._unfinished.pop(order.copy.key, None)
        if progress is None or progress.copy is not order.copy:
            progress = _Progress(order.copy)
        progress.holders = order.holders
        self._under_way.add(progress)
        self._running.start(self._gather(progress, order.section))

    def open_ahead(self, addresses: list[str]) -> None:
        """One at a time, beside other work. A link that is kept already is kept for longer."""
        far = list(filter(self._routes.is_far, addresses))
        self._partners = random.sample(far, min(len(far), self._most_ahead))
        if not self._is_opening:
            self._is_opening = True
            self._running.start(self._open_ahead())

    async def _open_ahead(self) -> None:
        while self._partners:
            address = self._partners.pop()
            if address not in self._links and not self._routes.detours.has(address):
                with contextlib.suppress(OSError):
                    async with asyncio.timeout(AHEAD_SECONDS), self._pool.channel(address):
                        pass
        self._is_opening = False

    def redirect(self, order: Redirect) -> None:
        """Calls off only the requests for blocks that are now to be read elsewhere."""
        listed = {address: set(held) for address, held in order.holders}
        for progress in (e for e in self._under_way if order.covers(e.copy, e.holders)):
            progress.holders = order.holders
            for request, (address, wanted) in progress.requests.items():
                if not listed.get(address, set()).issuperset(wanted):
                    request.cancel()

    async def _gather(self, progress: _Progress, section: int) -> None:
        """Its size is exact, so once that much has come, no other block has anything for it."""
        copy, tried, failed = progress.copy, None, ""
        head = buffer_head(copy.size - blocks.GATHERED_HEAD)
        if copy.offset < 0 and progress.on_disk is None:
            progress.on_disk = Appending(self._spill, copy)
            await progress.on_disk.add(memoryview(head))
        while progress.holders is not tried and progress.filled < copy.size:
            tried = progress.holders
            failed = await self._ask_all(progress, section)
            is_stuck = progress.holders is tried and progress.filled < copy.size
            if is_stuck and tried and failed != NOWHERE:
                await asyncio.sleep(RETRY_SECONDS)
        self._under_way.remove(progress)
        if file := progress.on_disk:
            await (file.finish() if progress.filled == copy.size else file.settle())
            if file.error or progress.filled == copy.size:
                return self._ended(Received(copy, "", not file.error, file.error))
        elif progress.filled == copy.size:
            self._arena.view(copy.offset, blocks.GATHERED_HEAD)[:] = head
            self._ended(Received(copy, "", intact=True))
            return
        self._unfinished = {k: e for k, e in self._unfinished.items() if e.has_space}
        self._unfinished[copy.key] = progress
        self._ended(Received(copy, failed, intact=False))

    async def _ask_all(self, progress: _Progress, section: int) -> str:
        """Returns a holder that failed, or else NOWHERE if a block is lacking."""
        requests, lacking = [], ""
        worthwhile = progress.copy.size // (LEAST_REQUEST * max(len(progress.holders), 1))
        parts = max(min(self._links_to_each(progress), worthwhile), 1)
        for address, held in progress.holders:
            wanted = [e for e in held if e[0] not in progress.done] if progress.done else held
            if address == NOWHERE:
                lacking = NOWHERE
            else:
                step = min(-(-len(wanted) // parts) or 1, REQUEST_BLOCKS)
                requests += [(address, wanted[at:][:step]) for at in range(0, len(wanted), step)]
        random.shuffle(requests)  # or every reader would start at the same holder
        listed = sum(len(held) for _, held in progress.holders)
        asking = progress.requests = {}
        for address, wanted in requests:
            request = _Request(progress, GetSections(section, wanted, address))
            request.expected = progress.copy.size * len(wanted) // listed
            asking[asyncio.create_task(self._ask(request))] = address, wanted
        await asyncio.gather(*asking, return_exceptions=True)
        if not progress.on_disk:
            self._close_gaps(progress)
        failed = (at for it, (at, _) in asking.items() if it.cancelled() or not it.result())
        return next(failed, lacking)

    def _links_to_each(self, progress: _Progress) -> int:
        """A request waits for the disk and sends in turn, so a few holders each need several.

        They are taken to have as many buffers as this worker. See journal/several-links.md.
        """
        return max(self._buffers // max(len(progress.holders), BUFFERS_A_LINK), 1)

    async def _ask(self, request: _Request) -> bool:
        progress, message, holder = request.progress, request.message, request.message.holder
        if await self._get_by_post(request):
            return True
        link = self._links.setdefault(holder, asyncio.Semaphore(self._links_to_each(progress)))
        self._link_users[holder] += 1
        try:
            turn = progress.turn if progress.on_disk else contextlib.nullcontext()
            async with turn, link, self._places:
                if holder != self._routes.address:
                    return await self._fetch(request)
                async with self._turns.take(min(request.expected, LARGE_REQUEST)):
                    return await self._copy_own(progress, message.section, message.blocks)
        finally:
            self._link_users[holder] -= 1
            if not self._link_users[holder]:
                del self._link_users[holder], self._links[holder]

    async def _get_by_post(self, request: _Request) -> bool:
        """For a tiny part of an output that has very many holders."""
        progress, message, holder = request.progress, request.message, request.message.holder
        is_tiny = (most := 4 * request.expected) <= MOST_POSTED and not progress.on_disk
        if not (is_tiny and len(progress.holders) > LEAST_POSTED_HOLDERS):
            return False
        if not self._routes.is_far(holder) or self._pool.has(holder):
            return False
        data = await self._routes.post.get(holder, message.blocks, most, message.section)
        if data is None or progress.filled + len(data) > progress.copy.size:
            return False
        (arriving := blocks.Arriving(memoryview(data))).seen(len(data))
        if arriving.is_intact:
            request.region = progress.claim(len(data)), len(data)
            self._view(progress, *request.region)[:] = data
            request.arrived()
        return arriving.is_intact

    async def _copy_own(self, progress: _Progress, section: int, wanted: Blocks) -> bool:
        try:
            pieces, size = await self._sections.locate(section, wanted)
            if progress.on_disk:
                await _append(progress, progress.on_disk, size, self._own(progress.on_disk, pieces))
            else:
                start = progress.claim(size)
                await self._sections.copy(pieces, self._view(progress, start, size))
                progress.regions.append((start, size))
        except OSError:
            return False
        progress.done.update(key for key, _ in wanted)
        return True

    async def _own(self, file: Appending, pieces: list[Section]) -> bool:
        async with contextlib.aclosing(self._sections.read(pieces, checked=True)) as batches:
            async for parts in batches:
                for part in parts:
                    await file.add(part)
        return True

    async def _fetch(self, request: _Request) -> bool:
        """Asks the holder and then the scheduler. Each is asked twice, as it may be busy or a kept
        link stale."""
        message, holder, detours = request.message, request.message.holder, self._routes.detours
        leader, has_failed = self._schedulers.leader, False
        routes = [(holder, False), (holder, True), (leader, False), (leader, True)]
        while routes:
            target, fresh = routes.pop(0)
            if target == holder and detours.has(holder):
                continue
            try:
                is_intact = await self._ask_at(request, target, fresh)
            except OSError:
                has_failed |= target == holder and fresh
                continue
            if is_intact is None:
                return False
            if is_intact:
                if target != holder:
                    self._routes.was_relayed(holder, is_news=has_failed)
                request.arrived()
                return True
            if not message.checked:  # the holder must find out whether its block is damaged
                message.checked = True
                routes.insert(0, (target, fresh))
        detours.remove(holder)
        return False

    async def _ask_at(self, request: _Request, target: str, fresh: bool) -> bool | None:
        """A link is opened before its turn, so that no other waits for a handshake."""
        holder = request.message.holder

        async def open_link(fresh: bool) -> Channel:
            is_kept = self._pool.has(target) and not fresh
            async with contextlib.nullcontext() if is_kept else self._ramp.opening():
                with self._routes.waiting(holder, target):
                    return await stack.enter_async_context(self._pool.channel(target, fresh=fresh))

        async with contextlib.AsyncExitStack() as stack:
            channel = await open_link(fresh)
            await stack.enter_async_context(self._turn(channel, request.expected))
            if channel.closed:  # as idle, by a holder that has many readers
                channel = await open_link(fresh=False)
            with self._routes.waiting(holder, target) as wait:
                is_intact = await self._read(request, channel, target == holder)
                wait.size = request.region[1] if is_intact and request.region else 0
                return is_intact

    @contextlib.asynccontextmanager
    async def _turn(self, channel: Channel, size: int) -> AsyncIterator[None]:
        """It is given up while nothing at all arrives, since the network then has room."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def check() -> None:
            nonlocal timer
            if loop.time() - max(each.last_heard for each in self._reading) >= SILENT_SECONDS:
                give_back()
            else:
                timer = loop.call_later(SILENT_SECONDS / 3, check)

        async with self._turns.take(min(size, LARGE_REQUEST)) as give_back:
            self._reading.add(channel)
            timer = loop.call_later(SILENT_SECONDS, check)
            try:
                yield
            finally:
                timer.cancel()
                self._reading.remove(channel)

    async def _read(self, request: _Request, channel: Channel, is_direct: bool) -> bool | None:
        """Whether the sections are intact, or None if a block is not there."""
        progress, channel.threads = request.progress, self._threads
        may_pack = channel.encrypted and is_direct and not progress.on_disk
        request.message.worth = self._thrift.worth if may_pack else 0.0
        channel.send(request.message)
        if (size := await announced_size(channel)) < 0:
            return None
        if file := progress.on_disk:
            return await _append(progress, file, size, _received(file, channel, size))
        if request.region is None or request.region[1] != size:
            request.region = progress.claim(size), size
        return await self._receive(channel, self._view(progress, *request.region), may_pack)

    async def _receive(self, channel: Channel, view: memoryview, is_far: bool) -> bool:
        arriving = blocks.Arriving(view)
        if is_far:
            await receive_stretches(channel, view, arriving.seen, self._thrift)
        else:
            await channel.receive_into(view, arriving.seen)
        return arriving.is_intact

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
