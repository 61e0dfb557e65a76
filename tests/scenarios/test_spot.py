"""Shuffles on machines that keep vanishing in silence."""

from functools import partial

import pytest

from benchmarks.spot import Night, oldest_every, shuffles
from simulator import chaos, spot
from slackwater.config.limits import MIB

JOB = partial(shuffles, parts=64, size=8 * MIB, seconds=1.0)


def test_two_shuffles_end_though_a_machine_is_always_being_lost():
    figures = Night(JOB, partial(oldest_every, 4.0), machines=8).run(limit=90.0)
    assert figures.seconds < 90.0 and figures.losses > 8 and figures.redone < 0.3


@pytest.mark.parametrize("seed", [0, 1, 3])
def test_promises_hold_in_random_exchanges(seed):
    chaos.run(spot.build(seed))
