"""What a task is expected to need, when its siblings' needs differ."""

import pytest

from slackwater.core.state.needs import Needs


@pytest.mark.parametrize(
    ("one_in", "seconds", "usual"),
    [(100, 0.3, 10), (2, 0.3, 10), (1, 0.3, 400), (100, 60, 10), (20, 60, 10), (4, 60, 400)],
)
def test_heavy_tasks_are_planned_for_if_nearly_all_are_or_many_are_long(one_in, seconds, usual):
    needs = Needs()
    for task in range(201):
        needs.learn(*((10, 0.3) if task % one_in else (400, seconds)))
    assert (needs.usual, needs.most) == (usual, 400)


def test_needs_that_are_alike_count_as_the_largest():
    needs = Needs()
    for need in 100, 120, 90, 110:
        needs.learn(need, 0.3)
    assert needs.usual == 120


def test_only_the_large_tasks_say_how_long_a_need_takes_to_show():
    needs = Needs()
    for need, seconds in (700, 2), (60, 500), (400, 70), (700, 3):
        needs.learn(need, seconds)
    assert needs.longest == 70
