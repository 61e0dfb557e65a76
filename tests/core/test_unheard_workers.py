"""An order does not blame a lack of room while the scheduler hears no worker."""

import pytest

from slackwater.core.replicas.tuning import ORDER_SECONDS
from slackwater.core.scheduler.base.events import Tick

from .desk import TICK_SECONDS, Desk
from .test_keeping import report, say


@pytest.mark.parametrize("verb", ["replicate", "retire"])
def test_its_time_runs_only_while_they_are_heard(verb):
    (desk := Desk()).worker("a")
    say(desk, "a", report(key := (client := desk.client(1)).submit()))
    desk.worker("b", process=2)
    request = client.pose(verb, **({"workers": ["a"]} if verb == "retire" else {"keys": [key]}))
    for _ in range(round(2 * ORDER_SECONDS / TICK_SECONDS)):
        desk.now += TICK_SECONDS
        desk.handle(Tick([]))
    assert client.answer(request) is None
    desk.wait(2 * ORDER_SECONDS)
    assert "room" in client.answer(request).error
