"""Actors in the simulator: their rules hold, and each is missed if it is switched off."""

import re

import pytest

from simulator import Faults, Violation, World, actors, chaos
from simulator.work import Habits
from slackwater.core.scheduler.base.leases import Leases
from slackwater.core.scheduler.tasks.once import Once
from slackwater.core.worker.processes.pool import Pool
from slackwater.protocol.clients import Detach


@pytest.mark.parametrize("seed", range(12))
def test_the_rules_hold(seed):
    chaos.run(actors.build(seed))


def test_an_actor_outlasts_a_scheduler_whose_roster_lacks_its_worker(monkeypatch):
    def program(client):
        habits = Habits(stays=True)
        home = client.task("actor", habits=habits, options=actors.MAKING)
        calls.extend(client.task("call", [home], 16, 20.0, options=actors.CALLING) for _ in "ab")
        client.submit([home, *calls], [home, *calls])
        assert (yield from client.collect(calls)) is None

    monkeypatch.setattr(Leases, "is_listed", lambda *_: False)
    world, calls = World(1), []
    for name in "abcd":
        world.add_worker(name)
    world.add_client(program)
    assert world.run_until(lambda: any(each.runs for each in calls), 10)
    world.run_for(2)
    busy = {each.worker for each in calls}
    Faults(world).crash("scheduler", 0.5)
    Faults(world).freeze(next(name for name in "abcd" if name not in busy), 15)
    world.run()


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "expected"),
    [
        (Pool, "keeper_for", lambda *_: None, "outside the process"),
        (Once, "objection", lambda *_: None, "began again"),
        (actors, "Detach", lambda seq, _: Detach(seq, []), "never ran"),
    ],
)
def test_a_missing_rule_is_found(owner, name, replacement, expected, monkeypatch):
    monkeypatch.setattr(owner, name, replacement)
    for seed in range(30):
        try:
            chaos.run(actors.build(seed))
        except Violation as violation:
            if re.search(expected, str(violation)):
                return
    pytest.fail("no seed showed it")
