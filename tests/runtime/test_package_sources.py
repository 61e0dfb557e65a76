"""Who is told to fetch a package from whom."""

import random
from collections import Counter

import pytest

from slackwater.runtime.scheduler.package_sources import SCHEDULER, Seeker, Spread


def spread_to(addresses, fails=lambda: False):
    """Returns each worker's source, and the rounds that it took."""
    spread, told, sources, rounds = Spread(lambda _: True), [], {}, 0

    def seek(address, failures):
        seeker = Seeker(address, failures, lambda _: told.append(seeker))
        spread.begin(seeker)

    for each in addresses:
        seek(each, 0)
    while fetching := told.copy():
        told.clear()
        rounds += 1
        for seeker in fetching:
            if fails():
                spread.end(seeker, False)
                seek(seeker.address, seeker.failures + 1)
            else:
                assert seeker.source == SCHEDULER or seeker.source in sources
                sources[seeker.address] = seeker.source
                spread.end(seeker, True)
    return sources, rounds


@pytest.mark.parametrize("machines", [1, 50, 2_000])
def test_two_thousand_workers_cost_the_scheduler_two_copies_and_a_machine_one(machines):
    sources, rounds = spread_to([f"m{n % machines}:{n}" for n in range(2_000)])
    assert len(sources) == 2_000 and rounds <= 12
    assert Counter(sources.values())[SCHEDULER] <= 2
    assert sum(to.split(":")[0] != of.split(":")[0] for to, of in sources.items()) == machines


@pytest.mark.parametrize("seed", range(20))
def test_no_failure_leaves_a_worker_waiting(seed):
    rng = random.Random(seed)
    addresses = [f"m{rng.randrange(8)}:{n}" for n in range(60)]
    assert spread_to(addresses, lambda: rng.random() < 0.5)[0].keys() == set(addresses)
