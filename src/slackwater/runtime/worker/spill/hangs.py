"""Notices that the spill disk has stopped answering reads or writes, and ends the waits for it."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

from slackwater.core.worker.rereading import UNREADABLE_SECONDS

T = TypeVar("T")

LOOK_SECONDS = 0.1
PROBE_SECONDS = 2.0  # from the start of one to that of the next


class Hangs:
    """Time is counted in ticks, so that of a worker which stood still is not held against it."""

    def __init__(self) -> None:
        self._calls: set[object] = set()
        self._quiet = 0.0  # seconds with calls under way, and none ending
        self._waits: set[asyncio.Timeout] = set()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """On the thread that calls the disk."""
        self._calls.add(call := object())
        try:
            yield
        finally:
            self._calls.remove(call)
            self._quiet = 0.0

    @contextlib.asynccontextmanager
    async def waiting(self) -> AsyncIterator[None]:
        """Raises TimeoutError at a tick that finds the disk hung."""
        async with asyncio.timeout(None) as wait:
            self._waits.add(wait)
            try:
                yield
            finally:
                self._waits.discard(wait)

    def tick(self, seconds: float) -> bool:
        """Whether it is hung."""
        self._quiet = self._quiet + seconds if self._calls else 0.0
        is_hung = self._quiet > UNREADABLE_SECONDS
        while is_hung and self._waits:
            self._waits.pop().reschedule(0)
        return is_hung


class Prober:
    """Tries the disk on behalf of those whose page faults and own files the worker can't time."""

    def __init__(self, begin: Callable[[], Future[None]]) -> None:
        self.gave_up = False  # a wait, so some thread or process may never end
        self._begin = begin
        self._probe: Future[None] | None = None  # until it is seen to have ended
        self._age = 0.0  # of the latest

    def run(self, work: Callable[[], T]) -> T | None:
        """For a worker that is ending. It blocks, and gives None once the disk is seen to hang."""
        running = ThreadPoolExecutor(1, "closer").submit(work)
        while wait([running], LOOK_SECONDS).not_done:
            if self._gives_up():
                return None
        return running.result()

    async def wait_for(self, work: asyncio.Future[Any]) -> None:
        """The same, without blocking."""
        while (await asyncio.wait([work], timeout=LOOK_SECONDS))[1] and not self._gives_up():
            continue

    def _gives_up(self) -> bool:
        self.gave_up |= (is_hung := self.tick(LOOK_SECONDS, is_leant_on=True))
        return is_hung

    def suspect(self) -> None:
        """A task's call has hung. Once that is ended, only a probe can tell when it is over."""
        self._probe = self._probe or self._begin()
        self._age = UNREADABLE_SECONDS

    def tick(self, seconds: float, is_leant_on: bool) -> bool:
        """Whether the disk is hung."""
        self._age += seconds
        if self._probe and self._probe.done():
            self._probe = None
        if is_leant_on and not self._probe and self._age > PROBE_SECONDS:
            self._probe, self._age = self._begin(), 0.0
        return bool(self._probe) and self._age > UNREADABLE_SECONDS


def give_back(
    buffers: asyncio.LifoQueue[memoryview], buffer: memoryview, work: Future[Any] | None
) -> None:
    """A read that nobody waits for any more may still be filling the buffer."""
    if work is None or work.cancel() or work.done():
        buffers.put_nowait(buffer)
        return
    loop = asyncio.get_running_loop()

    def later(_: object) -> None:
        with contextlib.suppress(RuntimeError):  # the worker has stopped meanwhile
            loop.call_soon_threadsafe(buffers.put_nowait, buffer)

    work.add_done_callback(later)
