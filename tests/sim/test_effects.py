"""Jobs that change the world outside keep the rules of second runs."""

import pytest

from simulator import Violation, chaos, weathers
from simulator.roll_calls import Story


@pytest.mark.parametrize("first", range(0, 120, 30))
def test_the_world_is_left_as_one_machine_would_leave_it(first):
    checked = 0
    for seed in range(first, first + 30):
        world = weathers.build(seed)
        try:
            chaos.run(world)
        except Violation as error:
            error.add_note(f"replay with: python -m simulator --effects --seed {seed} --trace")
            raise
        checked += sum(output.is_due for output in world.outputs)
    assert checked > 20


@pytest.mark.parametrize("seed", [4132, 4276])
def test_a_run_that_began_just_before_the_schedulers_crash_is_not_doubled(seed):
    chaos.run(world := weathers.build(seed))
    assert world.work.finishes > 0


@pytest.mark.parametrize("seed", [25931, 27250])
def test_what_ended_out_of_the_schedulers_sight_is_judged_rightly(seed):
    chaos.run(world := weathers.build(seed))
    assert world.work.finishes > 0


def test_no_scheduler_leads_from_the_past():
    for seed in [*range(300), 993, 7855]:
        Story(seed).run()
