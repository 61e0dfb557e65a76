"""A worker's dealings with the store: it writes its copies there, and fetches from there."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.events import Event, Measured, PartStored, Received
from slackwater.core.worker.ledger import Ledger
from slackwater.protocol.store import (
    COPY_GONE,
    IN_STORE,
    Deposit,
    Deposited,
    Object,
    UseStore,
)
from slackwater.runtime.porter import Porter, StoreError, reason
from slackwater.runtime.porter_process import PART_BYTES
from slackwater.runtime.serving import Errands
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.transfer.appending import Appending

log = logging.getLogger(__name__)

LANE_BYTES = 4 * PART_BYTES  # a library may hold a part several times over
CAP_A_LANE = 512 * MIB
MOST_LANES = 8
MOST_RESUMABLE = 64  # objects

Lend = Callable[[int, int, Callable[[Copy], Awaitable[None]]], Awaitable[bool]]


class Depositing:
    """The porter's memory is set aside from the start: it is most needed when none is free."""

    def __init__(
        self,
        ledger: Ledger,
        arena: Arena,
        spill: SpillFile,
        lend: Lend,
        act_on: Callable[[Event], None],
        answer: Callable[[Deposited], None],
    ) -> None:
        self._ledger = ledger
        self._arena = arena
        self._spill = spill
        self._lend = lend
        self._act_on = act_on
        self._answer = answer
        self._errands = Errands()
        self._porter = Porter("", 1)
        self._turns = asyncio.Semaphore()  # of deposits, each of which pins a copy
        self._written: dict[str, set[int]] = {}  # the parts of objects whose writing failed
        self._reserved = 0
        self._refusal = self._said = ""

    def memory(self) -> int:
        """What counts as overhead."""
        return self._reserved and max(self._reserved, self._porter.resident)

    def use(self, store: UseStore) -> None:
        if store.url == self._porter.url:
            return
        self._porter.close()
        lanes, before = min(1 + self._ledger.cap // CAP_A_LANE, MOST_LANES), self._reserved
        self._porter, self._refusal = Porter(store.url, lanes), ""
        self._turns, self._written = asyncio.Semaphore(lanes), {}
        self._reserved = store.porter_bytes + lanes * LANE_BYTES if store.url else 0
        if 2 * self._reserved > self._ledger.cap:
            self._refusal = f"using it takes a memory limit of {2 * self._reserved // MIB + 1} MiB"
            self._reserved = 0
            log.warning("this worker can't write to the store: %s", self._refusal)
        self._act_on(Measured(self._ledger.overhead + self._reserved - before))

    def deposit(self, deposit: Deposit) -> None:
        self._errands.start(self._deposit(deposit))

    def fetch(self, copy: Copy, address: str) -> None:
        self._errands.start(self._fetch(copy, address))

    def porter(self) -> Porter:
        """Raises OSError if this worker can't use the store."""
        self._check_room()
        return self._porter

    def close(self) -> None:
        self._porter.close()

    def _check_room(self) -> None:
        if self._refusal:
            raise StoreError(self._refusal)
        if self._ledger.available < 0 and not self._porter.resident:
            raise StoreError("there is no memory for its library yet")

    async def _deposit(self, deposit: Deposit) -> None:
        error = ""
        try:
            async with self._turns:
                self._check_room()
                if not (deposit.may_be_there and await self._is_there(deposit.object)):
                    error = "" if await self._store(deposit.object) else COPY_GONE
        except OSError as failure:
            error = reason(failure)
        self._answer(Deposited(deposit.number, deposit.object.name, error))

    async def _store(self, wanted: Object) -> bool:
        """Resumes an earlier try. False if the copy has gone."""
        written = self._written.pop(wanted.name, set())
        is_resumed = bool(written)

        def on_part(part: int) -> None:
            self._act_on(PartStored(wanted.key, part))

        async def write(copy: Copy) -> None:
            async with contextlib.aclosing(self._pieces(copy)) as pieces:
                await self._porter.write(wanted, pieces, written, on_part)

        try:
            is_held = await self._lend(wanted.key, wanted.checksum, write)
            if is_held and is_resumed:  # the earlier parts were read before this was asked
                await self._read_back(wanted)
        except StoreError as error:
            if not error.differs:
                self._written[wanted.name] = written
                if len(self._written) > MOST_RESUMABLE:
                    del self._written[next(iter(self._written))]
            raise
        return is_held

    async def _is_there(self, wanted: Object) -> bool:
        try:
            await self._read_back(wanted)
        except StoreError as error:
            if not error.differs:
                raise
            return False
        return True

    async def _read_back(self, wanted: Object) -> None:
        position = 0
        async for piece in self._porter.stream(wanted):
            self._act_on(PartStored(wanted.key, position // PART_BYTES, is_reread=True))
            position += len(piece)

    async def _pieces(self, copy: Copy) -> AsyncGenerator[memoryview, None]:
        if copy.ready:
            yield memoryview(copy.data or self._arena.view(copy.offset, copy.size))
            return
        async with contextlib.aclosing(self._spill.stream(copy)) as pieces:
            async for piece in pieces:
                yield piece

    async def _fetch(self, copy: Copy, address: str) -> None:
        wanted = Object(address.removeprefix(IN_STORE), copy.true_key, copy.size, copy.checksum)
        intact, disk_error = False, ""
        try:
            self._check_room()
            if copy.window:
                disk_error = await self._read_to_disk(wanted, copy)
            else:
                await self._porter.read_into(wanted, self._arena.view(copy.offset, copy.size))
            intact = not disk_error
        except OSError as error:
            if self._said != reason(error):
                self._said = reason(error)
                log.warning("can't read from the store, so the scheduler will: %s", self._said)
        self._act_on(Received(copy, address, intact, disk_error))

    async def _read_to_disk(self, wanted: Object, copy: Copy) -> str:
        """Returns the disk's error, if any. However it ends, nothing is still being written."""
        file = Appending(self._spill, copy)
        try:
            async with contextlib.aclosing(self._porter.stream(wanted)) as pieces:
                async for piece in pieces:
                    await file.add(piece)
                    if file.error:
                        break
            await file.finish()
        finally:
            await file.settle()
        return file.error
