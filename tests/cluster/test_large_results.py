"""Results in huge pages, among small ones, on workers that spill and fetch both."""

import random

from slackwater import wait
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig


def test_large_and_small_results_take_each_others_space_and_stay_whole():
    rng, sizes = random.Random(1), [1, 3, 7, 67, 90, 140]
    expected = {mib: chores.digest(chores.make("array", mib)) for mib in sizes}
    with Rig(2, slots=2, cap=640 * MIB) as rig:
        kept = []
        for _ in range(4):
            made = [(mib, rig.on(rng.choice("01"), chores.make, "array", mib)) for mib in sizes]
            kept += made
            wait([future for _, future in made])
            read = rng.sample(kept, 6)
            digests = [rig.on(rng.choice("01"), chores.digest, future) for _, future in read]
            assert rig.client.gather(digests) == [expected[mib] for mib, _ in read]
            del kept[rng.randrange(len(kept))]
        assert rig.total("bytes_spilled") and rig.total("bytes_copied")
        assert rig.total("tasks_recomputed") == 0
