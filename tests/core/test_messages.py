"""Errors name their real cause."""

import pytest

from slackwater import Future
from slackwater.config.limits import MIB
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.leadership.culprits import culprit_of
from slackwater.protocol import clients, workers
from tests.core.desk import Desk


def test_a_future_from_a_bare_key_says_what_to_use():
    with pytest.raises(TypeError, match=r"client\.futures\[key\]"):
        Future("model")


def test_retiring_blames_a_result_that_cannot_be_pickled():
    desk = Desk()
    desk.worker("a")
    key = (ann := desk.client(1)).submit()
    desk.handle(events.WorkerSpoke("a", [workers.Done(key, 1, MIB, 7, 0, 0.1, stays=True)]))
    desk.worker("b")
    request = ann.pose("retire", workers=["a"])
    desk.wait(120)
    assert "can't be pickled, so it can't leave a" in ann.answer(request).error


def culprit_of_fault_with(record):
    def handle(_):
        raise KeyError

    with pytest.raises(KeyError) as raised:
        handle(record)
    return culprit_of(raised.value.with_traceback(raised.tb.tb_next))


def test_a_fault_is_put_down_to_the_job_of_any_record_in_hand():
    desk = Desk()
    result = desk.cluster.result(desk.client(1).submit())
    for record in (result.task, result, result.group, result.group.job):
        assert culprit_of_fault_with(record) == "job 1-0"


def test_a_fault_on_a_workers_message_has_a_culprit():
    desk = Desk()
    desk.worker("a")
    assert culprit_of_fault_with(desk.cluster.workers["a"])


def test_a_job_that_its_client_saw_finish_is_in_the_history_after_a_crash():
    desk = Desk()
    desk.worker("a")
    ann, desk.syncing = desk.client(1), False
    ann.batch(spec := ann.spec(), job=1, steps=1)
    desk.handle(events.WorkerSpoke("a", [workers.Done(spec.key, 1, MIB, 7, 0, 0.1)]))
    desk.wait(0.05)
    found = desk.restarted().client(2).ask("history").value["jobs"]
    assert not ann.heard(clients.Finished) or [job["state"] for job in found] == ["finished"]


def test_a_jobs_last_result_waits_for_the_disk_even_if_that_is_stuck():
    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)

    def finish(job):
        ann.batch(spec := ann.spec(), job=job, steps=1)
        desk.handle(events.WorkerSpoke("a", [workers.Done(spec.key, job, MIB, 7, 0, 0.1)]))
        return len(ann.heard(clients.Finished))

    assert finish(1) == 1
    (later := desk.restarted()).worker("b")
    later.wait(70)  # until its client is given up, the lost result is being made again
    (run,) = later.heard("b", workers.Run)
    assert [each.keys for each in later.heard("b", workers.Recall)][:1] == [[run.key]]
    later.handle(events.WorkerSpoke("b", [workers.Returned([run.key])]))  # it had not begun
    found = later.client(2).ask("history").value["jobs"]
    assert [job["state"] for job in found] == ["finished"]
    desk.syncing = False
    assert finish(2) == 1
    desk.wait(11)
    assert finish(3) == 1
    desk.syncing = True
    assert finish(4) == 4
