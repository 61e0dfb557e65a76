"""The rate that a worker reports for its disk."""

from types import SimpleNamespace

from slackwater.config.limits import MIB
from slackwater.runtime.worker.rates import Rate


def test_a_write_that_is_overdue_counts_before_it_ends(monkeypatch):
    now, rate = 0.0, Rate()
    monkeypatch.setattr(
        "slackwater.runtime.worker.rates.time", SimpleNamespace(monotonic=lambda: now)
    )
    rate.add(8 * MIB, 1 / 128)
    with rate.awaiting(8 * MIB, now):
        now = 2.0
        assert rate.value == 1024 * MIB
        now = 8.0
        assert rate.value == MIB
    assert rate.value == 1024 * MIB
