"""A set keeps its members when their class, which goes by value, refers to the set."""

import dataclasses

import pytest


@pytest.mark.parametrize("is_named", [False, True])
def test_a_set_that_its_members_method_names_arrives_whole(fleet, is_named):
    walls = set()
    named = walls if is_named else set()

    @dataclasses.dataclass(frozen=True)
    class Cell:
        x: int
        y: int

        def is_wall(self):
            return self in named

    walls.update(Cell(x, y) for x in range(9) for y in range(9))
    walls.remove(Cell(1, 1))
    assert fleet.start(1).submit(len, walls).result(60) == 80
