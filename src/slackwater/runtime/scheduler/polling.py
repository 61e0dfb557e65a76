"""Keeps the scheduler's loop awake while a client asks for one quick result after another.

A core that has gone to sleep is slow to wake, and its caches are cold: see journal/one-task.md.
"""

from __future__ import annotations

import asyncio
import time

from slackwater.system.cgroups import usable_cores
from slackwater.system.linux import libc

QUICK_SECONDS = 0.004  # between requests; the loop stays awake for as long after the latest
LEAST_CORES = 4  # with fewer, the time may be taken from tasks


class Polling:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._can_spare_a_core = usable_cores() >= LEAST_CORES
        self._until = 0.0
        self._is_polling = False

    def client_waits(self) -> None:
        now = time.monotonic()
        if self._can_spare_a_core and now < self._until and not self._is_polling:
            self._is_polling = True
            self._loop.call_soon(self._poll)
        self._until = now + QUICK_SECONDS

    def _poll(self) -> None:
        """While a callback is due, the loop looks at its sockets without sleeping."""
        libc.sched_yield()  # not `os`'s, which keeps the GIL from the journal's thread
        self._is_polling = time.monotonic() < self._until
        if self._is_polling:
            self._loop.call_soon(self._poll)
