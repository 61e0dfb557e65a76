"""A process gives back as much of its freed heap as the worker asks for."""

import asyncio

import numpy as np
import pytest

from slackwater.config.limits import MIB

BLOCK, BLOCKS = 4 * MIB, 24


def fill():
    return len([np.ones(BLOCK, "B") for _ in range(BLOCKS)])


def freed_by_asking_for(gate, size):
    async def trim():
        done = asyncio.Event()
        gate.trim(before - size, done.set)
        await done.wait()

    before = gate.lower(thoroughly=True).size
    asyncio.run(trim())
    return before - gate.lower(thoroughly=True).size


@pytest.fixture(autouse=True)
def _patience(monkeypatch):
    monkeypatch.setattr("slackwater.runtime.worker.gate.TRIM_LOOKS", 60_000)


def test_the_rest_stays_for_the_next_task(worker):
    worker.run(fill)
    for _ in range(2):  # the second time, the very end has gone already
        assert freed_by_asking_for(worker.gate, 24 * MIB) == pytest.approx(24 * MIB, abs=6 * MIB)
    assert worker.gate.lower().free_heap == pytest.approx(BLOCKS * BLOCK - 48 * MIB, abs=12 * MIB)
    assert worker.run(fill) == BLOCKS


def test_it_all_goes_if_the_end_has_too_little(worker):
    def pin_the_end():
        np.pinned = [np.ones(BLOCK, "B") for _ in range(BLOCKS)][-1]

    worker.run(pin_the_end)
    assert freed_by_asking_for(worker.gate, 24 * MIB) > BLOCKS * BLOCK * 3 // 4
