"""Stores each result of a bundle by itself. Only version 0.3 left bundles in a spill file."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Callable

from xxhash import xxh3_64

from slackwater.core.worker.effects import Copy, TakeApart
from slackwater.core.worker.events import Event, Signal, TakenApart
from slackwater.core.worker.unbundling import Unbundling
from slackwater.protocol.base import as_checksum
from slackwater.runtime.serving import Errands
from slackwater.runtime.spill import Damaged, SpillFile, Unreadable, new_buffer
from slackwater.serialization import buffer_spans

log = logging.getLogger(__name__)

RETRY_SECONDS = 1.0  # while the disk has no room, or gives errors, or fails
MOST_TRIES = 300  # at reading a bundle, behind which the others wait


class _Reader:
    """Reads on through a stream of pieces, each of which lasts only until the next."""

    def __init__(self, pieces: AsyncIterator[memoryview], first: memoryview) -> None:
        self._pieces, self._piece, self._start = pieces, first, 0

    async def read(self, position: int, target: memoryview) -> None:
        while target:
            if not (some := self._piece[position - self._start :][: len(target)]):
                self._start += len(self._piece)
                self._piece = await anext(self._pieces)
            target[: len(some)] = some
            target, position = target[len(some) :], position + len(some)


class Unbundler:
    """One at a time, and from disk to disk, so that it takes next to no memory."""

    def __init__(self, spill: SpillFile, machine: Unbundling, act: Callable[[Event], None]) -> None:
        self._spill = spill
        self._machine = machine
        self._act = act
        self._errands = Errands()

    def start(self, order: TakeApart) -> None:
        self._errands.start(self._take_apart(order.bundle))

    async def _take_apart(self, bundle: Copy) -> None:
        members: list[Copy] = []
        try:
            async with contextlib.aclosing(self._stream(bundle)) as pieces:
                async for _ in pieces:  # which checks it, so that its header can be trusted
                    pass
            async with contextlib.aclosing(self._stream(bundle)) as pieces:
                first = await anext(pieces)
                reader, buffer = _Reader(pieces, first), new_buffer()
                for key, (start, size) in enumerate(buffer_spans(first), bundle.key):
                    if size:  # or only other members took it
                        members.append(member := Copy(key, size, 0, basis=-1))
                        await self._store(member, reader, start, buffer)
                async for _ in pieces:
                    pass
        except Damaged:
            await self._end(TakenApart(bundle, members, intact=False))
        except OSError as error:  # which says nothing of its bytes
            log.debug("can't take a bundle apart yet: %s", error)
            await asyncio.sleep(RETRY_SECONDS)
            self._machine.put_off(members)
            self._act(Signal.TICK)
        else:
            await self._end(TakenApart(bundle, members, intact=True))

    async def _end(self, end: TakenApart) -> None:
        self._act(end)
        await self._spill.catalogue.written()
        self._machine.listed(end.members)
        self._act(Signal.TICK)

    async def _stream(self, bundle: Copy) -> AsyncGenerator[memoryview, None]:
        """Goes on from where it was, after a read that failed or hung."""
        given = 0
        for _ in range(MOST_TRIES):
            with contextlib.suppress(Unreadable, TimeoutError):
                async with contextlib.aclosing(self._spill.stream(bundle)) as pieces:
                    read = 0
                    async for piece in pieces:
                        if (read := read + len(piece)) > given:
                            given = read
                            yield piece
                return
            await asyncio.sleep(RETRY_SECONDS)
        raise Damaged("a bundle can't be read")

    async def _store(self, member: Copy, reader: _Reader, start: int, buffer: memoryview) -> None:
        """It waits for a disk that is full or failing, as the bundle may be the last copy."""
        while not self._machine.reserve(member):
            await asyncio.sleep(RETRY_SECONDS)
        self._act(Signal.TICK)  # the space may have been freed just now, and need punching first
        digest = xxh3_64()
        for at in range(0, member.size, len(buffer)):
            size = min(len(buffer), member.size - at)
            await reader.read(start + at, buffer[:size])
            digest.update(buffer[:size])
            while error := await self._spill.write_from(buffer, size, member.disk + at):
                log.debug("can't take a bundle apart yet: %s", error)
                await asyncio.sleep(RETRY_SECONDS)
        member.checksum = as_checksum(digest.intdigest())
