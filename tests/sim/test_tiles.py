"""Graphs that are sent as tiles keep every promise, and the simulator would notice otherwise."""

import pytest

from simulator import chaos, tiles
from simulator.clock import Violation


@pytest.mark.parametrize("seed", [*range(6), 27, 81, 482, 1790, 2101, 60832])
def test_a_seed_is_clean(seed):
    chaos.run(tiles.build(seed))


def test_a_member_read_from_the_wrong_place_is_noticed():
    class Reversed(dict):
        def __getitem__(self, checksum):
            return super().__getitem__(checksum)[::-1]

    with pytest.raises(Violation, match="promise 2"):
        for seed in range(6):
            world = tiles.build(seed)
            world.bundles = Reversed()
            chaos.run(world)
