"""The scheduler's data links: it takes and serves literals, and relays what peers can't reach."""

from __future__ import annotations

import asyncio
import contextlib
import os
import random
from collections.abc import AsyncGenerator, Callable

import xxhash
from msgspec.msgpack import Decoder

from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.scheduler.records import DONE, Task
from slackwater.limits import KIB
from slackwater.net.blobs import REQUEST_BYTES, is_coming, send_slowly
from slackwater.net.channel import Channel
from slackwater.net.links import Pool
from slackwater.protocol.base import Cause, Failure, as_checksum, session_of
from slackwater.protocol.transfers import ABSENT, Blob, Get, Put, PutDone
from slackwater.runtime.journal import Journal

PIECE_BYTES = 512 * KIB
_REQUEST: Decoder[Get | Put] = Decoder(Get | Put)


class Relay:
    def __init__(
        self, machine: SchedulerMachine, journal: Journal, token: str, changed: Callable[[], None]
    ) -> None:
        self._machine = machine
        self._journal = journal
        self._pool = Pool(token, 0)
        self._changed = changed

    async def serve(self, channel: Channel) -> None:
        while True:
            request = await channel.receive(_REQUEST, REQUEST_BYTES)
            if isinstance(request, Put):
                key, size, checksum = request.key, request.size, request.checksum
                channel.send(
                    PutDone(await self._journal.receive_blob(key, size, checksum, channel))
                )
                continue
            for key, checksum in request.wanted:
                await self._send(channel, self._machine.cluster.tasks.get(key), checksum)

    def sweep(self) -> None:
        """Deletes uploads that no task refers to, and whose client has gone."""
        cluster = self._machine.cluster
        unknown = (key for key in self._journal.blob_keys() if key not in cluster.tasks)
        if orphans := [key for key in unknown if session_of(key) not in cluster.sessions]:
            self._journal.delete_blobs(orphans)

    async def _send(self, channel: Channel, task: Task | None, checksum: int) -> None:
        if task is None or task.state != DONE or task.checksum != checksum:
            channel.send(Blob(ABSENT))
        elif data := task.data or (task.payload if task.literal else None):
            channel.send(Blob(len(data)))
            await channel.send_bytes(memoryview(data))
        else:
            source = self._from_disk if task.literal else self._from_holder
            async with contextlib.aclosing(source(task)) as pieces:
                await send_slowly(channel, task.size, pieces)

    async def _from_disk(self, task: Task) -> AsyncGenerator[memoryview, None]:
        digest = xxhash.xxh3_64()
        if file := self._journal.open_blob(task.key):
            with file:
                while piece := await asyncio.to_thread(file.read, PIECE_BYTES):
                    digest.update(piece)
                    if file.tell() < task.size or as_checksum(digest.intdigest()) == task.checksum:
                        yield memoryview(piece)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if as_checksum(digest.intdigest()) != task.checksum:
            if not task.holders:
                text = "was supplied by a client, and the scheduler's copy is missing or damaged"
                self._machine.lifecycle.fail(task, Failure(Cause.LOST, text))
                self._changed()
            raise ConnectionError("a literal is damaged")

    async def _from_holder(self, task: Task) -> AsyncGenerator[memoryview, None]:
        if not task.holders:
            return
        holder, key, size = random.choice(list(task.holders)), task.key, task.size
        buffer = memoryview(bytearray(min(size, PIECE_BYTES)))
        try:
            async with self._pool.channel(holder.address) as source:
                source.send(Get([(key, task.checksum)]))
                if await is_coming(source, size):
                    for start in range(0, size, PIECE_BYTES):
                        await source.receive_into(piece := buffer[: size - start])
                        yield piece
        except OSError:
            self._machine.outcomes.unreachable(holder, key)
            self._changed()
            raise
