"""An actor's call that outlasts the task that made it still runs, or its user is told."""

import warnings

import pytest

from slackwater import Event, get_client
from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually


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


def feed_through_a_child(log):
    get_client().submit(feed, log).result()


@pytest.mark.parametrize(("work", "restarts"), [(feed, False), (feed_through_a_child, True)])
def test_the_user_hears_of_calls_that_fail_after_their_task_has_ended(tmp_path, work, restarts):
    with Fleet(tmp_path) as fleet, warnings.catch_warnings(record=True) as heard:
        warnings.simplefilter("always")
        client = fleet.start(1, cap="512MiB", slots=2)
        log = client.submit(Log, actor=True).result(120)
        client.submit(work, log).result(120)
        if restarts:
            fleet.restart("scheduler")
        Event("go", client).set()
        eventually(lambda: any("actor's call" in str(each.message) for each in heard), 120)
        assert any("a bad row" in str(each.message) for each in heard)
        later = [client.submit(lambda log: log.rows, log, pure=False) for _ in range(4)]
        assert client.gather(later) == [()] * 4  # none of them is blamed
