"""Runs that began, ended or were queued out of the scheduler's sight."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.events import Closed, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause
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


def test_a_writers_second_run_is_journalled_before_it_is_sent():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 32 * MIB, 77, 0, 0.1, had_effect=True)]))
    desk.handle(Closed("a"))
    desk.wait(6)
    desk.syncing = False
    desk.worker("b", process=2)
    desk.wait(1)
    assert not desk.heard("b", workers.Run)
    desk.syncing = True
    desk.wait(1)
    assert [each.key for each in desk.heard("b", workers.Run)] == [key]


def test_a_result_is_not_delivered_beside_files_that_were_written_again_otherwise():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    write = client.submit()
    summary = client.submit([write])
    desk.handle(WorkerSpoke("a", [workers.Done(write, 1, 32 * MIB, 77, 0, 0.1, had_effect=True)]))
    desk.handle(WorkerSpoke("a", [workers.Done(summary, 2, 32 * MIB, 78, 77, 0.1)]))
    desk.handle(WorkerSpoke("a", [workers.Damaged(write, 1)]))
    desk.wait(1)
    desk.handle(WorkerSpoke("a", [workers.Done(write, 3, 32 * MIB, 79, 0, 0.1, had_effect=True)]))
    desk.wait(1)
    client.say(clients.Collect(99, [summary]))
    desk.wait(1)
    (reply,) = client.heard(clients.Collected)
    assert reply.failure is not None and reply.failure.cause is Cause.DIVERGED


@pytest.mark.xfail(strict=True, reason="journal/bugs/cleared-writer-returns-after-two-crashes.md")
def test_a_writer_that_was_cleared_away_runs_again_after_a_second_restart():
    desk = Desk()
    desk.worker("b")
    client = desk.client(1)
    clear = client.submit()
    write = client.submit([clear])
    desk.wait(1)
    wrote = workers.Done(write, 1, 1, 78, 77, 0.1, b"w", had_effect=True)
    remembered = {"recent": [(write, 78, 77, 0)], "reports": [wrote]}
    desk = desk.restarted()  # the clearing's finish is lost, with its worker
    desk.worker("b", **remembered)
    desk.client(1)
    desk.wait(2)
    assert [each.key for each in desk.heard("b", workers.Run)] == [clear]
    desk.handle(WorkerSpoke("b", [workers.Done(clear, 2, 1, 77, 0, 0.1, b"c", had_effect=True)]))
    desk.wait(1)
    desk = desk.restarted()  # the writer's second run had not begun
    desk.worker("b", **remembered)
    desk.client(1)
    desk.wait(2)
    assert [each.key for each in desk.heard("b", workers.Run)] == [write]
