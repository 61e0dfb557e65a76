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


@pytest.mark.parametrize("max_slots", [0, 1])
def test_a_run_whose_lease_has_ended_does_not_start_again_beyond_max_slots(max_slots):
    (desk := Desk()).worker("a")
    _, ann, _ = people(desk, max_slots=max_slots)
    first = ann.submit(options=clients.Options(workers=["a"]))
    (run,) = desk.heard("a", workers.Run)
    desk.handle(events.Closed("a"))
    desk.worker("b", process=2)
    later = ann.submit()
    for _ in range(20):
        desk.handle(events.WorkerSpoke("b", [workers.Health()]))
        desk.wait(0.5)
    assert [each.key for each in desk.heard("b", workers.Run)] == [later]
    desk.mail["a"].clear()
    desk.worker("a", running=[first], runs=[run.number])
    if not max_slots:
        assert not desk.heard("a", workers.Recall)
        return
    assert [(each.keys, each.at_once) for each in desk.heard("a", workers.Recall)] == [
        ([first], True)
    ]
    desk.handle(events.WorkerSpoke("a", [workers.Returned([first], runs=[run.number])]))
    desk.wait(1)
    assert not desk.heard("a", workers.Run)
    desk.handle(events.WorkerSpoke("b", [workers.Done(later, 1, 10, 7, 0, 0.1)]))
    desk.wait(1)
    assert [each.key for each in desk.heard("a", workers.Run)] == [first]


def test_a_run_that_was_still_counted_goes_on_when_its_worker_returns():
    (desk := Desk()).worker("a")
    _, ann, _ = people(desk, max_slots=1)
    key = ann.submit()
    (run,) = desk.heard("a", workers.Run)
    desk.worker("a", running=[key], runs=[run.number])
    assert key in desk.cluster.workers["a"].assigned and not desk.heard("a", workers.Recall)
