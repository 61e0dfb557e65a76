"""`--max-slots` counts the runs of a worker that has been lost, while they may go on."""

import pytest

from slackwater.core.scheduler.base import events
from slackwater.protocol import clients, workers
from tests.core.desk import Desk
from tests.core.test_rights import people


@pytest.mark.parametrize("is_sent_later", [False, True])
def test_the_runs_of_a_worker_that_is_cut_off_count_towards_max_slots(is_sent_later):
    (desk := Desk()).worker("a")
    _, ann, _ = people(desk, max_slots=1)
    ann.submit(options=clients.Options(once=True))
    desk.worker("b", process=2)
    later = None if is_sent_later else ann.submit()
    desk.wait(1)
    desk.handle(events.Closed("a"))
    desk.wait(1)
    later = later or ann.submit()
    desk.wait(1)
    assert later not in [each.key for each in desk.heard("b", workers.Run)]
    for _ in range(20):
        desk.handle(events.WorkerSpoke("b", [workers.Health()]))
        desk.wait(0.5)
    assert later in [each.key for each in desk.heard("b", workers.Run)]
