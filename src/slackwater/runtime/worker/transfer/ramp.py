"""Paces a reader's new links, since thousands of readers may be asking the same few holders."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator

from slackwater.runtime.worker.transfer.allowance import Allowance

LEAST_OPENING, MOST_OPENING = 8, 64  # all their handshakes may be computed in one turn of the loop
PROMPT_SECONDS = 0.7


class Ramp:
    """Each link that opens promptly lets one more open at once, as in TCP's slow start.

    One that is late starts that again, and holds up the others no longer.
    """

    def __init__(self) -> None:
        self._places = Allowance(LEAST_OPENING)

    @contextlib.asynccontextmanager
    async def opening(self) -> AsyncIterator[None]:
        places, loop = self._places, asyncio.get_running_loop()
        async with places.take(1) as give_back:

            def is_late() -> None:
                places.resize(LEAST_OPENING)
                give_back()

            timer = loop.call_at(deadline := loop.time() + PROMPT_SECONDS, is_late)
            try:
                yield
            finally:
                timer.cancel()
            if loop.time() < deadline:
                places.resize(min(places.size + 1, MOST_OPENING))
