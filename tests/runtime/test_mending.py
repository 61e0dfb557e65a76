"""When the state folder's files are checked."""

import asyncio
from types import SimpleNamespace

from slackwater.runtime.scheduler.state import mending
from slackwater.runtime.scheduler.state.mending import Mending, keep_checking


class LateHolder:
    """Stands for a folder that lacks a file, and a cluster whose worker is not there at first."""

    def __init__(self):
        self.has_joined, self.restored = False, asyncio.Event()

    def expected(self):
        return {1: 7}

    def faulty(self, expected):
        return expected

    def checksum(self, key):
        return 0

    async def restore(self, key, checksum):
        if self.has_joined:
            self.restored.set()
        self.has_joined = True
        return self.restored.is_set()


def test_a_missing_file_does_not_wait_for_the_next_routine_check(monkeypatch):
    monkeypatch.setattr(mending, "CHECK_SECONDS", 3600.0)
    monkeypatch.setattr(mending, "CHECK_SHARE", 1.0)

    async def run():
        holder = LateHolder()
        checks = asyncio.create_task(keep_checking(Mending(holder, holder).check, asyncio.Event()))
        assert await asyncio.wait_for(holder.restored.wait(), 30)
        checks.cancel()

    asyncio.run(run())


def test_waiting_for_a_holder_does_not_put_off_the_next_try(monkeypatch):
    class FrozenHolder(LateHolder):
        async def restore(self, key, checksum):
            clock.monotonic = lambda: 3600.0
            return await super().restore(key, checksum)

    monkeypatch.setattr(mending, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))

    async def run():
        holder = FrozenHolder()
        checks = asyncio.create_task(keep_checking(Mending(holder, holder).check, asyncio.Event()))
        assert await asyncio.wait_for(holder.restored.wait(), 30)
        checks.cancel()

    asyncio.run(run())
