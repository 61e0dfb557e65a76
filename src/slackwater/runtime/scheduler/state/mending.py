"""Finds literals whose files are damaged or missing, and copies them from whoever has them."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Protocol

from slackwater.runtime.scheduler.state.literals import Literals

log = logging.getLogger(__name__)

CHECK_SECONDS = 2.0  # at least, between checks of all the files
CHECK_SHARE = 0.02  # of the time, at most
RETRY_SECONDS = 0.25


class Owner(Protocol):
    def expected(self) -> dict[int, int]:
        """The checksum of each literal that must have a file."""

    async def restore(self, key: int, checksum: int) -> bool:
        """Stores a copy from any standby or worker that has a whole one."""


async def keep_checking(check: Callable[[], Awaitable[object]], due: asyncio.Event) -> None:
    """Checks now and then, and whenever `due` is set. It is sooner if `check` returns some that are
    left, since after a start their holders join only after the first check."""
    while True:
        due.clear()
        began, any_left = time.monotonic(), False
        with contextlib.suppress(OSError):  # the next check will do
            any_left = bool(await check())
        rest = (time.monotonic() - began) / CHECK_SHARE
        pause = min(RETRY_SECONDS + rest, CHECK_SECONDS) if any_left else CHECK_SECONDS + rest
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(pause):
                await due.wait()


class Mending:
    def __init__(self, literals: Literals, owner: Owner) -> None:
        self._literals = literals
        self._owner = owner
        self._copying: dict[int, asyncio.Task[bool]] = {}

    async def check(self) -> list[int]:
        """Returns the keys that could not be mended."""
        faulty = await asyncio.to_thread(self._literals.faulty, self._owner.expected())
        return [key for key, checksum in faulty.items() if not await self.mend(key, checksum)]

    async def mend(self, key: int, checksum: int, seconds: float = 0.0) -> bool:
        """Tries for this long, since a standby may be about to join."""
        deadline = time.monotonic() + seconds
        while True:
            if key not in self._copying:
                self._copying[key] = asyncio.create_task(self._copy(key, checksum))
            if (whole := await asyncio.shield(self._copying[key])) or time.monotonic() > deadline:
                return whole
            await asyncio.sleep(RETRY_SECONDS)

    async def _copy(self, key: int, checksum: int) -> bool:
        try:
            if await asyncio.to_thread(self._literals.checksum, key) == checksum:
                return True
            if whole := await self._owner.restore(key, checksum):
                log.warning("the value %d was damaged or missing, and has been restored", key)
            return whole
        except OSError:
            return False
        finally:
            del self._copying[key]
