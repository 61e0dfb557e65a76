"""The slots that users' tasks really run in, on simulated workers."""

from dataclasses import replace
from math import inf
from random import Random

import pytest

from benchmarks.placement import GPU
from benchmarks.shares import SCENARIOS, Contest, User, running
from simulator import workloads
from slackwater.core.scheduler.placement import census
from slackwater.core.scheduler.placement.awards import Awards
from slackwater.core.scheduler.placement.dues import Want, level_of
from slackwater.core.scheduler.placement.tuning import KEPT_SECONDS
from slackwater.protocol.clients import Options
from tests.core.desk import Desk


@pytest.mark.parametrize("name", SCENARIOS)
def test_each_user_has_the_slots_that_it_is_due(name):
    contest = SCENARIOS[name]
    if min(user.seconds for user in contest.users) < 0.1:
        contest = replace(contest, settle=4, span=8)
    had, _ = contest.run()
    assert had == pytest.approx([user.due for user in contest.users], rel=0.15, abs=0.08)


@pytest.mark.parametrize("name", ["night-comes", "least", "most"])
def test_they_hold_where_a_census_sees_only_some_workers(name, monkeypatch):
    monkeypatch.setattr(census, "CENSUS_SLOTS", 3)
    test_each_user_has_the_slots_that_it_is_due(name)


def test_the_night_waits_for_only_one_round_of_long_tasks():
    world, took = Contest([User(4, 8)]).start(), []

    def night(client):
        yield from client.ask("set_user", name=client.name, weight=1_000)
        yield from client.sleep(1)
        yield from workloads.compute(client, [client.task("n", seconds=0.2) for _ in range(40)])
        took.append(sum(task.runs for task in world.work.tasks.values() if task.group == "work"))

    world.add_client(night)
    assert world.run_until(lambda: took, 13)
    assert took[0] < 2 * 4  # the four that it found, and those that began as it ran out of tasks


def test_kept_slots_go_back_once_their_user_has_stopped():
    world = Contest([User(4, 1), User(0, 0.05, min_slots=3, chains=1)], span=30).start()
    assert world.run_until(lambda: not world.clients[1].alive, 10)
    world.run_for(KEPT_SECONDS / 2)
    assert running(world)[0] <= 1
    world.run_for(KEPT_SECONDS)
    assert running(world)[0] == 4


def test_a_tenant_keeps_its_workers_without_a_choice_for_each_task(monkeypatch):
    world = Contest([User(8, 0.2), User(16, 0.2, 2)], 6, 4, span=5).start()
    world.run_for(3)
    choices, give = [], Awards.give_slot
    monkeypatch.setattr(Awards, "give_slot", lambda *given: choices.append(1) or give(*given))
    world.run_for(5)  # in which 600 tasks end
    assert running(world).total() == 24 and len(choices) < 60


@pytest.mark.parametrize("seed", range(6))
def test_random_users_finish_and_never_pass_their_most(seed):
    draw = Random(seed)
    kinds = None, None, GPU, Options(workers=["w0", "w1"]), Options(priority=1)
    users = [
        User(
            0.1,
            draw.choice([0.005, 0.1, 0.8]),
            draw.choice([1, 1, 50]),
            min(draw.choice([0, 0, 2, 40]), most or inf),
            most,
            draw.choice(kinds),
            draw.random(),
            parts=draw.choice([0, 6]),
            chains=draw.choice([0, 0, 5]),
        )
        for most in (draw.randint(1, 5), draw.randint(0, 2), 0)
    ]
    world = Contest(users, draw.randint(2, 5), draw.choice([1, 1, 3]), gpus=2, span=0).start(seed)

    def have_ended():
        counts = running(world)
        assert all(counts[at] <= (user.max_slots or inf) for at, user in enumerate(users))
        return not any(client.alive for client in world.clients)

    assert world.run_until(have_ended, 250)
    assert all(client.completed and not client.failures for client in world.clients)


def test_a_most_holds_after_the_scheduler_restarts():
    world = Contest([User(2, 0.3, max_slots=2)]).start()
    world.run_for(2)
    world.scheduler.crash()
    world.restart(world.scheduler.name)
    assert not world.run_until(lambda: running(world)[0] > 2, 15)
    assert running(world)[0] == 2


def test_a_gang_larger_than_its_users_most_fails_by_name():
    desk = Desk()
    desk.worker("w", slots=4)
    client = desk.client(1)
    client.ask("set_user", name="ann", max_slots=2)
    client.batch(*(client.spec(options=Options(gang=(1, 3))) for _ in range(3)))
    desk.wait(1)
    assert ["max_slots of 2" in it.failure.text for it in desk.cluster.tasks.values()] == [True] * 3


def test_the_level_shares_out_every_slot_that_is_wanted():
    draw = Random(0)
    for _ in range(500):
        bounds = [sorted(draw.choices([0, 0, 1, 3, 20], k=2)) for _ in range(draw.randint(1, 6))]
        wants = [Want(draw.choice([0.001, 1, 3, 1e6]), *each) for each in bounds]
        level = level_of(wants, slots := draw.randint(1, 40))
        given = sum(min(max(level * weight, least), most) for weight, least, most in wants)
        least, most = map(sum, zip(*bounds, strict=True))
        assert given == pytest.approx(min(max(slots, least), most), rel=1e-4)


def test_a_user_at_its_least_makes_way_at_the_only_gpu():
    users = [User(1, 1, 0.01, min_slots=1), User(2, 1, delay=3), User(1, 1, options=GPU, delay=6)]
    had = [Contest(users, gpus=1, settle=10, span=10).run(seed)[0][2] for seed in range(4)]
    assert min(had) > 0.5


@pytest.mark.parametrize(("least", "seconds"), [(1, 0.02), (0, 0.02), (0, 0.15), (0, 0.3)])
def test_a_chain_of_brief_tasks_has_its_slot(least, seconds):
    users = [User(3, 0.3), User(1, seconds, min_slots=least, chains=1)]
    had, _ = Contest(users, settle=3, span=4).run()
    assert had[1] > 0.8


def test_a_user_whose_least_is_its_most_makes_way_at_the_only_gpu():
    fixed = User(1, 1, 0.01, min_slots=1, max_slots=1)
    users = [fixed, User(2, 1, delay=3), User(1, 1, options=GPU, delay=6)]
    had = [Contest(users, gpus=1, settle=10, span=10).run(seed)[0] for seed in range(4)]
    assert all(0.9 < own <= 1 and with_gpu > 0.5 for own, _, with_gpu in had)
