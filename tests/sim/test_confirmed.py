"""What is called safe is safe, a restore repeats nothing, and `retry` and `cancel` do what they
say. The simulator sees it if any of those rules is switched off."""

import re

import pytest

from simulator import Violation, chaos, restores, safety, second_thoughts
from simulator.faults import Faults
from simulator.world import World
from slackwater.core.replicas.orders import Orders
from slackwater.core.scheduler.clients.clients import Clients
from slackwater.core.scheduler.storing import Storing
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.once import Once
from slackwater.core.scheduler.tasks.outcomes import Outcomes
from slackwater.core.scheduler.tasks.restored import Restored
from slackwater.core.state.attempts import NOTING, SENT
from slackwater.core.state.facts import Begun, Fact
from slackwater.core.worker.departure import Departure
from slackwater.protocol.clients import Options


def nothing(*_):
    return ()


def unfence(self, task, hold_back=Restored.hold_back):
    if self._cluster.begun.get(task.key) == Begun.RESUMED:
        self._facts.record(task.result, Fact.BEGUN, Begun.NOT)
    hold_back(self, task)


@pytest.mark.parametrize("scenario", [safety, restores, second_thoughts])
@pytest.mark.parametrize("seed", range(12))
def test_the_rules_hold(scenario, seed):
    chaos.run(scenario.build(seed))


@pytest.mark.parametrize("stage", [NOTING, SENT])
def test_a_gang_outlasts_a_link_that_breaks_before_its_ranks_arrive(stage):
    def has_rank():
        worker = world.scheduler.machine.cluster.workers.get("a")
        return worker and any(run.stage == stage for run in worker.runs.values())

    def program(client):
        ranks = [client.task("rank", options=Options(gang=(1, 2))) for _ in range(2)]
        client.submit(ranks, ranks)
        assert (yield from client.collect(ranks)) is None

    world = World(1)
    world.journal.sync_seconds = 0.5
    world.add_worker("a"), world.add_worker("b"), world.add_client(program)
    assert world.run_until(has_rank, 10)
    Faults(world).reset("a")
    world.run()


@pytest.mark.parametrize(
    ("scenario", "owner", "name", "replacement", "expected"),
    [
        (safety, Storing, "_published_keys", nothing, "says that all is stored"),
        (safety, Orders, "_gather", nothing, "copies when `replicate` returned"),
        (safety, Orders, "tick", nothing, "copies long after a loss"),
        (safety, Departure, "_is_wanted", lambda *_: False, "is not in its spill folder"),
        (restores, Restored, "hold_back", nothing, "though nobody asked"),
        (restores, Restored, "hold_back", unfence, "with no fence"),
        (restores, Once, "folder_is_old", nothing, "is marked once, and began again"),
        (restores, Clients, "is_suspended", nothing, "a revoked token works"),
        (second_thoughts, Failures, "retrying", nothing, "not its value, after a retry"),
        (second_thoughts, Lifecycle, "cancel", nothing, "began though cancelled"),
        (second_thoughts, Failures, "cancel_failed", nothing, "began though cancelled"),
        (second_thoughts, Outcomes, "_may_retry", lambda *_: True, "began again unasked"),
    ],
)
def test_a_missing_rule_is_found(scenario, owner, name, replacement, expected, monkeypatch):
    monkeypatch.setattr(owner, name, replacement)
    for seed in range(30):
        try:
            chaos.run(scenario.build(seed))
        except Violation as violation:
            if re.search(expected, str(violation)):
                return
    pytest.fail("no seed showed it")
