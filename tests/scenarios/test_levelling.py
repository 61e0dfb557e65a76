"""A machine that slows down once it holds its part of the night."""

from collections import Counter
from functools import partial

import pytest
from scenarios.stage import Stage, on

from benchmarks.placement import PACE
from simulator import Faults, World, fleet_lake, shapes
from slackwater.config.limits import GIB, MIB
from slackwater.core.scheduler.placement import levelling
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
    monkeypatch.setattr(levelling, "LINK_TASKS", 0)  # so that a link rests between two parts
    assert levelled.crossed_mib > 1.1 * fleet_lake.run_night(machines=3).crossed_mib
    monkeypatch.setattr(Levelling, "tick", lambda _: None)
    assert levelled.scored < 0.98 * fleet_lake.run_night(machines=3).scored


@pytest.mark.parametrize(
    ("counts", "slowed", "seconds"),
    [
        ((70, 90, 90, 90, 140, 140, 140), {}, 6.0),  # all are found late at once
        ((100, *[130] * 6), {"w4": 1.4, "w5": 1.7, "w6": 2.0}, 8.0),  # or each in its turn
    ],
)
def test_one_early_machine_is_sent_no_more_than_its_link_carries(counts, slowed, seconds):
    stage, scores = Stage(0, link_rate=2e6), []
    for index in range(7):
        stage.add_worker(f"w{index}", f"m{index}", 2 * GIB, slots=4)
    stage.run_for(1)
    stage.cluster.network_rate = 2e6  # as earlier copies would have shown

    def program(client):
        homes = [f"w{index}" for index, count in enumerate(counts) for _ in range(count)]
        parts = [client.task("read", size=8 * MIB, options=on(each)) for each in homes]
        client.submit(parts, parts)
        yield from client.wait(parts)
        for name, times in slowed.items():
            stage.cause.slow_tasks(name, times)
        scores.extend(client.task("score", [each], seconds=0.4) for each in parts)
        yield from shapes.finish(client, scores)

    stage.add_client(program)
    assert stage.run_until(lambda: scores, 60)
    stage.run_for(seconds)  # so no worker is idle yet
    tasks = [each for each in stage.cluster.tasks.values() if each.worker and each.deps]
    awaited = Counter(each.worker for each in tasks if each.deps[0].key not in each.worker.held)
    assert 0 < max(awaited.values()) <= 2
