"""A `retry` that takes the scheduler several turns."""

from simulator import chaos, second_thoughts


def test_a_retried_task_does_not_get_the_old_failure_again():
    chaos.run(second_thoughts.build(1_000_022))
