"""A scheduler that work waits for spends less on looking at its workers."""

import pytest

from slackwater.core.scheduler import engine
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.machine import TICK_SECONDS
from tests.core.desk import Desk

SECONDS = 10


@pytest.mark.parametrize(("late", "least", "most"), [(0.0, 30, 40), (0.5, 4, 6)])
def test_surveys_rest_while_reports_wait(monkeypatch, late, least, most):
    monkeypatch.setattr(engine, "PRESSED_SECONDS_A_WORKER", 2.0)
    desk, calls = Desk(), []
    desk.worker("a")
    parts = desk.machine.engine
    monkeypatch.setattr(parts.placement, "tick", lambda: calls.append("placement"))
    monkeypatch.setattr(parts.verdicts, "tick", lambda: calls.append("verdicts"))
    for _ in range(round(SECONDS / TICK_SECONDS)):
        desk.now += TICK_SECONDS
        desk.handle(events.Tick(["a"], late))
    assert least <= calls.count("placement") <= most
    assert least <= calls.count("verdicts") <= most
