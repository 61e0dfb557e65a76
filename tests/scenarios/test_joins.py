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


def test_slow_links_are_busy_while_sources_are_made():
    def slow_links(world):
        for host in world.hosts.values():
            host.inward.rate = host.outward.rate = 500e6

    join = run_join(workers=4, parts=300, prepare=slow_links)
    assert join.seconds < 1.15 * join.link_floor


@pytest.mark.parametrize(("pieces", "most_remade"), [(1_000, 0.26), (1_000_000, 0.6)])
def test_a_lost_machine_costs_its_own_sources_and_those_that_moved_early(
    monkeypatch, pieces, most_remade
):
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
    assert 0.1 < run_join(8, 320, machines=4, prepare=lose_a_machine).remade < most_remade
