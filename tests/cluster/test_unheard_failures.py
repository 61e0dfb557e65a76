"""What one task or one worker can't do must be told, or be done elsewhere."""

import warnings

import pytest

from slackwater import ClusterError, Event, get_client
from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually


@pytest.mark.xfail(strict=True, reason="journal/bugs/ended-tasks-actor-calls-fail-unheard.md")
def test_the_user_hears_of_calls_that_fail_after_their_task_has_ended(tmp_path):
    class Log:
        rows = ()

        def add(self, row):
            self.rows += (row,)

    def parse():
        Event("go").wait(120)
        raise ValueError("a bad row")

    def feed(log):
        log.add(get_client().submit(parse))
        log.add("a good row")

    with Fleet(tmp_path) as fleet, warnings.catch_warnings(record=True) as heard:
        warnings.simplefilter("always")
        client = fleet.start(1, cap="512MiB", slots=2)
        log = client.submit(Log, actor=True).result(120)
        fed = client.submit(feed, log)
        fed.result(120)
        Event("go", client).set()
        eventually(lambda: "a bad row" in str(fleet.status()), 120)
        try:
            rows = log.rows
            client.close()
        except ClusterError:
            return
        assert rows or any("actor" in str(each.message) for each in heard)
