"""A result that a second run would not match is saved before anything is made from it."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.events import Copied, DiskState
from slackwater.protocol import clients, workers

from .desk import Desk
from .test_keeping import lose, report, runs, say


def made(desk):
    desk.worker("a")
    client = desk.client(1)
    score = client.submit([model := client.submit()])
    say(desk, "a", report(model, size=10 * MIB, is_unique=True))
    desk.wait(1)
    return model, score


@pytest.mark.parametrize("succeeds", [True, False])
def test_its_takers_wait_until_the_save_has_ended(succeeds):
    model, score = made(desk := Desk())
    assert runs(desk, "a") == [model]
    while desk.to_save:
        desk.handle(Copied(desk.to_save.pop()[0], succeeds))
        desk.wait(2 * tuning.SECOND_TRY_SECONDS)
    assert runs(desk, "a") == [model, score]


def test_one_that_is_lost_first_is_made_and_saved_again():
    model, score = made(desk := Desk())
    desk.worker("b", process=2)
    lose(desk, "a")
    desk.handle(Copied(desk.to_save.pop()[0], False))
    assert runs(desk, "b") == [model]
    say(desk, "b", report(model, size=10 * MIB, is_unique=True))
    desk.wait(2 * tuning.SECOND_TRY_SECONDS)
    assert runs(desk, "b") == [model]
    desk.handle(Copied(desk.to_save.pop()[0], True))
    desk.wait(1)
    assert runs(desk, "b") == [model, score]


def test_none_is_saved_on_a_disk_that_is_short_of_room():
    (desk := Desk()).handle(DiskState(40 * MIB, ""))
    model, score = made(desk)
    assert not desk.to_save and runs(desk, "a") == [model, score]


@pytest.mark.parametrize("is_late", [False, True])
def test_a_restart_takes_its_save_up_again(is_late):
    model, _ = made(desk := Desk())
    (desk := desk.restarted()).client(1)
    desk.wait(3 if is_late else 0)
    desk.worker("a", inventory=[workers.Held(model, model, 10 * MIB, model, 0, False)])
    desk.wait(3)
    assert desk.to_save == [(model, model)]
    assert is_late or not runs(desk, "a")


def test_its_user_hears_of_it_only_once_it_is_saved():
    (desk := Desk()).worker("a")
    model = (client := desk.client(1)).submit()
    say(desk, "a", report(model, size=10 * MIB, is_unique=True))
    desk.wait(1)
    desk.syncing = False
    desk.handle(Copied(desk.to_save.pop()[0], True))
    assert not client.heard(clients.Finished)
    desk.syncing = True
    desk.wait(1)
    assert client.heard(clients.Finished)


def test_a_small_one_with_futures_is_saved_before_its_user_or_takers_get_it():
    (desk := Desk()).worker("a")
    inner = (client := desk.client(1)).literal()
    use = client.submit([outer := client.submit()])
    client.change(clients.Contain, outer, [inner])
    say(desk, "a", report(outer))
    desk.wait(1)
    assert runs(desk, "a") == [outer]
    assert all(outer not in each.keys for each in client.heard(clients.Finished))
    desk.handle(Copied(desk.to_save.pop()[0], True))
    desk.wait(1)
    assert runs(desk, "a") == [outer, use] and client.heard(clients.Finished)[-1].keys == [outer]
