"""A worker calls again while the scheduler still takes its first link for open."""

from core.desk import Desk

from slackwater.core.scheduler.events import WorkerSpoke
from slackwater.protocol import workers
from slackwater.protocol.base import basis_of


def test_a_result_that_stays_in_its_process_is_kept():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit()
    desk.handle(WorkerSpoke("a", [workers.Done(key, 1, 100, 7, basis_of([]), 1.0, stays=True)]))
    held = workers.Held(key, 2, 100, 7, basis_of([]), False, stays=True)
    hello = workers.Register("a", "a:1", 1, 1, 1 << 30, {}, [], [held], [], workers.Health())
    desk.handle(WorkerSpoke("again", [hello]))
    desk.wait(1)
    assert not desk.heard("again", workers.Free | workers.Run)
    assert desk.cluster.result(key).ready
