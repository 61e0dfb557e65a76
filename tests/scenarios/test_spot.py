"""Shuffles on machines that keep vanishing in silence."""

from functools import partial

import pytest

from benchmarks.spot import Night, all_with_notice, at_once, disks_crawl, oldest_every, shuffles
from simulator import Faults, chaos, spot
from simulator.store import URL
from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import tuning

JOB = partial(shuffles, parts=64, size=8 * MIB, seconds=1.0)
SPILLING = partial(shuffles, parts=64, size=48 * MIB, seconds=1.0)  # 1.5 times the memory


def test_two_shuffles_end_though_a_machine_is_always_being_lost():
    figures = Night(JOB, partial(oldest_every, 4.0), machines=8).run(limit=90.0)
    assert figures.seconds < 90.0 and figures.losses > 8 and figures.redone < 0.15


@pytest.mark.parametrize(("disk", "store"), [(1_500 * MIB, ""), (900 * MIB, URL)])
def test_they_end_though_the_disks_cannot_hold_both_shuffles_twice(disk, store):
    figures = Night(SPILLING, partial(oldest_every, 6.0), 8, disk, store).run(limit=90.0)
    assert figures.seconds < 90.0 and figures.redone < 0.6


def test_they_end_with_little_room_and_no_store():
    figures = Night(SPILLING, partial(oldest_every, 6.0), 8, 900 * MIB).run(limit=90.0)
    assert figures.seconds < 90.0


@pytest.mark.parametrize("seed", [1, 2])
def test_that_is_no_luck_of_the_seed(seed):
    night = Night(SPILLING, partial(oldest_every, 6.0), 8, 900 * MIB)
    assert night.run(seed=seed, limit=200.0).seconds < 200.0


@pytest.mark.parametrize(("disk", "limit"), [(800 * MIB, 150.0), (900 * MIB, 170.0)])
def test_they_fail_for_want_of_room_rather_than_stand_still_for_ever(monkeypatch, disk, limit):
    """On the larger disks the job first gains for longer."""
    monkeypatch.setattr(tuning, "MOST_SETBACKS", 4)
    monkeypatch.setattr(tuning, "STANDSTILL_SECONDS", 0.0)
    with pytest.raises(AssertionError, match=r"NO_ROOM.*no room for second copies"):
        Night(SPILLING, partial(oldest_every, 4.0), 8, disk).run(limit=limit)


def test_disks_that_slow_down_late_cost_little_more_than_making_their_blocks_again():
    night = Night(SPILLING, partial(disks_crawl, 4, 20.0), 8)
    assert night.run(limit=60.0).seconds < 2.2 * night.run(losing=False).seconds


def test_a_shuffle_outlasts_all_its_workers_in_the_store():
    figures = Night(JOB, partial(all_with_notice, 20.0), 8, store=URL).run()
    assert figures.losses == 8 and figures.redone == 0


def store_fails(how, world, fleet):
    """While the first shuffle is being read from it."""
    faults = {"down": (world.store.fail, 8.0), "damaged": (world.store.harm, 0.2, False)}
    world.after(14.0, *faults.get(how, (fleet.replace, "m0")))


@pytest.mark.parametrize("fault", [None, "down", "damaged", "a proxy is lost"])
def test_shuffles_may_be_larger_than_the_disks_if_there_is_a_store(fault):
    job = partial(shuffles, parts=48, size=48 * MIB, seconds=0.5)  # twice what the workers hold
    figures = Night(job, partial(store_fails, fault), 4, 128 * MIB, URL).run(bool(fault), limit=150)
    assert figures.seconds < 150 and (figures.redone > 0) == (fault not in (None, "down"))


def test_blocks_on_many_slow_disks_are_made_again_as_those_on_one_are():
    figures = Night(SPILLING, partial(disks_crawl, 4, 8.0), 8).run(limit=150.0)
    assert figures.seconds < 150.0 and figures.redone > 0


@pytest.mark.parametrize("seed", [0, 1, chaos.FIRST_STORED_SEED, chaos.FIRST_ZONED_SEED + 1])
def test_promises_hold_in_random_exchanges(seed):
    chaos.run(spot.build(seed))


def _numbers(client):
    tasks = [client.task("number", seconds=0.5) for _ in range(240)]
    client.submit(tasks, tasks)
    yield from client.collect(tasks)


@pytest.mark.parametrize("lost", [3, 8])
def test_tasks_that_only_return_numbers_soon_start_again_after_many_machines_vanish(lost):
    assert Night(_numbers, partial(at_once, lost / 12, 4.0), 12).run(limit=60.0).seconds < 60.0


@pytest.mark.parametrize("is_back", [False, True])
def test_after_two_losses_a_silent_workers_blocks_are_made_again_until_it_is_heard(is_back):
    seen = {}

    def losses(world, fleet):
        def look():
            cluster = world.scheduler.machine.cluster
            asked = {each[2] for each in cluster.decisions if "it is silent" in each[-1]}
            twice = (each.key for each in world.work.tasks.values() if each.finishes > 1)
            seen["lost"], seen["asked"] = cluster.totals.workers_lost, len(asked)
            seen["made"] = sum(each.name in asked for each in cluster.results(twice))

        world.after(0.0, fleet.replace, "m0")
        world.after(2.5, fleet.replace, "m4")
        world.after(7.0, Faults(world).freeze, "m1w0", 1.2 if is_back else None)
        world.after(10.3, look)

    job = partial(shuffles, parts=128, size=32 * MIB, seconds=0.25, rounds=1)
    assert Night(job, losses, machines=4).run(limit=40.0).seconds < 40.0
    assert seen["lost"] == 2 and seen["asked"] > 10
    assert seen["made"] <= 3 if is_back else seen["made"] > 3
