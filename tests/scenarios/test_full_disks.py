"""A few machines have far less room on disk than most."""

from functools import partial

from scenarios.stage import Stage

from simulator import shapes
from slackwater.config.limits import GIB, MIB
from slackwater.core.state import speeds


def night(small_disks):
    stage = Stage(0)
    for index in range(8):
        room = 200 * MIB if index < small_disks else 8 * GIB
        stage.add_worker(f"w{index}", f"m{index}", 256 * MIB, slots=1, spill_limit=room)
    stage.run_for(1)
    client = stage.add_client(partial(shapes.nightly, parts=240, size=16 * MIB, step=0.2))
    assert stage.run_until(lambda: client.completed, 300) and not client.failures
    return stage


def test_results_that_are_kept_go_elsewhere_before_those_disks_are_full(monkeypatch):
    spared = night(small_disks=2)
    monkeypatch.setattr(speeds, "far_fuller", lambda _: {})
    filled = night(small_disks=2)
    assert spared.totals.paused_seconds < filled.totals.paused_seconds / 10
    assert spared.clock.now < filled.clock.now
