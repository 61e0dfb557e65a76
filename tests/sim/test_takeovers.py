"""Takeovers in the simulator, and proof that it notices when the rules of succession are broken."""

import pytest

from simulator import Violation, chaos, takeovers
from slackwater.core.scheduler.leadership import succession
from slackwater.core.scheduler.leadership.succession import Step, Term
from slackwater.core.scheduler.tasks.batches import Batches


def test_random_takeovers_lose_nothing():
    worlds = list(map(takeovers.build, range(10)))
    for world in worlds:
        chaos.run(world)
    assert sum(world.etcd.terms - 1 for world in worlds) >= 10
    assert sum(world.warm_takeovers for world in worlds) >= 4


def test_a_job_finishes_through_the_retry_of_a_later_one():
    chaos.run(world := takeovers.build(76762))
    assert world.retried


def lead_from_any_disk(*arguments, next_step=succession.next_step):
    return Step.CAMPAIGN if (step := next_step(*arguments)) is Step.BEHIND else step


BREAKAGES = {
    "an old disk leads": (succession, "next_step", lead_from_any_disk, "forgot work"),
    "no fencing": (Term, "confirmed", lambda term, _: term._stored, "successor|forgot work"),
    "a standby keeps deleted batches": (Batches, "drop", lambda *_: None, "a standby's"),
}


@pytest.mark.parametrize("breakage", BREAKAGES)
def test_random_seeds_find_a_broken_succession(breakage, monkeypatch):
    owner, name, replacement, expected = BREAKAGES[breakage]
    monkeypatch.setattr(owner, name, replacement)
    for seed in range(300):
        try:
            chaos.run(takeovers.build(seed))
        except Violation as violation:  # any other symptom is as good a catch, but proves less
            if any(words in str(violation) for words in expected.split("|")):
                return
    pytest.fail("no seed showed it")
