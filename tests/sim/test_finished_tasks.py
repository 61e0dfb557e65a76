"""A task whose user has heard that it finished never changes the world again."""

import re

import pytest

from simulator import Violation, chaos, weathers
from slackwater.core.scheduler.tasks import runs
from slackwater.protocol.base import Fence

SEEDS = range(weathers.FIRST_LOSS_SEED, weathers.FIRST_LOSS_SEED + 20)


def test_writers_that_lose_their_results_leave_the_world_as_it_was():
    replayed = 0
    for seed in SEEDS:
        try:
            chaos.run(world := weathers.build(seed))
        except Violation as error:
            error.add_note(f"replay with: python -m simulator --effects --seed {seed} --trace")
            raise
        replayed += sum(bool(each.deed and each.was_fenced) for each in world.work.tasks.values())
    assert replayed > 5


@pytest.mark.parametrize(
    ("most", "expected"),
    [(Fence.NONE, "changed the world after it had finished"), (Fence.ON, "a replay would do")],
)
def test_a_weaker_fence_is_found(most, expected, monkeypatch):
    fence_of = runs.fence_of
    monkeypatch.setattr(runs, "fence_of", lambda *of: min(fence_of(*of), most))
    for seed in SEEDS:
        try:
            chaos.run(weathers.build(seed))
        except Violation as violation:
            if re.search(expected, str(violation)):
                return
    pytest.fail("no seed showed it")
