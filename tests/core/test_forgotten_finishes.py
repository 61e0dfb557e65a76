"""Finishes that the state folder lacks, and that have left their worker's latest reports."""

import pytest

from slackwater.core.scheduler.events import WorkerSpoke
from slackwater.protocol import workers

from .desk import Desk


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def sent(desk):
    return [run.key for run in desk.heard("a", workers.Run)]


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
