"""A `retry` that takes the scheduler several turns."""

import pytest

from simulator import chaos, second_thoughts
from simulator.clock import Violation


@pytest.mark.xfail(
    raises=Violation, strict=True, reason="journal/bugs/sliced-retry-repeats-the-failure.md"
)
def test_a_retried_task_does_not_get_the_old_failure_again():
    chaos.run(second_thoughts.build(1_000_022))
