"""A marked result of any size is saved, within its user's room and the cluster's."""

import pytest

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.base.events import Copied, DiskState
from slackwater.protocol import clients

from .desk import Desk
from .test_keeping import lose, report, runs, say


def started(**settings):
    desk = Desk(**{"saved_per_user": 256 * MIB} | settings)
    desk.worker("a", slots=64, memory_limit=1 << 40)
    return desk, desk.client(1)


def writes(desk, client, size):
    """One of a group of its own finishes. Returns its key."""
    spec = client.spec()
    client.change(clients.Submit, spec.key % 1000, "job", 0, [spec.name], [spec], [spec.key])
    say(desk, "a", report(spec.key, size=size, had_effect=True))
    return spec.key


def saved(desk):
    """Ends every save, and returns their keys."""
    keys = []
    while desk.to_save:
        keys.append(desk.to_save.pop(0)[0])
        desk.handle(Copied(keys[-1], True))
    desk.wait(1)
    return keys


def test_its_future_and_its_takers_wait_and_it_never_runs_again():
    desk, client = started()
    taker = client.submit([key := client.submit()])
    say(desk, "a", report(key, size=100 * MIB, had_effect=True))
    desk.wait(1)
    assert runs(desk, "a") == [key] and not client.heard(clients.Finished)
    assert saved(desk) == [key]
    assert runs(desk, "a") == [key, taker]
    assert client.heard(clients.Finished) == [clients.Finished([key])]
    desk.worker("b", process=2)
    lose(desk, "a")
    assert runs(desk, "b") == [taker]


def test_a_users_room_outlasts_a_restart_and_returns_with_each_forgotten_task():
    desk, client = started(saved_per_user=10 * MIB)
    first, second, _ = (writes(desk, client, 4 * MIB) for _ in range(3))
    assert saved(desk) == [first, second]
    assert desk.restarted().cluster.users["ann"].saved == 8 * MIB
    client.change(clients.Release, [first])
    desk.wait(1)
    assert [writes(desk, client, 4 * MIB)] == saved(desk)


def test_large_results_leave_small_ones_their_room():
    desk, client = started()
    assert [writes(desk, client, size) for size in (256 * MIB, 256 * KIB)] == saved(desk)


def test_all_users_together_have_a_limit():
    desk, _ = started(saved_total=10 * MIB)
    keys = [writes(desk, desk.client(n, f"user {n}"), 4 * MIB) for n in (2, 3, 4)]
    assert saved(desk) == keys[:2]


def test_three_quarters_of_the_disk_stay_free():
    desk, client = started()
    desk.handle(DiskState(100 * MIB, ""))
    assert [writes(desk, client, 15 * MIB) for _ in range(2)][:1] == saved(desk)


@pytest.mark.parametrize(
    ("tasks", "options", "count"), [(5, None, 5), (6, None, 0), (6, clients.Options(once=True), 5)]
)
def test_a_group_is_saved_whole_or_not_at_all_unless_it_is_declared(tasks, options, count):
    desk, client = started(saved_per_user=10 * MIB)
    client.batch(*(specs := [client.spec(options=options) for _ in range(tasks)]))
    for spec in specs:
        say(desk, "a", report(spec.key, size=2 * MIB, had_effect=True))
    assert len(saved(desk)) == count


def test_what_a_group_is_given_later_is_judged_afresh():
    desk, client = started(saved_per_user=10 * MIB)
    for size in 11 * MIB, MIB:
        say(desk, "a", report(key := client.submit(), size=size, had_effect=True))
    assert saved(desk) == [key]


def test_a_small_save_does_not_queue_behind_large_ones():
    desk, client = started()
    for _ in range(20):
        writes(desk, client, 2 * MIB)
    small = writes(desk, client, 2 * KIB)
    assert len(desk.to_save) == 5 and desk.to_save[-1][0] == small
    assert len(saved(desk)) == 21


@pytest.mark.parametrize("room", [0, 10 * MIB])
def test_one_that_could_not_be_saved_is_made_again(room):
    desk, client = started(saved_per_user=room)
    key = writes(desk, client, MIB)
    while desk.to_save:
        desk.handle(Copied(desk.to_save.pop()[0], False))
        desk.wait(1)
    desk.wait(1)
    assert client.heard(clients.Finished) == [clients.Finished([key])]
    desk.worker("b", process=2)
    lose(desk, "a")
    assert runs(desk, "b") == [key]


def test_so_is_one_whose_report_comes_late_and_without_its_copy():
    desk, client = started()
    key = client.submit()
    desk.wait(1)
    (desk := desk.restarted()).client(1)
    done = report(key, had_effect=True)
    desk.worker("a", recent=[(key, key, 0, 0)], reports=[done])
    desk.wait(6)
    assert desk.cluster.tasks[key].has_effect and runs(desk, "a") == [key]


@pytest.mark.parametrize(("size", "is_short"), [(30 * MIB, False), (100 * MIB, True)])
def test_what_came_of_one_takes_its_place_only_if_the_room_is_running_short(size, is_short):
    desk, client = started()
    part = client.submit([table := writes(desk, client, size)])
    assert saved(desk) == [table]
    client.change(clients.Release, [table])
    say(desk, "a", report(part, table, size=MIB))
    desk.wait(1)
    assert saved(desk) == [part] * is_short
