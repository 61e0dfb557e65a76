"""Wide graphs with raising and unseeded tasks keep every promise."""

import pytest

from simulator import chaos, webs


@pytest.mark.parametrize("seed", [*range(6), 14, 27, 81, 482, 1790, 2101, 60832])
def test_a_seed_is_clean(seed):
    chaos.run(webs.build(seed))
