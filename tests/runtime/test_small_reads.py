import pytest

from slackwater.config.limits import MIB
from slackwater.runtime.worker.rates import Rate, SmallReads


@pytest.mark.parametrize(("before", "seen", "after"), [(3, 50, 3), (500, 100, 500), (500, 10, 10)])
def test_small_reads_change_a_disks_rate_only_to_show_a_collapse(before, seen, after):
    (rate := Rate()).add(before * MIB // 10, 0.1)
    reads = SmallReads(rate)
    for _ in range(100):
        reads.add(seen * MIB // 10, 0.1)
    assert round(rate.value / MIB) == after
