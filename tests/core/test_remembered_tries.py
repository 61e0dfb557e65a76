"""A scheduler's restart changes neither how often a task is tried nor whether it may draw."""

import pytest

from slackwater.config.limits import MIB, MOST_CRASHES
from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure

from .desk import Desk

MARK = 77


def started(desk, **hello):
    desk.handle(Closed("a"))
    desk.wait(0.1)
    desk.worker("a", **hello)
    client = desk.client(1)
    desk.wait(2)
    return desk, client


def report(desk, message):
    desk.handle(WorkerSpoke("a", [message]))
    desk.wait(1)


def done(key, name):
    return workers.Done(key, key, MIB, key, 0, 0.1, drew={MARK: name})


def causes(client):
    return {key: each.failure.cause for each in client.heard(clients.Failed) for key in each.keys}


def test_retries_that_are_used_up_stay_so():
    desk, client = started(Desk())
    key = client.submit(options=clients.Options(retries=2))
    for _ in range(3):
        assert not causes(client)
        desk, client = started(desk.restarted())
        report(desk, workers.Erred(key, Failure(Cause.RAISED, "OSError")))
    assert causes(client) == {key: Cause.RAISED}


def test_crashes_add_up():
    desk, client = started(Desk())
    key = client.submit()
    for _ in range(MOST_CRASHES + 1):
        assert not causes(client)
        desk, client = started(desk.restarted())
        report(desk, workers.Returned([key], 1))
    assert causes(client) == {key: Cause.CRASHED}


def test_the_draws_of_a_forgotten_task_are_remembered():
    desk, client = started(Desk())
    report(desk, done(first := client.submit(), "first"))
    client.change(clients.Release, [first])
    second = client.submit()
    desk.wait(1)
    desk, client = started(desk.restarted())
    report(desk, done(second, "second"))
    assert causes(client) == {second: Cause.REFUSED}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_draws_that_were_never_reported_are_checked_when_their_worker_is_back(is_restarted):
    desk, client = started(Desk())
    keys = client.submit(), client.submit()
    desk.wait(1)
    desk, client = started(
        desk.restarted() if is_restarted else desk,
        inventory=[workers.Held(key, key, MIB, key, 0, False) for key in keys],
        recent=[(key, key, 0, 0) for key in keys],
        drew=[(key, {MARK: str(key)}) for key in keys],
    )
    assert causes(client) == {keys[1]: Cause.REFUSED}
    assert [each.ready for each in desk.cluster.results(keys)] == [True, False]
