"""Copies results from their holders into the state folder, as literals' files."""

from __future__ import annotations

import asyncio
import random
from collections import deque
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from slackwater.core.scheduler.base.events import Copied, Source
from slackwater.core.scheduler.base.tuning import SAVE_BUFFER_BYTES
from slackwater.net.blobs import is_coming
from slackwater.net.channel import Channel
from slackwater.protocol.transfers import Get, Put
from slackwater.runtime.scheduler.state.literals import Literals
from slackwater.runtime.scheduler.state.uploads import Uploads

CONNECTIONS = 8
GIVEN_UP_AT_ONCE = 8  # when their holder can't be connected to


class _Line(NamedTuple):
    """Whose turn a result waits for. One that outgrows its buffer holds up no other."""

    address: str
    large_key: int | None


class Saves:
    """All that falls due at a holder while one round is being stored is fetched in the next.

    So a lone result waits for nothing, and many share a connection, a request and their syncs.
    """

    def __init__(
        self,
        source: Callable[[int, int], Source | None],
        reading: Callable[[str, list[int]], AbstractAsyncContextManager[Channel]],
        literals: Literals,
        uploads: Uploads,
        report: Callable[[Copied], None],
    ) -> None:
        self._source = source
        self._reading = reading
        self._literals = literals
        self._uploads = uploads
        self._report = report
        self._lines: dict[_Line, list[Put]] = {}
        self._connections = asyncio.Semaphore(CONNECTIONS)

    async def save(self, key: int, checksum: int) -> None:
        """Each is reported once. The call that opens a line serves all who join it."""
        source = self._source(key, checksum)
        if source is None or not (source.data or source.holders):
            self._report(Copied(key, False))
            return
        put = Put(key=key, size=source.size, checksum=checksum)
        if source.data:
            await self._report_stored({key: self._uploads.add(put, bytearray(source.data))})
            return
        line = _Line(random.choice(source.holders), key if put.size > SAVE_BUFFER_BYTES else None)
        if line in self._lines:
            self._lines[line].append(put)
            return
        self._lines[line] = [put]
        cut_off: list[Put] = []
        try:
            while self._lines[line] and not cut_off:
                cut_off = await self._round(line)
        finally:
            cut_off += self._lines.pop(line)
        await asyncio.gather(*(self.save(each.key, each.checksum) for each in cut_off))

    async def _round(self, line: _Line) -> list[Put]:
        """Returns those to begin again, as one of them has moved or has broken the connection.

        A result that is given up twice is reported finished unsaved, so a failure costs few.
        """
        storing: dict[int, asyncio.Future[str]] = {}
        async with self._connections:
            waiting, self._lines[line] = self._lines[line], []
            if not all(self._is_at(line.address, put) for put in waiting):
                return waiting
            unread = deque(waiting)
            at_stake = [put.key for put in unread][:GIVEN_UP_AT_ONCE]
            try:
                async with self._reading(line.address, at_stake) as holder:
                    holder.send(Get([(put.key, put.checksum) for put in unread]))
                    while unread:
                        at_stake[:] = [unread[0].key]
                        await self._receive(holder, unread[0], storing)
                        unread.popleft()
            except OSError:
                for _ in at_stake:
                    self._report(Copied(unread.popleft().key, False))
        await self._report_stored(storing)
        return list(unread)

    def _is_at(self, address: str, put: Put) -> bool:
        source = self._source(put.key, put.checksum)
        return source is not None and address in source.holders

    async def _receive(
        self, holder: Channel, put: Put, storing: dict[int, asyncio.Future[str]]
    ) -> None:
        if not await is_coming(holder, put.size):
            self._report(Copied(put.key, False))
        elif put.size <= SAVE_BUFFER_BYTES:
            await holder.receive_into(memoryview(data := bytearray(put.size)))
            storing[put.key] = self._uploads.add(put, data)
        else:
            error = await self._literals.receive(put.key, put.size, put.checksum, holder)
            self._report(Copied(put.key, not error))

    async def _report_stored(self, storing: dict[int, asyncio.Future[str]]) -> None:
        if storing:
            await asyncio.wait(storing.values())
        for key, outcome in storing.items():
            self._report(Copied(key, not outcome.result()))
