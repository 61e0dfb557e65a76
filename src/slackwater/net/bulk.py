"""Moves a channel's raw bytes, on threads if it has any. See journal/data-threads.md.

A thread has a socket for one short *turn*: it copies, encrypts or decrypts, and checksums while
the kernel keeps up. The event loop does all longer waiting, so a slow peer never keeps a thread.
"""

from __future__ import annotations

import asyncio
import os
import select
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from itertools import islice
from typing import Any, TypeVar

from slackwater.config.limits import KIB, MIB
from slackwater.net.tls import TlsLayer
from slackwater.system.portable import IS_LINUX

T = TypeVar("T")
Seen = Callable[[int], None]  # told how many bytes have arrived so far, on any thread

THREADED_BYTES = 32 * MIB
STEP_BYTES = MIB  # which are still in cache when they are checksummed
SEALED_BYTES = 64 * KIB  # at once, and so the most that wait in the transport
TURN_SECONDS = 0.02
PATIENCE_MILLISECONDS = 2
MOST_PARTS = 64  # in one call


class Turn:
    """On the event loop it is one step, and waits for nothing."""

    def __init__(self, descriptor: int, tls: TlsLayer | None, crew: Crew | None = None) -> None:
        self._descriptor = descriptor
        self._tls = tls
        self._crew = crew
        self._deadline = 0.0

    def send(self, parts: deque[memoryview], count: Callable[[int], None]) -> bytes:
        """Takes bytes off `parts`. Gives what the transport must still send for them."""
        taken, left = 0, b""

        def take(size: int) -> None:
            nonlocal taken
            taken += size
            count(size)
            while parts and size >= len(parts[0]):
                size -= len(parts.popleft())
            if size:
                parts[0] = parts[0][size:]

        if not IS_LINUX:  # on Windows a socket is no file, so all goes through the transport
            take(len(left := bytes(parts[0][: SEALED_BYTES if self._tls else STEP_BYTES])))
            return self._tls.seal(left) if self._tls else left
        while (parts and (taken < STEP_BYTES or self._goes_on())) or left:
            try:
                if self._tls is None:
                    first = parts[0][:STEP_BYTES]
                    others = islice(parts, 1, MOST_PARTS if len(first) < STEP_BYTES else 1)
                    take(os.writev(self._descriptor, [first, *others]))
                    continue
                if not left:
                    left = self._tls.seal(first := parts[0][:SEALED_BYTES])
                    take(len(first))
                left = left[os.write(self._descriptor, left) :]
            except BlockingIOError:
                if not self._is_ready(select.POLLOUT):
                    # uvloop holds a view until a turn after an abort, so it only gets copies.
                    if not left:
                        take(len(left := bytes(parts[0][:SEALED_BYTES])))
                    break
        return left

    def receive(self, target: memoryview, filled: int, seen: Seen) -> int:
        """Gives how far `target` is then filled. The loop is left to find a closed link."""
        tls, began = self._tls, filled
        while filled < len(target) and (filled < began + STEP_BYTES or self._goes_on()):
            try:
                with target[filled : filled + STEP_BYTES] as room:
                    count = (tls.readv if tls else os.readv)(self._descriptor, [room])
            except BlockingIOError:
                if self._is_ready(select.POLLIN):
                    continue
                break
            if not count:
                break
            seen(filled := filled + count)
        return filled

    def _goes_on(self) -> bool:
        if self._crew is None or self._crew.is_wanted:
            return False
        self._deadline = self._deadline or time.monotonic() + TURN_SECONDS
        return time.monotonic() < self._deadline

    def _is_ready(self, event: int) -> bool:
        if not self._goes_on():
            return False
        (poll := select.poll()).register(self._descriptor, event)
        return bool(poll.poll(PATIENCE_MILLISECONDS))


class Crew:
    """Threads that are started as they are needed."""

    def __init__(self, size: int, name: str) -> None:
        self._size = size
        self._threads = ThreadPoolExecutor(size, name)
        self._jobs = 0

    @property
    def is_wanted(self) -> bool:
        """Whether a job is waiting for a thread."""
        return self._jobs > self._size

    async def run(self, job: Callable[..., T], *arguments: Any) -> T:
        """The job must be brief. However this ends, the job is not running afterwards."""
        work: Future[T] = self._threads.submit(job, *arguments)
        self._jobs += 1
        try:
            return await asyncio.wrap_future(work)
        finally:
            self._jobs -= 1
            if not (work.done() or work.cancel()):
                wait([work])

    async def take_turn(
        self, descriptor: int, tls: TlsLayer | None, job: Callable[..., T], *arguments: Any
    ) -> T:
        descriptor = os.dup(descriptor)  # the loop may close its own, and reuse the number
        try:
            return await self.run(job, Turn(descriptor, tls, self), *arguments)
        finally:
            os.close(descriptor)


class Threads:
    """A worker's. Receiving has its own, or many readers could make its senders seem stalled."""

    def __init__(self, each: int) -> None:
        self.each = each
        self.sending, self.receiving = Crew(each, "sender"), Crew(each, "receiver")

    def should_move(self, size: int) -> bool:
        """A thread must wait for a core and for the GIL, so the loop moves most bytes itself."""
        return size >= THREADED_BYTES
