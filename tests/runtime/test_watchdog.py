"""What a worker keeps back from its cap."""

import pytest

from slackwater.config.limits import MIB
from slackwater.runtime.worker import watchdog
from slackwater.system import cgroups


@pytest.mark.parametrize(
    ("cap", "slots", "slack"), [(256, 1, 8), (256, 4, 12), (2048, 4, 56), (4096, 64, 88)]
)
def test_the_slack_grows_with_the_tasks_that_can_fill_it_at_once(cap, slots, slack, monkeypatch):
    monkeypatch.setattr(cgroups, "usable_cores", lambda: 4)
    monkeypatch.setattr(watchdog, "use_one_heap", lambda: None)
    assert watchdog.Watchdog(cap * MIB, slots=slots).slack == slack * MIB
