"""No second run, retry or refused change deletes a result that a user holds or has published."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import Copied, WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol import coordination as steps
from slackwater.protocol.base import Cause, Failure, basis_of
from tests.core.desk import Desk

LARGE, FIRST, SECOND = 32 * MIB, 77, 79


def finish(desk, key, checksum, size=LARGE, **fields):
    basis = basis_of(dep.checksum for dep in desk.cluster.tasks[key].deps)
    done = workers.Done(key, checksum, size, checksum, basis, 0.1, **fields)
    desk.handle(WorkerSpoke("a", [done]))
    desk.wait(0.2)


def freed(desk):
    return [copy for each in desk.heard("a", workers.Free) for copy in each.copies]


def contradicted():
    """The user has seen another version than the one that is held, and published."""
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    finish(desk, key := ann.submit(), FIRST)
    ann.change(clients.Publish, "prices", [key], b"")
    ann.say(clients.Delivered([(key, SECOND)]))
    desk.wait(2)
    return desk, ann, key


@pytest.mark.parametrize("restarts", [False, True])
def test_a_contradicted_result_gives_an_error_until_its_user_asks_for_it(restarts):
    desk, ann, key = contradicted()

    def restart(desk):
        desk = desk.restarted()
        desk.worker("a", inventory=[workers.Held(key, FIRST, LARGE, FIRST, 0, False)])
        ann = desk.client(1)
        desk.wait(3)
        return desk, ann

    if restarts:
        desk, ann = restart(desk)
        ann.spec()  # whose key is taken
    taker = ann.submit([key])
    bob = desk.client(2, "bob")
    desk.cluster.sessions[2].operator = False
    bob.change(clients.Want, [key])
    bob.change(clients.Retry, [key])
    assert [desk.cluster.result(each).error.cause for each in (key, taker)] == [Cause.DIVERGED] * 2
    desk.machine.engine.validate()

    ann.change(clients.Retry, [taker])
    desk.wait(2)
    assert desk.heard("a", workers.Run)[-1].key == taker
    assert not freed(desk)
    if restarts:
        desk, ann = restart(desk)
    result = desk.cluster.result(key)
    assert (result.ready, result.checksum, result.error) == (True, FIRST, None)
    desk.machine.engine.validate()


def test_a_contradicted_result_is_freed_once_nobody_holds_it():
    desk, ann, key = contradicted()
    ann.change(clients.Release, [key])
    desk.wait(2)
    assert not freed(desk)
    ann.change(clients.Unpublish, "prices")
    desk.wait(2)
    assert freed(desk) == [(key, FIRST)]
    assert not desk.cluster.tasks


@pytest.mark.parametrize("depth", [0, 1, 3])
@pytest.mark.parametrize("is_variable", [False, True])
def test_refused_work_takes_the_place_of_nothing(is_variable, depth):
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)

    def name(key):
        if is_variable:
            step = steps.Set("variable prices", steps.Item(b"", [key]), True)
            ann.say(steps.Coordinate(1 + key % 100, step))
        else:
            ann.change(clients.Publish, "prices", [key], b"", True)

    finish(desk, old := ann.submit(), FIRST)
    name(old)
    ann.change(clients.Release, [old])
    refused = ann.spec([old, old])
    assert ann.batch(refused)
    new = refused.key
    for _ in range(depth):
        new = ann.submit([new])
    name(new)
    desk.wait(2)
    assert not freed(desk)
    assert desk.cluster.result(old).ready


@pytest.mark.parametrize("kind", ["saved", "marked", "once"])
def test_a_retry_keeps_an_input_that_must_not_be_made_again(kind):
    desk = Desk()
    desk.worker("a", slots=2, health=workers.Health(room=1024 * MIB))
    ann = desk.client(1)
    data = ann.spec(options=clients.Options(once=kind == "once"))
    check, count = ann.spec([data.key]), ann.spec([data.key])
    total = ann.spec([check.key, count.key])
    ann.change(clients.Submit, 1, "job", 4, ["group"], [data, check, count, total], [total.key])
    finish(desk, data.key, FIRST, 5000 if kind == "saved" else MIB, had_effect=kind != "once")
    finish(desk, count.key, SECOND)
    desk.handle(WorkerSpoke("a", [workers.Erred(check.key, Failure(Cause.RAISED, "OSError"))]))
    if kind == "saved":
        desk.handle(Copied(data.key, True))
    desk.wait(1)
    assert desk.cluster.result(total.key).error
    desk.mail["a"].clear()
    ann.change(clients.Retry, [total.key])
    desk.wait(1)
    sent = {run.key for run in desk.heard("a", workers.Run)}
    assert check.key in sent
    assert data.key not in sent
