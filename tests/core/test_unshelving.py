"""Shelved inputs of tasks that run again are read back by batch, and travel in their runs."""

import pytest
from core.desk import Desk

from simulator.work import checksum_of
from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.events import Closed, Unshelved, WorkerSpoke
from slackwater.core.scheduler.tasks.unshelving import READS_AT_ONCE
from slackwater.protocol.base import basis_of
from slackwater.protocol.clients import Release
from slackwater.protocol.workers import Done, Run


def record(key):
    return key.to_bytes(8) * 25


def finish_all(desk, name):
    """Returns the runs. A task with no input makes a small record, and any other a large result."""
    finished = []
    while runs := desk.heard(name, Run):
        desk.mail[name].clear()
        finished += runs
        for run in runs:
            data = record(run.key)
            basis = basis_of(each.checksum for each in run.inputs)
            done = Done(run.key, run.key, MIB, checksum_of(data), basis, 0.1)
            if not run.inputs:
                done.size, done.data = len(data), data
            desk.handle(WorkerSpoke(name, [done]))
    return finished


def lose_what_records_made(monkeypatch, batches):
    monkeypatch.setattr(tuning, "SHELVING_TASKS", 0)
    (desk := Desk()).worker("a")
    ann, records, loaded = desk.client(1), [], []
    for _ in range(batches):
        ann.batch(*(specs := [ann.spec() for _ in range(3)]))
        records += [spec.key for spec in specs]
        loaded += [ann.submit([spec.key]) for spec in specs]
    finish_all(desk, "a")
    ann.change(Release, records)
    desk.wait(1)
    assert all(result.is_shelved for result in desk.cluster.results(records))
    desk.worker("b", process=2)
    desk.handle(Closed("a"))
    desk.wait(6)
    return desk, ann, records, loaded


def test_each_batch_is_read_once_and_its_results_travel_in_the_runs(monkeypatch):
    desk, _, records, _ = lose_what_records_made(monkeypatch, batches=READS_AT_ONCE + 2)
    assert len(desk.to_unshelve) == READS_AT_ONCE and not desk.heard("b", Run)
    for copies in desk.to_unshelve:  # grows as we go
        desk.handle(desk.journal.unshelve(copies))
    assert list(map(len, desk.to_unshelve)) == [3] * (READS_AT_ONCE + 2)
    inputs = {each.key: each.data for run in finish_all(desk, "b") for each in run.inputs}
    assert inputs == {key: record(key) for key in records}
    desk.wait(1)
    assert all(result.is_shelved for result in desk.cluster.results(records))


def test_after_a_read_that_fails_workers_fetch_them(monkeypatch):
    desk, _, records, _ = lose_what_records_made(monkeypatch, batches=1)
    desk.handle(Unshelved(desk.to_unshelve[0], {}))
    inputs = {each.key: each.data for run in finish_all(desk, "b") for each in run.inputs}
    assert inputs == dict.fromkeys(records)


@pytest.mark.parametrize("is_read", [True, False])
def test_results_may_be_forgotten_while_they_are_read(monkeypatch, is_read):
    desk, ann, _, loaded = lose_what_records_made(monkeypatch, batches=1)
    copies = desk.to_unshelve[0]
    answer = desk.journal.unshelve(copies) if is_read else Unshelved(copies, {})
    ann.change(Release, loaded)
    desk.wait(1)
    desk.handle(answer)
    assert not desk.cluster.tasks and not desk.heard("b", Run)
    assert desk.machine.engine.lifecycle.is_settled
