"""The scheduler's data links: it takes and serves literals, and relays what peers can't reach."""

from __future__ import annotations

import asyncio
import contextlib
import os
import random
from collections import deque
from collections.abc import AsyncGenerator, Callable
from io import BufferedReader

import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB, PUT_RUN_BYTES
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.records import DONE, Task
from slackwater.net.blobs import REQUEST_BYTES, is_coming, send_slowly
from slackwater.net.channel import Channel
from slackwater.net.links import Pool
from slackwater.protocol.base import Cause, Failure, as_checksum, session_of
from slackwater.protocol.transfers import ABSENT, Blob, Get, Put, PutDone
from slackwater.runtime.journal import Journal
from slackwater.runtime.uploads import Uploads

PIECE_BYTES = MIB
_REQUEST: Decoder[Get | Put] = Decoder(Get | Put)


class Relay:
    def __init__(
        self, machine: SchedulerMachine, journal: Journal, token: str, changed: Callable[[], None]
    ) -> None:
        self._machine = machine
        self._journal = journal
        self._uploads = Uploads(journal)
        self._pool = Pool(token, 0)
        self._changed = changed

    async def serve(self, channel: Channel) -> None:
        """Reads on while small literals are being written, and answers in the order asked."""
        unanswered: deque[asyncio.Future[str]] = deque()
        run_bytes = 0

        def answer(_: object = None) -> None:
            while unanswered and unanswered[0].done():
                channel.send(PutDone(unanswered.popleft().result()))

        while True:
            request = await channel.receive(_REQUEST, REQUEST_BYTES)
            joins_run = isinstance(request, Put) and 0 <= request.size <= PUT_RUN_BYTES - run_bytes
            if unanswered and not joins_run:
                await asyncio.wait(unanswered)
                answer()
            if isinstance(request, Get):
                for key, checksum in request.wanted:
                    await self._send(channel, self._machine.cluster.tasks.get(key), checksum)
            elif 0 <= request.size <= PUT_RUN_BYTES:
                run_bytes = request.size + (run_bytes if unanswered else 0)
                await channel.receive_into(memoryview(data := bytearray(request.size)))
                unanswered.append(self._uploads.add(request, data))
                unanswered[-1].add_done_callback(answer)
            else:
                key, size, checksum = request.key, request.size, request.checksum
                error = await self._journal.literals.receive(key, size, checksum, channel)
                channel.send(PutDone(error))

    def sweep(self) -> None:
        """Deletes uploads that no task refers to, and whose client has gone."""
        cluster = self._machine.cluster
        unknown = (key for key in self._journal.literals.stored() if key not in cluster.tasks)
        if orphans := [key for key in unknown if session_of(key) not in cluster.sessions]:
            self._journal.delete_literals(orphans)

    async def _send(self, channel: Channel, task: Task | None, checksum: int) -> None:
        if task is None or task.state != DONE or task.checksum != checksum:
            channel.send(Blob(ABSENT))
        elif data := self._in_memory(task):
            channel.send(Blob(len(data)))
            await channel.send_bytes(memoryview(data))
        else:
            source = self._from_disk if task.literal else self._from_holder
            async with contextlib.aclosing(source(task)) as pieces:
                await send_slowly(channel, task.size, pieces)

    def _in_memory(self, task: Task) -> bytes | bytearray | None:
        if task.data or not task.literal:
            return task.data
        return task.payload or self._uploads.fresh(task.key, task.checksum)

    async def _from_disk(self, task: Task) -> AsyncGenerator[memoryview, None]:
        digest = xxhash.xxh3_64()
        buffer = memoryview(bytearray(min(task.size, PIECE_BYTES)))

        def read(file: BufferedReader) -> memoryview:
            piece = buffer[: file.readinto(buffer[: task.size - file.tell()])]
            digest.update(piece)
            return piece

        if file := self._journal.literals.open(task.key):
            with file:
                while file.tell() < task.size and (piece := await asyncio.to_thread(read, file)):
                    if file.tell() < task.size or as_checksum(digest.intdigest()) == task.checksum:
                        yield piece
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
