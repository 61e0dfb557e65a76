"""Nothing is forgotten or delivered until it is on record, and the simulator sees if it is."""

import re

import pytest

from simulator import Violation, chaos, stalls
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.tasks.bad_news import BadNews
from slackwater.core.scheduler.tasks.good_news import GoodNews
from slackwater.core.scheduler.workers.recording import Recording
from slackwater.core.worker import reports


@pytest.fixture(autouse=True)
def short_memories(monkeypatch):
    monkeypatch.setattr(reports, "RECENT_RESULTS", 2)
    monkeypatch.setattr(reports, "MOST_UNRECORDED_BYTES", 64 * reports.REPORT_BYTES)


def answer_at_once(self, worker, question):
    self._answer({worker: question})


@pytest.mark.parametrize("seed", range(24))
def test_no_task_that_has_ended_runs_again(seed, monkeypatch):
    if seed % 2:  # as by a leader that has yet to notice its successor
        monkeypatch.setattr(Engine, "_may_send", True)
    chaos.run(stalls.build(seed))


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "expected"),
    [
        (Recording, "asked", answer_at_once, "had finished, and that was forgotten"),
        (reports.Reports, "add_error", lambda *_: None, "had raised, and that was forgotten"),
        (GoodNews, "_may_tell", lambda *_: True, "told of count.* too soon"),
        (BadNews, "_is_unstored", lambda *_: False, "told of flaky.* too soon"),
    ],
)
def test_a_missing_rule_is_found(owner, name, replacement, expected, monkeypatch):
    monkeypatch.setattr(owner, name, replacement)
    for seed in range(200):
        try:
            chaos.run(stalls.build(seed))
        except Violation as violation:
            if re.search(expected, str(violation)):
                return
    pytest.fail("no seed showed it")
