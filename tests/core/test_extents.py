import random
from itertools import pairwise

import pytest

from slackwater.config.limits import MIB, PAGE
from slackwater.core.worker.extents import MOST_PACKED, Extents, footprint, pages_of


@pytest.mark.parametrize("stretched", [PAGE, MIB])
@pytest.mark.parametrize("seed", range(5))
def test_ranges_never_overlap_and_used_counts_their_pages(seed, stretched, monkeypatch):
    monkeypatch.setattr("slackwater.core.worker.extents.LEAST_STRETCHED", stretched)
    rng, extents, live = random.Random(seed), Extents(64 * MIB), {}
    for _ in range(1_500):
        if live and rng.random() < 0.48:
            start = rng.choice(list(live))
            extents.free(start, live.pop(start))
        else:
            size = rng.randint(1, rng.choice([100, PAGE, 2 * MOST_PACKED]))
            live[rng.choice([extents.pack, extents.pack, extents.allocate])(size)] = size
        if rng.random() < 0.05:
            extents.end_run()
            extents.cool(rng.randrange(MIB))
        assert all(a + size <= b for (a, size), (b, _) in pairwise(sorted(live.items())))
        assert extents.used == PAGE * len({p for each in live.items() for p in pages_of(*each)})
    for each in live.items():
        extents.free(*each)
    extents.cool(extents.warm)
    assert extents.allocate(64 * MIB) == 0


@pytest.mark.parametrize("size", [1, 1_100, PAGE // 2 + 1, PAGE + 1, MOST_PACKED - 100])
def test_packed_ranges_take_no_more_than_their_footprints_and_a_page(size):
    extents = Extents(64 * MIB)
    for count in range(1, 1_000):
        extents.pack(size)
        assert extents.used <= count * footprint(size) + PAGE


def test_a_warm_gap_that_is_too_short_is_used_with_the_cold_space_beside_it():
    extents = Extents(1024 * MIB)
    first, _, last = (extents.allocate(size * MIB) for size in (60, 1, 40))
    extents.free(first, 60 * MIB)
    extents.cool(10 * MIB)
    extents.free(last, 40 * MIB)
    assert extents.allocate(55 * MIB) == first + 5 * MIB
    assert extents.allocate(45 * MIB) == last
    assert (extents.warm, extents.used) == (0, 101 * MIB)
