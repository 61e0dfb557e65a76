"""Joins as a client plans them, on simulated links and disks."""

from random import Random

import pytest

from simulator import fleet
from simulator.faults import Faults
from simulator.fleet_join import run_join
from slackwater.graph import grids


def test_a_small_fleet_joins_more_than_its_memory_and_sends_or_writes_no_byte_twice():
    join = run_join(workers=4, parts=600)
    assert join.size - 4 * fleet.MEMORY < join.costs.spilled < 0.7 * join.size
    assert join.costs.copied < 1.01 * join.size * 3 / 4


def losing(names):
    """Crashes these workers once the first output has been joined."""

    def once_joining(world):
        if not any(t.finishes and t.group.startswith("merge") for t in world.work.tasks.values()):
            return world.after(0.2, once_joining, world)
        for name in names:
            Faults(world).crash(name)

    return once_joining


@pytest.mark.parametrize(("pieces", "hops"), [(1_000_000, 1), (1_000, 2)])
def test_a_lost_machine_costs_only_its_own_sources(monkeypatch, pieces, hops):
    monkeypatch.setattr(grids, "PIECES_A_MACHINE", pieces)
    assert bool(grids.grid_for(284, 284, lambda: (8, 4))) == (hops == 2)
    join = run_join(8, 320, machines=4, prepare=losing(["w1", "w5"]))
    assert 0.2 < join.remade < 0.28
    assert join.costs.copied < 0.85 * join.size


@pytest.mark.parametrize(("workers", "machines", "sites"), [(72, 12, 12), (128, 128, 64)])
def test_past_64_workers_a_lost_machine_costs_only_its_sites_sources(workers, machines, sites):
    lost = [f"w{at}" for at in range(1, workers, machines)]
    join = run_join(workers, 9 * workers, machines=machines, prepare=losing(lost))
    assert 0 < join.remade < 1.5 / sites


@pytest.mark.parametrize("seed", range(6))
def test_a_wide_join_is_right_whatever_befalls_its_sites(seed):
    """The world checks every result against what its inputs should have made."""

    def plan_faults(world):
        random, faults = Random(seed), Faults(world)
        for name in random.sample(sorted(world.workers), 12):
            fault, *arguments = random.choice(
                [
                    (faults.crash,),
                    (faults.crash, 1.0),
                    (faults.freeze, 1.0),
                    (faults.reset,),
                    (faults.terminate,),
                    (faults.kill_task_process,),
                    (faults.slow_tasks, 20.0),
                ]
            )
            faults.later(random.uniform(2.0, 4.0), fault, name, *arguments)
        faults.later(random.uniform(2.0, 6.0), faults.crash, "scheduler", 0.5)

    machines = (1, 8, 72)[seed % 3]
    assert run_join(72, 500, seed, machines=machines, prepare=plan_faults).remade > 0
