"""Whether a client fetches from a worker itself, or has the scheduler relay."""

from __future__ import annotations

import asyncio
import contextlib
import time

from slackwater.config.limits import GIB, STALL_SECONDS
from slackwater.net.addresses import parse_address

AVOID_SECONDS = 10.0  # for which a worker that could not be reached is relayed to
HEAD_START_SECONDS, RELAYED_A_SECOND = 0.005, GIB  # a larger fetch waits longer to go directly
MOST_PROBES = 3  # that fail in a row, after which all workers are avoided for that time


class Route:
    """A firewall drops packets, so trying costs a timeout. No fetch pays that: until some worker
    has been reached, one *probe* at a time tries in the background, and has only a head start."""

    def __init__(self, direct: bool | None) -> None:
        self._direct = direct  # as the user has said, if they have
        self._is_open = False
        self._avoid_until: dict[str, float] = {}
        self._probe: asyncio.Task[None] | None = None
        self._probed_at, self._failures = 0.0, 0

    async def is_direct(self, worker: str, size: int) -> bool:
        now = time.monotonic()
        if self._avoid_until.get(worker, 0) > now:
            return False
        if self._direct is not None or self._is_open:
            return self._direct is not False
        if self._probe is None or self._probe.done():
            if self._failures >= MOST_PROBES and now < self._probed_at + AVOID_SECONDS:
                return False
            self._probe, self._probed_at = asyncio.create_task(self._try(worker)), now
        left = self._probed_at + HEAD_START_SECONDS + size / RELAYED_A_SECOND - now
        # In steps, so that a pause of this process does not use it all up.
        for _ in range(3 if left > 0 else 0):
            await asyncio.wait([self._probe], timeout=left / 3)
        return self._is_open

    def failed(self, worker: str) -> None:
        self._is_open, self._avoid_until[worker] = False, time.monotonic() + AVOID_SECONDS

    def close(self) -> None:
        if self._probe:
            self._probe.cancel()

    async def _try(self, worker: str) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            async with asyncio.timeout(STALL_SECONDS):
                link, _ = await loop.create_connection(asyncio.Protocol, *parse_address(worker))
            link.close()
            self._is_open, self._failures = True, 0
            return
        self._failures += 1
        self._avoid_until[worker] = time.monotonic() + AVOID_SECONDS
