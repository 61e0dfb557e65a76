"""A client can wait until its writers that are no longer needed have ended."""

import pytest

from slackwater.protocol import clients, workers

from .desk import Desk
from .test_keeping import say


@pytest.mark.parametrize("writes", [True, False])
def test_the_answer_waits_for_a_stopped_writers_report(writes):
    (desk := Desk()).worker("a")
    ann, bob = desk.client(1), desk.client(2)
    key = ann.submit(options=clients.Options(writes=writes))
    (run,) = desk.heard("a", workers.Run)
    ann.change(clients.Release, [key])
    request = ann.pose("writers_ended")
    assert not bob.ask("writers_ended").error
    desk.wait(3)
    assert (ann.answer(request) is None) == writes
    say(desk, "a", workers.Returned([key], runs=[run.number]))
    desk.wait(1)
    assert not ann.answer(request).error
