"""A `once` task that a returning worker never began is not failed for its user's maximum."""

import pytest

from slackwater.core.scheduler.base import events
from slackwater.protocol import clients, workers
from tests.core.desk import Desk
from tests.core.test_rights import people

BUG = pytest.mark.xfail(strict=True, reason="journal/bugs/recalled-once-task-fails-unbegun.md")


@pytest.mark.parametrize("max_slots", [0, pytest.param(8, marks=BUG)])
def test_a_queued_once_task_still_runs_when_its_worker_returns(max_slots):
    (desk := Desk()).worker("a")
    _, ann, _ = people(desk, max_slots=max_slots)
    key = ann.submit(options=clients.Options(workers=["a"], once=True))
    desk.wait(0.5)
    (run,) = desk.heard("a", workers.Run)
    desk.handle(events.Closed("a"))
    for _ in range(20):
        desk.wait(0.5)
    desk.mail["a"].clear()
    desk.worker("a", running=[key], runs=[run.number])
    if desk.heard("a", workers.Recall):
        desk.handle(events.WorkerSpoke("a", [workers.Returned([key], runs=[run.number])]))
    desk.wait(1)
    assert desk.cluster.tasks[key].failure is None
    assert key in desk.cluster.workers["a"].assigned
