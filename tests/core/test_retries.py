"""A client takes back failures, or gives up all its work."""

import pytest
from core.desk import Desk
from core.graph_rig import Rig

from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure


def failed_chain():
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    root = ann.submit()
    chain = [root, ann.submit([root]), ann.submit([root])]
    desk.handle(WorkerSpoke("a", [workers.Erred(root, Failure(Cause.RAISED, "OSError"))]))
    return desk, ann, chain


def errors(desk, keys):
    return [desk.cluster.result(key).error for key in keys]


def test_a_retry_runs_the_cause_again_and_revives_all_that_failed_with_it():
    desk, ann, chain = failed_chain()
    ann.change(clients.Retry, [chain[1]])
    assert sorted(ann.heard(clients.Retried)[0].keys) == chain
    assert [run.key for run in desk.heard("a", workers.Run)] == [chain[0]] * 2
    desk.wait(0.2)
    again = desk.restarted()
    again.wait(1.5)
    assert errors(desk, chain) == errors(again, chain) == [None] * 3


def test_a_retry_counts_while_the_scheduler_recovers():
    desk, _, chain = failed_chain()
    desk.wait(0.2)
    again = desk.restarted()
    again.client(1).change(clients.Retry, [chain[2]])
    again.wait(1.5)
    assert errors(again, chain) == [None] * 3


def test_what_was_cancelled_stays_so_and_is_reported_again():
    desk = Desk()
    ann = desk.client(1)
    key = ann.submit()
    ann.change(clients.Cancel, [key])
    ann.change(clients.Retry, [key])
    assert [each.failure.cause for each in ann.heard(clients.Failed)] == [Cause.CANCELLED] * 2


@pytest.mark.parametrize("restarts", [False, True])
def test_a_task_that_was_cancelled_after_it_failed_is_not_revived(restarts):
    desk, ann, (root, cancelled, other) = failed_chain()
    ann.change(clients.Cancel, [cancelled])
    desk.wait(0.2)
    if restarts:
        desk = desk.restarted()
        ann = desk.client(1)
        desk.wait(1.5)
    ann.change(clients.Retry, [root])
    assert errors(desk, [root, other]) == [None] * 2
    assert desk.cluster.result(cancelled).error.cause is Cause.CANCELLED


def test_one_retry_takes_back_failures_that_came_after_the_jobs_own():
    desk = Desk()
    desk.worker("a", slots=2)
    ann = desk.client(1)
    loads = [ann.spec(), ann.spec()]
    sums = [ann.spec([each.key]) for each in loads]
    total = ann.spec([each.key for each in sums])
    ann.change(clients.Submit, 1, "job", 5, ["group"], [*loads, *sums, total], [total.key])
    for load in loads:
        desk.handle(WorkerSpoke("a", [workers.Erred(load.key, Failure(Cause.RAISED, "OSError"))]))
        desk.wait(0.2)
    ann.change(clients.Retry, [total.key])
    assert errors(desk, [each.key for each in (*loads, total)]) == [None] * 3


def test_a_reader_does_not_start_another_users_task_again():
    desk, _, chain = failed_chain()
    bob = desk.client(2, "bob")
    desk.cluster.sessions[2].operator = False
    bob.change(clients.Want, chain)
    bob.change(clients.Retry, chain)
    assert len(desk.heard("a", workers.Run)) == 1
    assert all(errors(desk, chain))


def test_a_reset_stops_the_callers_tasks_and_nothing_else():
    desk = Desk()
    desk.worker("a", slots=8)
    ann, bob = desk.client(1), desk.client(2, "bob")
    hidden, fired, published, others = ann.submit(), ann.submit(), ann.submit(), bob.submit()
    ann.submit([hidden])
    ann.change(clients.Detach, [fired])
    ann.change(clients.Publish, "name", [published], b"")
    ann.change(clients.Release, [hidden, fired])
    ann.change(clients.Reset)
    stopped = {key for each in desk.heard("a", workers.Recall) if each.stop for key in each.keys}
    assert stopped == {hidden, fired}
    assert set(desk.cluster.tasks) == {published, others}


def test_a_crash_counts_though_the_task_was_taken_back_first():
    rig = Rig("a")
    kept = rig.made()
    user, worker = rig.submit(kept), rig.cluster.workers["a"]
    for _ in range(3):
        assert user.error is None
        rig.engine.lifecycle.requeue(user.task)
        rig.say(worker, workers.Returned([user.key], crashes=1))
    assert user.error.cause is Cause.CRASHED
