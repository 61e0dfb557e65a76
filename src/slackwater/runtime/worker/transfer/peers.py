"""A worker's data links: serving its results to others, and fetching theirs."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import cast

from msgspec.msgpack import Decoder
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import KIB, MIB, STALL_SECONDS
from slackwater.core.replicas.tuning import TREE_BYTES
from slackwater.core.worker.effects import Busy, Copy, Send
from slackwater.core.worker.events import Doubted, Event, Lagging, Received, Requested, Sent
from slackwater.core.worker.following import OPENING_WINDOWS, WINDOW_SECONDS
from slackwater.net.blobs import REQUEST_BYTES, receive_result, send_slowly
from slackwater.net.bulk import Threads
from slackwater.net.channel import Channel
from slackwater.net.links import Pool, Purpose, Unreached
from slackwater.net.schedulers import Schedulers
from slackwater.protocol.base import as_checksum
from slackwater.protocol.exchanges import GetSections
from slackwater.protocol.post import MOST_POSTED, GetByPost, Posted
from slackwater.protocol.store import IN_STORE
from slackwater.protocol.tokens import Token
from slackwater.protocol.transfers import ABSENT, Blob, Follow, Get, Piece, Vouch
from slackwater.protocol.truces import Fence, Fenced, Plea, Truce
from slackwater.runtime.serving import Errands
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.rates import Rate
from slackwater.runtime.worker.spill.file import Damaged, SpillFile, Unreadable
from slackwater.runtime.worker.transfer.appending import Appending
from slackwater.runtime.worker.transfer.broadcast import (
    Arrival,
    pass_on,
    pass_on_from_disk,
    watch,
)
from slackwater.runtime.worker.transfer.routes import Routes
from slackwater.runtime.worker.transfer.sections import Sections
from slackwater.runtime.worker.transfer.shuffle import count_at_once

PEERS_AT_ONCE = 8
# A fetch of so few bytes waits for round trips, not for bandwidth: journal/many-small-inputs.md.
TINY_BYTES = 64 * KIB
# For a link to open, in a broadcast. It is before the first complaint, which would only bring
# another sender.
SMALL_COPY_SECONDS = (OPENING_WINDOWS + 2 / 3) * WINDOW_SECONDS
MOST_LINKS = 4  # to one peer, as a busy one takes several turns of its loop for each result
IDLE_LINKS = 24
BATCH_RESULTS = 64
BATCH_BYTES = 8 * MIB
EAGER_BYTES = MIB  # a smaller batch is acted on as a whole
LEAST_SHARED_OUT = MIB // 4  # a smaller result is not worth another link
LEAST_PACKED = MIB  # of the largest result in a batch
_Request = Get | Follow | GetSections | Plea | Fence
_REQUEST: Decoder[_Request] = Decoder(_Request)
_VOUCHED = Decoder(bool)


class Peers:
    def __init__(
        self,
        cap: int,
        arena: Arena,
        spill: SpillFile,
        sections: Sections,
        schedulers: Schedulers,
        token: Token,
        report: Callable[[Event], None],
        step: Callable[[], None],
        answer: Callable[[Plea | Fence], Truce | Fenced],
        threads: Threads,
        routes: Routes,
    ) -> None:
        """`report` tells the machine of an event, and `step` has it act on those so far."""
        self._threads = threads
        self._routes = routes
        self._posting = Errands()
        self._links_a_peer = min(threads.each, MOST_LINKS)
        self.sent = 0  # bytes, to other machines, as they leave: a busy link must not look idle
        self.served = 0  # likewise, to anyone
        self._rates = {False: Rate(), True: Rate()}  # by whether the link leaves the machine
        self._arena = arena
        self._spill = spill
        self._sections = sections
        self._schedulers = schedulers
        self._report = report
        self._step = step
        self._answer = answer
        self._pool = Pool(token, IDLE_LINKS)
        self._turns = asyncio.Semaphore(PEERS_AT_ONCE)
        self._tiny_turns = asyncio.Semaphore(count_at_once(cap))
        self._queues: dict[str, tuple[deque[Copy], set[asyncio.Task[None]]]] = {}
        self._arrivals: dict[Copy, Arrival] = {}
        self._following: dict[Copy, asyncio.Task[None]] = {}

    @property
    def rate(self) -> float:
        """Between machines, once that has been measured."""
        return self._rates[True].value or self._rates[False].value

    @property
    def reading(self) -> float:
        return self._sections.reading.seconds

    def fetch(self, copy: Copy, address: str | None) -> None:
        if copy.source is not None or address is None:
            if (former := self._following.get(copy)) is not None:
                former.cancel()
            self._following[copy] = asyncio.create_task(self._follow(copy, address))
            return
        queue, links = self._queues.setdefault(address, (deque(), set()))
        queue.append(copy)
        wants_more = address and copy.size >= LEAST_SHARED_OUT and len(links) < self._links_a_peer
        if not links or (wants_more and len(self._queues) * (len(links) + 1) <= PEERS_AT_ONCE):
            links.add(asyncio.create_task(self._fetch_all(address)))

    async def serve(self, channel: Channel, purpose: Purpose) -> None:
        channel.threads = self._threads
        channel.count_sent = self._count_sent if channel.encrypted else self._count_served
        if purpose is Purpose.SCHEDULERS:
            channel.send(self._schedulers.hearsay)
        while purpose is Purpose.DATA:
            request = await channel.receive(_REQUEST, REQUEST_BYTES)
            if channel.ticket and not await self._is_vouched_for(channel.ticket):
                return
            if isinstance(request, GetSections):
                await self._sections.serve(channel, request)
            elif isinstance(request, Plea | Fence):
                channel.send(self._answer(request))
            elif isinstance(request, Follow):
                send = partial(self._pass_on, channel, request.start, request.worth)
                if not await self.lend(request.key, request.checksum, send, True):
                    channel.send(Piece(ABSENT, 0, 0))
            else:
                in_pieces = partial(self._pass_on, channel, 0, request.worth)
                send = in_pieces if request.worth else partial(self._send, channel)
                for key, checksum in request.wanted:
                    if not await self.lend(key, checksum, send):
                        channel.send(Piece(ABSENT, 0, 0) if request.worth else Blob(ABSENT))

    def serve_by_post(self, request: GetByPost, answer: Callable[[Posted], None]) -> None:
        async def serve() -> None:
            data = None
            with contextlib.suppress(OSError):
                data = await (self._whole if request.section is None else self._section)(request)
            answer(Posted(request.peer, request.number, data))

        self._posting.start(serve())

    async def _whole(self, request: GetByPost) -> bytes | None:
        """Only what is in memory, since its reader does not wait long."""
        parts: list[bytes] = []

        async def add(copy: Copy) -> None:
            if copy.ready and sum(map(len, parts)) + copy.size <= request.size:
                parts.append(copy.data or bytes(self._arena.view(copy.offset, copy.size)))

        for key, checksum in request.wanted:
            await self.lend(key, checksum, add)
        return b"".join(parts) if len(parts) == len(request.wanted) else None

    async def _section(self, request: GetByPost) -> bytes | None:
        pieces, size = await self._sections.locate(request.section or 0, request.wanted)
        if size > request.size:
            return None
        await self._sections.copy(pieces, memoryview(data := bytearray(size)))
        return bytes(data)

    async def _is_vouched_for(self, ticket: int) -> bool:
        """Only the scheduler knows of revocations. A client that is turned away asks it next."""
        with contextlib.suppress(OSError):
            leader = self._schedulers.leader
            async with asyncio.timeout(STALL_SECONDS), self._pool.channel(leader) as channel:
                channel.send(Vouch(ticket))
                return await channel.receive(_VOUCHED)
        return False

    def lent(self, send: Send) -> None:
        cast("asyncio.Future[Copy | None]", send.ticket).set_result(send.copy)

    def _count_sent(self, size: int) -> None:
        self.sent += size
        self.served += size

    def _count_served(self, size: int) -> None:
        self.served += size

    async def lend(
        self,
        key: int,
        checksum: int,
        send: Callable[[Copy], Awaitable[None]],
        follows: bool = False,
    ) -> bool:
        """Keeps a copy where it is while it is sent. False if it is not here."""
        ticket: asyncio.Future[Copy | None] = asyncio.Future()
        self._report(Requested(ticket, key, checksum, follows))
        self._step()
        if (copy := await ticket) is None:
            return False
        damaged = False
        try:
            await send(copy)
        except Damaged:
            damaged = True
            raise
        except Unreadable:
            self._report(Doubted(copy))
            raise
        finally:
            self._report(Sent(copy, damaged))
            self._step()
        return True

    async def _pass_on(self, channel: Channel, start: int, worth: float, copy: Copy) -> None:
        if not 0 <= start < copy.size:
            raise ConnectionError(f"{channel.peer_host} asked for a piece that does not exist")
        if copy.ready or copy.disk < 0:
            view = memoryview(copy.data or self._arena.view(copy.offset, copy.size))
            arrival = Arrival(copy, view) if copy.ready else self._arrival_of(copy)
            await pass_on(channel, arrival, view, start, worth)
        else:
            async with contextlib.aclosing(self._spill.stream(copy)) as pieces:
                await pass_on_from_disk(channel, copy.size, pieces, start, worth)

    def _arrival_of(self, copy: Copy) -> Arrival:
        self._arrivals = {c: each for c, each in self._arrivals.items() if c.busy >= Busy.LOCATING}
        if copy not in self._arrivals:
            arena, span = self._arena, (copy.offset, copy.size)
            self._arrivals[copy] = Arrival(copy, arena.view(*span), arena.warmer(*span))
        return self._arrivals[copy]

    async def _follow(self, copy: Copy, address: str | None) -> None:
        """Takes no turn: others may be waiting for this copy, and it may be waiting for theirs.

        The one that it replaces was cancelled first, so has aborted its link by now.
        """
        arrival, intact = self._arrival_of(copy), False
        watching = None
        if address and copy.source and copy.source.rate:
            complain = partial(self._complain, copy)
            watching = asyncio.create_task(watch(arrival, copy.source.rate, complain))
        try:
            with contextlib.suppress(OSError):
                intact = address is not None and await self._receive(arrival, address)
        finally:
            if watching is not None:
                watching.cancel()
        del self._following[copy]
        self._report(Received(copy, address or "", intact))
        self._step()

    async def _receive(self, arrival: Arrival, address: str, fresh: bool = False) -> bool:
        if address.startswith(IN_STORE):  # its broadcast has ended, so the scheduler will relay
            return False
        reused, began, had = False, time.monotonic(), arrival.arrived
        try:
            async with contextlib.AsyncExitStack() as stack:
                if (link := await self._link_to_sender(stack, arrival, address, fresh)) is None:
                    return await self._receive(arrival, "")
                reused, link.threads, worth = link.reused, self._threads, self._worth(link)
                intact = await (arrival.follow(link, worth) if address else arrival.get(link))
        except ConnectionError:
            if not reused:
                raise
            return await self._receive(arrival, address, fresh=True)
        if intact and not arrival.waited:
            self._rates[link.encrypted].add(arrival.arrived - had, time.monotonic() - began)
        return intact

    async def _link_to_sender(
        self, stack: contextlib.AsyncExitStack, arrival: Arrival, address: str, fresh: bool
    ) -> Channel | None:
        """None if the scheduler had better be asked: a small result is not worth a long wait."""
        opening = self._pool.channel(address or self._schedulers.leader, fresh=fresh)
        if not address or arrival.copy.size >= TREE_BYTES:
            return await stack.enter_async_context(opening)
        if not self._routes.detours.has(address):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SMALL_COPY_SECONDS):
                    return await stack.enter_async_context(opening)
        return None

    def _worth(self, channel: Channel) -> float:
        """Of a byte less from another machine, once that link has been measured."""
        return 1 / rate if channel.encrypted and (rate := self._rates[True].value) else 0.0

    def _complain(self, copy: Copy, silent: bool) -> None:
        self._report(Lagging(copy, silent))
        self._step()

    async def _send(self, channel: Channel, copy: Copy) -> None:
        if not copy.ready:
            async with contextlib.aclosing(self._spill.stream(copy)) as pieces:
                await send_slowly(channel, copy.size, pieces)
            return
        channel.send(Blob(copy.size))
        if copy.data is None:
            await channel.send_bytes(self._arena.view(copy.offset, copy.size))
        else:
            await channel.send_bytes(memoryview(copy.data))

    async def _fetch_all(self, address: str) -> None:
        """Runs one of the links to a peer."""
        (queue, links), batch, fresh = self._queues[address], deque[Copy](), False
        while self._is_for_post(address, queue) and not batch:
            batch = _next_batch(queue, 1)
            await self._get_by_post(address, batch)
        while batch or queue:
            reused, target = False, address or self._schedulers.leader
            turns = self._tiny_turns if _is_tiny(batch or queue) else self._turns
            try:
                async with turns, contextlib.AsyncExitStack() as stack:
                    if address and self._routes.detours.has(address):
                        raise ConnectionError("its machine can't be reached")
                    wait = stack.enter_context(self._routes.waiting(address, target))
                    channel = await stack.enter_async_context(
                        self._pool.channel(target, fresh=fresh)
                    )
                    reused, fresh, channel.threads = channel.reused, False, self._threads
                    batch = batch or _next_batch(queue, len(links))
                    # One that has grown meanwhile waits for the other kind of turn.
                    if batch and (turns is self._turns or _is_tiny(batch)):
                        wait.size = sum(copy.size for copy in batch)
                        await self._fetch_some(channel, address, batch)
            except OSError as error:
                if address and isinstance(error, Unreached):
                    self._routes.detours.add(address)
                # The peer may have closed a pooled link as idle just as it was used.
                fresh = reused and isinstance(error, ConnectionError)
                while (failed := batch or queue) and not fresh:
                    self._report(Received(failed.popleft(), address, intact=False))
                self._step()
        links.difference_update([asyncio.current_task()])
        if not links:
            del self._queues[address]

    def _is_for_post(self, address: str, queue: deque[Copy]) -> bool:
        """Whether these are few bytes for a handshake, with more peers to ask than links kept."""
        if not (queue and len(self._queues) > IDLE_LINKS and _is_tiny(queue, MOST_POSTED)):
            return False
        is_in_memory = not any(copy.window for copy in queue)
        return is_in_memory and self._routes.is_far(address) and not self._pool.has(address)

    async def _get_by_post(self, address: str, batch: deque[Copy]) -> None:
        """Takes each copy off the batch as it reports it. The rest are left for a link."""
        wanted = [(copy.true_key, copy.checksum) for copy in batch]
        data = await self._routes.post.get(address, wanted, sum(copy.size for copy in batch))
        while batch and data:
            part, data = data[: (copy := batch[0]).size], data[copy.size :]
            if (len(part), as_checksum(xxh3_64_intdigest(part))) != (copy.size, copy.checksum):
                break
            self._arena.view(copy.offset, copy.size)[:] = part
            self._report(Received(batch.popleft(), address, intact=True))
        self._step()

    async def _fetch_some(self, channel: Channel, address: str, batch: deque[Copy]) -> None:
        """Takes each copy off the batch as it reports it."""
        size = sum(copy.size for copy in batch)
        is_large = max(copy.size for copy in batch) >= LEAST_PACKED
        is_large &= not any(copy.window for copy in batch)
        worth = self._worth(channel) if address and is_large else 0.0
        channel.send(Get([(copy.true_key, copy.checksum) for copy in batch], worth))

        def timed(size: int, seconds: float) -> None:
            sharing = len(self._queues[address][1])
            self._rates[channel.encrypted].add(size, seconds / sharing)

        for copy in list(batch):
            if copy.window:
                file = Appending(self._spill, copy)
                intact = await file.receive(channel)
                self._report(Received(batch.popleft(), address, intact, file.error))
                self._step()
                continue
            view = self._arena.view(copy.offset, copy.size)
            if worth:
                began, arrival = time.monotonic(), Arrival(copy, view)
                if (intact := await arrival.receive(channel)) and not arrival.waited:
                    timed(copy.size, time.monotonic() - began)
            else:
                intact = await receive_result(channel, view, copy.checksum, timed)
            self._report(Received(batch.popleft(), address, intact))
            if not batch or size > EAGER_BYTES:
                self._step()


def _is_tiny(copies: deque[Copy], most: int = TINY_BYTES) -> bool:
    return len(copies) <= BATCH_RESULTS and sum(copy.size for copy in copies) <= most


def _next_batch(queue: deque[Copy], links: int) -> deque[Copy]:
    """Takes up to one link's share."""
    batch, size, most = deque[Copy](), 0, min(-(-len(queue) // links), BATCH_RESULTS)
    while len(batch) < most and size <= BATCH_BYTES:
        batch.append(queue.popleft())
        size += batch[-1].size
    return batch
