"""Joins as a client plans them, on simulated links and disks."""

import pytest

from simulator import fleet
from simulator.faults import Faults
from simulator.fleet_join import run_join
from slackwater.graph import grids


def test_a_small_fleet_joins_more_than_its_memory_and_sends_or_writes_no_byte_twice():
    join = run_join(workers=4, parts=600)
    assert join.size - 4 * fleet.MEMORY < join.costs.spilled < 0.7 * join.size
    assert join.costs.copied < 1.01 * join.size * 3 / 4


@pytest.mark.parametrize(("pieces", "hops"), [(1_000_000, 1), (1_000, 2)])
def test_a_lost_machine_costs_only_its_own_sources(monkeypatch, pieces, hops):
    def lose_a_machine(world):
        def once_joining():
            if not any(
                t.finishes and t.group.startswith("merge") for t in world.work.tasks.values()
            ):
                return world.after(0.2, once_joining)
            for name in "w1", "w5":
                Faults(world).crash(name)

        once_joining()

    monkeypatch.setattr(grids, "PIECES_A_MACHINE", pieces)
    assert bool(grids.grid_for(284, 284, lambda: (8, 4), False)) == (hops == 2)
    join = run_join(8, 320, machines=4, prepare=lose_a_machine)
    assert 0.2 < join.remade < 0.28
    assert join.costs.copied < 0.85 * join.size
