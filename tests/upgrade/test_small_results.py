"""A task that ended before format 5 may have written, though nothing says so."""

import pytest

from slackwater.core.state.facts import UNSTAMPED, Fact, Facts
from slackwater.protocol import workers
from slackwater.protocol.base import Cause, Failure, Fence, Output
from tests.core.desk import Desk
from tests.core.test_keeping import say


def lost_after_an_upgrade():
    (desk := Desk()).worker("a")
    key = desk.client(1).submit()
    say(desk, "a", workers.Done(key, key, 28, key, 0, 0.1))
    Facts(desk.cluster).record(desk.cluster.result(key), Fact.OWN_FILES, UNSTAMPED)
    desk.wait(3)
    client = (desk := desk.restarted()).client(1)
    desk.worker("b", process=2)
    desk.wait(6)
    return desk, client, key


def fences(desk):
    return [run.fence for run in desk.heard("b", workers.Run)]


def test_its_second_run_writes_no_file_and_warns_of_sends():
    desk, client, key = lost_after_an_upgrade()
    assert fences(desk) == [Fence.REPLAY]
    assert [each.key for each in client.heard(Output)] == [key]


@pytest.mark.parametrize(("cause", "more"), [(Cause.LOST, [Fence.ON]), (Cause.RAISED, [])])
def test_one_that_cannot_be_replayed_gets_one_plain_run(cause, more):
    desk, _, key = lost_after_an_upgrade()
    for _ in range(2):
        say(desk, "b", workers.Erred(key, Failure(cause, "failed")))
        desk.wait(1)
    assert fences(desk) == [Fence.REPLAY, *more]
