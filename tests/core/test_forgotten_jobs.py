"""A scheduler with many tasks makes no full collection, so what it forgets must have no cycle."""

import gc

from slackwater.core.scheduler.accounts import keeping
from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.core.state.records import Job
from slackwater.protocol.clients import Goodbye
from slackwater.protocol.workers import Done
from slackwater.system.collector import collector_paused
from tests.core.desk import Desk


def test_a_forgotten_job_is_freed_without_the_collector(monkeypatch):
    def jobs():
        return sum(type(each) is Job for each in gc.get_objects())

    monkeypatch.setattr(keeping, "REMEMBERED_JOBS", 2)
    with collector_paused():
        desk, before = Desk(), jobs()
        desk.worker("a")
        for number in range(1, 60):
            client = desk.client(number)
            desk.handle(WorkerSpoke("a", [Done(client.submit(), number, 4_000, 7, 0, 0.1)]))
            client.say(Goodbye())
            desk.handle(Closed(client.link))
            desk.wait(2)
        assert jobs() - before < 10
