"""The scheduler's data links: it takes and serves literals, and relays what peers can't reach."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import random
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Sequence

import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB, PUT_RUN_BYTES
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.base.events import Event, Source
from slackwater.core.scheduler.clients.arrivals import Arrivals
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.net.blobs import REQUEST_BYTES, announced_size, is_coming, send_slowly
from slackwater.net.channel import Channel, framed
from slackwater.net.links import Pool
from slackwater.protocol.base import as_checksum
from slackwater.protocol.exchanges import GetSections
from slackwater.protocol.tokens import WORKER_TICKET
from slackwater.protocol.transfers import ABSENT, Blob, Get, Put, PutDone, Vouch
from slackwater.runtime.scheduler import backups
from slackwater.runtime.scheduler.failover.leading import Leading
from slackwater.runtime.scheduler.package_sources import PackageSources
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.literals import MISMATCH
from slackwater.runtime.scheduler.state.mending import Mending, keep_checking
from slackwater.runtime.scheduler.state.packs import Opened
from slackwater.runtime.scheduler.state.saves import Saves
from slackwater.runtime.scheduler.state.shelved import Shelved
from slackwater.runtime.scheduler.state.uploads import Uploads
from slackwater.runtime.scheduler.store_keeper import StoreKeeper
from slackwater.runtime.serving import Errands

PIECE_BYTES = MIB
STANDBY_SECONDS = 8.0  # for which a damaged literal waits for a standby that has it to join
_Request = Get | GetSections | Put | Vouch
_REQUEST: Decoder[_Request] = Decoder(_Request)


class Relay:
    def __init__(
        self,
        machine: SchedulerMachine,
        handle: Callable[[Event[None]], None],
        journal: Journal,
        leading: Leading | None = None,
    ) -> None:
        self._machine = machine
        self._handle = handle
        self._journal = journal
        self._uploads = Uploads(journal)
        self._arrivals = Arrivals(machine.cluster, machine.engine.quota)
        self._shelved = Shelved(journal, leading.spare if leading else None)
        self._pool = Pool(machine.durable.keys.workers, 0)
        self._leading = leading
        self._mending = Mending(journal.literals, self)
        self._errands = Errands()
        self._reading_back = asyncio.Lock()
        self.packages = PackageSources(machine.is_worker)
        self.store = StoreKeeper(machine.cluster.settings.store, handle)
        self.saves = Saves(machine.source, self._reading, journal.literals, self._uploads, handle)

    async def serve(self, channel: Channel) -> None:
        """Reads on while small literals are being written, and answers in the order asked."""
        unanswered: deque[asyncio.Future[str]] = deque()
        run_bytes = 0

        def answer(_: object = None) -> None:
            while unanswered and unanswered[0].done():
                channel.send(_done(unanswered.popleft().result()))

        while True:
            request = await channel.receive(_REQUEST, REQUEST_BYTES)
            if not self._machine.clients.still_accepts(channel.ticket, channel.token):
                return
            if isinstance(request, Put) and not self._machine.may_put(channel.ticket, request):
                return
            joins_run = isinstance(request, Put) and request.size <= PUT_RUN_BYTES - run_bytes
            if unanswered and not joins_run:
                await asyncio.wait(unanswered)
                answer()
            if isinstance(request, Get):
                for key, checksum in request.wanted:
                    await self._send(channel, key, checksum)
            elif isinstance(request, GetSections):
                await self._send_sections(channel, request)
            elif isinstance(request, Vouch):
                is_worker = channel.ticket in (0, WORKER_TICKET)
                channel.send(is_worker and self._machine.accepts(request.ticket))
            elif objection := self._arrivals.admit(request):
                async for _ in _pieces(channel, request.size):
                    pass  # the client reads its answer only once it has sent them all
                unanswered.append(asyncio.get_running_loop().create_future())
                unanswered[-1].set_result(objection)
                answer()
            elif request.size <= PUT_RUN_BYTES:
                run_bytes = request.size + (run_bytes if unanswered else 0)
                await channel.receive_into(memoryview(data := bytearray(request.size)))
                unanswered.append(self._uploads.add(request, data))
                unanswered[-1].add_done_callback(answer)
            else:
                key, size, checksum = request.key, request.size, request.checksum
                error = await self._journal.literals.receive(key, size, checksum, channel)
                channel.send(_done(error))

    async def keep_literals_whole(self) -> None:
        due = self._leading.standby_joined if self._leading else asyncio.Event()
        await keep_checking(self._check_literals, due)

    async def _check_literals(self) -> list[int]:
        """A lost one may be whole without mending, in the folder of a standby that took over."""
        left = await self._mending.check()
        if lost := self._machine.lost_literals():
            for key in lost.keys() - await asyncio.to_thread(self._journal.literals.faulty, lost):
                self._handle(events.LiteralMended(key))
        return left

    async def read_back(self, copies: Sequence[events.OwnCopy]) -> None:
        """A damaged file is first mended, from the worker that is waiting to drop its own."""
        async with self._reading_back:
            in_rows = [each for each in copies if each.shelf is not None]
            whole = await asyncio.to_thread(self._shelved.whole_on_disk, in_rows)
            for each in in_rows:
                self._handle(events.ReadBack(each.key, each.key in whole))
            for each in (each for each in copies if each.shelf is None):
                self._journal.literals.distrust(each.key)
                is_whole = await self._mending.mend(each.key, each.checksum)
                self._handle(events.ReadBack(each.key, is_whole))

    async def unshelve(self, copies: list[events.OwnCopy]) -> None:
        found = {}
        with contextlib.suppress(ConnectionError):
            found = await self._shelved.read(copies[0].batch, {e.key: e.checksum for e in copies})
        self._handle(events.Unshelved(copies, found))

    def expected(self) -> dict[int, int]:
        return self._machine.literals()

    async def back_up(self, channel: Channel) -> None:
        def not_lost() -> dict[int, int]:
            return dict(self.expected().items() - self._machine.lost_literals().items())

        folder = self._machine.cluster.settings.state_dir
        await backups.send(channel, self._journal, folder, not_lost, self._mend)

    async def restore(self, key: int, checksum: int) -> bool:
        result = self._machine.cluster.result(key)  # which may have failed for this
        if result is None or result.checksum != checksum:
            return False
        size, source = result.size, self._machine.source(key, checksum)
        if self._leading and await self._leading.fetch(key, size, checksum):
            return True
        for holder in source.holders if source else ():
            if await self._copy(holder, key, size, checksum):
                return True
        return False

    async def _copy(self, address: str, key: int, size: int, checksum: int) -> bool:
        with contextlib.suppress(OSError):
            async with self._reading(address, [key]) as holder:
                holder.send(Get([(key, checksum)]))
                if await is_coming(holder, size):
                    return not await self._journal.literals.receive(key, size, checksum, holder)
        return False

    async def _mend(self, key: int, checksum: int) -> bool:
        seconds = STANDBY_SECONDS if self._leading else 0
        is_whole = await self._mending.mend(key, checksum, seconds)
        result = self._machine.cluster.result(key)
        if not is_whole and result and result.checksum == checksum:
            self._handle(events.LiteralDamaged(key))
        return is_whole

    def sweep(self) -> None:
        """Deletes uploads that no task refers to, and whose client has gone."""
        self._arrivals.settle()
        with contextlib.suppress(OSError):  # the next sweep will do
            if orphans := self._machine.orphans(self._journal.literals.stored()):
                self._journal.delete_literals(orphans)

    async def _send(self, channel: Channel, key: int, checksum: int) -> None:
        if (source := self._machine.source(key, checksum)) is None:
            channel.send(Blob(ABSENT))
        elif data := source.data or self._uploads.fresh(key, checksum):
            await channel.send_bytes(framed(Blob(len(data))), memoryview(data))
        else:
            read = self._from_disk if source.literal else self._from_holder
            read = read if source.batch is None else self._from_journal
            async with contextlib.aclosing(read(key, checksum, source)) as pieces:
                await send_slowly(channel, source.size, pieces)

    async def _from_disk(
        self, key: int, checksum: int, source: Source
    ) -> AsyncGenerator[memoryview, None]:
        digest, size = xxhash.xxh3_64(), source.size

        def read(file: Opened, start: int) -> memoryview:
            digest.update(piece := file.read(start, min(size - start, PIECE_BYTES)))
            return memoryview(piece)

        if file := self._journal.literals.open(key):
            with file:
                at = 0
                while at < size and (piece := await asyncio.to_thread(read, file, at)):
                    at += len(piece)
                    if at < size or as_checksum(digest.intdigest()) == checksum:
                        yield piece
        if as_checksum(digest.intdigest()) != checksum:
            self._journal.literals.distrust(key)
            self._errands.start(self._mend(key, checksum))
            raise ConnectionError("a persisted value is damaged")

    async def _from_journal(
        self, key: int, checksum: int, source: Source
    ) -> AsyncGenerator[memoryview, None]:
        if found := await self._shelved.read(source.batch or 0, {key: checksum}):
            yield memoryview(found[key])
        elif (still := self._machine.source(key, checksum)) and still.batch is not None:
            self._handle(events.LiteralDamaged(key))

    async def _from_holder(
        self, key: int, checksum: int, source: Source
    ) -> AsyncGenerator[memoryview, None]:
        if source.stored:
            async with contextlib.aclosing(self.store.read(source.stored)) as pieces:
                async for piece in pieces:
                    yield piece
        elif source.holders:
            async with self._reading(random.choice(source.holders), [key]) as holder:
                holder.send(Get([(key, checksum)]))
                if await is_coming(holder, source.size):
                    async for piece in _pieces(holder, source.size):
                        yield piece

    async def _send_sections(self, channel: Channel, request: GetSections) -> None:
        size, request.worth = ABSENT, 0.0  # only plain bytes are relayed

        async def parts() -> AsyncGenerator[memoryview, None]:
            nonlocal size
            if self._machine.is_worker(request.holder):
                async with self._reading(request.holder, [k for k, _ in request.blocks]) as holder:
                    holder.send(request)
                    if (size := await announced_size(holder)) == 0:
                        yield memoryview(b"")
                    async for piece in _pieces(holder, max(size, 0)):
                        yield piece

        async with contextlib.aclosing(parts()) as pieces:
            await send_slowly(channel, lambda: size, pieces)

    @contextlib.asynccontextmanager
    async def _reading(self, address: str, keys: list[int]) -> AsyncIterator[Channel]:
        try:
            async with self._pool.channel(address) as channel:
                yield channel
        except OSError as error:
            if error.errno not in (errno.EMFILE, errno.ENFILE):  # those are not the holder's fault
                for key in keys:
                    self._handle(events.HolderUnreadable(address, key))
            raise


def _done(error: str) -> PutDone:
    return PutDone(error, full=error not in ("", MISMATCH))


async def _pieces(channel: Channel, size: int) -> AsyncIterator[memoryview]:
    buffer = memoryview(bytearray(min(size, PIECE_BYTES)))
    for start in range(0, size, PIECE_BYTES):
        await channel.receive_into(piece := buffer[: size - start])
        yield piece
