"""Workers' windows while the scheduler of a large cluster answers late."""

import pytest
from scenarios.stage import Stage

from simulator import shapes
from slackwater.config.limits import MIB
from slackwater.core.scheduler import machine
from slackwater.core.scheduler.placement import windows


def deepest_window(monkeypatch, late, workers=6):
    """Of tasks that take half a second, and whose results are too large for a long window."""
    monkeypatch.setattr(windows, "MANY_WORKERS", 6)
    monkeypatch.setattr(machine, "time_round_trip", lambda it, _: windows.time_round_trip(it, late))
    stage, depths = Stage(0), []
    for index in range(workers):
        stage.add_worker(f"w{index}", slots=1)

    def program(client):
        reads = [client.task("read", size=30 * MIB, seconds=0.5) for _ in range(20 * workers)]
        yield from shapes.finish(client, reads)

    def has_ended():
        depths.extend(len(each.assigned) for each in stage.cluster.workers.values())
        return client.completed

    stage.run_for(1)
    client = stage.add_client(program)
    assert stage.run_until(has_ended, 60)
    return max(depths)


def test_a_window_holds_the_work_of_one_round_trip(monkeypatch):
    assert deepest_window(monkeypatch, late=2.0) == 5


@pytest.mark.parametrize(("late", "workers"), [(0.1, 6), (2.0, 5)])
def test_it_stays_short_with_a_prompt_scheduler_or_few_workers(monkeypatch, late, workers):
    assert deepest_window(monkeypatch, late, workers) == 2
