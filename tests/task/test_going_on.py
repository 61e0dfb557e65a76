"""When a process takes its next task from the board, and when it waits for the worker."""

import os
import pickle

import pytest
from task.fake_worker import step

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Offer
from slackwater.protocol.observing import Timed
from slackwater.protocol.slots import Execute


def returns():
    return "first"


def prints():
    print("which must reach the worker before the outcome does")


def leaves_much():
    os.cached = b"x" * (40 * MIB)


def raises():
    raise ValueError


def follows():
    return "second"


@pytest.mark.parametrize(
    ("first", "suit", "goes_on"),
    [
        (returns, 1, True),
        (returns, 2, False),
        (prints, 1, False),
        (leaves_much, 1, False),
        (raises, 1, False),
    ],
)
def test_it_goes_on_only_if_the_worker_has_nothing_to_decide(worker, first, suit, goes_on):
    worker.run(returns)  # for its imports
    worker.board.heard(0, len(worker.heard) + 2)
    order = Execute(8, pickle.dumps([step(follows)]), [], 0, 0, 0, suit=1)
    worker.board.offer(Offer([(1, order)], [1]))
    worker.run(first, suit=suit, most_held=worker.held + 30 * MIB)
    goes_on &= not worker.needs(Timed)  # as on a slow machine
    assert worker.board.withdraw(1) != goes_on
    assert len(worker.board.collect()) == goes_on
