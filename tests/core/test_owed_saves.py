"""A marked result whose save was interrupted is saved once that can be done."""

import pytest

from slackwater.config.limits import KIB
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.events import Closed, Copied
from slackwater.protocol import clients, workers

from .desk import TICK_SECONDS, Desk
from .test_keeping import lose, report, runs, say

SIZE = 20 * KIB


def finished_with_an_effect(desk):
    desk.worker("a")
    client = desk.client(1)
    key = client.submit()
    say(desk, "a", report(key, size=SIZE, had_effect=True))
    return client, key


def end_copy(desk, is_whole):
    desk.handle(Copied(desk.to_save.pop()[0], is_whole))
    desk.wait(2 * tuning.SECOND_TRY_SECONDS)


def come_back(desk, key):
    desk.worker("a", inventory=[workers.Held(key, key, SIZE, key, 0, False)])


def outlasts_its_worker(desk, key):
    desk.worker("b", process=2)
    lose(desk, "a")
    return desk.cluster.result(key).ready and not runs(desk, "b")


def test_one_that_comes_back_is_saved_before_its_user_gets_it():
    client, key = finished_with_an_effect(desk := Desk())
    client.say(clients.Collect(1, [key]))
    desk.handle(Closed("a"))
    end_copy(desk, False)
    come_back(desk, key)
    desk.wait(1)
    assert not client.heard(clients.Collected)
    end_copy(desk, True)
    assert client.heard(clients.Collected) and outlasts_its_worker(desk, key)


def test_one_that_was_given_up_is_tried_again_ever_more_seldom():
    _, key = finished_with_an_effect(desk := Desk())
    end_copy(desk, False)
    for times in 1, 2, 4:
        end_copy(desk, False)
        desk.wait(times * tuning.FAILED_SAVE_SECONDS - 2)
        assert not desk.to_save
        assert any(desk.wait(TICK_SECONDS) or desk.to_save for _ in range(round(2 / TICK_SECONDS)))
    end_copy(desk, True)
    assert outlasts_its_worker(desk, key)


@pytest.mark.parametrize("is_back", [True, False])
def test_its_task_gives_a_broken_link_time_to_mend(is_back):
    _, key = finished_with_an_effect(desk := Desk())
    desk.worker("b", process=2)
    desk.handle(Closed("a"))
    end_copy(desk, False)
    assert not runs(desk, "b")
    if is_back:
        come_back(desk, key)
    desk.wait(desk.cluster.settings.worker_timeout)
    assert runs(desk, "b") == ([] if is_back else [key])


def test_none_is_made_again_only_to_be_saved():
    client, key = finished_with_an_effect(desk := Desk())
    total = client.submit([key])
    client.change(clients.Release, [key])
    say(desk, "a", report(total, key, data=b"1"))
    desk.worker("b", process=2)
    lose(desk, "a")
    end_copy(desk, False)
    assert desk.cluster.result(total).ready and not runs(desk, "b")


@pytest.mark.parametrize("link_breaks", [False, True])
def test_one_that_only_a_lineage_needs_is_saved(link_breaks):
    client, key = finished_with_an_effect(desk := Desk())
    follower = client.submit([key])
    client.change(clients.Release, [key])
    say(desk, "a", report(follower, key, size=SIZE))
    if link_breaks:
        desk.handle(Closed("a"))
        end_copy(desk, False)
        copies = [(key, 0), (follower, key)]
        desk.worker("a", inventory=[workers.Held(k, k, SIZE, k, b, False) for k, b in copies])
        desk.wait(1)
    while desk.to_save:
        end_copy(desk, True)
    desk.worker("b", process=2)
    lose(desk, "a")
    assert runs(desk, "b") == [follower]


@pytest.mark.parametrize("room", [10 * SIZE, SIZE * 3 // 2])
def test_one_that_only_a_lineage_needs_is_saved_after_a_restart(monkeypatch, room):
    monkeypatch.setattr(tuning, "MOST_KEPT_BYTES", room)
    client, key = finished_with_an_effect(desk := Desk())
    follower = client.submit([key])
    client.change(clients.Release, [key])
    say(desk, "a", report(follower, key, size=SIZE))
    desk.wait(1)
    (desk := desk.restarted()).client(1)
    copies = [(key, 0), (follower, key)]
    desk.worker("a", inventory=[workers.Held(k, k, SIZE, k, b, False) for k, b in copies])
    desk.wait(3)
    assert desk.to_save == [(key, key)]


def test_one_whose_worker_misses_a_restart_is_saved():
    client, key = finished_with_an_effect(desk := Desk())
    follower = client.submit([key])
    client.change(clients.Release, [key])
    say(desk, "a", report(follower, key, size=SIZE))
    desk.wait(1)
    (desk := desk.restarted()).client(1)
    desk.wait(3)
    assert not desk.cluster.recovering
    copies = [(key, 0), (follower, key)]
    desk.worker("a", inventory=[workers.Held(k, k, SIZE, k, b, False) for k, b in copies])
    desk.wait(1)
    assert desk.to_save == [(key, key)]


def test_its_copy_stays_until_the_journal_has_its_save():
    client, key = finished_with_an_effect(desk := Desk())
    follower = client.submit([key])
    client.change(clients.Release, [key])
    say(desk, "a", report(follower, key, size=SIZE))
    desk.wait(1)
    desk.syncing = False
    end_copy(desk, True)
    assert not desk.heard("a", workers.Free)
    desk.syncing = True
    desk.wait(1)
    assert [each.copies for each in desk.heard("a", workers.Free)] == [[(key, key)]]
