"""Runs that began, ended or were queued out of the scheduler's sight."""

from slackwater.config.limits import MIB
from slackwater.core.scheduler.events import Closed, WorkerSpoke
from slackwater.protocol import clients, workers
from tests.core.desk import Desk


def test_a_run_that_was_queued_on_a_lost_worker_is_killed_after_a_restart():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(Closed("a"))
    desk.worker("b", process=2)
    desk.wait(6)
    desk.handle(WorkerSpoke("b", [workers.Done(key, 1, 1, 77, 0, 0.1, b"x")]))
    desk.wait(1)
    later = desk.restarted()
    later.worker("a", running=[key])
    later.worker("b", process=2)
    later.client(1)
    later.wait(2)
    assert [each.at_once for each in later.heard("a", workers.Recall)] == [True]


def test_a_discarded_run_does_not_finish_a_task_that_is_running_after_a_restart():
    desk = Desk()
    desk.worker("a")
    desk.worker("b", process=2)
    key = desk.client(1).submit()
    desk.wait(1)
    later, done = desk.restarted(), workers.Done(key, 1, 1, 77, 0, 0.1, b"x")
    later.worker("a", recent=[(key, 77, 0, 0)], reports=[done])
    later.worker("b", process=2, running=[key])
    client = later.client(1)
    later.wait(2)
    assert not client.heard(clients.Finished)
    assert later.cluster.tasks[key].worker.name == "b"


def test_a_second_run_is_fenced_if_a_lost_worker_had_a_task_that_follows_it():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    clear = client.submit()
    client.submit([clear])
    desk.handle(WorkerSpoke("a", [workers.Done(clear, 1, 32 * MIB, 77, 0, 0.1)]))
    desk.handle(Closed("a"))
    desk.worker("b", process=2)
    desk.wait(6)
    assert [(each.key, each.fenced) for each in desk.heard("b", workers.Run)] == [(clear, True)]
