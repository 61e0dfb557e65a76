import asyncio
import os
from types import SimpleNamespace

import pytest

from slackwater.runtime.worker import hindrances
from slackwater.runtime.worker.sightings import Running
from slackwater.system.cores import thread_times
from slackwater.system.gate_page import Page


def measured(monkeypatch, steps):
    """Each step is a tick: its time, the worker's CPU time, and its task's threads' times."""
    state = [0.0, 0.0, {}]
    clocks = SimpleNamespace(monotonic=lambda: state[0], process_time=lambda: state[1])
    monkeypatch.setattr(hindrances, "time", clocks)
    monkeypatch.setattr(hindrances, "thread_times", lambda _: state[2])

    async def ticks():
        watch = hindrances.Hindrances()
        for state[:] in steps:
            news = watch.measure([Running(7, 0, -5.0, 0)])
        return news

    return asyncio.run(ticks())


def test_a_late_tick_is_a_standstill_unless_the_worker_was_busy(monkeypatch):
    assert measured(monkeypatch, [(0, 0, {}), (2.05, 0, {})]).stood == pytest.approx(2.0)
    assert measured(monkeypatch, [(0, 0, {}), (2.05, 2.02, {})]).stood == 0


@pytest.mark.parametrize(("others", "starved"), [(0.0, 0.9), (3.0, 0.0)])
def test_a_task_is_starved_only_if_none_of_its_threads_gets_a_core(monkeypatch, others, starved):
    before, after = {1: (5.0, 1.0), 2: (0.0, 0.0)}, {1: (5.1, 1.9), 2: (others, 0.0)}
    news = measured(monkeypatch, [(1.0, 1.0, before), (2.0, 2.0, after)])
    assert news.starved == {7: pytest.approx(starved)}


def test_the_kernel_tells_each_threads_times():
    ran, waited = thread_times(os.getpid())[os.getpid()]
    assert 0 < ran < 1e5 and waited >= 0


@pytest.mark.parametrize(("dialled", "may_have"), [(0, False), (443, False), (-1, True)])
def test_a_connection_that_no_hook_reads_counts_though_nothing_is_sent(dialled, may_have):
    assert hindrances.may_have_commanded(Page(dialled=dialled)) == may_have
