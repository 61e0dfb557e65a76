"""A journal opens in a process that has done nothing else, and no batch keeps it from opening."""

import pickle
import subprocess
import sys

import pytest
from core.desk import Desk, FollowedDesk

from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.tasks.batches import Batches
from slackwater.core.state.built_on import BuiltOn
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Options, Retry
from slackwater.protocol.tasks import Done, Run
from slackwater.protocol.workers import Held

REPLAY = """
import pickle, sys
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.machine import SchedulerMachine
cluster = SchedulerMachine(SchedulerSettings(), 0.0, pickle.load(sys.stdin.buffer), []).cluster
print({key: [dep.key for dep in task.deps] for key, task in cluster.tasks.items()})
"""


def test_a_new_process_reads_a_task_whose_second_input_is_a_further_section():
    ann = (desk := Desk()).client(1)
    block = ann.spec()
    exchange, further = ann.spec([block.key], sections=[0, 1]), ann.spec()
    specs = [block, exchange, ann.spec([block.key, further.key, exchange.key])]
    desk.cluster.result(further.key)  # a first look for one, as any earlier exchange makes
    assert ann.batch(*specs) is None
    rows = pickle.dumps(desk.journal.load())
    found = subprocess.check_output([sys.executable, "-c", REPLAY], input=rows)
    assert found.decode().strip() == str({spec.key: spec.deps for spec in specs})


def fail(*_):
    raise TypeError("a fault of ours")


def two_jobs(desk):
    """The first has two batches, and only the second of those has a task's child."""
    ann = desk.client(1)
    ann.batch(source := ann.spec(), job=1)
    before = ann.spec([source.key])
    child = ann.spec([before.key], options=Options(parent=5))
    exchange, _ = ann.spec([source.key, child.key], sections=[0, 1]), ann.spec()
    ann.batch(before, child, exchange, last := ann.spec([exchange.key + 1], b"code"), job=1)
    ann.batch(other := ann.spec(), job=2)
    return [source, before, child, exchange, last], other


def resumed(desk):
    ann = desk.client(1)
    desk.worker("a", slots=8)
    desk.wait(10)
    desk.machine.engine.validate()
    return ann


@pytest.mark.parametrize("where", ["leader", "standby"])
def test_a_batch_that_cannot_be_read_back_fails_alone_and_keeps_its_rows(monkeypatch, where):
    specs, other = two_jobs(desk := Desk())
    with monkeypatch.context() as patch:
        patch.setattr(Batches, "_relate", fail)
        if where == "standby":
            followed = FollowedDesk()
            followed.standby.handle(events.Replay(desk.journal.load()), desk.now)
            desk.machine, desk.cluster = followed.standby, followed.standby.cluster
            desk.handle(events.Lead(desk.instance + 1))
        else:
            desk = desk.restarted()
        resumed(desk)
    failure = desk.cluster.tasks[specs[-1].key].failure
    assert failure.cause is Cause.REFUSED and "a fault of ours" in failure.text
    assert {run.key for run in desk.heard("a", Run)} == {specs[0].key, other.key}

    resumed(mended := desk.restarted()).change(Retry, [spec.key for spec in specs])
    for spec in specs:
        task = mended.cluster.tasks[spec.key]
        assert ([dep.key for dep in task.deps], task.payload) == (spec.deps, spec.payload)
        assert task.failure is None


def test_tasks_whose_facts_cannot_be_read_do_not_run_and_their_copies_are_used(monkeypatch):
    ann = (desk := Desk()).client(1)
    desk.worker("a", slots=2)
    ann.batch(lost := ann.spec(), held := ann.spec())
    reports = [Done(spec.key, 1, 1 << 20, 7, 0, 0.1, had_effect=True) for spec in (lost, held)]
    desk.handle(events.WorkerSpoke("a", reports))
    desk.wait(1)
    monkeypatch.setattr(BuiltOn, "note", fail)
    (desk := desk.restarted()).client(1)
    desk.worker("a", inventory=[Held(held.key, 1, 1 << 20, 7, 0, False)])
    desk.wait(40)
    assert desk.cluster.result(held.key).ready and not desk.heard("a", Run)
    assert "a fault of ours" in desk.cluster.result(lost.key).error.text


def test_a_lack_of_memory_blames_no_job(monkeypatch):
    def run_out(*_):
        raise MemoryError

    two_jobs(desk := Desk())
    monkeypatch.setattr(Durable, "_add_batch", run_out)
    with pytest.raises(MemoryError):
        desk.restarted()
