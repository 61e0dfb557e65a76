"""A task that 0.5 marked for starting a program may have appended, though it left no stamp."""

import pytest

from slackwater.core.state.facts import Fact, Facts
from slackwater.protocol import workers
from slackwater.protocol.base import Fence
from tests.core.desk import Desk
from tests.core.test_keeping import say


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/upgrade-repeats-unseen-appends.md"
)
def test_its_second_run_appends_nothing():
    (desk := Desk()).worker("a")
    key = desk.client(1).submit()
    say(desk, "a", workers.Done(key, key, 1 << 20, key, 0, 0.1))
    Facts(desk.cluster).record(desk.cluster.result(key), Fact.EFFECT, 0)
    desk.wait(3)
    (desk := desk.restarted()).client(1)
    desk.worker("b", process=2)
    desk.wait(6)
    (run,) = desk.heard("b", workers.Run)
    assert run.fence in (Fence.QUIET, Fence.REPLAY)
