"""Finishes that the state folder lacks, and that have left their worker's latest reports."""

import pytest

from slackwater.config.limits import GIB
from slackwater.core.scheduler.events import DiskState, WorkerSpoke
from slackwater.core.worker.tasks import RECENT_RESULTS
from slackwater.protocol import workers

from .desk import Desk


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def sent(desk):
    return [run.key for run in desk.heard("a", workers.Run)]


@pytest.mark.parametrize(
    "later", [10, pytest.param(RECENT_RESULTS, marks=open_bug("unrecorded-finishes-run-again"))]
)
def test_a_task_that_finished_while_the_disk_was_full_does_not_run_again(later):
    desk = Desk()
    desk.worker("a")
    client = desk.client(1)
    client.batch(*[client.spec() for _ in range(1 + later)])
    desk.syncing = False
    desk.handle(DiskState(GIB, "disk is full"))
    finished = []
    while runs := desk.heard("a", workers.Run):
        desk.mail["a"].clear()
        for run in runs:
            done = workers.Done(run.key, run.key, 4, run.key, 0, 0.1, b"None", run=run.number)
            finished.append(done)
            desk.handle(WorkerSpoke("a", [done]))

    desk, reports = desk.restarted(), finished[-RECENT_RESULTS:]
    desk.worker("a", recent=[(e.key, e.checksum, 0, 0) for e in reports], reports=reports)
    desk.client(1)
    desk.wait(20)
    assert not {done.key for done in finished}.intersection(sent(desk))


@open_bug("restored-job-is-cut-short")
def test_a_restored_job_whose_client_is_gone_is_not_begun_and_then_dropped():
    desk = Desk()
    client = desk.client(1)
    clear = client.submit()
    write = client.submit([clear])

    desk = desk.restarted()
    desk.worker("a")
    desk.wait(desk.cluster.settings.client_grace + 30)
    for run in desk.heard("a", workers.Run):
        done = workers.Done(clear, 1, 4, 1, 0, 0.1, b"None", run=run.number, had_effect=True)
        desk.handle(WorkerSpoke("a", [done]))
    desk.wait(1)
    assert sent(desk) in ([], [clear, write])
