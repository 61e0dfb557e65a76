"""Bounds the bytes that requests have under way."""

from __future__ import annotations

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable


class Allowance:
    """A semaphore whose takers differ in size. They are served in turn."""

    def __init__(self, size: int) -> None:
        self.size = self._left = size
        self._waiting: deque[tuple[int, asyncio.Future[None]]] = deque()

    def resize(self, size: int) -> None:
        self._left += size - self.size
        self.size = size
        self._serve()

    @contextlib.asynccontextmanager
    async def take(self, size: int) -> AsyncIterator[Callable[[], None]]:
        """Yields a function that gives it back early. `size` must not pass the whole."""

        def give_back() -> None:
            nonlocal size
            self._left, size = self._left + size, 0
            self._serve()

        self._waiting.append((size, turn := asyncio.get_running_loop().create_future()))
        self._serve()
        try:
            await turn
            yield give_back
        finally:
            if turn.cancelled():
                size = 0
            give_back()

    def _serve(self) -> None:
        while self._waiting:
            size, turn = self._waiting[0]
            if not turn.cancelled():
                if size > self._left:
                    return
                self._left -= size
                turn.set_result(None)
            self._waiting.popleft()
