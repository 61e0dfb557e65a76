"""Nothing is forgotten or delivered until it is on record."""

import pytest

from slackwater.config.limits import GIB
from slackwater.core.scheduler.base.events import Closed, DiskState, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.tasks import Recorded

from .desk import Desk


def finish(desk, key, basis=0, **fields):
    done = workers.Done(key, key, 4, key, basis, 0.1, data=b"None", **fields)
    desk.handle(WorkerSpoke("a", [done]))


def heard(client):
    told = [key for each in client.heard(clients.Finished) for key in each.keys]
    return sorted(told), len(client.heard(clients.Collected))


def raising(run):
    return workers.Erred(run.key, Failure(Cause.RAISED, "ValueError"), run.number)


WELL = DiskState(GIB, "")
TROUBLES = [DiskState(0, "has a full disk"), DiskState(GIB, "", "can't reach etcd")]


@pytest.mark.parametrize("state", [*TROUBLES, WELL])
def test_no_result_or_error_is_told_until_it_is_on_record(state):
    desk = Desk()
    desk.worker("a", slots=4)
    client = desk.client(1)
    client.batch(*[client.spec() for _ in range(3)])
    early, late, good = desk.heard("a", workers.Run)
    desk.handle(WorkerSpoke("a", [raising(early)]))
    desk.syncing = False
    desk.handle(WorkerSpoke("a", [raising(late)]))
    finish(desk, good.key)
    client.say(clients.Collect(1, [good.key]))
    for _ in range(3):
        desk.handle(state), desk.wait(6)
    assert heard(client) == ([], 0) and desk.cluster.history.error
    assert [each.keys for each in client.heard(clients.Failed)] == [[early.key]]

    desk.syncing = True
    desk.wait(1), desk.handle(WELL)
    assert heard(client) == ([good.key], 1) and not desk.cluster.history.error
    assert client.heard(clients.Failed)[-1].keys == [late.key]


@pytest.mark.parametrize("state", TROUBLES)
def test_no_task_is_sent_while_its_end_could_not_be_recorded(state):
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    clear = client.submit()
    write = client.submit([clear])
    desk.handle(state)
    finish(desk, clear)
    desk.wait(5)
    assert [run.key for run in desk.heard("a", workers.Run)] == [clear]
    desk.handle(WELL)
    assert [run.key for run in desk.heard("a", workers.Run)] == [clear, write]


def test_reports_are_confirmed_only_after_a_recovery_and_its_write():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    (run,) = desk.heard("a", workers.Run)
    done = workers.Done(key, 1, 4, 7, 0, 0.1, b"None", run=run.number)

    desk = desk.restarted()
    desk.worker("a", recent=[(key, 7, 0, 0)], reports=[done])
    desk.handle(WorkerSpoke("a", [Recorded(9)]))
    assert desk.cluster.recovering and not desk.heard("a", Recorded)
    desk.syncing = False
    desk.client(1), desk.wait(5)
    assert not (desk.cluster.recovering or desk.heard("a", Recorded))
    desk.syncing = True
    desk.wait(0.1)
    assert desk.heard("a", Recorded) == [Recorded(9)]
    assert desk.restarted().cluster.result(key).kept


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("was_heard", [False, True])
def test_an_error_that_is_repeated_counts_once(was_heard, restarts):
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit(options=clients.Options(retries=5))
    (run,) = desk.heard("a", workers.Run)
    desk.handle(WorkerSpoke("a", [raising(run)] * was_heard))
    desk.wait(1)
    if restarts:
        (desk := desk.restarted()).client(1)
    desk.handle(Closed("a"))
    desk.worker("a", erred=[(key, run.number)])
    desk.handle(WorkerSpoke("a", [raising(run)]))
    desk.wait(5)
    assert desk.cluster.retries_used == {key: 1}


@pytest.mark.parametrize("options", [None, clients.Options(resources={"GPU": 1})])
def test_a_task_that_the_journal_lost_runs_once_however_late_its_client_is(options):
    desk = Desk()
    desk.worker("a", resources={"GPU": 1})
    client = desk.client(1)
    desk.wait(1)
    desk.syncing = False
    key = client.submit(options=options)
    desk.wait(1)
    assert not desk.heard("a", workers.Run)

    desk = desk.restarted()
    desk.worker("a", resources={"GPU": 1})
    desk.wait(20)
    desk.client(1, sent=1).submit(options=options)
    assert [run.key for run in desk.heard("a", workers.Run)] == [key]


def test_an_actors_call_is_not_told_before_its_end_is_on_record_and_runs_once():
    desk, call = Desk(), clients.Options(once=True, is_call=True)
    desk.worker("a")
    client = desk.client(1)
    first = client.submit(options=call)
    second = client.submit([first], options=call)
    desk.wait(1)
    desk.syncing = False
    finish(desk, first)
    client.say(clients.Collect(1, [first]))
    desk.wait(1)
    assert heard(client) == ([], 0)
    assert [run.key for run in desk.heard("a", workers.Run)] == [first]  # no start is on record

    lost = desk.restarted()
    lost.worker("b", process=2)
    client = lost.client(1, sent=2)
    client.say(clients.Want(3, [first, second]))
    lost.wait(120)
    assert not lost.heard("b", workers.Run)
    assert {key for each in client.heard(clients.Failed) for key in each.keys} == {first, second}


def test_an_actors_call_is_sent_after_one_write_and_not_before():
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    desk.wait(1)
    desk.syncing, written = False, desk.cluster.history.written
    key = client.submit(options=clients.Options(once=True, is_call=True))
    assert key in desk.cluster.begun and desk.cluster.history.taken == written + 1
    desk.wait(1)
    assert not desk.heard("a", workers.Run)
    desk.syncing = True
    desk.wait(1)
    assert [run.key for run in desk.heard("a", workers.Run)] == [key]
