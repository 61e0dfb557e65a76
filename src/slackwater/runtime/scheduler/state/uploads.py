"""Small literals on their way to the state folder, written in groups that share disk syncs."""

from __future__ import annotations

import asyncio
from collections import OrderedDict, deque

from slackwater.config.limits import MIB
from slackwater.protocol.transfers import Put
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.packs import MOST_VALUES

FRESH_BYTES = 24 * MIB
FRESH_SECONDS = 1.0


class Uploads:
    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self._queue: deque[tuple[Put, bytearray, asyncio.Future[str]]] = deque()
        self._writer: asyncio.Task[None] | None = None  # one makes the largest packs
        # Workers ask for a literal just after it is written, so the latest stay in memory.
        self._fresh: OrderedDict[tuple[int, int], bytearray] = OrderedDict()
        self._fresh_bytes = 0

    def add(self, put: Put, data: bytearray) -> asyncio.Future[str]:
        """The future gives "" once the literal is durable, or why it was not kept."""
        outcome: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._queue.append((put, data, outcome))
        self._writer = self._writer or asyncio.create_task(self._write())
        return outcome

    def fresh(self, key: int, checksum: int) -> bytearray | None:
        return self._fresh.get((key, checksum))

    async def _write(self) -> None:
        queue = self._queue
        try:
            while group := [queue.popleft() for _ in range(min(len(queue), MOST_VALUES))]:
                blobs = [(put.key, put.checksum, data) for put, data, _ in group]
                errors = await asyncio.to_thread(self._journal.literals.store, blobs)
                for (put, data, outcome), error in zip(group, errors, strict=True):
                    outcome.set_result(error)
                    if not error:
                        self._keep((put.key, put.checksum), data)
        finally:
            self._writer = None

    def _keep(self, name: tuple[int, int], data: bytearray) -> None:
        self._forget(name)
        self._fresh[name] = data
        self._fresh_bytes += len(data)
        while self._fresh_bytes > FRESH_BYTES:
            self._forget(next(iter(self._fresh)))
        asyncio.get_running_loop().call_later(FRESH_SECONDS, self._forget, name)

    def _forget(self, name: tuple[int, int]) -> None:
        self._fresh_bytes -= len(self._fresh.pop(name, b""))
