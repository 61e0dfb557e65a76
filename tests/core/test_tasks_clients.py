"""A task's locks and sessions last while its run may, and no longer."""

import pytest

from slackwater.core.scheduler.base.events import ClientSpoke, Closed, Tick, WorkerSpoke
from slackwater.protocol import coordination as steps
from slackwater.protocol.base import TASK_TICKET, Ping
from slackwater.protocol.clients import ClientHello, Goodbye
from slackwater.protocol.coordination import Process
from slackwater.protocol.tasks import Renew
from tests.core.desk import Desk
from tests.core.test_coordination import acquire, do, outcome

WORKER, TASK = Process("spot boot 1", 1, 0), Process("spot boot 1", 2, 0, "spot", "spot")


def running(**settings):
    """The only worker is its own jury, so a cut leaves its lease in force."""
    (desk := Desk(**settings)).worker("spot", identity=WORKER, jury=0)
    desk.wait(1)
    (user := desk.client(1)).submit()
    desk.handle(WorkerSpoke("spot", [Renew(0.0, 0.0)]))
    desk.wait(1)
    return desk, user


@pytest.mark.parametrize("has_rebooted", [True, False])
def test_a_lock_passes_on_if_its_worker_has_rebooted_during_a_restart(has_rebooted):
    desk, _ = running()
    assert do(desk.client(2), 1, steps.Acquire(["lock"], 1, 1, TASK)).done
    identity = Process("spot later 1", 1, 0) if has_rebooted else WORKER
    (desk := desk.restarted()).worker("spot", identity=identity, process=1 + has_rebooted, jury=0)
    acquire(user := desk.client(1), 1)
    desk.wait(15)
    assert bool(outcome(user, 1)) == has_rebooted


@pytest.mark.parametrize("restarts", [False, True])
def test_a_tasks_session_outlasts_a_cut_for_as_long_as_its_lease_does(restarts):
    def wait(seconds):
        for _ in range(seconds):
            user.say(Ping())
            desk.wait(1)

    desk, user = running(**(settings := {"client_grace": 10.0, "longest_outage": 30.0}))
    desk.handle(ClientSpoke("task", [ClientHello(2, "", [], TASK)], TASK_TICKET + 1))
    desk.handle(Closed("task")), desk.handle(Closed("spot"))
    if restarts:
        user = (desk := Desk(desk.journal, desk.now + 1, **settings)).client(1)
    wait(25)
    assert 2 in desk.cluster.sessions
    wait(35)
    assert 2 not in desk.cluster.sessions


def test_a_tasks_grace_runs_only_while_workers_are_heard():
    desk, user = running(client_grace=10.0)
    desk.handle(ClientSpoke("task", [ClientHello(2, "", [], TASK)], TASK_TICKET + 1))
    desk.handle(Closed("task"))
    for heard in [], ["spot"]:
        assert 2 in desk.cluster.sessions
        for _ in range(200):
            desk.now += 0.1
            user.say(Ping()), desk.handle(Tick(heard))
    assert 2 not in desk.cluster.sessions


def test_a_restarted_scheduler_with_no_tasks_keeps_the_lock_of_a_run_that_may_go_on():
    def wait(seconds):
        for _ in range(seconds):
            user.say(Ping())
            desk.wait(1)

    desk, user = running(**(settings := {"client_grace": 10.0, "longest_outage": 30.0}))
    holder = desk.client(2)
    assert do(holder, 1, steps.Acquire(["lock"], 1, 1, TASK)).done
    desk.handle(Closed(holder.link)), desk.handle(Closed("spot"))
    user.say(Goodbye())
    desk.wait(1)
    user = (desk := Desk(desk.journal, desk.now + 1, **settings)).client(3)
    acquire(user, 1)
    wait(25)
    assert not desk.cluster.tasks and outcome(user, 1) is None
    wait(35)
    assert outcome(user, 1).done
