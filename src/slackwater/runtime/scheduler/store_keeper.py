"""The scheduler's dealings with the store: it checks and deletes, and reads for those who can't."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, Callable

from slackwater.core.scheduler.base.events import Event, StoreAnswered
from slackwater.core.state.objects import Objects
from slackwater.protocol.store import Errand, Object
from slackwater.runtime import StartError
from slackwater.runtime.porter import Porter, StoreError, reason
from slackwater.runtime.porter_process import UNUSABLE

log = logging.getLogger(__name__)

LANES = 8  # reads at once, and as many errands
WIDTH = 4  # parts of each at once
FAILED_READ_SECONDS = 0.5  # before its asker hears, who will ask again at once


async def load_library(url: str) -> int:
    """Refuses a URL that can never work. Returns the memory that a porter takes for it."""
    if not url:
        return 0
    with contextlib.closing(Porter(url, 1)) as porter:
        try:
            await porter.do(Errand("load"))
        except OSError as error:
            if reason(error).startswith(UNUSABLE):
                raise StartError(f"store {url}: {reason(error)}") from None
        return porter.resident


async def adopt(url: str, objects: Objects) -> None:
    """A store that is new to this state folder must work. One that it knows may be down."""
    if url == objects.store.url:
        return
    needed = [objects.rows[row] for row in objects.by_key.values()]
    sample = max(needed, key=lambda each: each.is_whole).object if needed else None
    left_behind = (
        f"this state folder has {len(needed):,} results in the store {objects.store.url}: "
        "start with that store, or with a copy of it"
    )
    if sample and not url:
        raise StartError(left_behind)
    with contextlib.closing(Porter(url, WIDTH)) as porter:
        try:
            if sample:
                await porter.do(Errand("check", sample))
            if url:
                await porter.do(Errand("create"))
        except OSError as error:
            text = f"store {url}: {reason(error)}"
            raise StartError(f"{text}; {left_behind}" if sample else text) from None


async def rehearse_adoption(url: str, objects: Objects) -> bool:
    """Refuses a standby now, if its takeover would be. Returns whether it has read an object."""

    def sample() -> Object | None:
        rows = (objects.rows[row] for row in objects.by_key.values())
        return next((each.object for each in rows if each.is_whole), None)

    if url == objects.store.url or (tried := sample()) is None:
        return False
    try:
        await adopt(url, objects)
    except StartError:
        if sample() == tried:  # or the leader has deleted it meanwhile
            raise
        return False
    return True


class StoreKeeper:
    def __init__(self, url: str, handle: Callable[[Event[None]], None]) -> None:
        self._porter = Porter(url, 2 * LANES * WIDTH, WIDTH)
        self._read_turns = asyncio.Semaphore(LANES)
        self._errand_turns = asyncio.Semaphore(LANES)  # so that no reader waits behind deletions
        self._handle = handle

    async def run(self, errand: Errand) -> None:
        try:
            async with self._errand_turns:
                await self._porter.do(errand)
        except OSError as error:
            self._failed(errand, error)
        else:
            self._handle(StoreAnswered(errand))

    async def read(self, wanted: Object) -> AsyncGenerator[memoryview, None]:
        try:
            async with self._read_turns, contextlib.aclosing(self._porter.stream(wanted)) as parts:
                async for part in parts:
                    yield part
        except OSError as error:
            self._failed(Errand("read", wanted), error)
            await asyncio.sleep(FAILED_READ_SECONDS)
            raise
        self._handle(StoreAnswered(Errand("read", wanted)))

    def _failed(self, errand: Errand, error: OSError) -> None:
        differs = isinstance(error, StoreError) and error.differs
        self._handle(StoreAnswered(errand, reason(error), differs))
