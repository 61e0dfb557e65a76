"""The scheduler stays awake only for requests in quick succession, and only with cores to spare."""

import asyncio
from types import SimpleNamespace

import pytest

from slackwater.runtime.scheduler import polling


@pytest.mark.parametrize(
    ("cores", "gap", "polls"), [(8, 0.001, True), (8, 0.1, False), (2, 0.001, False)]
)
def test_polling_begins_when_it_pays_and_always_ends(monkeypatch, cores, gap, polls):
    clock, yields = SimpleNamespace(now=100.0), []
    monkeypatch.setattr(polling, "usable_cores", lambda: cores)
    monkeypatch.setattr(polling, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(polling, "libc", SimpleNamespace(sched_yield=lambda: yields.append(1)))

    async def polls_in_ten_turns():
        yields.clear()
        for _ in range(10):
            await asyncio.sleep(0)
        return len(yields)

    async def main():
        poller = polling.Polling()
        for _ in range(3):
            clock.now += gap
            poller.client_waits()
        assert await polls_in_ten_turns() == (10 if polls else 0)
        clock.now += 2 * polling.QUICK_SECONDS
        assert await polls_in_ten_turns() <= 1

    asyncio.run(main())
