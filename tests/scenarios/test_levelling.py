"""A machine that slows down once it holds its part of the night."""

from functools import partial

from benchmarks.placement import PACE
from simulator import Faults, World, fleet_lake, shapes
from slackwater.config.limits import GIB, MIB
from slackwater.core.scheduler.placement.levelling import Levelling


def second_phase():
    world = World(0, None, PACE, link_rate=20e6)
    for index in range(3):
        world.add_worker(f"w{index}", f"m{index}", 2 * GIB, slots=4)
    world.run_for(1.1)
    client = world.add_client(partial(shapes.nightly, parts=2_400, size=MIB, step=0.016))
    world.run_for(0.1)
    model = next(task for task in world.work.tasks.values() if task.group == "model")
    assert world.run_until(lambda: model.finishes, 100)
    began = world.clock.now
    Faults(world).slow_tasks("w0", 1.67)
    assert world.run_until(lambda: client.completed, 100) and not client.failures
    return world.clock.now - began


def test_its_backlog_moves_while_the_others_are_still_busy(monkeypatch):
    levelled = second_phase()
    monkeypatch.setattr(Levelling, "tick", lambda _: None)
    assert levelled < 0.96 * second_phase()


def test_a_machine_gives_large_parts_though_each_of_its_workers_has_few(monkeypatch):
    monkeypatch.setattr(fleet_lake, "DRIFT", 0.3)
    levelled = fleet_lake.run_night(machines=3)
    monkeypatch.setattr(Levelling, "tick", lambda _: None)
    assert levelled.scored < 0.98 * fleet_lake.run_night(machines=3).scored
