"""What `status` says of results."""

from core.desk import Desk

from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol.clients import Release
from slackwater.protocol.tasks import Done


def test_the_largest_results_are_listed_once_larger_ones_have_gone():
    ann = (desk := Desk()).client(1)
    desk.worker("a")

    def make(count, size):
        for _ in range(count):
            desk.handle(WorkerSpoke("a", [Done(key := ann.submit(), 1, size, 7, 0, 0.1)]))
            yield key

    *_, larger = [list(make(*each)) for each in [(30, 2_000), (30, 8_000), (130, 16_000)]]
    ann.change(Release, larger)
    desk.wait(1)
    assert desk.machine.reports.status().largest[0].size == 8_000
