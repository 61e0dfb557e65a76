"""A restored state folder repeats nothing by itself."""

from copy import deepcopy

import pytest

from slackwater.core.scheduler.events import StoreAnswered, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.store import Errand, Stamp
from tests.core.desk import Desk


def sent(desk):
    return [(run.key, run.fenced) for run in desk.heard("a", workers.Run)]


def served(desk, seconds=30, **fields):
    desk.worker("a", **fields)
    desk.wait(seconds)
    desk.machine.engine.validate()
    return desk


def test_a_job_whose_client_is_gone_is_not_begun_and_then_dropped():
    desk = Desk()
    ann = desk.client(1)
    ann.submit([ann.submit()])
    desk = served(desk.restored(), desk.cluster.settings.client_grace + 30)
    assert not (sent(desk) or desk.cluster.tasks or desk.cluster.waits)


def test_a_job_goes_on_fenced_once_its_client_is_back():
    desk = Desk()
    key = desk.client(1).submit()
    desk = served(desk.restored())
    assert not sent(desk)
    desk.client(1)
    desk.wait(3)
    assert sent(desk) == [(key, True)]


def test_published_work_goes_on_and_stays_fenced_if_it_is_given_back():
    desk = Desk()
    ann = desk.client(1)
    ann.change(clients.Publish, "table", [ann.submit([first := ann.submit()])], b"")
    desk = served(desk.restored())
    desk.handle(WorkerSpoke("a", [workers.Returned([first])]))
    desk.wait(3)
    assert sent(desk) == [(first, True)] * 2


@pytest.mark.parametrize("restarts", [False, True])
def test_a_fired_job_waits_until_it_is_resumed(restarts):
    desk = Desk()
    ann = desk.client(1)
    ann.change(clients.Detach, [key := ann.submit()])
    ann.say(clients.Goodbye())
    desk.wait(1)
    desk = served(desk.restored())
    if restarts:
        desk = served(desk.restarted())
    assert not sent(desk)
    operator = desk.client(2, "operator")
    (job,) = operator.ask("status").value["jobs"]
    assert not operator.ask("resume_job", job=job["obstacle"]["to_resume"]).error
    desk.wait(1)
    assert sent(desk) == [(key, True)]


def test_the_store_shows_an_old_folder_in_time_and_only_once():
    def started(desk):
        desk = served(Desk(desk.journal, desk.now + 1, store="s3://bucket"), 5)
        desk.handle(StoreAnswered(Errand("compare", stamp=Stamp(1, 1)), "it is later", True))
        desk.wait(30)
        return desk

    desk = Desk(store="s3://bucket")
    key = desk.client(1).submit(options=clients.Options(once=True))
    desk = started(desk)
    assert not sent(desk)
    assert "may have run since" in desk.cluster.result(key).error.text
    later = desk.client(2).submit(options=clients.Options(once=True, workers=["b"]))
    assert later not in started(desk).cluster.begun


def test_a_revocation_that_a_worker_remembers_ends_the_users_fired_work():
    desk = Desk()
    operator = desk.client(1, "operator")
    operator.ask("set_user", name="ann", ticket=5)
    ann = desk.client(2, ticket=5)
    ann.change(clients.Detach, [ann.submit()])
    ann.say(clients.Goodbye())
    backup = deepcopy(served(desk, 1).journal)
    operator.ask("set_user", name="ann", ticket=0)
    remembered = Stamps()
    for each in desk.heard("a", Stamps):
        remembered.merge(each)
    desk = served(desk.restarted(backup), stamps=remembered)
    assert not (sent(desk) or desk.cluster.tasks)
